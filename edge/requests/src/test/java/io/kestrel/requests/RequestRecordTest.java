package io.kestrel.requests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The record against what traders sent and were told, and against matching's own books. */
final class RequestRecordTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void hasEveryRequestWithItsTermsAndItsAnswer(long seed) {
        var venue = new TestVenue(seed, 5);
        venue.trade(1_000);
        venue.drain();
        List<TestCopy> copies = copiesOf(venue);
        for (int account = 1; account <= TestVenue.ACCOUNTS; account++) {
            Map<Long, Report> answers = venue.reportsOf(account).stream()
                    .filter(report -> report.kind == Report.Kind.ACCEPTED || report.kind == Report.Kind.REFUSED)
                    .collect(Collectors.toMap(report -> report.request, report -> report));
            List<List<Object>> expected = new ArrayList<>();
            for (Map.Entry<Request, Long> sent : venue.sent) {
                Request request = sent.getKey();
                if (request.account == account) {
                    Report answer = requireNonNull(answers.get(request.number));
                    expected.add(List.of(
                            request.number,
                            sent.getValue(),
                            request.action.name().toLowerCase(Locale.ROOT),
                            request.price,
                            request.quantity,
                            request.target,
                            request.stopPrice,
                            answer.outcome.label(),
                            (long) answer.group,
                            answer.sequence,
                            (long) TestVenue.serialOf(account)));
                }
            }
            assertThat(copies.get(TestVenue.groupOf(account) - 1).rows(account, PartTable.REQUESTS))
                    .map(row -> List.<Object>of(
                            RequestTable.REQUEST.of(row),
                            RequestTable.TIME.of(row),
                            RequestTable.ACTION.label(row),
                            RequestTable.PRICE.of(row),
                            RequestTable.QUANTITY.of(row),
                            RequestTable.TARGET.of(row),
                            RequestTable.STOP_PRICE.of(row),
                            RequestTable.OUTCOME.label(row),
                            RequestTable.MATCHING_GROUP.of(row),
                            RequestTable.SEQUENCE.of(row),
                            RequestTable.KEY_SERIAL.of(row)))
                    .hasSizeGreaterThan(100)
                    .isEqualTo(expected);
        }
    }

    @Test
    void hasAMisnumberedRequestButNoResend() {
        var venue = new TestVenue(1, 5);
        Request request = new Request();
        request.account = 1;
        venue.send(request);
        venue.sendAsItIs(request);
        request.price = 5;
        venue.sendAsItIs(request);
        request.number = 9;
        venue.sendAsItIs(request);
        assertThat(copiesOf(venue).get(0).rows(1, PartTable.REQUESTS))
                .map(RequestTable.OUTCOME::label)
                .containsExactly("unknown_instrument", "other_content", "skips_ahead");
    }

    /** As after a failover, when a gateway sends again all that has had no answer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void givesARequestOneOutcomeHoweverLateItIsSentAgain(int partsBetween) {
        var venue = new TestVenue(1, 5);
        Request first = new Request();
        first.account = 1;
        venue.send(first);
        venue.refuse(false, Report.RESEND_WINDOW);
        for (int part = 0; part < partsBetween; part++) {
            venue.command(1, new OmsCall.SealRequests());
            venue.refuse(false, 1);
        }
        long resentMs = ++venue.timeMs;
        venue.sendAsItIs(first);
        TestCopy copy = copiesOf(venue).get(0);

        assertThat(copy.rows(1, PartTable.REQUESTS))
                .map(RequestTable.OUTCOME::label)
                .hasSize(1 + Report.RESEND_WINDOW + partsBetween)
                .containsOnly("unknown_instrument");

        first.price = 5;
        venue.sendAsItIs(first);
        List<long[]> late = new ArrayList<>();
        new AccountRecord(copy.catchUp().record(), 1)
                .read(PartTable.REQUESTS, OptionalLong.of(resentMs), Long.MAX_VALUE, late::add);
        assertThat(late)
                .as("another request under that number")
                .map(row -> RequestTable.PRICE.of(row) + " " + RequestTable.OUTCOME.label(row))
                .containsExactly("5 too_old");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copiesThatDifferAreFoundOut(boolean partsEndAlike) {
        var comparison = new CopyComparison();
        for (int ledger = 1; ledger <= 2; ledger++) {
            var venue = new TestVenue(1, 5);
            Request request = new Request();
            request.account = 1;
            request.price = ledger;
            venue.send(request);
            venue.refuse(false, partsEndAlike ? 1 : ledger);
            venue.command(1, new OmsCall.SealRequests());
            TestCopy copy = new TestCopy(venue, folder.resolve("ledger-" + ledger), 1).catchUp();
            assertThat(comparison.add("ledger-" + ledger, copy.shelf.source())).isPositive();
        }

        assertThat(comparison.faults()).singleElement().asString().contains("ledger-1 and ledger-2 differ");
    }

    /** The second copy starts at a trim point, and either ends first or goes further. */
    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "9,false", "9,true"})
    void soAreCopiesWhosePartsNeitherStartNorEndAlike(int furtherRequests, boolean differs) {
        var comparison = new CopyComparison();
        for (boolean second : List.of(false, true)) {
            var venue = new TestVenue(1, 5);
            venue.refuse(false, 3);
            if (second) {
                venue.trim(1);
            }
            Request request = new Request();
            request.account = 1;
            request.price = second && differs ? 2 : 1;
            venue.send(request);
            venue.refuse(false, second ? furtherRequests : 4);
            venue.command(1, new OmsCall.SealRequests());
            TestCopy copy = new TestCopy(venue, folder.resolve("ledger-" + second), 1).catchUp();
            assertThat(comparison.add("ledger-" + second, copy.shelf.source())).isPositive();
        }

        assertThat(comparison.faults()).hasSize(differs ? 1 : 0);
    }

    @Test
    void showsThroughWhatTimeEveryResultHasCome() {
        var venue = new TestVenue(1, 5);
        venue.trade(300);
        long heldMs = venue.timeMs;
        venue.held.add("results-2");
        venue.trade(300);
        RequestRecord record = copiesOf(venue).get(0).record();

        assertThat(record.hasResultsThrough(heldMs - 150, TestVenue.GROUPS)).isTrue();
        assertThat(record.hasResultsThrough(heldMs, TestVenue.GROUPS)).isFalse();
    }

    @Test
    void namesABrokersKey() {
        var venue = new TestVenue(1, 5);
        var range = new AccountRange(3, 900, 1);
        Writer batch = new Writer();
        Submission.brokerLogin(batch, range, range, 7, 1L << 31, 9, Submission.TAKE_OVER, 1_000);
        venue.submit(1, batch);
        Request request = new Request();
        request.account = 5;
        request.number = 1;
        Submission.request(batch.clear(), Submission.firstTicket(1), request);
        venue.submit(1, batch);
        long[] row = copiesOf(venue).get(0).rows(5, PartTable.REQUESTS).get(0);
        assertThat(Stream.of(RequestTable.BROKER_FIRST, RequestTable.BROKER_LAST, RequestTable.KEY_SERIAL)
                        .map(column -> column.of(row)))
                .containsExactly(3L, 900L, 7L);
    }

    @Test
    void hasEveryResultOnceForEachOfItsOrders() {
        var venue = new TestVenue(5, 5);
        venue.trade(1_000);
        venue.drain();
        List<List<Long>> expected = new ArrayList<>();
        for (long group = 1; group <= TestVenue.GROUPS; group++) {
            for (Block block : venue.stream(Streams.results((int) group)).blocks) {
                Result result = new Result()
                        .read(new Reader()
                                .wrap(block.messages(), 1, block.messages().capacity() - 1));
                expected.add(List.of(group, block.last().id(), result.sequence, (long) result.account, result.request));
                if (result.kind == Result.Kind.FILL) {
                    expected.add(List.of(
                            group,
                            block.last().id(),
                            result.sequence,
                            (long) result.makerAccount,
                            result.makerRequest));
                }
            }
        }
        List<TestCopy> copies = copiesOf(venue);
        assertThat(IntStream.rangeClosed(1, TestVenue.ACCOUNTS)
                        .boxed()
                        .flatMap(account ->
                                copies.get(TestVenue.groupOf(account) - 1).rows(account, PartTable.RESULTS).stream())
                        .filter(Results.RESULT_ID::isIn)
                        .map(row -> Stream.of(
                                        Results.MATCHING_GROUP,
                                        Results.RESULT_ID,
                                        Results.SEQUENCE,
                                        Results.ACCOUNT,
                                        Results.REQUEST)
                                .map(column -> column.of(row))
                                .toList()))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rebuildsTheBooksOfEachMoment(long seed) {
        var venue = new TestVenue(seed, 5);
        venue.trade(1_500);
        venue.drain();
        assertBooksFrom(0, 23, venue, copiesOf(venue));
    }

    @ParameterizedTest
    @ValueSource(longs = {-300, -30, 30, 300})
    void doesSoWhileMatchingsClockIsBehindOrAhead(long skewMs) {
        var venue = new TestVenue(skewMs, 6);
        venue.timeMs += 1_000;
        venue.skewMs = skewMs;
        venue.trade(1_000);
        venue.drain();
        assertBooksFrom(0, 11, venue, copiesOf(venue));
    }

    @Test
    void doesSoForTimesThatASlowClockPutsBeforeTheFounding() {
        var venue = new TestVenue(1, 6);
        venue.skewMs = -20_000;
        venue.trade(200);
        venue.drain();
        assertBooksFrom(0, 11, venue, copiesOf(venue));
    }

    @Test
    void aCensusFindsTheOrdersFromBeforeTheUpgradeWhileTradingGoesOn() {
        var venue = new TestVenue(6, 4);
        for (int order = 0; order < 12_000; order++) {
            Request request = new Request();
            request.account = 1 + 2 * (order % 3);
            request.instrument = 1 + order % 2;
            request.price = 100L + order % 50;
            request.quantity = 1;
            venue.send(request);
        }
        venue.startRules(5);
        venue.drain();
        long startMs = venue.timeMs;
        venue.trade(150);
        venue.drain();
        List<TestCopy> copies = copiesOf(venue);
        assertThatThrownBy(() -> booksAt(startMs + 5, copies)).isInstanceOf(NotRecordedException.class);
        assertThatThrownBy(() -> booksAt(startMs - 50, copies)).isInstanceOf(NotRecordedException.class);
        assertThatThrownBy(() -> copies.get(0).rows(1, PartTable.REQUESTS)).hasMessageContaining("starts at");
        assertBooksFrom(startMs + 70, 20, venue, copies);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void goesOnThroughARestoreOrAForcedAdmissionAndKeepsWhatThatLost(boolean restores) throws IOException {
        var venue = new TestVenue(7, 5);
        venue.trade(300);
        List<TestCopy> copies = copiesOf(venue);
        Request lost = new Request();
        lost.account = 1;
        lost.instrument = 77;
        venue.lose(
                () -> {
                    venue.send(lost);
                    copies.get(0).catchUp();
                },
                restores);
        long lifeMs = venue.timeMs;
        venue.trade(300);
        venue.drain();
        copies.forEach(TestCopy::catchUp);

        assertThat(copies.get(0).rows(1, PartTable.REQUESTS))
                .map(row -> List.of(RequestTable.REQUEST.of(row), RequestTable.INSTRUMENT.of(row)))
                .isEqualTo(venue.sent.stream()
                        .map(Map.Entry::getKey)
                        .filter(request -> request.account == 1)
                        .map(request -> List.of(request.number, (long) request.instrument))
                        .toList());
        assertThat(booksAt(lifeMs - 50, copies)).isEqualTo(venue.books.get(lifeMs - 50));
        assertBooksFrom(lifeMs + 30, 11, venue, copies);
    }

    @ParameterizedTest
    @CsvSource({"true,false,9", "false,true,9", "true,true,9", "true,true,2", "true,false,1"})
    void recordsWhatASurvivorHadUnderIdsThatWereAlreadyRecorded(
            boolean othersElected, boolean survivorElected, int lostRequests) throws IOException {
        var venue = new TestVenue(9, 5);
        List<TestCopy> copies = copiesOf(venue);
        TestCopy behind = new TestCopy(venue, folder.resolve("behind"), 1).catchUp();
        long forkMs = fork(venue, copies, othersElected, survivorElected, lostRequests, () -> {});

        // This one never saw the lost branch, and neither branch replaces the other.
        behind.catchUp();
        TestCopy ahead = copies.get(0);
        assertThat(ahead.curate(1, venue.timeMs).gap()).isEmpty();
        List<Long> sentMs = venue.sent.stream()
                .filter(sent -> sent.getKey().account == 1)
                .map(Map.Entry::getValue)
                .toList();
        for (int round = 0; round < 2; round++) {
            assertThat(ahead.rows(1, PartTable.REQUESTS))
                    .map(RequestTable.TIME::of)
                    .containsExactlyInAnyOrderElementsOf(sentMs);
            assertThat(behind.curate(1, venue.timeMs, ahead.shelf.source()).gap())
                    .isEmpty();
            assertThat(ahead.curate(1, venue.timeMs, behind.shelf.source()).gap())
                    .isEmpty();
        }
        assertThat(behind.rows(1, PartTable.REQUESTS))
                .map(RequestTable.TIME::of)
                .containsExactlyInAnyOrderElementsOf(sentMs);
        assertThatThrownBy(() -> booksAt(forkMs + 5, copies)).isInstanceOf(NotRecordedException.class);
        assertThat(booksAt(forkMs - 500, copies)).isEqualTo(venue.books.get(forkMs - 500));
        assertBooksFrom(forkMs + 130, 11, venue, copies);
    }

    /** The first copy records a branch that a forced admission then loses. Returns when the branches parted. */
    private static long fork(
            TestVenue venue,
            List<TestCopy> copies,
            boolean othersElected,
            boolean survivorElected,
            int lostRequests,
            Runnable beforeAdmission)
            throws IOException {
        venue.trade(300);
        venue.command(1, new OmsCall.SealRequests());
        venue.trade(300);
        venue.drain();
        long forkMs = venue.timeMs;
        venue.lose(
                () -> {
                    venue.timeMs = forkMs + 50;
                    venue.refuse(othersElected, lostRequests);
                    venue.command(1, new OmsCall.SealRequests());
                    copies.get(0).catchUp();
                },
                () -> {
                    venue.timeMs = forkMs;
                    venue.refuse(survivorElected, 2);
                    venue.timeMs = forkMs + 100;
                    beforeAdmission.run();
                },
                false);
        venue.trade(300);
        venue.drain();
        copies.forEach(TestCopy::catchUp);
        return forkMs;
    }

    @ParameterizedTest
    @CsvSource({"true,false,9", "false,true,9", "true,true,9", "true,true,2", "true,false,1"})
    void saysThatItLacksWhatASurvivorHadIfThatWasTrimmedUnrecorded(
            boolean othersElected, boolean survivorElected, int lostRequests) throws IOException {
        var venue = new TestVenue(9, 5);
        List<TestCopy> copies = copiesOf(venue);
        long forkMs = fork(venue, copies, othersElected, survivorElected, lostRequests, () -> venue.trim(1));

        var account = new AccountRecord(copies.get(0).record(), 1);
        for (long toMs : List.of(Long.MAX_VALUE, forkMs + 5)) {
            assertThatThrownBy(() -> account.read(PartTable.REQUESTS, OptionalLong.empty(), toMs, row -> {}))
                    .isInstanceOf(NotRecordedException.class);
        }
        assertThatThrownBy(() -> booksAt(forkMs + 5, copies)).isInstanceOf(NotRecordedException.class);
        assertThat(copies.get(0).curate(1, venue.timeMs).gap()).contains("lacks");

        List<long[]> rows = new ArrayList<>();
        account.read(PartTable.REQUESTS, OptionalLong.empty(), forkMs - 500, rows::add);
        account.read(PartTable.REQUESTS, OptionalLong.of(forkMs + 102), Long.MAX_VALUE, rows::add);
        assertThat(rows)
                .map(RequestTable.TIME::of)
                .isEqualTo(venue.sent.stream()
                        .filter(sent -> sent.getKey().account == 1)
                        .map(Map.Entry::getValue)
                        .filter(timeMs -> timeMs <= forkMs - 500 || timeMs >= forkMs + 102)
                        .toList());
        assertThat(booksAt(forkMs - 500, copies)).isEqualTo(venue.books.get(forkMs - 500));
        assertBooksFrom(forkMs + 130, 11, venue, copies);
    }

    @Test
    void isWholeIfTheSurvivorOnlyLacksALaterLeadersEntries() throws IOException {
        var venue = new TestVenue(9, 5);
        venue.refuse(true, 2);
        TestCopy copy = copiesOf(venue).get(0);
        venue.lose(
                () -> {
                    venue.refuse(true, 3);
                    copy.catchUp();
                },
                false);
        venue.refuse(false, 4);
        assertThat(copy.catchUp().rows(1, PartTable.REQUESTS)).hasSize(9);
        assertThat(copy.record().lossesMs(0, Long.MAX_VALUE, 0)).containsExactly(venue.timeMs - 4);
    }

    @Test
    void pagesOfClosedOrdersSkipAndRepeatNothingWhilePartsAreSealed() {
        var venue = new TestVenue(8, 5);
        var copy = new TestCopy(venue, folder, 1);
        var cursor = AccountRecord.Cursor.from(0);
        List<List<Long>> closed = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            venue.trade(50);
            copy.catchUp();
            for (boolean more = true; more; ) {
                AccountRecord.Page page = new AccountRecord(copy.record(), 3).closedOrders(cursor, 3, List.of());
                page.rows().forEach(row -> closed.add(List.of(Results.REQUEST.of(row), Results.FILLED.of(row))));
                cursor = AccountRecord.Cursor.parse(page.next().toString());
                more = page.more();
            }
        }
        List<Long> replaces = venue.sent.stream()
                .map(Map.Entry::getKey)
                .filter(request -> request.account == 3 && request.action == Action.REPLACE)
                .map(request -> request.number)
                .toList();
        assertThat(closed)
                .hasSizeGreaterThan(50)
                .isEqualTo(venue.reportsOf(3).stream()
                        .filter(report -> report.kind == Report.Kind.CANCELLED
                                || (report.kind == Report.Kind.FILL && report.open == 0)
                                || (report.kind == Report.Kind.MISSED && replaces.contains(report.request)))
                        .map(report -> List.of(report.request, report.filled))
                        .toList());
    }

    private List<TestCopy> copiesOf(TestVenue venue) {
        return IntStream.rangeClosed(1, TestVenue.GROUPS)
                .mapToObj(group -> new TestCopy(venue, folder, group).catchUp())
                .toList();
    }

    private static void assertBooksFrom(long fromMs, int everyMs, TestVenue venue, List<TestCopy> copies) {
        assertThat(venue.books.tailMap(fromMs).entrySet().stream().filter(moment -> moment.getKey() % everyMs == 0))
                .isNotEmpty()
                .allSatisfy(
                        moment -> assertThat(booksAt(moment.getKey(), copies)).isEqualTo(moment.getValue()));
    }

    private static List<Map<Long, BigInteger>> booksAt(long timeMs, List<TestCopy> copies) {
        List<Map<Long, BigInteger>> sides = new ArrayList<>();
        for (Instrument instrument : TestVenue.INSTRUMENTS) {
            var book = new PastBook(instrument, timeMs);
            copies.forEach(copy -> book.add(copy.record(), () -> {}, generation -> false));
            sides.addAll(List.of(book.levels(true), book.levels(false)));
        }
        return sides;
    }
}
