package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.client.Bus;
import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.ledger.GeneratedBus;
import io.kestrel.ledger.Ledger;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.record.Gap;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several running ledgers, beside a bus that has none of their trades. */
@Timeout(120)
class LedgersTest {
    private static final String TRADES = PostingContract.TRADES;
    private static final int LAST_ID = 30_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final Connections connections = new Connections(keys.issue(new Identity(Scope.NODE, "test", 1)), Tls.NONE);
    private final List<EventLoop> loops = new ArrayList<>();
    private final List<Ledger> running = new ArrayList<>();
    private final List<NodeConfig> ledgers = new ArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        loops.forEach(EventLoop::close);
        connections.close();
    }

    @Test
    void anEmptyLedgerIsNotReadyBeforeItHoldsWhatAnotherHolds() throws Exception {
        var silent = new GeneratedBus(0, 0);
        NodeConfig full = filled(ledger(""));
        NodeConfig empty = ledger("");
        awaitReady(start(full, silent));

        assertThat(awaitReady(start(empty, silent)).inputs().get(0).tail().id()).isEqualTo(LAST_ID);
    }

    @Test
    void norWhileTheOtherCannotTellWhetherItsKeyIsRevoked() throws Exception {
        var silent = new GeneratedBus(0, 0);
        NodeConfig full = filled(ledger(""));
        NodeConfig empty = ledger("");
        var heard = new AtomicBoolean();
        start(full, silent, connections, heard::get);
        try (var asLedger = new Connections(keys.issue(new Identity(Scope.LEDGER, empty.name(), 1)), Tls.NONE)) {
            NodeClient asking = start(empty, silent, asLedger, () -> true);

            // Longer than it waits for one that is silent.
            Thread.sleep(6_000);
            assertThat(asking.status(TIMEOUT).waitingFor()).contains(Ledger.ASKING);

            heard.set(true);
            assertThat(awaitReady(asking).inputs().get(0).tail().id()).isEqualTo(LAST_ID);
        }
    }

    @Test
    void aLedgerOnANewDatabaseFillsItFromItsOldFile() throws Exception {
        NodeConfig old = filled(ledger(""));
        ledgers.clear();
        NodeConfig moved = ledger("jdbc:sqlite:" + folder.resolve("elsewhere.db"));
        assertThat(moved.dataDir()).isEqualTo(old.dataDir());

        awaitWhole(start(moved, new GeneratedBus(LAST_ID, 0).trimmedThrough(LAST_ID)));
    }

    @Test
    void ledgersWithOneBadPageEachMendEachOther() throws Exception {
        for (double fraction : new double[] {0.2, 0.5, 0.999}) {
            spoil(filled(ledger("")), fraction);
        }
        var bus = new GeneratedBus(LAST_ID, 0).trimmedThrough(LAST_ID);

        for (NodeClient ledger : ledgers.stream().map(each -> start(each, bus)).toList()) {
            awaitWhole(ledger);
        }
    }

    /** The order is forced here: each has set its file aside before any has copied a row. */
    @Test
    void filesThatWereSetAsideStillSupplyTheirSoundRows() throws Exception {
        for (double fraction : new double[] {0.2, 0.999}) {
            NodeConfig ledger = filled(ledger(""));
            spoil(ledger, fraction);
            Database database = Database.of(ledger);
            database.setAside(database.connect());
        }
        var bus = new GeneratedBus(LAST_ID, 0).trimmedThrough(LAST_ID);

        for (NodeClient ledger : ledgers.stream().map(each -> start(each, bus)).toList()) {
            awaitWhole(ledger);
        }
    }

    @Test
    void nothingIsCalledLostWhileAFileThatWasSetAsideCannotBeRead() throws Exception {
        Path file = setAside(filled(ledger("")));
        ledger("");
        byte[] sound = Files.readAllBytes(file);
        Files.write(file, new byte[100], StandardOpenOption.WRITE);
        var bus = new GeneratedBus(LAST_ID, 0).trimmedThrough(LAST_ID);
        List<NodeClient> both = ledgers.stream().map(each -> start(each, bus)).toList();

        for (NodeClient ledger : both) {
            assertWaitsFor(file, ledger);
        }

        Files.move(Files.write(folder.resolve("sound"), sound), file, StandardCopyOption.ATOMIC_MOVE);
        for (NodeClient ledger : both) {
            awaitWhole(ledger);
        }
    }

    @Test
    void postingGoesOnOnceAnUnreadableFileIsGivenUp() throws Exception {
        Path file = setAside(filled(ledger("")));
        // As if it had been moved to a disk that is not mounted.
        Files.delete(file);
        Files.createSymbolicLink(file, folder.resolve("elsewhere.db"));
        NodeClient ledger = start(ledgers.get(0), new GeneratedBus(LAST_ID, 0).trimmedThrough(100));
        assertWaitsFor(file, ledger);

        Files.delete(file);

        awaitReady(ledger);
        assertThat(new LedgerClient(ledger).extent(TRADES, TIMEOUT).gaps())
                .extracting(Gap::to, Gap::cause)
                .containsExactly(tuple(GeneratedBus.positionOf(100), Gap.Cause.LOST));
    }

    @Test
    void aRunningLedgerCopiesFromOneThatHasMoved() throws Exception {
        var bus = new GeneratedBus(LAST_ID, 0).trimmedThrough(LAST_ID);
        NodeConfig full = filled(ledger(""));
        NodeClient empty = start(ledger(""), bus);
        var elsewhere = new Address("127.0.0.1", PortBlock.onePort());
        ledgers.set(0, new NodeConfig(full.name(), NodeConfig.LEDGER, elsewhere, full.dataDir()));
        start(ledgers.get(0), bus);

        loops.get(0).execute(() -> running.get(0).onGrowth(config(1), bus));

        awaitWhole(empty);
    }

    @Test
    void aLogThatAnOutsideReaderKeepsGrowingIsNoticedAndCutBackAfterwards() throws Exception {
        NodeConfig ledger = filled(ledger(""));
        NodeClient node = start(ledger, new GeneratedBus(LAST_ID, 0));
        awaitReady(node);
        try (Connection writer = Database.of(ledger).connect();
                Statement writes = writer.createStatement()) {
            try (Connection reader = Database.of(ledger).connect()) {
                Sql.list(reader, "SELECT count(*) FROM trades", row -> row.getLong(1));
                writes.execute("CREATE TABLE filler AS SELECT zeroblob(130 << 20) AS bytes");
                writer.commit();
                while (!node.status(TIMEOUT).waitingFor().contains("ledger.db-wal has grown")) {
                    Thread.sleep(5);
                }
            }
            for (int row = 0; node.status(TIMEOUT).waitingFor().contains("has grown"); row++) {
                writes.execute("INSERT INTO filler VALUES (" + row + ")");
                writer.commit();
                Thread.sleep(50);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1,2", "2,2", "3,2", "4,3", "5,3"})
    void theTrimWaitsForAMajorityOfTheLedgersAndTwoAtLeast(int count, int needed) throws IOException {
        for (int i = 0; i < count; i++) {
            ledger("");
        }

        assertThat(Ledgers.copiesNeeded(config(3), TRADES)).isEqualTo(needed);
    }

    private NodeConfig ledger(String jdbcUrl) throws IOException {
        String name = "ledger-" + (ledgers.size() + 1);
        var address = new Address("127.0.0.1", PortBlock.onePort());
        ledgers.add(new NodeConfig(name, NodeConfig.LEDGER, address, folder.resolve(name), 64, jdbcUrl));
        return ledgers.get(ledgers.size() - 1);
    }

    private ClusterConfig config(int replicas) {
        List<NodeConfig> nodes = new ArrayList<>(ledgers);
        for (int i = 0; i < replicas; i++) {
            nodes.add(new NodeConfig("oms-1-" + i, "oms-1", ledgers.get(0).address(), folder));
        }
        return ClusterConfig.of(PostingContract.CLUSTER, 0, 0, Tuning.DEFAULT, nodes);
    }

    private NodeClient start(NodeConfig ledger, Bus bus) {
        return start(ledger, bus, connections, () -> true);
    }

    private NodeClient start(NodeConfig ledger, Bus bus, Connections own, BooleanSupplier hearsRevocations) {
        EventLoop loop = EventLoop.server(ledger.name(), keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
        loops.add(loop);
        var none = new Ledger.Revocations(key -> false, hearsRevocations);
        running.add(loop.call(() -> new Ledger(loop, config(1), ledger.name(), bus, own, none)));
        return connections.node(ledger.member());
    }

    private static NodeConfig filled(NodeConfig ledger) {
        var tables = new Tables(Database.of(ledger), PostingContract.CLUSTER);
        try (Poster poster = new Poster(tables, new GeneratedBus(LAST_ID, 0), PostingContract.NOBODY, TRADES)) {
            PostingContract.stepUntil(poster, LAST_ID);
        }
        return ledger;
    }

    private static Path setAside(NodeConfig ledger) throws IOException {
        Path aside = Files.createDirectory(ledger.dataDir().resolve(SqliteDatabase.SET_ASIDE + "1"));
        return Files.move(SqliteDatabase.defaultFile(ledger), aside.resolve("ledger.db"));
    }

    private static void assertWaitsFor(Path file, NodeClient ledger) throws InterruptedException {
        NodeStatus status;
        do {
            Thread.sleep(5);
            status = ledger.status(TIMEOUT);
            assertThat(status.inputs().get(0).tail().id()).as("the cursor").isZero();
        } while (!status.waitingFor().contains(file + " cannot be read"));
    }

    /** Zeroes the page that is so far through the trades. */
    private static void spoil(NodeConfig ledger, double fraction) throws SQLException, IOException {
        List<Long> pages;
        try (Connection connection = Database.of(ledger).connect()) {
            pages = Sql.list(
                    connection,
                    "SELECT pgoffset FROM dbstat WHERE name = 'trades' AND pagetype = 'leaf' ORDER BY path",
                    row -> row.getLong(1));
        }
        try (var file = new RandomAccessFile(SqliteDatabase.defaultFile(ledger).toFile(), "rw")) {
            file.seek(pages.get((int) (pages.size() * fraction)));
            file.write(new byte[4096]);
        }
    }

    private static NodeStatus awaitReady(NodeClient ledger) throws InterruptedException {
        while (true) {
            NodeStatus status = ledger.status(TIMEOUT);
            if (status.waitingFor().isEmpty() || status.waitingFor().startsWith(Ledger.NOTICE)) {
                return status;
            }
            Thread.sleep(5);
        }
    }

    private static void awaitWhole(NodeClient ledger) throws InterruptedException {
        Audit whole = PostingContract.whole(LAST_ID);
        while (true) {
            try {
                if (new LedgerClient(ledger).audit(TRADES, TIMEOUT).equals(whole)) {
                    return;
                }
            } catch (KestrelException beingSetAside) {
                // Its connections are closed under it.
            }
            Thread.sleep(100);
        }
    }
}
