package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Bus;
import io.kestrel.client.Chain;
import io.kestrel.client.Connections;
import io.kestrel.client.NodeClient;
import io.kestrel.client.StreamReader;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.ledger.GeneratedBus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.StoredRecord;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.DailyStatement;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.Trade;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running ledger with three days of long ago, and an archive. */
@Timeout(120)
class OldDaysTest {
    private static final LocalDate FIRST = LocalDate.parse("2020-03-02");
    private static final long DAY_MS = 86_400_000;
    private static final int TRADES_A_DAY = 10_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    Path folder;

    private final RecordSource history = threeDays();
    private final Keys keys = new Keys(Keys.newClusterSecret());
    private long messagesRead;

    @Test
    void theyMoveOnceTheArchiveIsThereAndAreStillReadQuickly() throws Exception {
        Path archive = folder.resolve("mounted");
        NodeConfig node = ledger("ledger-1", archive);
        var oms = new NodeConfig("oms-1-a", "oms-1", node.address(), folder);
        ClusterConfig config = ClusterConfig.of(PostingContract.CLUSTER, 0, 0, Tuning.DEFAULT, List.of(node, oms));
        List<Object> expected = secondDay(history, List.of());

        try (var connections = new Connections(keys.issue(new Identity(Scope.NODE, "test", 1)), Tls.NONE);
                EventLoop loop =
                        EventLoop.server(node.name(), keys, Tls.NONE, event -> {}, Throwable::printStackTrace)) {
            var none = new Ledger.Revocations(key -> false, () -> true);
            loop.call(() -> new Ledger(loop, config, node.name(), bus(), connections, none));
            NodeClient running = connections.node(node.member());
            await(() -> running.status(TIMEOUT).waitingFor().contains("old days cannot be moved to " + archive));
            assertThat(archive).doesNotExist();

            Files.createDirectory(archive);
            await(() -> rows(node) < Marks.SPAN
                    && namesIn(node.dataDir().resolve("daybook-1")).isEmpty());

            var client = new LedgerClient(running);
            assertThat(namesIn(archive.resolve("ledger-1/trades-1")))
                    .containsExactly(
                            "2020-03-02.1-8192.messages",
                            "2020-03-03.8193-16384.messages",
                            "2020-03-04.16385-28672.messages");
            assertThat(client.audit("trades-1", TIMEOUT))
                    .returns("", Audit::fault)
                    .returns(3L * TRADES_A_DAY, Audit::rows);
            assertThat(secondDay(client, List.of())).isEqualTo(expected);
            assertThat(secondDay(client, List.of(client))).isEqualTo(expected);
            assertThat(messagesRead).isLessThan(10);
        }
        try (var stopped = new StoredRecord(node, PostingContract.CLUSTER)) {
            assertThat(secondDay(stopped, List.of(stopped))).isEqualTo(expected);
            assertThat(messagesRead).isLessThan(10);
        }
    }

    @Test
    void twoLedgersDoNotLeaveTheOnlyCopiesInOnePlace() throws Exception {
        Path archive = Files.createDirectory(folder.resolve("mounted"));
        NodeConfig first = ledger("ledger-1", archive);
        NodeConfig second = ledger("ledger-2", archive);
        var oms = new NodeConfig("oms-1-a", "oms-1", first.address(), folder);
        ClusterConfig config =
                ClusterConfig.of(PostingContract.CLUSTER, 0, 0, Tuning.DEFAULT, List.of(first, second, oms));

        try (var connections = new Connections(keys.issue(new Identity(Scope.NODE, "test", 1)), Tls.NONE);
                EventLoop one =
                        EventLoop.server(first.name(), keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
                EventLoop two =
                        EventLoop.server(second.name(), keys, Tls.NONE, event -> {}, Throwable::printStackTrace)) {
            var none = new Ledger.Revocations(key -> false, () -> true);
            one.call(() -> new Ledger(one, config, first.name(), bus(), connections, none));
            two.call(() -> new Ledger(two, config, second.name(), bus(), connections, none));
            for (NodeConfig node : List.of(first, second)) {
                NodeClient running = connections.node(node.member());
                // It may give up on the archive before it has posted every trade.
                await(() -> running.status(TIMEOUT).inputs().stream()
                        .anyMatch(input ->
                                input.name().equals("trades-1") && input.tail().id() == 3L * TRADES_A_DAY));
                await(() -> running.status(TIMEOUT).waitingFor().contains("old days cannot be moved")
                        || (Files.exists(archive.resolve(node.name()).resolve("trades-1"))
                                && rows(node) < 3L * TRADES_A_DAY));
            }

            long mostRows = Math.max(rows(first), rows(second));
            assertThat(mostRows).as("rows outside the archive").isEqualTo(3L * TRADES_A_DAY);
        }
    }

    private NodeConfig ledger(String name, Path archive) throws IOException {
        return new NodeConfig(
                name,
                NodeConfig.LEDGER,
                new Address("127.0.0.1", PortBlock.onePort()),
                folder.resolve(name),
                64,
                "",
                NodeConfig.Ports.NONE,
                Optional.of(new NodeConfig.Archive(archive, 30)),
                Optional.empty());
    }

    private List<Object> secondDay(RecordSource record, List<Daybook> daybooks) {
        messagesRead = 0;
        RecordSource counted = (stream, afterId) -> {
            Piece piece = record.read(stream, afterId);
            messagesRead += piece instanceof Piece.Held held ? held.block().count() : 0;
            return piece;
        };
        List<Object> lines = new ArrayList<>();
        new DailyStatement(FIRST.plusDays(1), ZoneOffset.UTC, Instant.now(), lines::add)
                .write(counted, daybooks, 1, 5, () -> "order management is away");
        assertThat(lines).hasSizeGreaterThan(TRADES_A_DAY / 10);
        return lines;
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    private static long rows(NodeConfig ledger) throws SQLException {
        try (Connection connection = Database.of(ledger).connect()) {
            return Sql.list(connection, "SELECT COUNT(*) FROM trades", row -> row.getLong(1))
                    .get(0);
        }
    }

    private static List<String> namesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    private Bus bus() {
        return new Bus() {
            @Override
            public StreamReader read(String stream, Chain from) {
                return new StreamReader() {
                    @Override
                    public @Nullable Block poll(Duration wait) {
                        if (history.read(stream, from.lastId()) instanceof Piece.Held held) {
                            assertThat(from.advance(stream, held.block())).isEmpty();
                            return held.block();
                        }
                        LockSupport.parkNanos(wait.toNanos());
                        return null;
                    }

                    @Override
                    public void close() {}
                };
            }

            @Override
            public BusCall.Cursors call(BusCall call, Duration timeout) {
                return new BusCall.Cursors("", Position.START, Position.START, List.of());
            }

            @Override
            public void close() {}
        };
    }

    private static RecordSource threeDays() {
        long startMs = FIRST.toEpochDay() * DAY_MS;
        List<Change> changes = new ArrayList<>();
        changes.add(new Change(startMs, 0, 0, new Change.OpeningStarted(Change.Cause.START)));
        var listed = new Change.Listed(new Instrument(1, "A", "1", "1", 1, 1, 0), new Terms(1, 1, false));
        changes.add(new Change(startMs, 0, 0, listed));
        for (int account = 1; account <= 11; account++) {
            changes.add(new Change(startMs, 0, 0, new Change.OpeningBalance(account, account == 11 ? 1 : 0, 1 << 30)));
        }
        changes.add(new Change(startMs, 0, 0, new Change.OpeningEnded(11)));
        List<Trade> trades = new ArrayList<>();
        for (int i = 0; i < 3 * TRADES_A_DAY; i++) {
            Trade trade = GeneratedBus.trade(GeneratedBus.LAST_OLD_ID + 1 + i);
            trade.timeMs = startMs + i * DAY_MS / TRADES_A_DAY;
            trade.instrument = 1;
            trade.buyer = 1 + i % 10;
            trade.seller = 11;
            trade.price = 3;
            trades.add(trade);
        }
        changes.add(new Change(
                startMs + 3 * DAY_MS, trades.size(), 0, new Change.Operated("oms", ""), List.of(new Change.Closed())));
        return Histories.sourceOf(
                Map.of("changes-1", Histories.changes(changes), "trades-1", Histories.trades(trades)));
    }
}
