package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.database.Histories;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.Trade;
import io.kestrel.testkit.KnownBug;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DailyStatementTest {
    private static final LocalDate MONDAY = LocalDate.parse("2027-01-04");
    private static final long DAY_MS = 86_400_000;
    private static final long NOON = MONDAY.toEpochDay() * DAY_MS + DAY_MS / 2;
    private static final int USD = 0;
    private static final int ETH = 2;

    private final List<List<Change>> changes = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<List<Trade>> trades = List.of(new ArrayList<>(), new ArrayList<>());
    private long nowMs = NOON + 1_000 * DAY_MS;
    private int groups = 2;
    private long lostTrades;
    private Position secondGroupsStart = Position.START;
    private String shortfall = "";

    @TempDir
    Path folder;

    private final List<Bookkeeper> keepers = new ArrayList<>();
    private int readings;

    /** Whatever a test has left in the record, with a daybook that has followed it from each earlier reading. */
    @AfterEach
    void everyDayIsTheSameThroughADaybook() {
        IntStream.range(-1, 4).forEach(day -> assertSameThroughDaybook(MONDAY.plusDays(day), ZoneOffset.UTC));
        assertThat(outcome(out -> out.add(balancesBy(List.of(this::askDaybook)))))
                .isEqualTo(outcome(out -> out.add(balancesBy(List.of()))));
    }

    @Test
    void aDayOpensWithTheEarlierDaysAndClosesWithItsOwnEntries() {
        open(1, NOON, Change.Cause.START, 0);
        open(2, NOON, Change.Cause.START, 0);
        change(1, NOON + 1, new Change.Transferred("wire-1", 0, 1, 1, USD, 1_000_000));
        change(2, NOON + 1, new Change.Transferred("coins", 0, 1, 2, ETH, 50_000));
        trade(1, NOON + 2, 1, 10_000);
        // The seller's group emits this one, and the buyer's side is in no stream of its own group.
        trade(2, NOON + DAY_MS, 2, 5_000);
        change(1, NOON + DAY_MS, new Change.Transferred("out", 0, 1, 1, USD, -100));
        trade(1, NOON + 2 * DAY_MS, 3, 1);
        close(NOON + 10 * DAY_MS);

        assertThat(statement(MONDAY.plusDays(1), ZoneOffset.UTC, 1))
                .containsExactly(
                        "1 USD opening 7000.00",
                        "1 USD buy 1-1-2 ETH-USD 3000 0.5000 72 -1500.00 5500.00",
                        "1 USD withdrawal out -1.00 5499.00",
                        "1 USD closing 5499.00",
                        "1 ETH opening 1.0000",
                        "1 ETH buy 1-1-2 ETH-USD 3000 0.5000 72 0.5000 1.5000",
                        "1 ETH closing 1.5000");
        assertThat(statement(MONDAY.plusDays(9), ZoneOffset.UTC, DailyStatement.EVERY_ACCOUNT))
                .filteredOn(line -> line.contains("closing"))
                .containsExactly(
                        "1 USD closing 5498.70",
                        "1 ETH closing 1.5001",
                        "2 USD closing 4500.30",
                        "2 ETH closing 3.4999");
        assertThat(statement(MONDAY.plusDays(1), ZoneOffset.ofHours(13), 1)).contains("1 USD closing 7000.00");
        assertThatThrownBy(() -> statement(MONDAY.minusDays(1), ZoneOffset.UTC, 1))
                .hasMessageContaining("no balances from before 2027-01-04T12:00:00Z");
        assertThatThrownBy(() -> statement(MONDAY, ZoneOffset.UTC, 9)).hasMessageContaining("account 9");
    }

    @ParameterizedTest
    @EnumSource(names = {"RESTORE", "START"})
    void anUpgradeBringsBalancesForwardAndARestoreIsAnEntry(Change.Cause cause) {
        trade(1, 0, 1, 10_000);
        // Only the buyer's group had settled this one when the two opened.
        trade(1, 0, 2, 10_000);
        open(1, NOON, Change.Cause.START, 2, new Change.OpeningBalance(1, USD, 400_000));
        open(2, NOON, Change.Cause.START, 1, new Change.OpeningBalance(2, ETH, 30_000));
        trade(1, NOON + 1, 3, 10_000);
        open(1, NOON + 2, cause, 3, new Change.OpeningBalance(1, USD, 400_000));
        close(NOON + DAY_MS);

        assertThat(statement(MONDAY, ZoneOffset.UTC, 1))
                .startsWith(
                        "1 USD opening 0.00",
                        "1 USD brought_forward 4000.00 4000.00",
                        "1 USD buy 1-1-3 ETH-USD 3000 1.0000 73 -3000.00 1000.00",
                        "1 USD restore 3000.00 4000.00",
                        "1 USD closing 4000.00")
                .endsWith("1 ETH restore -1.0000 0.0000", "1 ETH closing 0.0000");
        assertThat(statement(MONDAY, ZoneOffset.UTC, 2)).contains("2 ETH closing 1.0000", "2 USD closing 6000.00");
        assertThat(RecordedBalances.read(source(), 2).corrections())
                .containsExactly(new RecordedBalances.Correction(1, Instant.ofEpochMilli(NOON + 2), "restore", 2));
    }

    /** A survivor that had not seen a restore's opening writes that one again. */
    @ParameterizedTest
    @EnumSource(names = {"FORCED_ADMISSION", "RESTORE"})
    void aMakersFillThatAForcedAdmissionLostIsEnteredAgain(Change.Cause cause) {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        mark(1, NOON, new Change.MarksBegin());
        trade(2, NOON + 1, 1, 10_000);
        trade(2, NOON + 2, 2, 10_000);
        mark(1, NOON + 3, new Change.Settled(1, 2));
        open(
                1,
                NOON + 4,
                cause,
                1,
                new Change.OpeningBalance(1, USD, 700_000),
                new Change.OpeningBalance(1, ETH, 10_000));
        mark(1, NOON + 4, new Change.MarksBegin());
        close(NOON + DAY_MS);

        assertThat(monday())
                .containsSubsequence(
                        "1 USD buy 1-1-2 ETH-USD 3000 1.0000 72 -3000.00 4000.00",
                        "1 USD " + cause.name().toLowerCase(Locale.ROOT) + " 3000.00 7000.00",
                        "1 USD buy 1-1-2 ETH-USD 3000 1.0000 72 -3000.00 4000.00",
                        "1 USD closing 4000.00",
                        "1 ETH closing 2.0000");
    }

    @Test
    void aMakerWaitsForTheTradesOfAGroupThatWasAddedAfterALosslessRestore() {
        addSecondGroupAfterALosslessRestore();
        mark(1, NOON + 2, new Change.Settled(1, 1));
        transfer(NOON + 3, "in", 100);
        nowMs = NOON + 4;
        assertThat(monday()).noneMatch(line -> line.contains("deposit"));

        trade(2, NOON + 1, 1, 10_000);
        close(NOON + 4);
        assertThat(monday()).contains("1 USD deposit in 1.00 7001.00");
    }

    @Test
    void suchAGroupsMakersKeepTheirFillsAfterAForcedAdmission() {
        addSecondGroupAfterALosslessRestore();
        open(2, NOON + 1, Change.Cause.FORCED_ADMISSION, 0, new Change.OpeningBalance(2, ETH, 50_000));
        mark(2, NOON + 1, new Change.MarksBegin());
        trade(1, NOON + 2, 1, 10_000);
        close(NOON + DAY_MS);

        assertThat(statement(MONDAY, ZoneOffset.UTC, 2)).contains("2 ETH closing 4.0000");
    }

    @Test
    void aRecordThatLacksWhatTheBalancesDependOnGivesNoStatement() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 400_000));
        assertThatThrownBy(() -> RecordedBalances.read(source(), 2))
                .hasMessageContaining("the opening balances of oms-2");

        open(2, NOON, Change.Cause.START, 0);
        trade(1, NOON, 1, 1);
        assertThatThrownBy(() -> RecordedBalances.read(source(), 2)).hasMessageContaining("the funds of account 2");

        lostTrades = 1;
        assertThatThrownBy(() -> RecordedBalances.read(source(), 2))
                .hasMessageContaining("depend on IDs 1 to 1 of trades-1");
    }

    @Test
    void aFinishedDayIsProvedCompleteOrFails() {
        oneGroup();
        transfer(NOON + 1, "out", -900_000);
        nowMs = NOON + 2;
        assertThat(monday()).contains("1 USD closing 1000.00");

        nowMs = NOON + DAY_MS;
        assertThatThrownBy(this::monday).hasMessageContaining("cannot be proved complete");
        // Tuesday's trade does not show that Monday's last transfer has been posted.
        trade(1, nowMs - 2, 1, 1);
        assertThatThrownBy(this::monday).hasMessageContaining("cannot be proved complete");

        // Nor does Tuesday's transfer show it of the trades.
        transfer(nowMs - 1, "in", 1);
        close(nowMs);
        Trade unposted = trades.get(0).remove(0);
        assertThatThrownBy(this::monday).hasMessageContaining("cannot be proved complete");
        trades.get(0).add(unposted);
        assertThat(monday()).contains("1 USD closing 1000.00");
    }

    @Test
    void aQuietDayIsClosedOnceByItsFirstReader() {
        oneGroup();
        nowMs = NOON + DAY_MS;
        List<String> first = closedAndRead(MONDAY);
        int written = changes.get(0).size();
        assertThat(first)
                .containsExactly(
                        "1 USD opening 0.00", "1 USD brought_forward 10000.00 10000.00", "1 USD closing 10000.00");

        transfer(NOON + 1, "misdated", 100);
        assertThat(closedAndRead(MONDAY)).isEqualTo(first);
        assertThat(changes.get(0)).hasSize(written + 1);
        assertThat(closedAndRead(MONDAY.plusDays(1))).contains("1 USD deposit misdated 1.00 10001.00");
    }

    @Test
    void aDayWaitsForTheTradesThatAnotherGroupPublishes() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        close(NOON + 1);
        mark(1, NOON + DAY_MS, new Change.Settled(1, 7));
        mark(1, NOON + DAY_MS, new Change.Closed());
        mark(2, NOON + DAY_MS, new Change.Closed());
        assertThatThrownBy(this::monday).hasMessageContaining("the trades of oms-2 through ID 7 of results-1");

        trade(2, NOON + 2, 7, 10_000);
        assertThat(monday()).contains("1 USD closing 7000.00");
        // The seller's group settled it after its day was closed.
        assertThat(statement(MONDAY, ZoneOffset.UTC, 2)).contains("2 ETH closing 5.0000");
    }

    /** Group 2's trade is not placed by a record of the second rules. */
    @ParameterizedTest
    @CsvSource({"1,-300", "1,300", "2,-300", "2,300"})
    void fundsArriveBeforeTheyAreSpentWhateverMatchingsClocksSay(int takersGroup, long skewMs) {
        open(1, NOON - DAY_MS, Change.Cause.START, 0);
        open(2, NOON - DAY_MS, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        transfer(NOON, "in", 300_000);
        trade(takersGroup, NOON + 1 + skewMs, 1, 10_000);
        change(1, NOON + 2, new Change.Transferred("out", 0, 1, 1, ETH, -10_000));
        close(NOON + DAY_MS);

        assertThat(monday())
                .containsExactly(
                        "1 USD opening 0.00",
                        "1 USD deposit in 3000.00 3000.00",
                        "1 USD buy 1-1-1 ETH-USD 3000 1.0000 71 -3000.00 0.00",
                        "1 USD closing 0.00",
                        "1 ETH opening 0.0000",
                        "1 ETH buy 1-1-1 ETH-USD 3000 1.0000 71 1.0000 1.0000",
                        "1 ETH withdrawal out -1.0000 0.0000",
                        "1 ETH closing 0.0000");
    }

    /** Each day is read in the first hour after it, as a back office would, and again at the end. */
    @ParameterizedTest
    @CsvSource({"1,365", "1,-365", "1,2", "1,-2", "2,365", "2,-365", "2,2", "2,-2"})
    void entriesOfAWrongHourStayOnTheirDayAndNoFinishedDayChanges(int omsGroups, long errorDays) {
        groups = omsGroups;
        long errorMs = errorDays * DAY_MS;
        var dollars = new Change.OpeningBalance(1, USD, 1_000_000);
        var coins = new Change.OpeningBalance(2, ETH, 50_000);
        if (groups == 1) {
            open(1, NOON - 5 * DAY_MS, Change.Cause.START, 0, dollars, coins);
        } else {
            open(1, NOON - 5 * DAY_MS, Change.Cause.START, 0, dollars);
            open(2, NOON - 5 * DAY_MS, Change.Cause.START, 0, coins);
        }
        Map<LocalDate, List<String>> printed = new HashMap<>();
        for (int hour = -100; hour <= 100; hour++) {
            nowMs = NOON + hour * 3_600_000L;
            long timeMs = nowMs + (hour == 0 ? errorMs : 0);
            trade(1, timeMs, hour + 101L, 1);
            transfer(timeMs, "in" + hour, 100);
            LocalDate today = LocalDate.ofEpochDay(nowMs / DAY_MS);
            assertThat(closedAndRead(today)).contains("1 USD closing " + dollars(hour + 101L));
            printed.computeIfAbsent(today.minusDays(1), this::closedAndRead);
        }
        assertThat(printed.get(MONDAY)).contains("1 USD opening " + dollars(88), "1 USD closing " + dollars(112));
        printed.forEach((day, lines) -> assertThat(closedAndRead(day)).isEqualTo(lines));
    }

    @Test
    void clocksThatFallBackDoNotRewriteARecordThatWasNeverClosed() {
        oneGroup();
        transfer(NOON + DAY_MS, "tuesday", 500);
        transfer(NOON + 2 * DAY_MS, "wednesday", 20);
        trade(1, NOON, 1, 1);
        IntStream.range(0, 3).forEach(step -> transfer(NOON + step * 180_000L, "misdated" + step, 1));

        assertThat(closedAndRead(MONDAY))
                .containsExactly(
                        "1 USD opening 0.00", "1 USD brought_forward 10000.00 10000.00", "1 USD closing 10000.00");
        assertThat(closedAndRead(MONDAY.plusDays(1)))
                .containsExactly(
                        "1 USD opening 10000.00", "1 USD deposit tuesday 5.00 10005.00", "1 USD closing 10005.00");
    }

    @Test
    void aChangeFromAfterMidnightProvesNoDayUntilAClosingFollowsIt() {
        oneGroup();
        nowMs = NOON + DAY_MS / 2 + 2_000;
        transfer(nowMs - 1_000, "in", 100);
        assertThatThrownBy(this::monday).hasMessageContaining("has a closing of oms-1 after the day's end");

        close(nowMs);
        assertThat(monday()).contains("1 USD closing 10000.00");
    }

    @Test
    void aClosedDayNeedsNoClosingOfAGroupThatWasAddedLater() {
        oneGroup();
        nowMs = NOON + DAY_MS;
        List<String> printed = closedAndRead(MONDAY);
        groups = 2;
        keepers.clear();
        open(2, nowMs, Change.Cause.START, 0);
        mark(2, nowMs, new Change.MarksBegin());

        assertThat(monday()).isEqualTo(printed);
    }

    @Test
    void aGroupThatWasAddedAfterADayWasClosedInAdvanceAddsNothingToIt() {
        oneGroup();
        nowMs = NOON + DAY_MS;
        close(nowMs);
        List<String> printed = statement(MONDAY, ZoneOffset.UTC, DailyStatement.EVERY_ACCOUNT);
        groups = 2;
        keepers.clear();
        open(2, nowMs, Change.Cause.START, 0);
        close(NOON + 1);
        change(2, NOON + 2, new Change.Transferred("after", 0, 1, 3, USD, 100));
        close(nowMs + 1);
        List<String> again = statement(MONDAY, ZoneOffset.UTC, DailyStatement.EVERY_ACCOUNT);

        KnownBug.expectFailure(
                "sundial-2", "3 USD deposit after", () -> assertThat(again).isEqualTo(printed));
    }

    @Test
    void aGroupsFirstEntriesThatWereDatedAheadGoWithTheNext() {
        groups = 1;
        open(1, NOON + DAY_MS, Change.Cause.START, 0);
        transfer(NOON + DAY_MS, "in", 100);
        close(NOON);

        assertThat(closedAndRead(MONDAY))
                .containsExactly("1 USD opening 0.00", "1 USD deposit in 1.00 1.00", "1 USD closing 1.00");
    }

    @Test
    void anEntryFromTheFutureProvesNothingUntilAClosingOverrulesIt() {
        oneGroup();
        transfer(NOON + 365 * DAY_MS, "ahead", 100);
        transfer(NOON + DAY_MS, "tuesday", 200);
        nowMs = NOON + DAY_MS;

        assertThatThrownBy(this::monday).hasMessageContaining("after this machine's time");
        assertThat(closedAndRead(MONDAY)).contains("1 USD closing 10001.00");
    }

    @Test
    void daysThatWereClosedByWrongClocksFailInsteadOfLookingEmpty() {
        oneGroup();
        close(NOON + 365 * DAY_MS);
        transfer(NOON + 1, "in", 100);
        nowMs = NOON + 2;

        assertThatThrownBy(this::monday).hasMessageContaining("after this machine's time");
    }

    @Test
    void aClosingAtTheClocksReturnKeepsEntriesOnTheirDayHoweverLateItIsRead() {
        oneGroup();
        transfer(NOON + DAY_MS, "ahead", 100);
        close(NOON + 1, Change.Basis.RETURN);
        transfer(NOON + 2, "later", 200);

        assertThat(closedAndRead(MONDAY)).contains("1 USD closing 10003.00");
    }

    @Test
    void aReturnToSlowClocksIsVoidOnceAReaderAgreesWithTheLaterOnes() {
        oneGroup();
        transfer(NOON + 2 * DAY_MS, "right", 100);
        close(NOON + DAY_MS, Change.Basis.RETURN);
        nowMs = NOON + 4 * DAY_MS;
        assertThatThrownBy(this::monday).hasMessageContaining("no reader has confirmed it");

        close(nowMs, Change.Basis.READER_AGAINST_RETURNS);

        assertThat(monday()).contains("1 USD closing 10000.00");
        assertThat(closedAndRead(MONDAY.plusDays(2))).contains("1 USD opening 10000.00", "1 USD closing 10001.00");
    }

    @Test
    void aPageDoesNotPassOverEntriesThatOnlySuchAReturnHasOverruled() {
        oneGroup();
        nowMs = NOON + 2 * DAY_MS;
        transfer(nowMs - 2, "right", 100);
        close(NOON + 1, Change.Basis.RETURN);
        transfer(NOON + 2, "slow", 100);
        transfer(nowMs - 1, "later", 100);
        DailyStatement.Closer reader = () -> {
            close(nowMs, Change.Basis.READER_AGAINST_RETURNS);
            return "";
        };

        var page = new AccountHistory((stream, afterId) -> source().read(stream, afterId), List.of(), 1, reader, nowMs)
                .page(1, AccountHistory.Transfer.class, AccountHistory.Cursor.from(NOON + DAY_MS), 10);

        assertThat(page.items()).map(AccountHistory.Transfer::key).containsExactly("right", "slow", "later");
    }

    @Test
    void aPageFromADateThatWasClosedInAdvanceFailsUntilThenAndSkipsNothing() {
        oneGroup();
        close(NOON + DAY_MS);
        close(NOON + 1);
        transfer(NOON + 2, "in", 100);
        LongFunction<List<AccountHistory.Transfer>> pageAt =
                readerMs -> new AccountHistory(source(), List.of(), 1, () -> "", readerMs)
                        .page(1, AccountHistory.Transfer.class, AccountHistory.Cursor.from(NOON + DAY_MS), 10)
                        .items();

        assertThatThrownBy(() -> pageAt.apply(NOON + 3)).hasMessageContaining("from the future");
        assertThat(pageAt.apply(NOON + DAY_MS))
                .map(AccountHistory.Transfer::key)
                .containsExactly("in");
    }

    @Test
    void aReturnToATimeThatIsStillAheadClosesNoDay() {
        oneGroup();
        transfer(NOON + 2 * DAY_MS, "far ahead", 100);
        close(NOON + DAY_MS, Change.Basis.RETURN);
        close(NOON + 1, Change.Basis.RETURN);
        transfer(NOON + 2, "later", 200);

        assertThat(closedAndRead(MONDAY)).contains("1 USD closing 10003.00");
    }

    @Test
    void aGuessedDateEndsNoDayAlthoughTheReadersClockAgrees() {
        oneGroup();
        nowMs = NOON + DAY_MS;
        changes.get(0).add(new Change(nowMs, 0, 0, new Change.Transferred("in", 0, 1, 1, USD, 100), List.of(), true));

        assertThatThrownBy(this::monday).hasMessageContaining("kestrel set-time");

        close(NOON + 1);
        assertThat(closedAndRead(MONDAY)).contains("1 USD closing 10001.00");
    }

    /** Only a venue that was founded on wrong clocks, or told to take them, closes a day in advance. */
    @Test
    void aDayThatWasClosedInAdvanceNeverChangesAndLosesNoEntry() {
        oneGroup();
        close(NOON + 3 * DAY_MS);
        close(NOON + 1);
        transfer(NOON + 2, "in", 100);
        nowMs = NOON + 4 * DAY_MS;

        assertThat(closedAndRead(MONDAY)).contains("1 USD closing 10000.00");
        assertThat(closedAndRead(MONDAY.plusDays(3))).contains("1 USD opening 10000.00", "1 USD closing 10001.00");
    }

    @Test
    void anOpeningThatWasDatedAheadDoesNotMoveLaterEntries() {
        open(1, NOON + 365 * DAY_MS, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        transfer(NOON + 1, "in", 100);
        trade(1, NOON + 2, 1, 1);
        nowMs = NOON + DAY_MS;

        assertThat(closedAndRead(MONDAY)).contains("1 USD closing " + dollars(1));
    }

    @Test
    void aReadersSlowClockMovesNothing() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0);
        change(1, NOON + DAY_MS, new Change.Transferred("in", 0, 1, 1, USD, 100));
        nowMs = NOON - DAY_MS;

        assertThat(statement(MONDAY, ZoneOffset.UTC, 1)).contains("1 USD closing 10000.00");
    }

    @Test
    void anEntryThatFollowsTheReadersStartIsNotAddedToTheOpening() {
        oneGroup();
        nowMs = NOON + DAY_MS;
        transfer(nowMs + 1, "late", 100);

        assertThat(statement(MONDAY.plusDays(1), ZoneOffset.UTC, 1))
                .containsExactly(
                        "1 USD opening 10000.00", "1 USD deposit late 1.00 10001.00", "1 USD closing 10001.00");
    }

    @Test
    void todayOpensOnlyWithAProvedBalance() {
        oneGroup();
        nowMs = NOON + DAY_MS;
        trade(1, nowMs, 1, 1);

        assertThatThrownBy(() -> statement(MONDAY.plusDays(1), ZoneOffset.UTC, 1))
                .hasMessageContaining("all that oms-1 applied before 2027-01-05T00:00:00Z");
        assertThat(closedAndRead(MONDAY.plusDays(1))).contains("1 USD opening 10000.00", "1 USD closing 9999.70");
    }

    @Test
    void todayStopsBeforeATradeThatAnUnpostedDepositMayHavePaidFor() {
        oneGroup();
        nowMs = NOON + 2;
        trade(1, NOON + 1, 1, 40_000);

        assertThat(monday()).contains("1 USD closing 10000.00");
        assertThat(shortfall).contains("stops before the latest entries", "order management is away");
    }

    @Test
    void todayStopsBeforeAMakersFillThatIsNotPosted() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0);
        close(NOON);
        mark(1, NOON + 2, new Change.Settled(1, 7));
        change(1, NOON + 2, new Change.Transferred("bought", 0, 1, 1, ETH, -10_000));
        nowMs = NOON + 3;

        assertThat(monday()).endsWith("1 USD closing 10000.00").noneMatch(line -> line.contains("ETH"));
        assertThat(shortfall).isNotEmpty();

        change(2, NOON + 1, new Change.Transferred("coins", 0, 1, 2, ETH, 10_000));
        trade(2, NOON + 1, 7, 10_000);
        assertThat(closedAndRead(MONDAY)).endsWith("1 ETH withdrawal bought -1.0000 0.0000", "1 ETH closing 0.0000");
        assertThat(shortfall).isEmpty();
    }

    /** For each reading in turn, the ledger lacks the taker's trade until then, or from then on. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aFinishedDayIsWholeOrFailsWheneverALedgersRowsComeOrGo(boolean asGap, boolean going) {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        close(NOON);
        trade(2, NOON + 1, 7, 10_000);
        close(NOON + DAY_MS);
        List<String> whole = monday();
        Piece lacking = asGap
                ? new Piece.Missing(new Gap(Position.START, new Position(1, 0), Gap.Cause.DAMAGED))
                : new Piece.End(0, "");

        for (int turn = 0; turn < 5; turn++) {
            var readsLeft = new AtomicInteger(turn);
            RecordSource moving = (stream, afterId) ->
                    stream.equals("trades-2") && afterId == 0 && (readsLeft.getAndDecrement() > 0) != going
                            ? lacking
                            : source().read(stream, afterId);
            List<String> lines = new ArrayList<>();
            var statement = new DailyStatement(
                    MONDAY, ZoneOffset.UTC, Instant.ofEpochMilli(nowMs), line -> lines.add(show(line)));

            Throwable failure = catchThrowable(() -> statement.write(moving, 2, 1));

            assertThat(lines).isEqualTo(failure instanceof KestrelException ? List.of() : whole);
        }
    }

    @Test
    void laterNamesDoNotRestateADay() {
        oneGroup();
        trade(1, NOON + 1, 1, 1);
        close(NOON + DAY_MS);
        List<String> before = monday();

        change(1, NOON + DAY_MS, new Change.AssetDefined(Asset.named(ETH, "ETHER", 4)));
        var renamed = new Instrument(5, "ETHER-USD", "100", "0.0001", 1, ETH, USD);
        change(1, NOON + DAY_MS, new Change.Listed(renamed, new Terms(1, 1, false)));
        assertThat(monday()).isEqualTo(before);
    }

    /** The first opening is as rules 4 wrote 2^63 + 2, and the second as rules 5 write 2^64. */
    @Test
    void aBalanceThatDoesNotFitInALongIsStatedExactly() {
        groups = 1;
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, Long.MIN_VALUE + 2));
        transfer(NOON + 1, "out", -10);
        var most = new Change.OpeningBalance(1, USD, Long.MAX_VALUE);
        open(1, NOON + 2, Change.Cause.RESTORE, 0, most, most, new Change.OpeningBalance(1, USD, 2));
        close(NOON + 2 * DAY_MS);

        assertThat(monday())
                .containsExactly(
                        "1 USD opening 0.00",
                        "1 USD brought_forward 92233720368547758.07 92233720368547758.07",
                        "1 USD brought_forward 0.03 92233720368547758.10",
                        "1 USD withdrawal out -0.10 92233720368547758.00",
                        "1 USD restore 92233720368547758.07 184467440737095516.07",
                        "1 USD restore 0.09 184467440737095516.16",
                        "1 USD closing 184467440737095516.16");
        assertThat(statement(MONDAY.plusDays(1), ZoneOffset.UTC, 1))
                .containsExactly("1 USD opening 184467440737095516.16", "1 USD closing 184467440737095516.16");
    }

    @Test
    void aRestoreMayGiveAnAssetsNumberToAnotherAndAnAccountToAnotherGroup() {
        open(1, NOON, Change.Cause.START, 0);
        open(2, NOON, Change.Cause.START, 0);
        change(1, NOON + 1, new Change.AssetDefined(Asset.named(7, "BTC", 8)));
        change(1, NOON + 1, new Change.Transferred("coins", 0, 1, 1, 7, 150_000_000));
        change(2, NOON + 1, new Change.Transferred("first", 0, 1, 2, USD, 7));
        open(1, NOON + 2, Change.Cause.RESTORE, 0, new Change.OpeningBalance(1, USD, 30));
        open(2, NOON + 2, Change.Cause.RESTORE, 0);
        change(1, NOON + 3, new Change.AssetDefined(Asset.named(7, "JPY", 0)));
        change(1, NOON + 3, new Change.Transferred("yen", 0, 1, 1, 7, 5));
        change(1, NOON + 3, new Change.Transferred("again", 0, 1, 2, ETH, 1));
        trade(1, NOON + 4, 1, 1);
        close(NOON + DAY_MS);

        assertThat(monday())
                .endsWith(
                        "1 BTC opening 0.00000000",
                        "1 BTC deposit coins 1.50000000 1.50000000",
                        "1 BTC restore -1.50000000 0.00000000",
                        "1 JPY deposit yen 5 5",
                        "1 JPY closing 5");
        RecordedBalances books = RecordedBalances.read(source(), 2);
        assertThat(books.takeBalance(1, 2, USD)).isEqualTo(30);
        assertThat(books.takeBalance(2, 2, USD)).isZero();
    }

    @Test
    void whatARestoreTookFromAnAccountComesBeforeItsEntriesInALowerGroup() {
        open(1, NOON, Change.Cause.START, 0);
        open(2, NOON, Change.Cause.START, 0);
        change(2, NOON + 1, new Change.Transferred("first", 0, 1, 1, USD, 700));
        RecordSource before = source();
        changes.forEach(List::clear);
        open(1, NOON + 2, Change.Cause.RESTORE, 0);
        open(2, NOON + 2, Change.Cause.RESTORE, 0);
        change(1, NOON + 3, new Change.Transferred("again", 0, 1, 1, USD, 100));
        Position jump = Generations.founding(2);
        RecordSource after = Histories.sourceOf(Map.of(
                "changes-1", Histories.changes(jump, changes.get(0)),
                "changes-2", Histories.changes(jump, changes.get(1))));
        RecordSource record = (stream, afterId) -> {
            Piece old = before.read(stream, afterId);
            if (stream.startsWith("trades") || !(old instanceof Piece.End end)) {
                return old;
            }
            return afterId >= jump.id()
                    ? after.read(stream, afterId)
                    : new Piece.Missing(new Gap(new Position(end.lastId(), 0), jump, Gap.Cause.RESTORE));
        };
        List<String> lines = new ArrayList<>();

        new DailyStatement(MONDAY, ZoneOffset.UTC, Instant.ofEpochMilli(NOON + 4), line -> lines.add(show(line)))
                .write(record, 2, 1);

        assertThat(lines)
                .containsExactly(
                        "1 USD opening 0.00",
                        "1 USD deposit first 7.00 7.00",
                        "1 USD restore -7.00 0.00",
                        "1 USD deposit again 1.00 1.00",
                        "1 USD closing 1.00");
    }

    @Test
    void aDayThatARestoreCutShortFailsWhileALedgerThatMayHaveItsRestIsAway() {
        oneGroup();
        Block morning = Histories.changes(changes.get(0));
        changes.get(0).clear();
        open(1, NOON + DAY_MS, Change.Cause.RESTORE, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        close(NOON + 3 * DAY_MS);
        Position jump = Generations.founding(2);
        Block restored = Histories.changes(jump, changes.get(0));
        RecordSource answering = (stream, afterId) -> stream.startsWith("trades")
                ? new Piece.End(0, "")
                : afterId == morning.last().id()
                        ? new Piece.Missing(new Gap(morning.last(), jump, Gap.Cause.RESTORE))
                        : Histories.sourceOf(Map.of(stream, afterId < jump.id() ? morning : restored))
                                .read(stream, afterId);
        RecordSource away = (stream, afterId) -> {
            throw new KestrelException("ledger-3 does not answer");
        };
        List<String> lines = new ArrayList<>();
        Function<LocalDate, DailyStatement> of = day ->
                new DailyStatement(day, ZoneOffset.UTC, Instant.ofEpochMilli(nowMs), line -> lines.add(show(line)));

        for (LocalDate day : List.of(MONDAY, MONDAY.plusDays(1))) {
            assertThatThrownBy(() -> of.apply(day).write(new Copies(List.of(answering, away)), 1, 1))
                    .hasMessageContaining("ledger-3 does not answer");
        }
        var today = new DailyStatement(
                MONDAY.plusDays(1),
                ZoneOffset.UTC,
                Instant.ofEpochMilli(NOON + DAY_MS + 1),
                line -> lines.add(show(line)));
        assertThatThrownBy(() -> today.write(new Copies(List.of(answering, away)), 1, 1))
                .hasMessageContaining("ledger-3 does not answer");
        assertThat(lines).isEmpty();
        of.apply(MONDAY.plusDays(2)).write(new Copies(List.of(answering, away)), 1, 1);
        of.apply(MONDAY).write(answering, 1, 1);
        assertThat(lines).filteredOn("1 USD closing 10000.00"::equals).hasSize(2);
    }

    /** Ledgers that are all emptied right after a restore take all that they lack for its jump. */
    @Test
    void aRecordThatBeginsWithARestoreHasLostWhatCameBefore() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 100));
        open(2, NOON + DAY_MS, Change.Cause.RESTORE, 0, new Change.OpeningBalance(2, ETH, 50_000));
        close(NOON + 3 * DAY_MS);

        for (LocalDate day : List.of(MONDAY, MONDAY.plusDays(1))) {
            assertThatThrownBy(() -> statement(day, ZoneOffset.UTC, DailyStatement.EVERY_ACCOUNT))
                    .hasMessageContaining("depend on all that oms-2 applied before");
        }
        assertThat(statement(MONDAY.plusDays(2), ZoneOffset.UTC, 2)).contains("2 ETH closing 5.0000");
        assertThat(RecordedBalances.read(source(), 2).losses())
                .singleElement()
                .asString()
                .contains("oms-2");
    }

    @Test
    void aRestoreMakesUpForATradeWhoseDepositWasNeverPublished() {
        oneGroup();
        trade(1, NOON + 1, 1, 1);
        trades.get(0).get(0).seller = 9;
        open(1, NOON + 2, Change.Cause.RESTORE, 1, new Change.OpeningBalance(1, USD, 1_000_000));
        close(NOON + DAY_MS);

        assertThat(monday()).contains("1 USD restore 0.30 10000.00", "1 USD closing 10000.00");
    }

    @Test
    void aGapThatMayYetBeFilledFailsItsOwnDayOnly() {
        oneGroup();
        trade(1, NOON + DAY_MS, 1, 1);
        changes.get(0).add(new Change(NOON + DAY_MS, 0, 1, new Change.Operated("alice", "halt")));
        open(1, NOON + DAY_MS + 1, Change.Cause.RESTORE, 1, new Change.OpeningBalance(1, USD, 999_970));
        close(NOON + 3 * DAY_MS);
        lostTrades = 1;

        assertThat(monday()).contains("1 USD closing 10000.00");
        assertThatThrownBy(() -> statement(MONDAY.plusDays(1), ZoneOffset.UTC, 1))
                .hasMessageContaining("depend on IDs 1 to 1 of trades-1");
        assertThat(statement(MONDAY.plusDays(2), ZoneOffset.UTC, 1)).contains("1 USD closing 9999.70");
    }

    @Test
    void aMakersFillThatARestoreHasGivenUpFailsTheDay() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        trade(2, NOON + 1, 1, 10_000);
        change(1, NOON + 2, new Change.Transferred("out", 0, 1, 1, ETH, -10_000));
        open(1, NOON + 3, Change.Cause.RESTORE, 1, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON + 3, Change.Cause.RESTORE, 1, new Change.OpeningBalance(2, ETH, 50_000));
        close(NOON + 3 * DAY_MS);
        RecordSource whole = source();
        RecordSource holed = (stream, afterId) -> stream.equals("trades-2") && afterId == 0
                ? new Piece.Missing(new Gap(Position.START, new Position(1, 0), Gap.Cause.UNPROVED))
                : whole.read(stream, afterId);
        List<String> lines = new ArrayList<>();
        Function<LocalDate, DailyStatement> of = day ->
                new DailyStatement(day, ZoneOffset.UTC, Instant.ofEpochMilli(nowMs), line -> lines.add(show(line)));

        assertThatThrownBy(() -> of.apply(MONDAY).write(holed, 2, 1))
                .hasMessageContaining("depend on IDs 1 to 1 of trades-2");
        of.apply(MONDAY.plusDays(1)).write(holed, 2, 1);
        assertThat(lines).contains("1 USD closing 10000.00");
    }

    /** After so many deposits of 1.00 and as many trades of one lot. */
    private static String dollars(long rounds) {
        return Asset.named(USD, "USD", 2).amount(1_000_000 + 70 * rounds);
    }

    private void oneGroup() {
        groups = 1;
        open(
                1,
                NOON,
                Change.Cause.START,
                0,
                new Change.OpeningBalance(1, USD, 1_000_000),
                new Change.OpeningBalance(2, ETH, 50_000));
    }

    /** Its own IDs are then of the second generation, and those of the results are not. */
    private void addSecondGroupAfterALosslessRestore() {
        secondGroupsStart = Generations.founding(2);
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        mark(1, NOON, new Change.MarksBegin());
        mark(2, NOON, new Change.MarksBegin());
    }

    private long lastTradeId(int group) {
        return (group == 2 ? secondGroupsStart.id() : 0) + trades.get(group - 1).size();
    }

    /** Every group has settled every trade, and takes up the third rules if it has not. */
    private void close(long timeMs) {
        close(timeMs, Change.Basis.READER);
    }

    private void close(long timeMs, Change.Basis basis) {
        long resultId = trades.stream()
                .flatMap(List::stream)
                .mapToLong(trade -> trade.resultId)
                .max()
                .orElse(0);
        for (int group = 1; group <= groups; group++) {
            mark(group, timeMs, new Change.Settled(1, resultId));
            if (changes.get(group - 1).stream()
                    .noneMatch(change -> change.marks().contains(new Change.MarksBegin()))) {
                mark(group, timeMs, new Change.MarksBegin());
            }
            mark(group, timeMs, new Change.Closed(basis));
        }
    }

    private void mark(int group, long timeMs, Change.Mark mark) {
        changes.get(group - 1)
                .add(new Change(timeMs, lastTradeId(group), 0, new Change.Operated("oms", ""), List.of(mark)));
    }

    private void transfer(long timeMs, String key, long cents) {
        change(1, timeMs, new Change.Transferred(key, 0, 1, 1, USD, cents));
    }

    private void open(int group, long timeMs, Change.Cause cause, long resultId, Change.OpeningBalance... balances) {
        change(group, timeMs, new Change.OpeningStarted(cause));
        change(group, timeMs, new Change.SettledThrough(1, resultId));
        change(group, timeMs, new Change.AssetDefined(Asset.named(USD, "USD", 2)));
        change(group, timeMs, new Change.AssetDefined(Asset.named(ETH, "ETH", 4)));
        var instrument = new Instrument(5, "ETH-USD", "100", "0.0001", 1, ETH, USD);
        change(group, timeMs, new Change.Listed(instrument, new Terms(1, 1, false)));
        Stream.of(balances).forEach(balance -> change(group, timeMs, balance));
        change(group, timeMs, new Change.OpeningEnded(balances.length));
    }

    private void change(int group, long timeMs, Change.Event event) {
        changes.get(group - 1).add(new Change(timeMs, lastTradeId(group), 0, event));
    }

    /** Account 1 buys from account 2 at 3,000. */
    private void trade(int group, long timeMs, long resultId, long lots) {
        var trade = new Trade();
        trade.timeMs = timeMs;
        trade.generation = Generations.of(secondGroupsStart.id());
        trade.matchingGroup = 1;
        trade.resultId = resultId;
        trade.instrument = 5;
        trade.buyer = 1;
        trade.seller = 2;
        trade.price = 30;
        trade.quantity = lots;
        trade.buyerRequest = 70 + resultId;
        trades.get(group - 1).add(trade);
    }

    private RecordSource source() {
        RecordSource whole = Histories.sourceOf(Map.of(
                "changes-1", Histories.changes(changes.get(0)),
                "changes-2", Histories.changes(secondGroupsStart, changes.get(1)),
                "trades-1", Histories.trades(trades.get(0)),
                "trades-2", Histories.trades(secondGroupsStart, trades.get(1))));
        return (stream, afterId) -> {
            if (stream.endsWith("-2") && afterId < secondGroupsStart.id()) {
                return new Piece.Missing(new Gap(Position.START, secondGroupsStart, Gap.Cause.JUMP));
            }
            return stream.equals("trades-1") && afterId < lostTrades
                    ? new Piece.Missing(new Gap(Position.START, new Position(lostTrades, 0), Gap.Cause.LOST))
                    : whole.read(stream, afterId);
        };
    }

    private List<String> monday() {
        return statement(MONDAY, ZoneOffset.UTC, 1);
    }

    private List<String> statement(LocalDate day, ZoneId zone, int account) {
        return statement(day, zone, account, () -> "order management is away");
    }

    private List<String> closedAndRead(LocalDate day) {
        return statement(day, ZoneOffset.UTC, 1, () -> {
            close(nowMs);
            return "";
        });
    }

    private List<String> statement(LocalDate day, ZoneId zone, int account, DailyStatement.Closer closer) {
        if (++readings < 10 || readings % 25 == 0) {
            assertSameThroughDaybook(day, zone);
        }
        List<String> lines = new ArrayList<>();
        shortfall = new DailyStatement(day, zone, Instant.ofEpochMilli(nowMs), line -> lines.add(show(line)))
                .write((stream, afterId) -> source().read(stream, afterId), groups, account, closer);
        return lines;
    }

    /** First as the daybook was left, and then when it has caught up. */
    private void assertSameThroughDaybook(LocalDate day, ZoneId zone) {
        RecordSource record = source();
        for (int round = 0; round < 2; round++) {
            for (int account = 0; account <= 2; account++) {
                assertThat(statementBy(record, List.of(this::askDaybook), day, zone, account))
                        .isEqualTo(statementBy(record, List.of(), day, zone, account));
            }
            while (keepers.size() < groups) {
                keepers.add(new Bookkeeper(
                        List.of(folder), keepers.size() + 1, 3, (stream, afterId) -> source().read(stream, afterId)));
            }
            keepers.forEach(keeper -> assertThatCode(() -> keeper.step(groups)).doesNotThrowAnyException());
        }
    }

    private DirectBuffer askDaybook(int group, Daybook.Question question) {
        if (keepers.isEmpty()) {
            throw new KestrelException("there is none yet");
        }
        return keepers.get(group - 1).shelf().answer(question);
    }

    private List<Object> statementBy(
            RecordSource record, List<Daybook> daybooks, LocalDate day, ZoneId zone, int account) {
        return outcome(out -> new DailyStatement(day, zone, Instant.ofEpochMilli(nowMs), out::add)
                .write(record, daybooks, groups, account, () -> "order management is away"));
    }

    private List<Object> balancesBy(List<Daybook> daybooks) {
        RecordedBalances books = RecordedBalances.read(source(), daybooks, groups);
        Set<List<Number>> all = new HashSet<>();
        IntStream.rangeClosed(1, groups)
                .forEach(group -> books.forEachBalance(
                        group, (account, asset, units) -> all.add(List.of(group, account, asset, units))));
        return List.of(all, books.corrections(), books.losses());
    }

    private static List<Object> outcome(Consumer<List<Object>> work) {
        List<Object> out = new ArrayList<>();
        try {
            work.accept(out);
        } catch (KestrelException | IllegalArgumentException e) {
            out.add(e.toString());
        }
        return out;
    }

    private static String show(DailyStatement.Line line) {
        return Stream.of(
                        Integer.toString(line.account()),
                        line.asset().symbol(),
                        line.kind(),
                        line.reference(),
                        line.instrument(),
                        line.price(),
                        line.quantity(),
                        line.order(),
                        line.units() == 0 ? "" : line.asset().amount(line.units()),
                        line.asset().amount(line.balance()))
                .filter(field -> !field.isEmpty())
                .collect(Collectors.joining(" "));
    }
}
