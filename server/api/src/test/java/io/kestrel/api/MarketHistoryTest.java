package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketHistoryTest {
    private static final int TRADES = 3_000;

    @TempDir
    Path folder;

    private final List<Trade> all = new ArrayList<>();
    private final List<List<Block>> streams = List.of(new ArrayList<>(), new ArrayList<>());

    @Test
    void twoGroupsTradesGiveTheCandlesOfTheirResultsOrderAcrossRestarts() throws Exception {
        trade(1);
        for (int posted : new int[] {7, 7, 900, TRADES}) {
            try (var history = new MarketHistory(folder)) {
                new MarketFollower(history).step(() -> record(posted), 2);
            }
        }

        try (var history = new MarketHistory(folder)) {
            assertHasAll(history);
        }
    }

    @Test
    void aFileOfAnotherHistoryIsFilledAgain() throws Exception {
        try (var history = new MarketHistory(folder)) {
            var follower = new MarketFollower(history);
            assertThat(follower.trouble()).isNotEmpty();
            trade(1);
            follower.step(() -> record(100), 2);
            trade(2);

            assertThat(follower.step(() -> record(TRADES), 2)).isTrue();
            assertThat(follower.step(() -> record(TRADES), 2)).isFalse();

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
            var follower = new MarketFollower(history);
            follower.step(() -> record(200), 1);

            assertThat(follower.step(() -> restored, 1)).isEqualTo(kept < 200);
            assertThat(follower.step(() -> restored, 1)).isFalse();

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
            new MarketFollower(history).step(() -> record(200), 1);
            var restarted = new MarketFollower(history);

            restarted.step(() -> record(100), 1);
            assertThat(restarted.trouble()).contains("have yet to reach");
            restarted.step(() -> record(200), 1);
            assertThat(restarted.trouble()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"1, true", "3, false"})
    void aFileOfAnEarlierReleaseIsKeptOnlyIfItHasOneGeneration(int generation, boolean kept) throws Exception {
        trade(1);
        Position last = new Position(Generations.start(generation) + 1, 7);
        try (var history = new MarketHistory(folder)) {
            history.add(1, all, last);
        }
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve("markets.db"));
                var statement = database.createStatement()) {
            statement.execute("PRAGMA user_version = 0");
        }

        try (var history = new MarketHistory(folder)) {
            assertThat(history.cursor(1)).isEqualTo(kept ? last : Position.START);
            assertThat(history.generations()).isEqualTo(kept ? List.of(1) : List.of());
        }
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
                        .skip(TRADES - MarketHistory.MOST_TRADES)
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
            List<Block> blocks = streams.get(random.nextInt(2));
            Position after = blocks.isEmpty()
                    ? Position.START
                    : blocks.get(blocks.size() - 1).last();
            blocks.add(Block.of(after, 1, out.view()));
        }
    }

    private RecordSource record(int mostPosted) {
        return (stream, afterId) -> {
            List<Block> blocks = streams.get(Streams.source(stream) - 1);
            int posted = Streams.kind(stream).equals("changes") ? 0 : Math.min(mostPosted, blocks.size());
            return afterId < posted ? new Piece.Held(blocks.get((int) afterId)) : new Piece.End(posted, "");
        };
    }
}
