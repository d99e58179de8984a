package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.ledger.GeneratedBus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.record.Export;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.testkit.KnownBug;
import io.kestrel.testkit.PortBlock;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

class SqliteTest extends MendingContract {
    @Override
    String url() {
        return "jdbc:sqlite:" + folder.resolve("ledger.db");
    }

    @Test
    void readingsThatOverlapDoNotKeepTheLogLong() throws Exception {
        postThrough(10);
        Path log = folder.resolve("ledger.db-wal");
        var stop = new AtomicBoolean();
        try (Connection one = Database.at(url()).connect();
                Connection other = Database.at(url()).connect();
                Poster poster = poster(CLUSTER, Long.MAX_VALUE)) {
            Sql.list(one, "SELECT id FROM cursors", row -> 1);
            execute("CREATE TABLE ballast AS SELECT zeroblob(70000000)");
            // At every moment one of the two has a transaction open, which is older than the last that was posted.
            Future<?> reading = ForkJoinPool.commonPool().submit(() -> {
                for (int turn = 0; !stop.get(); turn++) {
                    LockSupport.parkNanos(100_000_000);
                    Sql.list(turn % 2 == 0 ? other : one, "SELECT id FROM cursors", row -> 1);
                    (turn % 2 == 0 ? one : other).commit();
                }
                return true;
            });
            try {
                for (int steps = 0; steps < 200 && Files.size(log) > 64 << 20; steps++) {
                    assertThat(poster.step().trouble()).isEmpty();
                }
                assertThat(Files.size(log)).isLessThan(64 << 20);
            } finally {
                stop.set(true);
                reading.get();
            }
        }
    }

    @Test
    void aLedgerPostsEveryGroupsTradesAndAnswersForThem() throws Exception {
        var keys = new Keys(Keys.newClusterSecret());
        var ledger = new NodeConfig(
                "ledger-a", "ledger", new Address("127.0.0.1", PortBlock.onePort()), folder.resolve("odd? name#%41"));
        var config = ClusterConfig.of(
                CLUSTER,
                0,
                0,
                Tuning.DEFAULT,
                List.of(
                        ledger,
                        new NodeConfig("oms-1-a", "oms-1", ledger.address(), folder),
                        new NodeConfig("oms-2-a", "oms-2", ledger.address(), folder)));
        Duration timeout = Duration.ofSeconds(30);
        Identity revoked = new Identity(Scope.ADMIN, "left", 1);
        Identity peer = new Identity(Scope.LEDGER, "ledger-b", 1);
        // Only order management has told of this one. The record lacks it.
        Identity learnt = new Identity(Scope.READ, "leaked", 1);
        try (Tables tables = new Tables(Database.of(ledger), CLUSTER)) {
            tables.in(
                    "changes-2",
                    posted -> posted.post(
                            List.of(Histories.changes(List.of(new Change(1, 0, 1, new Change.Revoked(revoked)))))));
        }
        Position end = GeneratedBus.positionOf(5_000);

        try (EventLoop loop = EventLoop.server("ledger-a", keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
                var operator = new Connections(keys.issue(new Identity(Scope.READ, "reader", 1)), Tls.NONE);
                var publisher = new Connections(keys.issue(new Identity(Scope.PUBLISH, "sender", 1)), Tls.NONE);
                var recovery = new Connections(keys.issue(Identity.RECOVERY), Tls.NONE);
                var leaked = new Connections(keys.issue(learnt), Tls.NONE);
                var former = new Connections(keys.issue(revoked), Tls.NONE);
                var captured = new Connections(keys.issue(peer), Tls.NONE);
                var trader = new Connections(keys.issue(new Identity(Scope.TRADE, "1", 1)), Tls.NONE)) {
            var heard = new AtomicBoolean(true);
            var revocations = new Ledger.Revocations(
                    key -> key.equals(learnt) || (heard.get() && key.equals(revoked)), heard::get);
            loop.call(() -> new Ledger(loop, config, "ledger-a", new GeneratedBus(5_000, 0), operator, revocations));
            NodeClient node = operator.node(ledger.member());
            while (!node.status(timeout).inputs().stream()
                    .allMatch(input ->
                            input.name().startsWith("changes") || input.tail().equals(end))) {
                Thread.sleep(10);
            }

            assertThat(node.status(timeout).role()).isEqualTo("serving");
            assertThat(node.status(timeout).inputs())
                    .extracting(NodeStatus.Input::name)
                    .containsExactly("trades-1", "trades-2", "changes-1", "changes-2");
            assertThat(new LedgerClient(node).audit("trades-2", timeout))
                    .isEqualTo(new Audit("trades-2", end, 5_000, List.of(), ""));
            assertThat(ledger.dataDir().resolve("ledger.db")).exists();
            assertThatThrownBy(() -> new LedgerClient(node).read("trades-3", 0)).hasMessageContaining("has only");
            assertThatThrownBy(() -> new LedgerClient(publisher.node(ledger.member())).read(TRADES, 0))
                    .hasMessageContaining("needs a read or admin key");
            assertRefusedAsRevoked(former.node(ledger.member()));
            assertRefusedAsRevoked(leaked.node(ledger.member()));
            assertThatThrownBy(() -> trader.node(ledger.member()).status(timeout))
                    .isInstanceOf(KestrelException.class);
            var copier = new LedgerClient(captured.node(ledger.member()));
            assertThat(copier.read(TRADES, 0)).isInstanceOf(Piece.Held.class);

            heard.set(false);

            assertRefusedAsRevoked(leaked.node(ledger.member()));
            assertThatThrownBy(() -> new LedgerClient(former.node(ledger.member())).read(TRADES, 0))
                    .hasMessageContaining("cannot tell whether the key has been revoked");
            assertThatThrownBy(() -> copier.read(TRADES, 0))
                    .hasMessageContaining("cannot tell whether the key has been revoked");
            assertThatThrownBy(() -> copier.holdings(timeout)).hasMessageContaining("cannot tell");
            assertThatThrownBy(() -> captured.node(ledger.member()).status(timeout))
                    .hasMessageContaining("cannot tell whether the key has been revoked");
            KnownBug.expectFailure(
                    "L15",
                    "cannot tell whether the key has been revoked",
                    () -> assertThatCode(() -> new LedgerClient(node).audit("trades-2", timeout))
                            .doesNotThrowAnyException());
            assertThat(new LedgerClient(recovery.node(ledger.member()))
                            .audit("trades-2", timeout)
                            .fault())
                    .isEmpty();
        }
    }

    /** A ledger that cannot tell says "revoked" too, in other words. */
    private static void assertRefusedAsRevoked(NodeClient ledger) {
        assertThatThrownBy(() -> new LedgerClient(ledger).read(TRADES, 0))
                .hasMessageContaining(NodeMessage.Rejected.REVOKED.cause())
                .hasMessageNotContaining("cannot tell");
    }

    @Test
    void theFilesOf010AreClosedToOtherUsers() throws Exception {
        try (Connection old = DriverManager.getConnection(url())) {
            Database.configure(old, "PRAGMA journal_mode = WAL", "CREATE TABLE keeps_the_log_open (x)");
            List<Path> files = Stream.of("", "-wal", "-shm")
                    .map(suffix -> folder.resolve("ledger.db" + suffix))
                    .toList();
            for (Path file : files) {
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
            }

            postThrough(10);

            for (Path file : files) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .isEqualTo("rw-------");
            }
        }
    }

    @Test
    void aFolderThatIsEmptiedUnderARunningLedgerIsFilledAgain() throws Exception {
        var bus = new GeneratedBus(10_000, 0);
        try (Poster poster = new Poster(tables(), bus, peerWith(10_000), TRADES)) {
            stepUntil(poster, 10_000);
            bus.trimmedThrough(10_000);

            IoUtil.delete(folder.toFile(), false);

            assertThat(stepUntil(poster, 10_000)).contains("went back from ID 10000 to 0");
        }
        assertThat(audit()).isEqualTo(whole(10_000));
    }

    @Test
    void aCorruptFileIsSetAsideAndRebuilt() throws Exception {
        for (int start : new int[] {0, 200_000}) {
            postThrough(20_000);
            byte[] bytes = Files.readAllBytes(folder.resolve("ledger.db"));
            Arrays.fill(bytes, start, start + 100_000, (byte) 0x55);
            Files.write(folder.resolve("ledger.db"), bytes);

            Database database = Database.at(url());
            var bus = new GeneratedBus(20_000, 0).trimmedThrough(20_000);
            try (Poster poster = new Poster(new Tables(database, CLUSTER), bus, peerWith(20_000), TRADES);
                    Tables tables = new Tables(database, CLUSTER)) {
                stepUntil(poster, 20_000);
                mend(tables, peerWith(20_000));
                stepUntil(poster, 20_000);
            }
            assertThat(audit()).isEqualTo(whole(20_000));
        }
        try (Stream<Path> kept = Files.list(folder)) {
            assertThat(kept.filter(entry -> Files.exists(entry.resolve("ledger.db"))))
                    .hasSize(2);
        }
    }

    @Test
    void valuesThatReadingWouldRoundOrCutAreDamage() throws SQLException {
        postThrough(100);
        for (String damage : List.of("price = price + 0.5", "buyer = buyer + 4294967296", "generation = 0")) {
            execute("UPDATE trades SET " + damage + " WHERE id = 7");
            assertThat(audit().fault()).as(damage).contains("IDs 1 to 100");
            try (Tables tables = tables()) {
                mend(tables, peerWith(100));
            }
            assertThat(audit()).isEqualTo(whole(100));
        }
    }

    @Test
    void soAreTheyInASpanThatIsReadAsOneText() throws SQLException {
        postThrough(12_500);
        for (String damage : List.of(
                "price = price + 0.5",
                "price = CAST(price AS BLOB)",
                "buyer = buyer + 4294967296",
                "instrument = instrument - 4294967296",
                "auction = 2",
                "taker_side = upper(taker_side)",
                "maker_fee = 'none'",
                "buyer_request = NULL")) {
            execute("UPDATE trades SET " + damage + " WHERE id = 12400");
            assertThat(audit().fault()).as(damage).contains("IDs 12,289 to 12,500");
            try (Tables tables = tables()) {
                mend(tables, peerWith(12_500));
            }
            assertThat(audit()).isEqualTo(whole(12_500));
        }
    }

    @Test
    void aFileThatIsEmptiedInPlaceIsNoticedOnAQuietMarket() throws Exception {
        postThrough(2_000);
        try (Poster poster = poster(CLUSTER, 2_000)) {
            poster.step();
            poster.step();
            // Closing a channel of this process would drop SQLite's locks.
            assertThat(new ProcessBuilder(
                                    "truncate",
                                    "-s0",
                                    folder.resolve("ledger.db").toString())
                            .start()
                            .waitFor())
                    .isZero();

            assertThat(stepUntil(poster, 2_000)).contains("went back from ID 2000 to 0");
        }
        assertThat(audit()).isEqualTo(whole(2_000));
    }

    @Test
    void whatABackupHasLostIsStillLostAfterItIsLoaded() throws Exception {
        var ledger = new NodeConfig("ledger-1", "ledger", new Address("127.0.0.1", 1), folder, 64, url());
        Gap lost = new Gap(Position.START, GeneratedBus.positionOf(5), Gap.Cause.LOST);
        var file = new ByteArrayOutputStream();
        Export.write((stream, afterId) -> new Piece.Missing(lost), TRADES, lost.to(), file);

        try (Backfill backfill = new Backfill(ledger, CLUSTER, TRADES)) {
            backfill.load(new ByteArrayInputStream(file.toByteArray()), lost.to());
        }

        assertThat(audit().gaps()).containsExactly(lost);
    }

    @Test
    void anUnknownKindOfDatabaseIsRefusedWithoutShowingItsPassword() {
        assertThatThrownBy(() -> Database.at("jdbc:other://host/db?password=secret"))
                .hasMessageContaining("must start with")
                .hasMessageNotContaining("secret");
    }
}
