package io.kestrel.fix;

import static io.kestrel.protocol.Report.Kind.ACCEPTED;
import static io.kestrel.protocol.Report.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.session.MarketChange;
import io.kestrel.gateway.session.Point;
import io.kestrel.gateway.session.submit.Deadline;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Restores;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.TradingState;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each request has one outcome, and the firm is told it, whatever becomes of its connections. */
class FixSessionTest {
    private static final String RESET = "141=Y";
    private static final String REPLACE = "55=I1 54=1 40=2 44=1 38=5 ";
    private static final long SECOND_NS = 1_000_000_000;

    final Firm firm = new Firm();

    @AfterEach
    void close() {
        firm.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAHeartbeatBeforeTheLogoutsAnswerSavesARepeat(boolean confirms) throws Exception {
        firm.logOn(RESET).buy("11=a").read("");
        firm.answer(ACCEPTED);
        var probes = firm.send("5", "58=bye").read("15");
        assertAre(probes, "35=1");
        if (confirms) {
            firm.send("0", "112=" + probes.get(0).get(112));
        } else {
            firm.nowNs += SECOND_NS;
        }
        assertAre(firm.read("5"), "35=5");
        assertThat(firm.conversation().outbox.isDisconnected()).isTrue();

        assertThat(firm.logOn(RESET).read("8")).hasSize(confirms ? 0 : 1);
    }

    /** The answers to its status requests outgrow their room, so that long ones make way for short ones. */
    @ParameterizedTest
    @CsvSource({"1, 112=", "H, 55=I1 54=1 11="})
    void aFirmThatReadsButNeverConfirmsShowsNoProgress(String type, String fields) throws Exception {
        firm.keeper.freeBytes = 128 << 10;
        firm.logOn(RESET).buy("11=a").read("");
        firm.answer(ACCEPTED);
        List<Long> outstanding = new ArrayList<>();
        for (int second = 0; second < 300; second++, firm.nowNs += SECOND_NS) {
            firm.send(type, fields + "x".repeat(60 - second / 5));
            outstanding.add(firm.conversation().outstandingBytes());
            firm.read("");
            outstanding.add(firm.conversation().outstandingBytes());
        }
        assertThat(outstanding).isSorted();

        firm.confirmAll();
        assertThat(firm.conversation().outstandingBytes()).isLessThan(outstanding.get(outstanding.size() - 1));
    }

    @ParameterizedTest
    @CsvSource({"7=1 16=0, 1", "7=2 16=2, 1", "7=1 16=1, 0"})
    void theStatesFollowAGapFillThatPassesOverANotice(String range, int notices) throws Exception {
        Runnable tell =
                () -> firm.conversation().onMarket(new MarketChange(1, TradingState.HALTED, Phase.CONTINUOUS, 1));
        firm.logOn(RESET).conversation().retellStatesBy(tell);
        tell.run();
        assertAre(firm.read("f"), "34=2");

        var answer = firm.send("2", range).read("4f");

        assertThat(answer.get(0)).containsEntry(35, "4");
        assertThat(answer).filteredOn(message -> "f".equals(message.get(35))).hasSize(notices);
    }

    @Test
    void aLogoutIsAnsweredOnlyOnceItsRequestsAreApplied() throws Exception {
        firm.logOn(RESET).send("q", "11=all 530=7").send("5", "");
        for (int second = 0; second < 5; second++, firm.nowNs += SECOND_NS) {
            assertAre(firm.read("r5"));
        }
        firm.answer(ACCEPTED);
        assertAre(firm.read("r5"), "35=r 531=7");
        firm.nowNs += SECOND_NS;
        assertAre(firm.read("5"), "35=5");
    }

    @Test
    void aLogoutAfterAGapAsksForWhatIsMissingFirst() throws Exception {
        firm.logOn(RESET).nextSequence++;
        assertAre(firm.send("5", "").read("25"), "35=2 7=2");
        firm.nextSequence = 2;
        assertAre(firm.buy("11=a").read("5"));
        firm.answer(ACCEPTED);
        firm.read("");
        firm.nowNs += SECOND_NS;
        assertAre(firm.read("5"), "35=5");
    }

    @Test
    void aLogoutIsNotAnsweredAcrossAGapHoweverLongItStays() throws Exception {
        firm.logOn(RESET).nextSequence++;
        firm.send("5", "").read("");
        firm.nowNs += SECOND_NS;
        assertAre(firm.read("5"));
        assertThat(firm.conversation().outbox.isDisconnected()).isFalse();
        firm.nowNs += 4 * SECOND_NS;

        assertAre(firm.read("5"));
        assertThat(firm.conversation().outbox.isDisconnected()).isTrue();
    }

    @Test
    void anOrderHasNoOrderIdWhileItsNumberMayGoToAnother() throws Exception {
        firm.logOn(RESET).buy("11=a").send("H", "11=a 55=I1 54=1");
        assertAre(firm.read("8"), "11=a 39=A 37=NONE");
        firm.confirmAll();

        firm.logOn(RESET).read("");
        firm.buy("11=b").read("");
        firm.answer(ACCEPTED);
        assertAre(firm.read("8"), "11=b 37=1-1");
    }

    @Test
    void aRejectedReplaceDoesNotLeadToTheOrderThatGetsItsTargetsNumber() throws Exception {
        firm.logOn(RESET).buy("11=old").send("G", "55=I1 54=1 40=2 44=1.5 38=5 11=fix 41=old");
        assertAre(firm.read("9"), "11=fix");
        firm.confirmAll();
        assertAre(firm.logOn(RESET).read("8"), "11=old 150=8");

        firm.buy("11=new").send("F", "55=I1 54=1 11=cancel 41=fix");
        assertAre(firm.read("9"), "11=cancel 102=1");
        assertThat(firm.submitted).hasSize(1);
    }

    @Test
    void aSessionThatARestoreHasLostAltogetherEntersNoCopy() throws Exception {
        firm.lastReport = Generations.start(2);
        firm.nextSequence = 3;
        assertAre(firm.logOn("").read("2"), "35=2 7=1");
        firm.nextSequence = 1;
        assertAre(firm.buy("11=a").send("0", "").read("8B"), "11=a 150=8", "35=B");
        firm.confirmAll();

        firm.logOn(RESET).read("");
        assertAre(firm.buy("97=Y 11=b").read("8"), "11=b 150=8");
        assertAre(firm.buy("11=c").read("8"));
        assertThat(firm.submitted).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"52=20200101-00:00:00", "789=9000"})
    void aRefusedLogonDoesNotMakeALostSessionForgetTheRestore(String fault) throws Exception {
        firm.lastReport = Generations.start(2);
        firm.nextSequence = 9;
        assertAre(firm.logOn(fault).read("A5B"), "35=5");

        var asked = firm.logOn("").read("2");
        firm.nextSequence = Integer.parseInt(asked.get(0).getOrDefault(7, ""));
        assertAre(firm.buy("11=a").send("0", "").read("8B"), "11=a 150=8", "35=B");
        assertThat(firm.submitted).isEmpty();
    }

    /** A drop copy is such a session. */
    @Test
    void aSessionWithoutTheTicketGivesARestoredOrderTheSameOrderId() throws Exception {
        firm.logOn(RESET).buy("11=a").read("");
        firm.answer(ACCEPTED);
        firm.read("");
        try (Firm copy = new Firm()) {
            copy.lastReport = Generations.start(2);
            copy.restores = new Restores(List.of(new Restores.Restore(1, 1)));
            copy.logOn(RESET).read("");
            for (Firm each : List.of(firm, copy)) {
                each.lastReport = Generations.start(2);
                each.report(reportOf(Report.Kind.CANCELLED, 1, 0));
            }
            assertAre(firm.read("8"), "37=1-1");
            assertAre(copy.read("8"), "37=1-1");
        }
    }

    @Test
    void aLostSessionThatResetsIsToldOnce() throws Exception {
        firm.lastReport = Generations.start(2);
        assertAre(firm.logOn(RESET).read("B"), "35=B");
        firm.confirmAll();
        assertAre(firm.logOn(RESET).read("B"));
    }

    /** A stock engine logs out on a number that is too low, and tries again until the venue's has caught up. */
    @Test
    void theNewsOfARestoreTakesNoNumberThatTheFirmMayHaveHadAlready() throws Exception {
        firm.logOn(RESET).read("");
        firm.lastReport = Generations.start(2);
        assertAre(firm.logOn("").read("B"));
        assertAre(firm.send("5", "58=too-low").read("B"));

        var probes = firm.logOn("").read("1B");
        assertAre(probes, "35=1");
        assertAre(firm.send("0", "112=" + probes.get(0).get(112)).read("B"), "35=B");
    }

    @Test
    void aRefusedLogonEntersNothing() throws Exception {
        firm.logOn(RESET).buy("11=a").read("");
        firm.nextSequence = 1;
        assertAre(firm.logOn("").read("5"), "35=5");
        assertThat(firm.submitted).isEmpty();
        assertThat(firm.conversation().outbox.isEmpty()).isTrue();

        assertAre(firm.logOn(RESET).read("8"), "11=a 150=8");
    }

    @Test
    void aPlainReconnectEntersWhatWasSavedAndNotApplied() throws Exception {
        firm.logOn(RESET).buy("11=a").read("");
        assertAre(firm.logOn("").read("8"));
        assertThat(firm.submitted).hasSize(1);
    }

    @Test
    void aRequestKeepsItsDeadlineThroughAReconnectAndAResend() throws Exception {
        firm.logOn(RESET).conversation().setDeadlines(FixSessionTest::millionLessAge);
        LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);
        DateTimeFormatter format = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS");
        firm.buy("11=a")
                .buy("11=b 43=Y 52=" + format.format(now) + " 122=" + format.format(now.minusSeconds(7)))
                .read("");

        firm.logOn("").read("");

        assertThat(firm.submitted)
                .map(request -> request.deadlineMs)
                .hasSize(2)
                .satisfiesExactly(
                        first -> assertThat(first).isBetween(999_000L, 1_000_000L),
                        resent -> assertThat(resent).isBetween(992_000L, 993_000L));
    }

    @Test
    void aStoredDeadlineIsCarriedOverWholeWhateverTheNextLogonAsksFor() throws Exception {
        Deadline given = new Deadline(1_600_000, 1_000_000);
        firm.logOn(RESET).conversation().setDeadlines(sinceNs -> given);
        firm.buy("11=a").read("");
        firm.replay = opened -> {
            opened.setDeadlines(sinceNs -> new Deadline(1_007_000, 1_002_000));
            opened.carryDeadlinesBy(stored -> stored.equals(given) ? 1_540_000 : 1);
        };

        for (int logon = 0; logon < 2; logon++) {
            firm.logOn("").read("");
            assertThat(firm.submitted).map(request -> request.deadlineMs).containsExactly(1_540_000L);
        }
    }

    @Test
    void anOrdersWaitInTheSocketCountsTowardsItsDeadlineAndNotTowardsTheNextOnes() throws Exception {
        firm.logOn(RESET).conversation().setDeadlines(FixSessionTest::millionLessAge);
        firm.waitMs = 70_000;
        firm.buy("11=a");
        firm.waitMs = 0;
        firm.buy("11=b").read("");

        assertThat(firm.submitted.get(0).deadlineMs).isBetween(920_000L, 930_000L);
        assertThat(firm.submitted.get(1).deadlineMs).isBetween(990_000L, 1_000_000L);
    }

    @Test
    void anOrdersWaitBehindAGapCountsTowardsItsDeadline() throws Exception {
        firm.logOn(RESET).conversation().setDeadlines(FixSessionTest::millionLessAge);
        int lost = firm.nextSequence++;
        firm.waitMs = 70_000;
        firm.buy("11=a");
        firm.waitMs = 0;
        firm.nextSequence = lost;
        firm.send("0", "").read("");

        assertThat(firm.submitted.get(0).deadlineMs).isBetween(920_000L, 930_000L);
    }

    /** The Logon and the pile have waited 70 s in a paused gateway's socket, and one more order in the firm's own. */
    @Test
    void ordersBehindAPileAreAsOldAsItUntilATestRequestIsAnswered() throws Exception {
        firm.waitMs = 70_000;
        firm.logOn(RESET).conversation().setDeadlines(FixSessionTest::millionLessAge);
        firm.send("0", "9999=" + "x".repeat(9_000));
        firm.waitMs = 0;
        firm.buy("11=a").conversation().timeWaits(false);
        firm.send("0", "112=" + firm.read("1").get(0).get(112)).buy("11=b").read("");

        assertThat(firm.submitted.get(0).deadlineMs).isBetween(920_000L, 930_000L);
        assertThat(firm.submitted.get(1).deadlineMs).isBetween(990_000L, 1_000_000L);
    }

    private static Deadline millionLessAge(long sinceNs) {
        return new Deadline(1_000_000 - (System.nanoTime() - sinceNs) / 1_000_000, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"reset", "key", "secret", "cancel-on-disconnect", "restore", "client"})
    void anyOtherLogonRejectsItForGood(String between) throws Exception {
        firm.logOn(between.equals("cancel-on-disconnect") ? "8013=Y" : "");
        firm.buy("11=a")
                .send("G", REPLACE + "11=b 41=a")
                .send("q", "11=c 530=7")
                .read("");
        firm.keySerial += between.equals("key") ? 1 : 0;
        firm.keySecret += between.equals("secret") ? 1 : 0;
        firm.lastReport = between.equals("restore") ? Generations.start(2) : 0;
        firm.othersRequests = between.equals("client") ? 1 : 0;

        firm.logOn(between.equals("reset") ? RESET : "");
        assertAre(firm.read("89r"), "11=a 150=8 37=NONE", "11=b 35=9 37=NONE", "11=c 531=0 37=NONE");
        firm.confirmAll();
        firm.logOn("").buy("97=Y 11=a").send("G", REPLACE + "97=Y 11=b 41=a").send("q", "97=Y 11=c 530=7");
        assertAre(firm.read("89r"), "11=a 150=I 39=8 37=NONE", "11=b 35=9", "11=c 531=0 37=NONE");
        assertThat(firm.submitted).isEmpty();
    }

    @Test
    void rejectionsThatOneConnectionDidNotFinishAreFinishedByTheNext() throws Exception {
        firm.logOn(RESET);
        IntStream.range(0, 3_000).forEach(order -> firm.buy("11=" + order));
        firm.read("");

        var told = new ArrayList<>(firm.logOn(RESET).readOnce());
        assertThat(firm.conversation().takesMessages()).isFalse();
        told.addAll(firm.logOn("").read("8"));

        assertThat(told.stream().filter(message -> "8".equals(message.get(150))))
                .map(message -> Integer.parseInt(message.getOrDefault(11, "")))
                .isEqualTo(IntStream.range(0, 3_000).boxed().toList());
        assertThat(firm.submitted).isEmpty();
    }

    @Test
    void whatIsResentFromBeforeARestoreIsNotEntered() throws Exception {
        firm.logOn(RESET).read("");
        firm.lastReport = Generations.start(2);
        firm.nextSequence++;
        assertAre(firm.logOn("").read("2"), "7=2");
        firm.nextSequence = 2;
        assertAre(firm.buy("11=a").read("8"), "11=a 150=8");
        firm.nextSequence = 4;
        assertAre(firm.buy("11=b").read("8"));
        assertThat(firm.submitted).hasSize(1);
    }

    @Test
    void aCopyOfWhatTheGatewayRejectedIsNotCarriedOut() throws Exception {
        firm.logOn(RESET).buy("11=a").send("G", REPLACE + "11=b 41=a").send("G", REPLACE + "11=c 41=b");
        assertAre(firm.read("9"), "11=c");
        firm.answer(ACCEPTED);
        firm.answer(REFUSED);
        firm.confirmAll();

        firm.logOn(RESET).send("G", REPLACE + "97=Y 11=c 41=a");
        assertAre(firm.read("89"), "150=I 11=a 38=1");
        assertThat(firm.submitted).isEmpty();
    }

    @Test
    void aCopyIsNewOnlyWhileNothingIsForgotten() throws Exception {
        firm.logOn(RESET);
        for (int order = 0; order < Tickets.KEPT_WHEN_DONE + 600; order++) {
            firm.buy("97=Y 11=" + order).readOnce();
            firm.answer(REFUSED);
        }
        firm.logOn(RESET).read("");
        assertAre(firm.buy("97=Y 11=0").read("8"), "150=I 37=1-1");

        firm.confirmAll();
        firm.buy("11=last").read("");
        firm.answer(REFUSED);
        firm.confirmAll();
        var answers = firm.logOn(RESET).buy("97=Y 11=0").read("8");
        assertAre(answers, "150=8 103=8");
        assertThat(answers.get(0).get(58)).contains("forgotten");
        assertThat(firm.submitted).isEmpty();
    }

    @Test
    void requestsWaitForTheSnapshotThatFollowsLostReports() throws Exception {
        firm.logOn(RESET).conversation().onReportsLost();
        assertAre(firm.buy("11=a").read("B8"), "35=B");
        assertThat(firm.submitted).isEmpty();

        firm.conversation().onSnapshot(new TraderMessage.Snapshot(0, 0, 0, List.of(), List.of(), false, List.of()));
        assertAre(firm.read("8"));
        assertThat(firm.submitted).hasSize(1);
    }

    @Test
    void noRequestLeavesBeforeASuccessorWouldKnowOfTheSnapshot() throws Exception {
        firm.logOn(RESET).conversation().onReportsLost();
        firm.buy("11=a").read("");
        firm.conversation().onSnapshot(new TraderMessage.Snapshot(0, 7, 9, List.of(), List.of(), false, List.of()));
        assertThat(firm.conversation().releaseRequests(firm.submitted::add)).isFalse();
        firm.readOnce();

        assertThat(firm.submitted).hasSize(1);
        assertThat(firm.logOn("").conversation().store.snapshot).isEqualTo(new Point(0, 7, 9));
    }

    @Test
    void resetsThatInterruptEachOtherKeepTheReportsInOrder() throws Exception {
        firm.logOn(RESET);
        for (int order = 0; order < 4_000; order++) {
            firm.buy("11=" + order).readOnce();
            firm.answer(ACCEPTED);
        }
        firm.read("");
        firm.logOn(RESET).readOnce();
        firm.readOnce();
        firm.logOn(RESET).readOnce();
        assertThat(firm.conversation().store.lastReportAhead()).isEqualTo(firm.lastReport);

        assertThat(firm.logOn(RESET).read("8"))
                .map(message -> Integer.parseInt(message.getOrDefault(11, "")))
                .isEqualTo(IntStream.range(0, 4_000).boxed().toList());
    }

    @Test
    void aRejectIsResentUntilAResetTakesAwayTheNumberThatItNames() throws Exception {
        assertAre(firm.logOn(RESET).buy("11=" + "x".repeat(65)).read("3"), "45=2");
        assertAre(firm.logOn("").send("2", "7=1 16=0").read("3"), "45=2 43=Y");
        assertAre(firm.logOn(RESET).read("3"));
    }

    @ParameterizedTest
    @CsvSource({"0, 11=a 150=4", "6, 11=a 150=4", "7, 11=b 150=4"})
    void aCancelWithoutACauseNamesOnlyTheRequestThatHasItsSequence(long sequence, String expected) throws Exception {
        firm.logOn(RESET).buy("11=a").send("G", REPLACE + "11=b 41=a").answer(ACCEPTED);
        Report report = new Report();
        report.kind = ACCEPTED;
        report.request = ++firm.lastRequest;
        report.sequence = 7;
        firm.report(report);
        firm.read("");

        report.kind = Report.Kind.CANCELLED;
        report.request = 1;
        report.instrument = 1;
        report.quantity = 1;
        report.sequence = sequence;
        firm.logOn("").report(report);
        assertAre(firm.read("8"), expected);
    }

    @Test
    void aReplaceAndACancelKeepTheirClOrdIdsThoughTheirResultsAreTooLateToNameThem() throws Exception {
        firm.logOn(RESET).buy("11=a").answer(ACCEPTED);
        firm.send("G", REPLACE + "11=b 41=a").send("F", "11=c 41=b 55=I1 54=1").read("");
        for (long request = 2; request <= 3; request++) {
            Report accepted = reportOf(ACCEPTED, ++firm.lastRequest, 0);
            accepted.sequence = 10 + request;
            firm.report(accepted);
        }
        firm.read("");

        Report amended = reportOf(Report.Kind.AMENDED, 1, 0);
        amended.sequence = 12;
        firm.report(amended);
        Report cancelled = reportOf(Report.Kind.CANCELLED, 1, 0);
        cancelled.sequence = 13;
        firm.report(cancelled);

        assertAre(firm.read("8"), "150=5 11=b 41=a", "150=4 11=c 41=b");
    }

    @ParameterizedTest
    @CsvSource({
        "40=3 99=9, 40=4 99=9 59=1 44=2 38=1",
        "40=4 99=9 59=3, 40=4 99=9 59=1 44=2 38=1",
        "40=4 99=9 59=4, 40=4 99=9 44=2 38=1",
        "40=4 99=9, 40=4 99=9 18=6 44=1 38=1",
        "8017=2, 40=2 8017=1 44=2 38=1",
        "8017=1, 40=2 8017=3 44=2 38=1"
    })
    void aReplaceWithATermThatWouldNotBeAppliedIsRejected(String order, String replace) throws Exception {
        firm.logOn(RESET).buy("11=a " + order).read("");
        firm.answer(ACCEPTED);

        assertAre(firm.send("G", "55=I1 54=1 11=b 41=a " + replace).read("9"), "11=b 39=0");
        assertThat(firm.submitted).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "40=4 99=9, 40=4 99=9 44=1 38=1",
        "40=4 99=9, 40=4 99=9 18=6 44=2 38=1",
        "8017=2, 40=2 8017=2 44=2 38=1",
        "8017=2, 40=2 44=2 38=1"
    })
    void aReplaceThatKeepsTheOrdersTermsIsEntered(String order, String replace) throws Exception {
        firm.logOn(RESET).buy("11=a " + order).read("");
        firm.answer(ACCEPTED);

        assertAre(firm.send("G", "55=I1 54=1 11=b 41=a " + replace).read("9"));
        assertThat(firm.submitted).hasSize(2);
    }

    @Test
    void afterLostReportsAnotherProtocolsOrderGetsAStatusToo() throws Exception {
        firm.logOn(RESET).conversation().onReportsLost();
        var order = new OmsReply.Order(3, 1, true, 10, 4, 1, 0, "theirs");
        firm.conversation()
                .onSnapshot(new TraderMessage.Snapshot(3, 7, 9, List.of(order), List.of(), false, List.of()));

        assertAre(firm.read("B8"), "35=B", "150=I 37=1-3 11=theirs 39=1 38=5 151=4");
    }

    @Test
    void andSaysWhetherItIsAStopThatWaits() throws Exception {
        firm.logOn(RESET).conversation().onReportsLost();
        var stops = List.of(
                new OmsReply.Order(3, 1, true, 10, 4, 0, 0, "", OmsReply.StopState.WAITING, 9, 0),
                new OmsReply.Order(4, 1, false, 0, 4, 0, 0, "", OmsReply.StopState.WAITING, 0, 0),
                new OmsReply.Order(5, 1, true, 10, 4, 0, 0, "", OmsReply.StopState.TRIGGERED, 8, 0));
        firm.conversation().onSnapshot(new TraderMessage.Snapshot(5, 7, 9, stops, List.of(), false, List.of()));

        assertAre(firm.read("B888"), "35=B", "40=4 99=9 636=N", "40=3 636=N", "40=4 99=8 636=Y");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void requestsThatOutlastLostReportsAreAnswered(boolean answerIsLost, boolean reconnects) throws Exception {
        firm.logOn(RESET).buy("11=a").buy("11=b").read("");
        firm.answer(ACCEPTED);
        firm.answer(ACCEPTED);
        firm.send("G", "55=I1 54=1 40=2 44=1 38=6 11=a2 41=a")
                .send("F", "55=I1 54=1 11=bx 41=b")
                .send("q", "11=m 530=7")
                .read("");
        firm.lastRequest = 5;
        firm.keeper.onApplied(5);
        firm.conversation().onReportsLost();
        var open = List.of(new OmsReply.Order(1, 1, true, 1, 1, 0, 0), new OmsReply.Order(2, 1, true, 1, 1, 0, 0));
        firm.conversation()
                .onSnapshot(new TraderMessage.Snapshot(5, ++firm.lastReport, 0, open, List.of(), false, List.of()));
        assertAre(firm.read("8r"), "150=I 11=a", "150=I 11=b");
        if (reconnects) {
            firm.logOn("").read("");
        }

        if (!answerIsLost) {
            firm.report(reportOf(ACCEPTED, 3, 0));
        }
        firm.report(reportOf(Report.Kind.AMENDED, 1, 3));
        firm.report(reportOf(ACCEPTED, 4, 0));
        firm.report(reportOf(Report.Kind.CANCELLED, 2, 4));
        firm.report(reportOf(ACCEPTED, 5, 0));

        assertAre(firm.read("8r"), "150=5 11=a2 41=a", "150=4 11=bx 41=b", "35=r 11=m");
        assertAre(firm.send("G", "55=I1 54=1 40=2 44=1 38=5 11=a3 41=a2").read("9"));
    }

    /** Order a rests. Its replace, order b and a mass cancel have no answers when the snapshot begins. */
    private void loseReportsWith(List<Long> pending, long laterReports) throws Exception {
        firm.logOn(RESET).buy("11=a").read("");
        firm.answer(ACCEPTED);
        firm.send("G", "55=I1 54=1 40=2 44=1 38=6 11=a2 41=a")
                .buy("11=b")
                .send("q", "11=m 530=7")
                .read("");
        firm.lastRequest = 4;
        firm.keeper.onApplied(4);
        firm.conversation().onReportsLost();
        firm.conversation().onPending(pending, ++firm.lastReport + laterReports);
        var open = List.of(new OmsReply.Order(1, 1, true, 1, 1, 0, 0), new OmsReply.Order(3, 1, true, 1, 1, 0, 0));
        firm.conversation()
                .onSnapshot(new TraderMessage.Snapshot(4, firm.lastReport, 0, open, List.of(), false, List.of()));
    }

    private List<Map<Integer, String>> replaceAgainAndRepeatMassCancel() {
        return firm.send("G", "55=I1 54=1 40=2 44=1 38=5 11=a3 41=a")
                .send("q", "97=Y 11=m 530=7")
                .read("9rj");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void requestsThatAreStillPendingAfterLostReportsAreTreatedAsPending(boolean answerIsLost, boolean reconnects)
            throws Exception {
        loseReportsWith(List.of(2L, 3L, 4L), 0);
        assertAre(firm.read("8"), "150=I 11=a 39=0", "150=I 11=b 39=A 37=NONE");
        if (reconnects) {
            firm.logOn("").read("");
        }

        assertAre(replaceAgainAndRepeatMassCancel(), "35=9 11=a3 102=3");
        if (!answerIsLost) {
            firm.report(reportOf(ACCEPTED, 2, 0));
        }
        firm.report(reportOf(Report.Kind.AMENDED, 1, 2));
        firm.report(reportOf(ACCEPTED, 3, 0));
        firm.report(reportOf(ACCEPTED, 4, 0));

        assertAre(firm.read("8r"), "150=5 11=a2 41=a", "150=0 11=b 39=0", "35=r 11=m 531=7");
    }

    @Test
    void aRequestThatMayHaveBeenAnsweredDuringTheSnapshotIsPendingUntilThoseReportsHaveCome() throws Exception {
        loseReportsWith(List.of(), 1);
        firm.read("");

        assertAre(replaceAgainAndRepeatMassCancel(), "35=9 11=a3 102=3");
        firm.report(reportOf(ACCEPTED, 3, 0));

        assertAre(replaceAgainAndRepeatMassCancel(), "35=j 379=m 372=q");
    }

    private static Report reportOf(Report.Kind kind, long request, long cause) {
        Report report = new Report();
        report.kind = kind;
        report.request = request;
        report.cause = cause;
        report.instrument = 1;
        report.orderPrice = 1;
        report.quantity = 1;
        report.open = 6;
        return report;
    }

    @Test
    void aNoticeIsNotSentAgain() throws Exception {
        firm.logOn(RESET).conversation().onMarket(new MarketChange(1, TradingState.HALTED, Phase.CONTINUOUS, 1));
        assertAre(firm.read("f"), "55=I1 326=2");

        assertAre(firm.logOn("").send("2", "7=1 16=0").read("f"));
        assertAre(firm.logOn(RESET).read("f"));
    }

    private static void assertAre(List<Map<Integer, String>> messages, String... expected) {
        assertThat(messages).hasSameSizeAs(expected);
        for (int i = 0; i < expected.length; i++) {
            assertThat(messages.get(i)).containsAllEntriesOf(Firm.fields(expected[i]));
        }
    }
}
