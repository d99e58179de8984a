package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Request;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which the record could lose rows, or pass for whole without them. */
final class RecordGapsTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;

    @TempDir
    Path folder;

    private TestVenue venue = new TestVenue(1, 5);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoreJoinsAPartThatOverlapsTheLedgersOwn(boolean sealedBefore) throws IOException {
        venue.refuse(false, 5);
        TestCopy old = copy("old").catchUp();
        venue.trim(1);
        venue.refuse(false, 5);
        RecordBackup backup = backUp(old.shelf.source());
        venue.refuse(false, 10);
        if (sealedBefore) {
            seal();
        }
        stop(copy("emptied").catchUp());
        venue.trim(1);

        backup.giveTo(copy("emptied").shelf);
        TestCopy restored = copy("emptied").catchUp();
        assertHasAll(restored.record());
        seal();
        assertHasAll(restored.catchUp().record());
        assertThat(restored.curate(1, venue.timeMs).gap()).isEmpty();
        TestCopy other = copy("other").catchUp(restored.shelf.source());
        other.curate(1, venue.timeMs, restored.shelf.source());
        assertHasAll(other.record());
    }

    @Test
    void aRestoreReplacesADamagedPart() throws IOException {
        venue.trade(600);
        TestCopy hurt = copy("hurt").catchUp();
        RecordBackup backup = backUp(hurt.shelf.source());
        hurt.recorder.close();
        Files.write(hurt.files(PartTable.REQUESTS).get(0), new byte[100]);
        backup.giveTo(copy("hurt").shelf);
        assertHasAll(copy("hurt").catchUp().record());
    }

    @Test
    void aBackupGetsAPartThatIsSealedWhileItCopies() throws IOException {
        venue.trade(300);
        TestCopy ledger = copy("ledger").catchUp();
        venue.trim(1);
        RecordBackup backup = backUp(question -> {
            if (question instanceof Question.ReadFile read && !read.part().sealed()) {
                seal();
                ledger.catchUp();
            }
            return ledger.shelf.source().ask(question);
        });
        assertHasAll(new RequestRecord(List.of(backup.shelf().source())));
    }

    @Test
    void aBackupSaysThatItStopsShortIfItsLedgerGoesAway() throws IOException {
        venue.trade(300);
        TestCopy ledger = copy("ledger").catchUp();
        venue.trim(1);
        RequestSource failing = question -> (question instanceof Question.ReadFile read
                                && !read.part().sealed()
                        ? TestCopy.AWAY
                        : ledger.shelf.source())
                .ask(question);
        RecordBackup.Taken taken = new RecordBackup(copy("backup").shelf)
                .take(List.of(failing), venue.upstream(1), ledger.recorder.end().id());
        assertThat(taken.unanswered()).contains("does not answer");
        assertThat(taken.record().gaps(0)).singleElement().returns(ledger.recorder.end(), RecordGap::to);
    }

    @Test
    void aGapBeforeAPartWithNoTimeIsSeen() throws IOException {
        long startMs = venue.timeMs;
        venue.refuse(false, 5);
        venue.trim(1);
        venue.elect();
        seal();
        venue.refuse(false, 5);
        TestCopy copy = copy("emptied").catchUp();
        assertThat(copy.shelf.sealedParts().first().isDated()).isFalse();

        var account = new AccountRecord(copy.record(), 1);
        assertThatThrownBy(
                        () -> account.read(PartTable.REQUESTS, OptionalLong.of(startMs + 1), Long.MAX_VALUE, row -> {}))
                .isInstanceOf(NotRecordedException.class);
        assertThat(copy.record().gaps(startMs + 1)).hasSize(1);
        List<long[]> rows = new ArrayList<>();
        account.read(PartTable.REQUESTS, OptionalLong.of(startMs + 7), Long.MAX_VALUE, rows::add);
        assertThat(rows).hasSize(5);
    }

    @Test
    void aResultOfAFastClockHidesNoGapInTheRequests() throws IOException {
        venue.skewMs = 1_000;
        cancelOne();
        long lostMs = venue.timeMs + 3;
        var account = withoutWhatHappensIn(() -> venue.refuse(false, 5), () -> {});

        assertThatThrownBy(() -> count(account, PartTable.REQUESTS, 0, lostMs))
                .isInstanceOf(NotRecordedException.class);
        assertThat(count(account, PartTable.REQUESTS, 0, venue.sent.get(0).getValue()))
                .isOne();
    }

    @Test
    void aPartWithoutResultsDoesNotShowThatEarlierOnesHadCome() throws IOException {
        cancelOne();
        long settledMs = venue.timeMs;
        cancelOne();
        venue.held.add("results-1");
        cancelOne();
        long outageMs = venue.timeMs;
        seal();
        venue.refuse(false, 5);
        venue.held.clear();
        var account = withoutWhatHappensIn(venue::drain, () -> {});

        assertThatThrownBy(() -> count(account, PartTable.RESULTS, 0, outageMs))
                .isInstanceOf(NotRecordedException.class);
        assertThat(count(account, PartTable.RESULTS, 0, settledMs)).isOne();
    }

    @Test
    void lostResultsOfAFastClockAreLaterThanTheirGap() throws IOException {
        venue.skewMs = 1_000;
        long fromMs = venue.timeMs + 500;
        var account = withoutWhatHappensIn(this::cancelOne, () -> {
            rest(1);
            rest(1, inAnotherGroup());
        });

        assertThatThrownBy(() -> count(account, PartTable.RESULTS, fromMs, Long.MAX_VALUE))
                .isInstanceOf(NotRecordedException.class);
        assertThat(count(account, PartTable.RESULTS, fromMs + 1_000, Long.MAX_VALUE))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void soAreTheyIfNoReceiptBesideTheGapShowsThatClock(int rules) throws IOException {
        venue = new TestVenue(1, rules);
        venue.skewMs = 1_000;
        long fromMs = venue.timeMs + 500;
        var account = withoutWhatHappensIn(this::cancelOne, () -> {});

        assertThatThrownBy(() -> count(account, PartTable.RESULTS, fromMs, Long.MAX_VALUE))
                .isInstanceOf(NotRecordedException.class);
        if (rules == 6) {
            assertThat(count(account, PartTable.RESULTS, fromMs + 1_000, Long.MAX_VALUE))
                    .isZero();
        }
    }

    @Test
    void orIfOnlyAnotherMatchingGroupsDoes() throws IOException {
        long fromMs = venue.timeMs + 500;
        venue.skewMs = 1_000;
        var account = withoutWhatHappensIn(this::cancelOne, () -> {
            venue.skewMs = 0;
            rest(1, inAnotherGroup());
        });

        assertThatThrownBy(() -> count(account, PartTable.RESULTS, fromMs, Long.MAX_VALUE))
                .isInstanceOf(NotRecordedException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void aCensusDoesNotHoldBeforeAFastClocksRowsHoweverManyQuietPartsLieBetween(int rules) {
        venue = new TestVenue(1, rules);
        venue.skewMs = 10_000;
        rest(1);
        long betweenMs = venue.timeMs + venue.skewMs;
        rest(1);
        for (int part = 0; part < 30; part++) {
            venue.refuse(false, 5);
            seal();
        }

        assertThat(bids(copy("a").catchUp(), betweenMs, false)).isEqualTo(Map.of(50L, BigInteger.ONE));
    }

    @Test
    void aRestoredBookIsNotGivenForATimeThatAFastClockPutsBeforeTheRestore() throws IOException {
        long lostMs = loseATimeOfAFastClock(6);
        TestCopy copy = copy("a").catchUp();

        assertThatThrownBy(() -> bids(copy, lostMs, false)).isInstanceOf(NotRecordedException.class);
        assertThat(bids(copy, venue.timeMs + venue.skewMs, false)).isEqualTo(Map.of(50L, BigInteger.ONE));
    }

    @Test
    void norIsItInARecordOfTheFifthRules() throws IOException {
        long lostMs = loseATimeOfAFastClock(5);
        TestCopy copy = copy("a").catchUp();

        assertThatThrownBy(() -> bids(copy, lostMs, false)).isInstanceOf(NotRecordedException.class);
    }

    @Test
    void butItIsFromThatGroupsNextOrderOn() throws IOException {
        TestCopy copy = copy("a");
        rest(1);
        copy.catchUp();
        venue.lose(() -> venue.timeMs += 100, true);
        rest(1);

        assertThat(bids(copy.catchUp(), venue.timeMs, false)).isEqualTo(Map.of(50L, BigInteger.TWO));
    }

    @Test
    void norIsTheOldBookForATimeThatASlowClockPutsAfterIt() throws IOException {
        venue.timeMs += 20_000;
        venue.skewMs = -10_000;
        rest(1);
        long beforeMs = venue.timeMs + venue.skewMs;
        TestCopy copy = copy("a").catchUp();
        venue.lose(() -> {}, true);
        rest(1);
        copy.catchUp();

        assertThatThrownBy(() -> bids(copy, venue.timeMs + venue.skewMs, true))
                .isInstanceOf(NotRecordedException.class);
        assertThat(bids(copy, beforeMs, true)).isEqualTo(Map.of(50L, BigInteger.ONE));
    }

    @Test
    void aRestoreThatLosesNothingHasBooksAlthoughItsGroupSendsNothing() throws IOException {
        venue = new TestVenue(1, 6);
        rest(1);
        TestCopy copy = copy("a").catchUp();
        venue.lose(() -> {}, true);
        venue.drain();

        assertThat(bids(copy.catchUp(), venue.timeMs, true)).isEqualTo(Map.of(50L, BigInteger.ONE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aQuietGroupsLossBarsNoBookFromBeforeItsFounding(boolean restores) throws IOException {
        long earlierMs = venue.timeMs - DAY_MS;
        TestCopy copy = copy("a").catchUp();
        venue.lose(() -> venue.timeMs += 100, restores);

        assertThat(bids(copy.catchUp(), earlierMs, false)).isEmpty();
    }

    @Test
    void noBookIsGivenWhoseLostRowsASlowClockPutsBeforeTheFounding() throws IOException {
        venue = new TestVenue(1, 6);
        venue.skewMs = -20_000;
        var book = new PastBook(TestVenue.INSTRUMENTS.get(0), venue.timeMs - 10_000);
        RequestRecord record = withoutWhatHappensIn(() -> rest(1), () -> {}).record();

        assertThatThrownBy(() -> book.add(record, () -> {}, generation -> false))
                .isInstanceOf(NotRecordedException.class);
    }

    /** Returns matching's time in the middle of what a restore loses. */
    private long loseATimeOfAFastClock(int rules) throws IOException {
        venue = new TestVenue(1, rules);
        venue.skewMs = 10_000;
        rest(1);
        stop(copy("a").catchUp());
        long lostMs = venue.timeMs + venue.skewMs + 50;
        venue.restoresHalted = true;
        venue.lose(() -> venue.timeMs += 100, true);
        venue.drain();
        return lostMs;
    }

    @Test
    void aCensusHoldsAfterMatchingsClockHasJumpedAheadAndReturned() {
        venue = new TestVenue(1, 6);
        venue.skewMs = DAY_MS;
        rest(2);
        venue.skewMs = 0;
        venue.refuse(false, 20);
        seal();
        long quietMs = ++venue.timeMs;
        cancelOne();

        assertThat(bids(copy("a").catchUp(), quietMs, false)).isEqualTo(Map.of(50L, BigInteger.TWO));
    }

    @ParameterizedTest
    @ValueSource(longs = {120_000, DAY_MS})
    void rowsThatWereDatedAheadCountOnceTheDateHasBeenSet(long aheadMs) {
        venue = new TestVenue(1, 8);
        rest(1);
        seal();
        long beforeMs = ++venue.timeMs;
        venue.timeMs += aheadMs;
        rest(2);
        seal();
        venue.timeMs -= aheadMs;
        venue.command(1, new OmsCall.MarkDate(false));
        long quietMs = ++venue.timeMs;
        assertThat(bids(copy("quiet").catchUp(), quietMs, false)).isEqualTo(Map.of(50L, BigInteger.valueOf(3)));

        venue.timeMs++;
        rest(1);
        TestCopy copy = copy("a").catchUp();
        assertThat(bids(copy, beforeMs, false)).isEqualTo(Map.of(50L, BigInteger.ONE));
        assertThat(bids(copy, quietMs, false)).isEqualTo(Map.of(50L, BigInteger.valueOf(3)));
        assertThat(bids(copy, venue.timeMs, false)).isEqualTo(Map.of(50L, BigInteger.valueOf(4)));
    }

    @ParameterizedTest
    @ValueSource(longs = {120_000, DAY_MS})
    void aDateThatWasSetBackByMistakeGivesNoEarlierTimeALaterBook(long backMs) {
        venue = new TestVenue(1, 8);
        venue.timeMs += 600_000;
        rest(1);
        long askedMs = ++venue.timeMs;
        venue.timeMs++;
        rest(2);
        for (long stepMs : new long[] {-backMs, 700, backMs, 700}) {
            venue.timeMs += stepMs;
            venue.command(1, new OmsCall.MarkDate(false));
        }
        TestCopy copy = copy("a").catchUp();

        assertThatThrownBy(() -> bids(copy, askedMs, false))
                .isInstanceOf(NotRecordedException.class)
                .hasMessageContaining("was set back across");
        assertThat(bids(copy, ++venue.timeMs, false)).isEqualTo(Map.of(50L, BigInteger.valueOf(3)));
    }

    @Test
    void underEarlierRulesAnEarlierHourShowsThatTheDateWasSet() {
        venue = new TestVenue(1, 7);
        venue.timeMs += DAY_MS;
        rest(2);
        venue.timeMs -= DAY_MS;
        venue.command(1, new OmsCall.MarkDate(false));

        assertThat(bids(copy("a").catchUp(), ++venue.timeMs, false)).isEqualTo(Map.of(50L, BigInteger.TWO));
    }

    @Test
    void whereNothingShowsThatNoBookHasARowWithoutAnEarlierOne() {
        venue = new TestVenue(1, 7);
        venue.timeMs += 120_000;
        rest(2);
        venue.timeMs -= 120_000;
        rest(1);

        assertThatThrownBy(() -> bids(copy("a").catchUp(), venue.timeMs, false))
                .isInstanceOf(NotRecordedException.class)
                .hasMessageContaining("has gone back across");
    }

    @Test
    void aBookOfEarlierRulesHasTheRowsThatWereDatedAheadInTheSameHour() {
        venue = new TestVenue(1, 7);
        venue.timeMs += 120_000;
        rest(2);
        venue.timeMs -= 120_000;
        venue.command(1, new OmsCall.MarkDate(false));
        Map<Long, BigInteger> book = bids(copy("a").catchUp(), ++venue.timeMs, false);

        KnownBug.expectFailure("dial-6", "but was", () -> assertThat(book).isEqualTo(Map.of(50L, BigInteger.TWO)));
    }

    @Test
    void aPartThatWasDatedAheadDoesNotShowThatAllResultsHaveCome() {
        venue = new TestVenue(1, 8);
        venue.timeMs += DAY_MS;
        venue.trade(300);
        venue.drain();
        seal();
        venue.timeMs -= DAY_MS;
        venue.command(1, new OmsCall.MarkDate(false));

        assertThat(copy("a").catchUp().record().hasResultsThrough(venue.timeMs + 1, TestVenue.GROUPS))
                .isFalse();
    }

    @Test
    void theRecordMustReachWhatWasAwaitedWhicheverCopyAnswersThen() {
        venue.refuse(false, 5);
        TestCopy behind = copy("behind").catchUp();
        venue.refuse(false, 5);
        TestCopy ahead = copy("ahead").catchUp();
        boolean[] alive = {true};
        var record = new RequestRecord(List.of(
                question -> (alive[0] ? ahead.shelf.source() : TestCopy.AWAY).ask(question), behind.shelf.source()));
        record.await(ahead.recorder.end(), Duration.ZERO);
        alive[0] = false;
        assertThatThrownBy(() -> TestCopy.rows(record, 1, PartTable.REQUESTS)).hasMessageContaining("does not answer");
    }

    @Test
    void leadersMarksThatARestoreLeavesBehindAreNoGap() throws IOException {
        venue.refuse(false, 5);
        RecordBackup backup = backUp();
        venue.lose(
                () -> {
                    venue.elect();
                    venue.trim(1);
                    venue.elect();
                    stop(copy("emptied").catchUp());
                },
                true);
        backup.giveTo(copy("emptied").shelf);
        TestCopy restored = copy("emptied").catchUp();
        assertHasAll(restored.record());
        assertThat(restored.record().gaps(0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noBookIsGivenForATimeThatARecoveryMayHaveLost(boolean restores) throws IOException {
        rest(3);
        TestCopy copy = copy("a").catchUp();
        long quietMs = venue.timeMs + 50;
        venue.lose(() -> venue.timeMs += 100, restores);
        rest(1);
        copy.catchUp();
        assertThatThrownBy(() -> bids(copy, quietMs, false)).hasMessageContaining("may have lost what came after");
        if (restores) {
            assertThat(bids(copy, quietMs, true)).isEqualTo(Map.of(50L, BigInteger.valueOf(3)));
        }
    }

    @Test
    void noBookIsGivenForATimeWhoseResultsARestoreHasLost() throws IOException {
        rest(3);
        venue.held.add("results-1");
        rest(1);
        long outageMs = venue.timeMs;
        venue.timeMs += 100;
        rest(1);
        TestCopy copy = copy("a").catchUp();
        venue.lose(() -> venue.timeMs += 100, true);
        rest(1);
        copy.catchUp();
        assertThatThrownBy(() -> bids(copy, outageMs, false)).hasMessageContaining("still to come from matching");
        assertThat(copy.record().lossesMs(0, outageMs, 1)).as("of results").hasSize(1);
        assertThat(copy.record().lossesMs(0, outageMs, 0)).as("of requests").isEmpty();
    }

    @Test
    void norIsOneWhoseResultsWereKeptButNotItsReceipts() throws IOException {
        rest(3);
        venue.held.add("receipts-1-1");
        rest(1);
        var book = new PastBook(TestVenue.INSTRUMENTS.get(0), venue.timeMs);
        TestCopy copy = copy("a").catchUp();
        venue.lose(() -> venue.timeMs += 100, true);

        assertThatThrownBy(() -> book.add(copy.catchUp().record(), () -> {}, generation -> false, generation -> true))
                .hasMessageContaining("still to come from matching");
    }

    @Test
    void aFormerHoldersPartsLeaveNoGapOnceTheyArePastTheRetention() throws IOException {
        venue = new TestVenue(1, 6);
        rest(1);
        stop(copy("former").catchUp());
        var former = new IdleShelf(copy("former").shelf, () -> venue.timeMs - DAY_MS);
        assertHasAll(new RequestRecord(List.of(former)));
        for (int hour = 0; hour < 80; hour++) {
            venue.timeMs += HOUR_MS;
            rest(1);
        }
        TestCopy present = copy("present").catchUp();
        present.curate(1, venue.timeMs, former);

        List<long[]> rows = new ArrayList<>();
        new AccountRecord(new RequestRecord(List.of(present.shelf.source(), former)), 1)
                .read(PartTable.REQUESTS, OptionalLong.empty(), Long.MAX_VALUE, rows::add);
        assertThat(rows).hasSizeBetween(24, 50);
    }

    @Test
    void theRetentionKeepsTheCensusThatLaterBooksNeed() throws IOException {
        rest(600);
        for (int hour = 0; hour < 60; hour++) {
            venue.timeMs += HOUR_MS;
            rest(1);
        }
        TestCopy copy = copy("a").catchUp();
        venue.trim(1);
        copy.curate(1, venue.timeMs);
        TestCopy emptied = copy("emptied").catchUp(copy.shelf.source());
        emptied.curate(1, venue.timeMs, copy.shelf.source());
        for (TestCopy each : List.of(copy, emptied)) {
            assertThat(bids(each, venue.timeMs - 23 * HOUR_MS, false)).isEqualTo(Map.of(50L, BigInteger.valueOf(637)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 2_000})
    void aQuietVenueTakesTheCensusesThatLetOldPartsGoAndAnIdleOneDoesNot(int orders) throws IOException {
        venue = new TestVenue(1, 6);
        long startMs = venue.timeMs;
        rest(orders);
        for (int hour = 0; hour < 72; hour++) {
            venue.timeMs += HOUR_MS;
            rest(1);
            venue.timeMs += 100;
            rest(1);
        }
        TestCopy copy = copy("a").catchUp();
        copy.curate(1, venue.timeMs);
        assertThat(copy.shelf.sealedParts().first().firstMs())
                .isGreaterThan(startMs + (orders < 1_000 ? 44 : 24) * HOUR_MS);
        assertThat(bids(copy, venue.timeMs - 23 * HOUR_MS, false))
                .isEqualTo(Map.of(50L, BigInteger.valueOf(orders + 2 * 49L)));

        List<Long> lastIds = new ArrayList<>();
        for (int day = 0; day < 6; day++) {
            venue.timeMs += DAY_MS;
            seal();
            lastIds.add(venue.upstream(1).state().lastId());
        }
        assertThat(lastIds.get(5)).isEqualTo(lastIds.get(3));
    }

    @Test
    void theRetentionLeavesAMovedDaysLinkWhileAnyOfItIsDue() throws IOException {
        long startMs = venue.timeMs;
        for (int hour = 0; hour < 34; hour++) {
            venue.trade(hour < 8 ? 250 : 2);
            venue.drain();
            venue.timeMs += HOUR_MS;
        }
        TestCopy copy = copy("a").catchUp();
        Path first = copy.files(PartTable.REQUESTS).get(0);
        Path day = moveDay(folder.resolve("cold"));
        assertThat(copy.curate(1, venue.timeMs).gap()).isEmpty();
        assertThat(day).isSymbolicLink();
        assertThat(first).doesNotExist();
        List<long[]> rows = new ArrayList<>();
        new AccountRecord(copy.record(), 1)
                .read(PartTable.REQUESTS, OptionalLong.of(startMs + 10 * HOUR_MS), Long.MAX_VALUE, rows::add);
        assertThat(rows).map(RequestTable.TIME::of).isEqualTo(sentMs(startMs + 10 * HOUR_MS));
    }

    @Test
    void aDayOnAnotherFileSystemTakesNewPartsAndIsMended() throws IOException {
        Path memory = Path.of("/dev/shm");
        assumeTrue(Files.isWritable(memory) && !Files.getFileStore(memory).equals(Files.getFileStore(folder)));
        Path cold = Files.createTempDirectory(memory, "cold");
        try {
            venue.trade(300);
            TestCopy moved = copy("a").catchUp();
            moveDay(cold.resolve("day"));
            venue.timeMs += DAY_MS;
            venue.trade(10);
            assertHasAll(moved.catchUp().record());

            Files.write(moved.files(PartTable.REQUESTS).get(0), new byte[100]);
            assertThat(moved.curate(
                                    9,
                                    venue.timeMs,
                                    copy("sound").catchUp().shelf.source())
                            .gap())
                    .isEmpty();
            assertHasAll(moved.record());
        } finally {
            IoUtil.delete(cold.toFile(), false);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMovedDayCountsAgainOnceItsStorageIsBack(boolean restarts) throws IOException {
        TestCopy copy = withAMovedDay();
        Files.move(folder.resolve("cold"), folder.resolve("away"));
        if (restarts) {
            stop(copy);
            copy = copy("a").catchUp();
        }
        assertThat(copy.curate(9, venue.timeMs).gap()).isNotEmpty();

        Files.move(folder.resolve("away"), folder.resolve("cold"));

        assertThat(copy.curate(9, venue.timeMs).gap()).isEmpty();
        assertHasAll(copy.record());
    }

    @Test
    void meanwhileItIsCopiedBackAndWhatNoOtherCopyHasFollowsLater() throws IOException {
        TestCopy copy = withAMovedDay();
        TestCopy other = copy("other").catchUp();
        Files.delete(other.files(PartTable.REQUESTS).get(0));
        other.curate(9, venue.timeMs);
        Files.move(folder.resolve("cold"), folder.resolve("away"));

        copy.curate(9, venue.timeMs, other.shelf.source());
        assertThat(copy.shelf.sealedParts()).isEqualTo(other.shelf.sealedParts());

        Files.move(folder.resolve("away"), folder.resolve("cold"));
        stop(copy);
        copy = copy("a").catchUp();
        assertThat(copy.curate(9, venue.timeMs).gap()).isEmpty();
        assertHasAll(copy.record());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDayThatARestoreHasUndoneIsMissedByEveryCopyUntilItIsBack(boolean leavesAMountPoint) throws IOException {
        venue.refuse(false, 5);
        TestCopy copy = copy("a");
        venue.lose(
                () -> {
                    venue.timeMs += DAY_MS;
                    venue.refuse(false, 5);
                    copy.catchUp();
                    venue.timeMs += DAY_MS;
                },
                true);
        Path day = copy.catchUp().shelf.folder.resolve("2027-01-16");
        Files.move(day, folder.resolve("away"));
        Files.createSymbolicLink(day, folder.resolve("cold"));

        if (leavesAMountPoint) {
            Files.createDirectory(folder.resolve("cold"));
        }

        assertThat(copy.curate(9, venue.timeMs).gap()).isNotEmpty();
        stop(copy);
        TestCopy restarted = copy("a").catchUp();
        RequestSource source = restarted.shelf.source();
        assertThatThrownBy(() -> restarted.rows(1, PartTable.REQUESTS)).isInstanceOf(NotRecordedException.class);
        assertThat(copy("emptied")
                        .catchUp(source)
                        .curate(9, venue.timeMs, source)
                        .gap())
                .isNotEmpty();
        RecordBackup.Taken taken = new RecordBackup(copy("backup").shelf)
                .take(
                        List.of(source),
                        venue.upstream(1),
                        restarted.recorder.end().id());
        assertThat(taken.record().gaps(0)).hasSize(1);

        Files.move(folder.resolve("away"), folder.resolve("cold"), StandardCopyOption.REPLACE_EXISTING);
        assertThat(restarted.curate(9, venue.timeMs).gap()).isEmpty();
        assertHasAll(restarted.record());
    }

    /** The copy "a", whose first day has two parts and is in the folder "cold". */
    private TestCopy withAMovedDay() throws IOException {
        for (int part = 1; part <= 3; part++) {
            venue.refuse(false, 5);
            venue.timeMs += part == 2 ? DAY_MS : 0;
            seal();
        }
        TestCopy copy = copy("a").catchUp();
        moveDay(folder.resolve("cold"));
        return copy;
    }

    /** The first day of the copy "a". Returns the link. */
    private Path moveDay(Path to) throws IOException {
        Path day = copy("a").shelf.folder.resolve("2027-01-15");
        Files.createDirectory(to);
        try (Stream<Path> files = Files.list(day)) {
            for (Path file : files.toList()) {
                Files.move(file, to.resolve(file.getFileName()));
            }
        }
        Files.delete(day);
        return Files.createSymbolicLink(day, to);
    }

    /** The first account's record, after every copy has lost the part that has some events. */
    private AccountRecord withoutWhatHappensIn(Runnable lost, Runnable later) throws IOException {
        venue.refuse(false, 1);
        seal();
        int before = copy("before").catchUp().files(PartTable.REQUESTS).size();
        lost.run();
        venue.timeMs++;
        seal();
        later.run();
        TestCopy copy = copy("a").catchUp();
        stop(copy);
        Files.delete(copy.files(PartTable.REQUESTS).get(before));
        return new AccountRecord(copy("a").catchUp().record(), 1);
    }

    /** Without the rows of censuses and receipts. */
    private static int count(AccountRecord account, PartTable table, long fromMs, long toMs) {
        int[] rows = {0};
        account.read(
                table,
                OptionalLong.of(fromMs),
                toMs,
                row -> rows[0] += table == PartTable.REQUESTS || Results.RESULT_ID.isIn(row) ? 1 : 0);
        return rows[0];
    }

    private void cancelOne() {
        rest(1);
        Request cancel = new Request();
        cancel.account = 1;
        cancel.instrument = 1;
        cancel.action = Action.CANCEL_ALL;
        venue.send(cancel);
        venue.drain();
    }

    private static int inAnotherGroup() {
        return TestVenue.INSTRUMENTS.stream()
                .filter(other ->
                        other.matchingGroup() != TestVenue.INSTRUMENTS.get(0).matchingGroup())
                .findFirst()
                .orElseThrow()
                .id();
    }

    private void rest(int orders) {
        rest(orders, 1);
    }

    private void rest(int orders, int instrument) {
        for (int order = 0; order < orders; order++) {
            Request request = new Request();
            request.account = 1;
            request.instrument = instrument;
            request.buy = true;
            request.price = 50;
            request.quantity = 1;
            venue.send(request);
        }
        venue.drain();
    }

    private static Map<Long, BigInteger> bids(TestCopy copy, long timeMs, boolean lostNothing) {
        var book = new PastBook(TestVenue.INSTRUMENTS.get(0), timeMs);
        book.add(copy.record(), () -> {}, generation -> lostNothing);
        return book.levels(true);
    }

    private RecordBackup backUp(RequestSource... ledgers) throws IOException {
        var backup = new RecordBackup(copy("backup").shelf);
        RecordBackup.Taken taken = backup.take(
                List.of(ledgers), venue.upstream(1), venue.upstream(1).state().lastId());
        assertThat(taken.record().gaps(0)).isEmpty();
        return backup;
    }

    private void assertHasAll(RequestRecord record) {
        assertThat(TestCopy.rows(record, 1, PartTable.REQUESTS))
                .map(RequestTable.TIME::of)
                .isEqualTo(sentMs(0));
    }

    private List<Long> sentMs(long fromMs) {
        return venue.sent.stream()
                .filter(sent -> sent.getKey().account == 1 && sent.getValue() >= fromMs)
                .map(Map.Entry::getValue)
                .toList();
    }

    private static void stop(TestCopy copy) {
        try (Recorder recorder = copy.recorder) {
            recorder.sync();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void seal() {
        venue.command(1, new OmsCall.SealRequests());
    }

    private TestCopy copy(String name) {
        return new TestCopy(venue, folder.resolve(name), 1);
    }
}
