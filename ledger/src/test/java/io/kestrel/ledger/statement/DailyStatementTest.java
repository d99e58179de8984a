package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.ledger.Gap;
import io.kestrel.ledger.Histories;
import io.kestrel.ledger.Piece;
import io.kestrel.ledger.RecordSource;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.Trade;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DailyStatementTest {
    private static final LocalDate MONDAY = LocalDate.parse("2027-01-04");
    private static final long DAY_MS = 86_400_000;
    private static final long NOON = MONDAY.toEpochDay() * DAY_MS + DAY_MS / 2;
    private static final int USD = 0;
    private static final int ETH = 2;

    private final List<List<Change>> changes = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<List<Trade>> trades = List.of(new ArrayList<>(), new ArrayList<>());
    private long nowMs = NOON + 1_000 * DAY_MS;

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

        assertThat(statement(MONDAY, ZoneOffset.UTC, 1))
                .startsWith(
                        "1 USD opening 0.00",
                        "1 USD brought_forward 4000.00 4000.00",
                        "1 USD buy 1-1-3 ETH-USD 3000 1.0000 73 -3000.00 1000.00",
                        "1 USD restore 3000.00 4000.00",
                        "1 USD closing 4000.00")
                .endsWith("1 ETH restore -1.0000 0.0000", "1 ETH closing 0.0000");
        assertThat(statement(MONDAY, ZoneOffset.UTC, 2)).contains("2 ETH closing 1.0000", "2 USD closing 6000.00");
        assertThat(Books.read(source(), 2).corrections())
                .containsExactly(new Books.Correction(1, Instant.ofEpochMilli(NOON + 2), "restore", 2));
    }

    @Test
    void aRecordThatLacksWhatTheBalancesDependOnGivesNoStatement() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 400_000));
        assertThatThrownBy(() -> Books.read(source(), 2)).hasMessageContaining("the opening balances of oms-2");

        open(2, NOON, Change.Cause.START, 0);
        trade(1, NOON, 1, 1);
        assertThatThrownBy(() -> Books.read(source(), 2)).hasMessageContaining("the funds of account 2");

        RecordSource withGap = (stream, afterId) -> stream.equals("trades-1") && afterId == 0
                ? new Piece.Missing(new Gap(Position.START, new Position(1, 0), Gap.Cause.LOST))
                : source().read(stream, afterId);
        assertThatThrownBy(() -> Books.read(withGap, 2)).hasMessageContaining("depend on IDs 1 to 1 of trades-1");
    }

    @ParameterizedTest
    @ValueSource(longs = {365 * DAY_MS, -365 * DAY_MS, 2 * DAY_MS, -2 * DAY_MS})
    void entriesOfAWrongHourStayOnTheirDayWheneverItIsPrinted(long errorMs) {
        open(1, NOON - 5 * DAY_MS, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON - 5 * DAY_MS, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        long resultId = 0;
        for (int hour = -100; hour <= 100; hour++) {
            long timeMs = NOON + hour * 3_600_000L + (hour == 0 ? errorMs : 0);
            trade(1, timeMs, ++resultId, 1);
            change(1, timeMs, new Change.Transferred("in" + hour, 0, 1, 1, USD, 100));
            nowMs = NOON + hour * 3_600_000L;
            if (hour >= 0) {
                long hoursThroughMonday = 101L + Math.min(hour, 11);
                assertThat(statement(MONDAY, ZoneOffset.UTC, 1))
                        .contains("1 USD opening " + dollars(88), "1 USD closing " + dollars(hoursThroughMonday));
            }
        }
    }

    @Test
    void anOpeningThatWasDatedAheadDoesNotMoveLaterEntries() {
        open(1, NOON + 365 * DAY_MS, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0, new Change.OpeningBalance(2, ETH, 50_000));
        change(1, NOON + 1, new Change.Transferred("in", 0, 1, 1, USD, 100));
        trade(1, NOON + 2, 1, 1);
        nowMs = NOON + DAY_MS;

        assertThat(statement(MONDAY, ZoneOffset.UTC, 1)).contains("1 USD closing " + dollars(1));
    }

    @Test
    void aReadersSlowClockMovesNothing() {
        open(1, NOON, Change.Cause.START, 0, new Change.OpeningBalance(1, USD, 1_000_000));
        open(2, NOON, Change.Cause.START, 0);
        change(1, NOON + DAY_MS, new Change.Transferred("in", 0, 1, 1, USD, 100));
        nowMs = NOON - DAY_MS;

        assertThat(statement(MONDAY, ZoneOffset.UTC, 1)).contains("1 USD closing 10000.00");
    }

    /** After so many deposits of 1.00 and as many trades of one lot. */
    private static String dollars(long rounds) {
        return Asset.named(USD, "USD", 2).amount(1_000_000 + 70 * rounds);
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
        changes.get(group - 1).add(new Change(timeMs, trades.get(group - 1).size(), 0, event));
    }

    /** Account 1 buys from account 2 at 3,000. */
    private void trade(int group, long timeMs, long resultId, long lots) {
        var trade = new Trade();
        trade.timeMs = timeMs;
        trade.generation = 1;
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
        return Histories.sourceOf(Map.of(
                "changes-1", Histories.changes(changes.get(0)),
                "changes-2", Histories.changes(changes.get(1)),
                "trades-1", Histories.trades(trades.get(0)),
                "trades-2", Histories.trades(trades.get(1))));
    }

    private List<String> statement(LocalDate day, ZoneId zone, int account) {
        List<String> lines = new ArrayList<>();
        new DailyStatement(day, zone, Instant.ofEpochMilli(nowMs), line -> lines.add(show(line)))
                .write(source(), 2, account);
        return lines;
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
