package io.kestrel.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.SharedScratchpad;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Today's code starts on the data of each release, which {@link StoredClusterWriter} wrote at the time. */
class StoredClusterTest {
    static final Path FIXTURES = Path.of("src/test/fixtures");
    private static final Pattern PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:|_port = )\\d+");

    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void holdsWhatWasTradedAndTradesOn(String release, @TempDir Path dir) throws IOException, SQLException {
        // Every copy of a fixture has one cluster ID, and so the same witnesses: runs on one machine take turns.
        Path turn = Path.of("/dev/shm/kestrel-fixture-" + System.getProperty("user.name") + ".lock");
        try (var lock = FileChannel.open(turn, CREATE, WRITE)) {
            lock.lock();
            try (var test = new TestCluster(dir)) {
                unpack(FIXTURES.resolve(release + ".zip"), dir);
                settleIn(dir, test.port());
                // Before the start, after which the bus could make up for missing rows.
                assertThat(postedLots(dir)).isEqualTo(630);
                try (Cluster cluster = test.open()) {
                    cluster.up();
                    checkAccounts(test);
                    checkStreams(test);
                    checkNextTrade(test, cluster);
                }
            }
        }
        try (Stream<Path> files = Files.walk(dir)) {
            assertThat(files).noneMatch(file -> file.toString().contains("damaged-"));
        }
    }

    static void awaitPosted(TestCluster test, long tradeId) throws IOException {
        test.awaitStatus(
                "the ledger to post trade " + tradeId,
                status -> status.stream("trades-1")
                        .filter(trades -> trades.consumedId() == tradeId)
                        .isPresent());
    }

    private static void checkAccounts(TestCluster test) {
        assertThat(test.ok("balances"))
                .containsExactly(
                        "account,asset,available,frozen", "1,0,6300,0", "1,1,280,90", "2,0,93660,40", "2,1,630,0");
        String header = "account,request,instrument,side,price,open,filled";
        assertThat(test.ok("orders --account 1")).containsExactly(header, "1,1,1,sell,10,70,630", "1,2,1,sell,12,20,0");
        assertThat(test.ok("orders --account 2")).containsExactly(header, "2,1,1,buy,8,5,0");
    }

    private static void checkStreams(TestCluster test) {
        List<String> results = new ArrayList<>();
        List<String> trades = new ArrayList<>();
        for (int id = 1; id <= 601; id++) {
            int lots = id <= 600 ? 1 : 30;
            int sequence = id <= 600 ? id + 2 : 604;
            results.add("%d,%d,%d,fill,1,2,%d,1,1,10,%d".formatted(id, id - 1, sequence, id + 1, lots));
            trades.add("%d,%d,1,%d,1,2,1,10,%d".formatted(id, id - 1, id, lots));
        }
        assertThat(rows(test, "matching-1-a", "results-1", 1, 601)).isEqualTo(results);
        assertThat(rows(test, "bus-1-a", "results-1", 1, 601)).isEqualTo(results);
        assertThat(rows(test, "oms-1-a", "trades-1", 1, 601)).isEqualTo(trades);
        assertThat(rows(test, "bus-1-a", "trades-1", 1, 601)).isEqualTo(trades);
    }

    /** The buyer meets one order from the snapshot, and one from the log after it. */
    private static void checkNextTrade(TestCluster test, Cluster cluster) throws IOException {
        try (var buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(buyer.buy(1, 12, 75)).isEqualTo(Outcome.ACCEPTED);
        }
        awaitPosted(test, 603);
        assertThat(rows(test, "bus-1-a", "trades-1", 602, 603))
                .containsExactly("602,601,1,602,1,2,1,10,70", "603,602,1,603,1,2,1,12,5");
        test.ok("verify");
    }

    private static List<String> rows(TestCluster test, String node, String stream, long fromId, long toId) {
        List<String> lines =
                test.ok("sync --node %s --stream %s --from %d --to %d".formatted(node, stream, fromId, toId));
        return lines.subList(1, lines.size());
    }

    private static long postedLots(Path dir) throws IOException, SQLException {
        ClusterConfig config = ClusterFile.read(Cluster.fileIn(dir));
        Path folder =
                config.node(config.members(NodeConfig.LEDGER).get(0).name()).dataDir();
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve("ledger.db"));
                var select = database.createStatement();
                var row = select.executeQuery("SELECT sum(quantity) FROM trades")) {
            return row.next() ? row.getLong(1) : 0;
        }
    }

    private static void unpack(Path archive, Path dir) throws IOException {
        try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = dir.resolve(entry.getName());
                Files.createDirectories(Objects.requireNonNull(file.getParent()));
                Files.copy(zip, file);
            }
        }
    }

    /** Gives the cluster this test's ports, a new secret, and no witnesses, as after a reboot. */
    private static void settleIn(Path dir, int firstPort) throws IOException {
        Path file = Cluster.fileIn(dir);
        ClusterConfig stored = ClusterFile.read(file);
        int shift = firstPort - stored.nodes().get(0).address().port();
        Files.writeString(
                file,
                PORT.matcher(Files.readString(file))
                        .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + shift)));
        Path secrets = Files.createDirectory(dir.resolve("secrets"));
        DurableFiles.write(secrets.resolve("cluster.secret"), Keys.newClusterSecret() + "\n");
        for (NodeConfig node : stored.nodes()) {
            SharedScratchpad.delete(stored.id(), node.name());
        }
    }
}
