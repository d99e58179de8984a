package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.CutoffPlanner;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MarketHistoryTest {
    private static final int TRADES = 3_000;

    @TempDir
    Path folder;

    private final List<Trade> all = new ArrayList<>();
    private final List<List<Block>> streams = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<Block> changes = new ArrayList<>();

    @Test
    void twoGroupsTradesGiveTheCandlesOfTheirResultsOrderAcrossRestarts() throws Exception {
        trade(1);
        for (int posted : new int[] {7, 7, 900, TRADES}) {
            try (var history = new MarketHistory(folder)) {
                step(new MarketFollower(history, () -> Undone.NOTHING), record(posted), 2);
            }
        }

        try (var history = new MarketHistory(folder)) {
            assertHasAll(history);
        }
    }

    @Test
    void thePresentIsTheVenuesDateAndNotThisHostsTime() throws Exception {
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            long dateMs = System.currentTimeMillis() - 3 * MarketHistory.DAY_MS;
            follower.learnDate(() -> new OmsReply.Date(dateMs, ""));

            assertThat(follower.nowMs()).isBetween(dateMs, dateMs + MarketHistory.DAY_MS);
        }
    }

    @Test
    void aClockThatIsFarBehindTheLastTradeIsNotTakenForThePresent() throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, record(TRADES), 2);
            Trade later = all.get(TRADES - 1);
            later.resultId++;
            later.timeMs = follower.nowMs() + 2 * MarketHistory.HOUR_MS;
            var out = new Writer();
            later.write(out.beginMessage());
            out.endMessage();
            append(streams.get(0), out);

            step(follower, record(TRADES), 2);

            assertThatThrownBy(follower::nowMs).hasMessageContaining("clock");
        }
    }

    @Test
    void aFileOfAnotherHistoryIsFilledAgain() throws Exception {
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            assertThat(follower.trouble()).isNotEmpty();
            trade(1);
            step(follower, record(100), 2);
            trade(2);

            assertThat(step(follower, record(TRADES), 2)).isTrue();
            assertThat(step(follower, record(TRADES), 2)).isFalse();

            assertThat(follower.trouble()).isEmpty();
            assertHasAll(history);
        }
    }

    /** The file has 200 of a group's trades, and the record jumps to a new generation after so many. */
    @ParameterizedTest
    @CsvSource({"100, 100", "200, 200", "200, 100"})
    void tradesThatARestoreGaveUpAreForgotten(int kept, int keptByAnotherLedger) throws Exception {
        trade(1);
        Position start = new Position(Generations.start(2), 7);
        Gap jump = new Gap(streams.get(0).get(keptByAnotherLedger - 1).last(), start, Gap.Cause.RESTORE);
        RecordSource restored = (stream, afterId) -> !stream.equals("trades-1") || afterId < kept
                ? record(kept).read(stream, afterId)
                : afterId < start.id() ? new Piece.Missing(jump) : new Piece.End(start.id(), "");
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, record(200), 1);

            assertThat(step(follower, restored, 1)).isEqualTo(kept < 200);
            assertThat(step(follower, restored, 1)).isFalse();

            assertThat(history.candles(5, MarketHistory.DAY_MS, 0, 10 * MarketHistory.DAY_MS).values().stream()
                            .mapToLong(Candle::count)
                            .sum())
                    .isEqualTo(kept);
            assertThat(history.cursor(1)).isEqualTo(start);
        }
    }

    @Test
    void aFileThatIsAheadOfTheRecordIsNotServed() throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            step(new MarketFollower(history, () -> Undone.NOTHING), record(200), 1);
            var restarted = new MarketFollower(history, () -> Undone.NOTHING);

            step(restarted, record(100), 1);
            assertThat(restarted.trouble()).contains("have yet to reach");
            step(restarted, record(200), 1);
            assertThat(restarted.trouble()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFileOfAnEarlierReleaseIsFilledAgain(int version) throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            history.add(1, all, new Position(TRADES, 7));
        }
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve("markets.db"));
                var statement = database.createStatement()) {
            statement.execute("PRAGMA user_version = " + version);
        }

        try (var history = new MarketHistory(folder)) {
            assertThat(history.cursor(1)).isEqualTo(Position.START);
            assertThat(history.generations()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 200, LOST", "0, 200, RESTORE"})
    void theTimesOfLostTradesAreRefusedUntilTheGapIsFilled(int afterId, int lastId, Gap.Cause cause) throws Exception {
        trade(1);
        RecordSource lacking = without("trades-1", streams.get(0), afterId, lastId, cause);
        long beforeMs = afterId == 0 ? 0 : timeOf(afterId);
        long afterMs = timeOf(lastId + 1);
        try (var history = new MarketHistory(folder)) {
            step(new MarketFollower(history, () -> Undone.NOTHING), lacking, 2);
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, lacking, 2);

            assertThat(follower.trouble()).isEmpty();
            assertRefused(follower, 1, beforeMs, "IDs " + (afterId + 1) + " to 200 of trades-1");
            assertRefused(follower, 1, afterMs, "trades-1");
            // The date may have been set back to here among the lost trades.
            assertRefused(follower, 1, beforeMs / 2, "trades-1");
            follower.requireWhole(1, new Span(afterMs + 1, Long.MAX_VALUE));

            step(follower, record(TRADES), 2);

            follower.requireWhole(1, new Span(0, Long.MAX_VALUE));
            assertHasAll(history);
        }
    }

    @Test
    void aChangeEndsTheDoubtForAMatchingGroupThatHasNotTradedSince() throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            change(new Change(4_000, 199, 0, new Change.Operated("oms", "within the gap")));
            step(follower, without("trades-1", streams.get(0), 100, 200, Gap.Cause.LOST), 2);
            assertRefused(follower, 2, 5_001, "trades-1");

            change(new Change(5_000, 200, 0, new Change.Operated("oms", "after the gap")));
            change(new Change(6_000, 300, 0, new Change.Operated("oms", "later")));
            step(follower, without("trades-1", streams.get(0), 100, 200, Gap.Cause.LOST), 2);

            assertRefused(follower, 2, 5_000, "trades-1");
            follower.requireWhole(2, new Span(5_001, Long.MAX_VALUE));
        }
    }

    @Test
    void lostChangesPutEveryEarlierTradeInDoubt() throws Exception {
        trade(1);
        bust(all.get(10));
        change(new Change(9_000_000, 0, 0, new Change.Operated("oms", "after the gap")));
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);

            step(follower, without("changes-1", changes, 0, 1, Gap.Cause.LOST), 2);
            assertRefused(follower, 1, 550_000, "changes-1, which may be busts");
            follower.requireWhole(1, new Span(9_000_001, Long.MAX_VALUE));

            step(follower, record(TRADES), 2);
            follower.requireWhole(1, new Span(0, Long.MAX_VALUE));
            assertHasAll(history);
        }
    }

    @Test
    void aBustDoesNotHideThatItsMinutesTradesWereLostLater() throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, record(TRADES), 2);
            long bustedMs = timeOf(150);
            bust(all.get((int) (bustedMs / 50_000) - 1));

            for (int round = 0; round < 2; round++) {
                step(follower, without("trades-1", streams.get(0), 100, 200, Gap.Cause.LOST), 2);
            }

            assertRefused(follower, 1, bustedMs, "trades-1");
        }
    }

    @ParameterizedTest
    @CsvSource({"START, 0", "RESTORE, 2"})
    void aJumpWithoutACutoffHidesNothingOnlyIfTheGroupBeginsWithIt(Change.Cause cause, int lost) throws Exception {
        change(new Change.OpeningStarted(cause));
        Block first = Block.of(Generations.founding(2), 1, changes.remove(0).messages());
        RecordSource record = (stream, afterId) -> afterId < first.after().id()
                ? new Piece.Missing(new Gap(Position.START, first.after(), Gap.Cause.JUMP))
                : stream.equals("changes-1") && afterId < first.last().id()
                        ? new Piece.Held(first)
                        : new Piece.End((stream.equals("changes-1") ? first.last() : first.after()).id(), "");
        try (var history = new MarketHistory(folder)) {
            step(new MarketFollower(history, () -> Undone.NOTHING), record, 1);

            assertThat(history.lost()).hasSize(lost);
        }
    }

    @Test
    void nothingIsServedFromAFileThatIsBeingFilledAgain() throws Exception {
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            trade(1);
            step(follower, record(100), 2);
            trade(2);

            assertThatThrownBy(() -> follower.whileCurrent(() -> step(follower, record(TRADES), 2)))
                    .hasMessageContaining("again");
            assertThat(follower.trouble()).isNotEmpty();
        }
    }

    private static void assertRefused(MarketFollower follower, int matchingGroup, long timeMs, String cause) {
        assertThatThrownBy(() -> follower.requireWhole(matchingGroup, new Span(timeMs, timeMs)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining(cause);
    }

    /** Of the first group's trade with this ID. */
    private long timeOf(int id) {
        var message = new Reader();
        new Reader().wrap(streams.get(0).get(id - 1).messages()).nextMessage(message);
        return new Trade().read(message).timeMs;
    }

    private RecordSource without(String lacking, List<Block> blocks, int afterId, int lastId, Gap.Cause cause) {
        var gap = new Gap(blocks.get(afterId).after(), blocks.get(lastId - 1).last(), cause);
        return (stream, id) -> stream.equals(lacking) && afterId <= id && id < lastId
                ? new Piece.Missing(gap)
                : record(TRADES).read(stream, id);
    }

    @Test
    void aLedgerThatIsBehindOrderManagementIsNotServed() throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);

            follower.step(() -> proved(record(101), ledger(record(100))), 2, Optional::empty);
            assertThat(follower.trouble()).contains("has posted ID 101 of trades-2");
            follower.step(() -> proved(record(101), ledger(record(101))), 2, Optional::empty);
            assertThat(follower.trouble()).isEmpty();
        }
    }

    @Test
    void aSilentLedgerIsNotWaitedFor() throws Exception {
        trade(1);
        var frozen = new ProvedRecord.Ledger(
                (stream, afterId) -> {
                    throw new AssertionError("it would wait for the frozen ledger");
                },
                stream -> new CompletableFuture<>());
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);

            follower.step(() -> proved(record(TRADES), frozen, ledger(record(TRADES))), 2, Optional::empty);

            assertThat(follower.trouble()).isEmpty();
            assertHasAll(history);
        }
    }

    @Test
    void nothingIsServedOnceTheFileLacksAGroup() throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, record(100), 1);

            follower.step(() -> proved(record(100), ledger(record(100))), 1, () -> Optional.of("it lacks oms-2"));

            assertThat(follower.trouble()).isEqualTo("it lacks oms-2");
        }
    }

    @Test
    void aBustWaitsUntilEveryGroupsTradesCanBeReadAgain() throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, record(TRADES), 2);
            // Every minute has one trade or two, and some have one of each group.
            List.copyOf(all.subList(0, 100)).stream()
                    .filter(trade -> trade.resultId % 6 == 0)
                    .forEach(this::bust);
            RecordSource ofGroup1 = (stream, afterId) ->
                    record(Streams.source(stream) == 1 ? TRADES : 0).read(stream, afterId);

            step(follower, ofGroup1, 2);
            step(follower, record(TRADES), 2);

            assertHasAll(history);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, MarketHistory.MOST_TRADES + 5})
    void olderTradesTakeThePlacesOfBustedOnes(int busts) throws Exception {
        trade(1);
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, record(TRADES), 2);
            List.copyOf(all.subList(TRADES - busts, TRADES)).forEach(this::bust);

            step(follower, record(TRADES), 2);

            assertHasAll(history);
        }
    }

    /** A silent ledger may have the first trades of one group. */
    @ParameterizedTest
    @CsvSource({"850, false", "3000, true"})
    void aBustWaitsOnlyForAGapThatHidesTradesOfItsMinutes(int missing, boolean waits) throws Exception {
        trade(1);
        List<Block> first = streams.get(0);
        Gap gap = new Gap(
                Position.START, first.get(Math.min(missing, first.size()) - 1).last(), Gap.Cause.RESTORE);
        RecordSource partial = (stream, afterId) ->
                stream.equals("trades-1") && afterId < gap.to().id()
                        ? new Piece.Missing(gap, "ledger-3 is silent")
                        : record(TRADES).read(stream, afterId);
        try (var history = new MarketHistory(folder)) {
            step(new MarketFollower(history, () -> Undone.NOTHING), record(TRADES), 2);
            List.copyOf(all.subList(TRADES - 10, TRADES)).forEach(this::bust);
            var follower = new MarketFollower(history, () -> Undone.NOTHING);

            step(follower, partial, 2);
            if (waits) {
                assertThat(follower.trouble()).contains("ledger-3 is silent");
                step(follower, record(TRADES), 2);
            }

            assertThat(follower.trouble()).isEmpty();
            assertHasAll(history);
        }
    }

    @Test
    void aTradeThatAPromotionSettledAgainCountsOnce() throws Exception {
        trade(1);
        List<Block> first = streams.get(0);
        Position cut = first.get(first.size() - 1).after();
        Block again =
                Block.of(Generations.founding(2), 1, first.get(first.size() - 1).messages());
        Cutoff cutoff = CutoffPlanner.ofPromotion(
                Map.of("changes-1", 0L, "trades-1", cut.id(), "trades-2", (long)
                        streams.get(1).size()),
                Map.of("trades-1", again.last().id()),
                3);
        RecordSource promoted = followedBy(Map.of("trades-1", again, "changes-1", opening(3, cutoff.ranges())));
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> Undone.NOTHING);
            step(follower, record(TRADES), 2);

            step(follower, promoted, 2);
            step(follower, promoted, 2);

            assertThat(follower.trouble()).isEmpty();
            assertHasAll(history);
            assertThat(history.isInDoubt(5)).isFalse();
        }
    }

    /** Order management notes its lost results only from 0.6.0 on. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tradesBeforeARestoreWithoutACutoffAreInDoubtUnlessItsLossWasNoted(boolean noted) throws Exception {
        trade(1);
        var lost = List.of(new OmsReply.LostResults(1, TRADES, Generations.start(2)));
        Undone undone = noted ? new Undone(List.of(lost, lost), bust -> true) : Undone.NOTHING;
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history, () -> undone);
            step(follower, record(TRADES), 2);
            assertThat(history.isInDoubt(5)).isFalse();

            step(follower, followedBy(Map.of("changes-1", opening(2, List.of()))), 2);

            assertHasAll(history);
            assertThat(history.isInDoubt(5)).isEqualTo(!noted);
        }
    }

    private static Block opening(int generation, List<Cutoff.Range> cutoff) {
        var out = new Writer();
        Stream.concat(
                        Stream.of(new Change.OpeningStarted(Change.Cause.RESTORE, cutoff.size())),
                        cutoff.stream().map(Cutoff.Range::line))
                .forEach(event -> Change.CODEC
                        .write(new Change(1, 0, 0, event), out.beginMessage())
                        .endMessage());
        return Block.of(Generations.founding(generation), 1 + cutoff.size(), out.view());
    }

    /** Some streams jump to a block of a later generation. */
    private RecordSource followedBy(Map<String, Block> later) {
        return (stream, afterId) -> {
            Piece first = record(TRADES).read(stream, afterId);
            Block block = later.get(stream);
            if (block == null || !(first instanceof Piece.End end)) {
                return first;
            }
            if (afterId < block.after().id()) {
                Position from = record(TRADES).positionAt(stream, end.lastId()).orElseThrow();
                return new Piece.Missing(new Gap(from, block.after(), Gap.Cause.JUMP));
            }
            return afterId < block.last().id()
                    ? new Piece.Held(Blocks.slice(block, afterId, Long.MAX_VALUE))
                    : new Piece.End(block.last().id(), "");
        };
    }

    private void bust(Trade trade) {
        all.remove(trade);
        var reversal = new Change.Reversal(Bust.of(trade, 1, 1), true, Change.Part.PAYMENT);
        change(new Change.Transferred("bust", 0, 1, 1, 0, 1, List.of(reversal)));
    }

    private void change(Change.Event event) {
        change(new Change(1, 0, 0, event));
    }

    private void change(Change change) {
        var out = new Writer();
        Change.CODEC.write(change, out.beginMessage());
        out.endMessage();
        append(changes, out);
    }

    private static void append(List<Block> blocks, Writer message) {
        Position after = blocks.isEmpty()
                ? Position.START
                : blocks.get(blocks.size() - 1).last();
        blocks.add(Block.of(after, 1, message.view()));
    }

    /** With one ledger, which has all that order management has written. */
    private static boolean step(MarketFollower follower, RecordSource record, int omsGroups) {
        return follower.step(() -> proved(record, ledger(record)), omsGroups, Optional::empty);
    }

    private static ProvedRecord proved(RecordSource written, ProvedRecord.Ledger... ledgers) {
        return new ProvedRecord(List.of(ledgers), written::lastId, Duration.ZERO);
    }

    private static ProvedRecord.Ledger ledger(RecordSource rows) {
        return new ProvedRecord.Ledger(rows, stream -> CompletableFuture.completedFuture(rows.lastId(stream)));
    }

    private void assertHasAll(MarketHistory history) {
        for (long minutes : new long[] {1, 15, 60, 240, 1_440}) {
            long lengthMs = minutes * MarketHistory.MINUTE_MS;
            Map<Long, Candle> expected = all.stream()
                    .collect(Collectors.groupingBy(
                            trade -> trade.timeMs / lengthMs * lengthMs,
                            Collectors.collectingAndThen(Collectors.toList(), MarketHistoryTest::candleOf)));
            assertThat(history.candles(5, lengthMs, 0, 10 * MarketHistory.DAY_MS))
                    .isEqualTo(expected);
        }
        assertThat(history.latest(5).stream().map(Trade::id))
                .isEqualTo(all.stream()
                        .skip(all.size() - MarketHistory.MOST_TRADES)
                        .map(Trade::id)
                        .toList());
        assertThat(history.latest(6)).isEmpty();
    }

    private static Candle candleOf(List<Trade> trades) {
        Trade first = trades.get(0);
        Trade last = trades.get(trades.size() - 1);
        var prices = trades.stream().mapToLong(trade -> trade.price).summaryStatistics();
        BigInteger lots = BigInteger.ZERO;
        BigInteger value = BigInteger.ZERO;
        for (Trade trade : trades) {
            lots = lots.add(BigInteger.valueOf(trade.quantity));
            value = value.add(BigInteger.valueOf(trade.quantity * trade.price));
        }
        return new Candle(
                first.resultId,
                first.price,
                prices.getMax(),
                prices.getMin(),
                last.resultId,
                last.price,
                lots,
                value,
                trades.size());
    }

    /** Their sums pass 64 bits. */
    private void trade(long seed) {
        var random = new Random(seed);
        all.clear();
        streams.forEach(List::clear);
        for (int i = 1; i <= TRADES; i++) {
            var trade = new Trade();
            trade.generation = 1;
            trade.matchingGroup = 1;
            trade.resultId = i;
            trade.instrument = 5;
            trade.timeMs = i * 50_000L;
            trade.price = 1L + random.nextInt(50);
            trade.quantity = random.nextLong(1, Long.MAX_VALUE / 50);
            all.add(trade);
            var out = new Writer();
            trade.write(out.beginMessage());
            out.endMessage();
            append(streams.get(random.nextInt(2)), out);
        }
    }

    private RecordSource record(int mostPosted) {
        return (stream, afterId) -> {
            List<Block> blocks = Streams.kind(stream).equals("trades")
                    ? streams.get(Streams.source(stream) - 1)
                    : Streams.source(stream) == 1 ? changes : List.of();
            int posted = Math.min(mostPosted, blocks.size());
            return afterId < posted ? new Piece.Held(blocks.get((int) afterId)) : new Piece.End(posted, "");
        };
    }
}
