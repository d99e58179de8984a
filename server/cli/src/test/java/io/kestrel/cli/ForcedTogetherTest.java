package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Order management and matching lose the same entries in a bus outage, so neither can show what the other lacks. */
class ForcedTogetherTest {
    private static final String FORCE = "force-admission --accept-data-loss ";

    @TempDir
    private Path dir;

    /** What happens between the copies and the loss. */
    private interface Meanwhile {
        void run() throws IOException;
    }

    @Test
    void aFillThatOnlyTheRecordOfRequestsHasIsNotGivenUp() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            loseBoth(local, () -> {
                UnpublishedResultsTest.trade(local);
                awaitRow(local, "requests --account 1 --results", ",fill,");
            });

            String cause = "results-1: IDs 1 to 1, which ledger-1 has in its record of requests";
            local.run(FORCE + "matching-1-a").failedWith(1, cause);
            local.ok("stop ledger-1");
            local.run(FORCE + "oms-1-a").failedWith(1, cause);
        }
    }

    @Test
    void aRefusalIsGivenUp() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            loseBoth(local, () -> {
                assertThat(buy(local, 1_000_000)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
                awaitRow(local, "requests --account 1", "insufficient_funds");
            });

            local.ok(FORCE + "matching-1-a");
            local.leaderOf("matching-1");
            local.ok(FORCE + "oms-1-a");
        }
    }

    @Test
    void aTradeThatOnlyTheStandbyHasIsNotGivenUp() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            loseBoth(local, () -> {
                local.ok("stop ledger-1");
                UnpublishedResultsTest.trade(local);
                SitesTest.awaitFarRecord(local);
            });

            local.run(FORCE + "matching-1-a").failedWith(1, "ledger-standby-1 has trades-1, IDs 1 to 1");
            local.run(FORCE + "oms-1-a").failedWith(1, "trades-1: IDs 1 to 1, which ledger-standby-1 has received");
        }
    }

    @Test
    void aRestingOrderThatOnlyTheStandbyHasIsNotGivenUp() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            loseBoth(local, () -> {
                local.ok("stop ledger-1");
                assertThat(buy(local, 77)).isEqualTo(Outcome.ACCEPTED);
                SitesTest.awaitFarRecord(local);
            });

            String cause = "which ledger-standby-1 has in its record of requests";
            local.run(FORCE + "matching-1-a").failedWith(1, cause);
            local.ok("stop keeper-standby");
            local.run(FORCE + "oms-1-a").failedWith(1, cause);
            local.ok(FORCE + "--without-standby matching-1-a");
        }
    }

    private void loseBoth(TestCluster local, Meanwhile meanwhile) throws IOException {
        Disks disks = new Disks(local, dir);
        UnpublishedResultsTest.fund(local);
        Path oms = disks.copyOfStopped("oms-1-a");
        Path matching = disks.copyOf("matching-1-a");
        local.ok("stop bus-1-a");
        meanwhile.run();
        local.ok("stop oms-1-a");
        local.ok("stop matching-1-a");
        local.ok("start bus-1-a");
        local.leaderOf("bus-1");
        disks.startOn("matching-1-a", matching);
        disks.startOn("oms-1-a", oms);
    }

    private static Outcome buy(TestCluster local, long price) throws IOException {
        try (Cluster cluster = local.open();
                var buyer = new TestTrader(cluster, cluster.tradeKey(1))) {
            return buyer.buy(1, price, 3);
        }
    }

    private static void awaitRow(TestCluster local, String command, String text) throws IOException {
        assertThat(Await.until(
                        TestCluster.PATIENCE, () -> local.run(command).out().contains(text)))
                .isTrue();
    }
}
