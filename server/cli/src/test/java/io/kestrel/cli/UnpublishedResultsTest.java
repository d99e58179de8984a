package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NewOrder;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What recoveries do about results that traders have seen and the bus has not. */
class UnpublishedResultsTest {
    @Test
    void aRestoreNamesThemAndSavesTheirTrades(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --from " + dir.resolve("backup");
            fund(local);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("stop bus-1-a");
            trade(local);
            local.ok("down");

            Run refused = local.run(restore + " --save-missing " + dir.resolve("missing"));

            refused.failedWith(1, "results-1: IDs 1 to 1, which oms-1 has settled and the bus lacks");
            assertThat(refused.err()).contains("trades-1: IDs 1 to 1, which oms-1 could not publish");
            Path saved = dir.resolve("missing/unpublished/trades-1.csv");
            assertThat(Files.readAllLines(saved)).hasSize(2).last().asString().contains(",77,3,");

            local.ok("down");
            local.ok(restore + " --accept-data-loss --bus-lost");
            assertThat(local.dir().resolve("unpublished/trades-1.csv")).hasSameTextualContentAs(saved);
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("backup"));
            assertThat(local.ok("balances --account 1")).anyMatch(row -> row.startsWith("1,0,1000,0"));
            local.ok("verify");
        }
    }

    @Test
    void anExpiryAloneKeepsARestoreFromBeingLossless(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            fund(local);
            try (Cluster cluster = local.open();
                    var buyer = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(buyer.place(NewOrder.limit(1, true, 77, 3, TimeInForce.GTC)
                                .withExpiry(Instant.now().plusSeconds(30))))
                        .isEqualTo(Outcome.ACCEPTED);
            }
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("stop bus-1-a");
            awaitBalance(local, 1, "1,0,1000,0");
            local.ok("down");

            local.run("restore --from " + dir.resolve("backup"))
                    .failedWith(1, "results-1: IDs 1 to 1, which oms-1 has settled and the bus lacks");
        }
    }

    @Test
    void aSurvivorOfMatchingThatLacksThemIsRefusedAndTheRealDiskRefillsTheBus(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Disks disks = new Disks(local, dir);
            fund(local);
            Path lacking = disks.copyOf("matching-1-a");
            local.ok("stop bus-1-a");
            trade(local);
            Path whole = disks.copyOfStopped("matching-1-a");
            local.ok("start bus-1-a");
            local.leaderOf("bus-1");
            disks.startOn("matching-1-a", lacking);

            local.run("force-admission --accept-data-loss matching-1-a")
                    .failedWith(1, "results-1: IDs 1 to 1, which oms-1 has received");

            disks.putBack("matching-1-a", whole);
            local.ok("up");
            assertThat(local.ok("verify")).anyMatch(line -> line.contains("trades-1"));
            assertThat(local.ok("statement --account 1")).anyMatch(row -> row.contains("1-1-1"));
        }
    }

    static void fund(TestCluster local) {
        local.ok("deposit --account 1 --asset 0 --amount 1000 --id cash");
        local.ok("deposit --account 2 --asset 1 --amount 10 --id stock");
    }

    static void trade(TestCluster local) throws IOException {
        try (Cluster cluster = local.open();
                var buyer = new TestTrader(cluster, cluster.tradeKey(1));
                var seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(seller.sell(1, 77, 3)).isEqualTo(Outcome.ACCEPTED);
            assertThat(buyer.buy(1, 77, 3)).isEqualTo(Outcome.ACCEPTED);
        }
        awaitBalance(local, 2, "2,0,231,0");
    }

    private static void awaitBalance(TestCluster local, int account, String start) throws IOException {
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> local.ok("balances --account " + account).stream()
                                .anyMatch(row -> row.startsWith(start))))
                .isTrue();
    }
}
