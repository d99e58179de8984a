package io.kestrel.oms.sessions;

import static io.kestrel.protocol.Submission.TAKE_OVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.LossyRestore;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TestStream;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers' logins and tickets, given in the orders in which late and repeated batches can bring them. */
class BrokerLoginsTest {
    private static final AccountRange KEY = new AccountRange(1_001, 1_100, 1);
    private static final Identity BROKER = new Identity(Scope.BROKER, KEY.subject(), 1);
    private static final long ANN = 1L << Submission.ATTEMPT_BITS;
    private static final long BOB = 2 * ANN;
    private static final long CAT = 3 * ANN;

    private final TestOms oms = new Exchange(1, 1, 3).groupOf(1);

    @BeforeEach
    void addAccounts() {
        oms.apply(new OmsChange.AddAccounts(KEY));
    }

    @Test
    void aBatchThatComesAgainDoesNothingEvenWhereItHadSkippedANumber() {
        long ticket = login(1_001, 1_100, ANN + 1, TAKE_OVER).session;

        assertThat(send(ticket, 1_050, 2, 1, 1))
                .containsExactly(Report.Kind.MISNUMBERED, Report.Kind.REFUSED, Report.Kind.RESENT);
        assertThat(send(ticket, 1_050, 2, 1, 1)).isEmpty();
        assertThat(send(ticket + 4, 1_050, 2)).as("after a lost batch").isEmpty();
        while (!oms.stepSnapshot(1 << 16)) {
            assertThat(oms.reports()).isEmpty();
        }
        assertThat(send(ticket + 3, 1_050, 2)).containsExactly(Report.Kind.REFUSED);
    }

    @Test
    void aTicketServesOnlyItsRangeAndOnlyUntilTheNextLogin() {
        long anns = login(1_051, 1_100, ANN + 1, TAKE_OVER).session;
        long bobs = login(1_001, 1_050, BOB + 1, TAKE_OVER).session;
        assertThat(send(anns, 1_050, 1)).isEmpty();
        assertThat(send(bobs, 1, 1)).isEmpty();

        long next = login(1_051, 1_100, ANN + 3, 0).session;
        assertThat(login(1_051, 1_100, ANN + 2, 0).outcome).isEqualTo(Outcome.FENCED);
        assertThat(send(anns, 1_051, 1)).isEmpty();
        assertThat(send(next, 1_051, 1)).containsExactly(Report.Kind.REFUSED);
        assertThat(send(bobs, 1_050, 1)).containsExactly(Report.Kind.REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFixSessionLearnsWhereItsOwnRequestsEnded(boolean hadLeft) {
        oms.submit(batch -> Submission.login(batch, 1_001, BOB + 1, 1, 1, TAKE_OVER));
        oms.command(TestOms.NODE, new OmsCall.StoreNotes(1_001, BOB + 1, List.of(), 1));
        send(1, 1_001, 1);
        if (hadLeft) {
            oms.submit(batch -> Submission.disconnect(batch, 1_001, BOB + 1));
        }
        brokerComesAndGoes(2);
        oms.submit(batch -> Submission.login(batch, 1_001, CAT + 1, 1, 1, TAKE_OVER));

        assertThat(oms.reports()).map(report -> report.lastRequest).containsExactly(2L);
        assertThat(oms.query(new OmsCall.GetNotes(1_001, 0), OmsReply.Notes.class)
                        .writersLastRequest())
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, BOB})
    void anOustedClientCannotCarryOnAfterABroker(long client) {
        oms.submit(batch -> Submission.login(batch, 1_001, client + 1, 1, 1, TAKE_OVER));
        brokerComesAndGoes(1);
        oms.submit(batch -> Submission.login(batch, 1_001, client + 2, 1, 1, 0));

        assertThat(oms.reports()).map(report -> report.outcome).containsExactly(Outcome.FENCED);
    }

    @Test
    void ticketsCountOnWithinTheirSession() {
        long first = Submission.firstTicket(7);
        assertThat(Submission.ticketAfter(first + 0xFFFF_FFFFL)).isEqualTo(first);
    }

    @Test
    void aLateCopyOfATakeOverStaysOutAlthoughNoSessionIsLeftInItsRange() {
        long seenByAnn = oms.venue().lastReportId() + 1;
        login(1_001, 1_020, ANN + 1, TAKE_OVER, seenByAnn);
        login(1_010, 1_040, BOB + 1, TAKE_OVER);
        assertThat(login(1_001, 1_020, ANN + 1, TAKE_OVER, seenByAnn).outcome).isEqualTo(Outcome.TOO_OLD);
        login(1_030, 1_060, CAT + 1, TAKE_OVER);

        assertThat(login(1_001, 1_020, ANN + 1, TAKE_OVER, seenByAnn).outcome).isEqualTo(Outcome.TOO_OLD);
        assertThat(login(1_001, 1_020, ANN + 2, 0).outcome).isEqualTo(Outcome.FENCED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryEndsEverySessionAndStartsAnEpoch(boolean restore) {
        Report before = login(1_001, 1_100, ANN + 1, TAKE_OVER);
        if (restore) {
            oms.machine.startGeneration(2);
        } else {
            oms.machine.startEra(1_800_000_000, oms.timeMs);
        }

        assertThat(login(1_001, 1_100, ANN + 2, 0).outcome).isEqualTo(Outcome.FENCED);
        assertThat(send(before.session, 1_001, 1)).isEmpty();
        assertThat(login(1_001, 1_100, BOB + 1, TAKE_OVER).lastReport).isGreaterThan(before.lastReport);
    }

    @Test
    void afterARestoreAnUnusedAccountsReportsGoOnFromTheNumberThatWasTold() {
        oms.machine.startGeneration(2);
        long ticket = login(1_001, 1_100, ANN + 1, TAKE_OVER).session;
        long told = lastReportOf(1_002);

        assertThat(send(ticket, 1_002, 1)).hasSize(1);

        KnownBug.expectFailure(
                "relay-4", "expected: 1L", () -> assertThat(lastReportOf(1_002)).isEqualTo(told + 1));
    }

    private long lastReportOf(int account) {
        return oms.query(new OmsCall.GetNumbers(account, account), OmsReply.Numbers.class)
                .lastReports()
                .get(0);
    }

    @Test
    void anAccountWithoutRoomUsesNoNumberAndStopsNoOther() {
        long ticket = login(1_001, 1_100, ANN + 1, TAKE_OVER).session;
        send(ticket, 1_001, 1);
        oms.apply(new OmsChange.SetCapacity(Capacity.ACCOUNTS, 1, false));

        assertThat(send(ticket + 1, 1_002, 1)).containsExactly(Report.Kind.MISNUMBERED);
        assertThat(send(ticket + 2, 1_001, 2)).containsExactly(Report.Kind.REFUSED);
        assertThat(oms.query(new OmsCall.GetNumbers(1_001, 1_002), OmsReply.Numbers.class)
                        .lastRequests())
                .containsExactly(2L, 0L);
    }

    @Test
    void theFourthRulesSkipALoginAsAnOlderReleaseDoes() {
        TestOms old = new TestOms(1);
        old.startRules(4);
        old.submit(batch -> Submission.brokerLogin(batch, KEY, KEY, 1, ANN, ANN, TAKE_OVER, 1));

        assertThat(old.reports()).isEmpty();
        assertThat(old.machine.skippedItems()).isOne();
    }

    @Test
    void onlyAKeysFirstLoginIsAChange() {
        long before = oms.stream("changes-1").lastId();
        login(1_001, 1_050, ANN + 1, TAKE_OVER);
        login(1_051, 1_100, BOB + 1, TAKE_OVER);

        TestStream changes = oms.stream("changes-1");
        assertThat(TestStream.decode(changes.block(before, changes.lastId()), Change.CODEC::read))
                .map(change -> BrokerClaim.keyIn(((Change.Operated) change.event()).action()))
                .containsExactly(Optional.of(BROKER));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSixthRulesRestateEarlierClaimsButNotBeforeARestoresOpening(boolean restored) {
        TestOms old = Exchange.underRules(5, 1, 1, 3).groupOf(1);
        old.apply(new OmsChange.AddAccounts(KEY));
        long next = old.venue().lastReportId() + 1;
        old.submit(batch -> Submission.brokerLogin(batch, KEY, KEY, 1, ANN, ANN, TAKE_OVER, next));
        TestStream changes = old.stream("changes-1");
        long before = changes.lastId();

        if (restored) {
            old.machine.startGeneration(2);
        }

        old.machine.startRules(6, old.timeMs);
        assertThat(changes.lastId() - before).as("claims restated at once").isEqualTo(restored ? 0 : 1);
        old.machine.startEra(0, old.timeMs);

        assertThat(TestStream.decode(changes.block(before, changes.lastId()), Change.CODEC::read))
                .filteredOn(change -> change.event() instanceof Change.Operated done
                        && BrokerClaim.keyIn(done.action()).isPresent())
                .hasSize(1);
    }

    @Test
    void aClaimThatARestoreKeepsShutsTradeKeysOutUntilItsKeyIsRevoked() throws IOException {
        oms.submit(batch -> Submission.login(batch, 1_001, BOB + 1, 1, 1, TAKE_OVER));
        oms.restoreWithLoss(new LossyRestore(List.of(), List.of(BROKER, BROKER)));
        oms.machine.startGeneration(2);
        oms.machine.startEra(0, oms.timeMs);
        assertThat(oms.reports()).map(report -> report.kind).endsWith(Report.Kind.SESSION_ENDED);

        oms.submit(batch -> Submission.login(batch, 1_001, CAT + 1, 1, 1, TAKE_OVER));
        assertThat(oms.reports()).map(report -> report.outcome).containsExactly(Outcome.FENCED);

        oms.apply(new OmsChange.Revoke(BROKER));
        oms.submit(batch -> Submission.login(batch, 1_001, CAT + 2, 1, 1, TAKE_OVER));
        assertThat(oms.reports()).map(report -> report.kind).containsExactly(Report.Kind.LOGGED_IN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClaimThatARecoveryKeepsIsPublishedOnceForTheNext(boolean forced) throws IOException {
        if (!forced) {
            oms.restoreWithLoss(new LossyRestore(List.of(), List.of(BROKER)));
        }
        for (int leader = 0; leader < 2; leader++) {
            oms.machine.keepClaims(forced ? List.of(BROKER) : List.of());
            oms.machine.startEra(forced ? 1_800_000_000 : 0, oms.timeMs);
        }

        assertThat(TestStream.decode(oms.stream("changes-1").all(), Change.CODEC::read))
                .filteredOn(change -> change.event() instanceof Change.Operated done
                        && done.action().equals(BrokerClaim.actionOf(BROKER)))
                .hasSize(1);

        assertThat(oms.query(new OmsCall.GetAuditTrail(0), OmsReply.AuditTrail.class)
                        .entries())
                .filteredOn(entry -> entry.action().equals(BrokerClaim.actionOf(BROKER)))
                .hasSize(1);
    }

    @Test
    void aRetirementEndsAndRefusesTheBrokersOfItsSecret() {
        oms.submit(batch -> Submission.brokerLogin(batch, KEY, KEY, 1, ANN, ANN, TAKE_OVER, 1, 7));
        long ticket = oms.reports().get(0).session;
        oms.apply(new OmsChange.Revoke(Identity.origin(Scope.BROKER, 8)));
        oms.apply(new OmsChange.Revoke(Identity.origin(Scope.TRADE, 7)));
        assertThat(send(ticket, 1_001, 1)).containsExactly(Report.Kind.REFUSED);

        oms.apply(new OmsChange.Revoke(Identity.origin(Scope.BROKER, 7)));

        assertThat(send(ticket + 1, 1_001, 2)).containsExactly(Report.Kind.SESSION_ENDED);
        for (long secret : new long[] {7, 9}) {
            oms.submit(batch -> Submission.brokerLogin(batch, KEY, KEY, 1, BOB, BOB, TAKE_OVER, 1_000, secret));
        }
        assertThat(oms.reports())
                .map(report -> report.kind)
                .containsExactly(Report.Kind.LOGIN_REFUSED, Report.Kind.LOGGED_IN);
    }

    @Test
    void andLikewiseItsTradersAndWatchers() {
        oms.submit(batch -> Submission.login(batch, 1_001, ANN, 1, 1, TAKE_OVER, 0, 0, 0, 7));
        oms.submit(batch -> Submission.login(batch, 1_002, ANN, 1, 1, TAKE_OVER, 0, 0, 0, 8));
        oms.command(TestOms.NODE, new OmsCall.DescribeOrders(1_003, 0));
        oms.reports();

        oms.apply(new OmsChange.Revoke(Identity.origin(Scope.TRADE, 7)));
        oms.submit(batch -> Submission.login(batch, 1_001, ANN + 1, 1, 1, 0, 0, 0, 0, 7));
        oms.apply(new OmsChange.Revoke(Identity.origin(Scope.WATCH, 7)));

        assertThat(oms.reports())
                .map(report -> report.kind + " " + report.account)
                .containsExactly("SESSION_ENDED 1001", "LOGIN_REFUSED 1001", "SESSION_ENDED 1003");
        assertThat(oms.query(new OmsCall.GetWatch(1_003, 1, 7), OmsReply.Watch.class)
                        .outcome())
                .isEqualTo(Submission.RETIRED_SECRET);
        assertThat(oms.query(new OmsCall.GetWatch(1_003, 1, 8), OmsReply.Watch.class)
                        .outcome())
                .isEqualTo(Outcome.ACCEPTED);
    }

    @Test
    void andAnySessionWhoseSecretIsNotKnown() {
        long ticket = login(1_001, 1_100, ANN + 1, TAKE_OVER).session;
        oms.submit(batch -> Submission.login(batch, 1, CAT + 1, 1, 1, TAKE_OVER));
        oms.reports();

        oms.apply(new OmsChange.Revoke(Identity.origin(Scope.BROKER, 7)));
        assertThat(send(ticket, 1_001, 1)).containsExactly(Report.Kind.SESSION_ENDED);
        oms.apply(new OmsChange.Revoke(Identity.origin(Scope.TRADE, 7)));
        assertThat(oms.reports())
                .map(report -> report.kind + " " + report.account)
                .contains("SESSION_ENDED 1");
    }

    private void brokerComesAndGoes(long request) {
        send(login(1_001, 1_100, ANN + 1, TAKE_OVER).session, 1_001, request);
        oms.apply(new OmsChange.Revoke(BROKER));
        oms.reports();
    }

    private Report login(int first, int last, long token, int options) {
        return login(first, last, token, options, oms.venue().lastReportId() + 1);
    }

    private Report login(int first, int last, long token, int options, long nextReportId) {
        oms.submit(batch -> Submission.brokerLogin(
                batch, new AccountRange(first, last, 1), KEY, 1, token, token, options, nextReportId));
        List<Report> reports = oms.reports();
        return reports.get(reports.size() - 1);
    }

    /** The requests name no instrument, so one that uses up its number is refused at once. */
    private List<Report.Kind> send(long firstTicket, int account, long... numbers) {
        oms.submit(batch -> {
            for (int at = 0; at < numbers.length; at++) {
                Request request = new Request();
                request.account = account;
                request.number = numbers[at];
                Submission.request(batch, firstTicket + at, request);
            }
        });
        return oms.reports().stream().map(report -> report.kind).toList();
    }
}
