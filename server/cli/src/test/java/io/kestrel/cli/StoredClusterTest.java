package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Today's code starts on a small cluster of each release, whose every number can be worked out. */
class StoredClusterTest {
    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void holdsWhatWasTradedAndTradesOn(String release, @TempDir Path dir) throws IOException, SQLException {
        try (var stored = new StoredCluster(release, dir)) {
            TestCluster test = stored.local;
            // Before the start, after which the bus could make up for missing rows.
            assertThat(postedLots(dir)).isEqualTo(630);
            try (Cluster cluster = test.open()) {
                cluster.up();
                checkAccounts(test);
                checkStreams(test);
                checkLastPrice(cluster);
                checkNextTrade(test, cluster);
            }
        }
        try (Stream<Path> files = Files.walk(dir)) {
            assertThat(files).noneMatch(file -> file.toString().contains("damaged-"));
        }
    }

    private static void awaitPosted(TestCluster test, long tradeId) throws IOException {
        test.awaitStatus(
                "the ledger to post trade " + tradeId,
                status -> status.stream("trades-1")
                        .filter(trades -> trades.consumedId() == tradeId)
                        .isPresent());
    }

    private static void checkAccounts(TestCluster test) {
        assertThat(Printed.firstColumns(4, test.ok("balances")))
                .containsExactly(
                        "account,asset,available,frozen", "1,0,6300,0", "1,1,280,90", "2,0,93660,40", "2,1,630,0");
        String header = "account,request,instrument,side,price,open,filled";
        assertThat(Printed.firstColumns(7, test.ok("orders --account 1")))
                .containsExactly(header, "1,1,1,sell,10,70,630", "1,2,1,sell,12,20,0");
        assertThat(Printed.firstColumns(7, test.ok("orders --account 2"))).containsExactly(header, "2,1,1,buy,8,5,0");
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

    /** Only the record has it, and bands and stops rest on it. */
    private static void checkLastPrice(Cluster cluster) {
        assertThat(cluster.connections()
                        .book(
                                cluster.config().members("matching-1"),
                                cluster.venue().instruments().get(0).instrument())
                        .standing()
                        .reference())
                .isEqualTo(10);
    }

    /** The buyer meets one order from the snapshot, and one from the log after it. */
    private static void checkNextTrade(TestCluster test, Cluster cluster) throws IOException {
        try (var buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(buyer.buy(1, 12, 75)).isEqualTo(Outcome.ACCEPTED);
        }
        awaitPosted(test, 603);
        assertThat(rows(test, "bus-1-a", "trades-1", 602, 603))
                .containsExactly("602,601,1,603,1,2,1,10,70", "603,602,1,604,1,2,1,12,5");
        // The upgrade's marker, which ends the refusal of amends.
        assertThat(rows(test, "bus-1-a", "results-1", 602, 602))
                .singleElement()
                .asString()
                .contains(",missed,");
        test.ok("verify");
    }

    private static List<String> rows(TestCluster test, String node, String stream, long fromId, long toId) {
        List<String> lines =
                test.ok("sync --node %s --stream %s --from %d --to %d".formatted(node, stream, fromId, toId));
        return Printed.firstColumns(stream.startsWith("results") ? 11 : 9, lines.subList(1, lines.size()));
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
}
