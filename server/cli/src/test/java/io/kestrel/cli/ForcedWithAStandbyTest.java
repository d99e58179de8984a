package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.standby.FarRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced admission uses IDs again that the standby's ledger has. */
class ForcedWithAStandbyTest {
    private static final String PAYOUT = "withdraw --account 20 --asset 0 --amount 30 --id out";

    @TempDir
    private Path dir;

    /** Only the serving ledgers can show what came before a snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLedgerWithChangesThatWereGivenUpGetsNoneOfTheSurvivorsTrades(boolean snapshotHidesThem) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            Disks disks = new Disks(local, dir);
            local.ok("deposit --account 20 --asset 0 --amount 100 --id in");
            Path stale = disks.copyOf("oms-1-a");
            local.ok("stop bus-1-a");
            SitesTest.confirm(local, PAYOUT);
            SitesTest.awaitFarRecord(local);
            local.ok("stop keeper-standby");
            local.ok("stop oms-1-a");
            local.ok("start bus-1-a");
            local.leaderOf("bus-1");
            disks.force("oms-1-a", stale);
            if (snapshotHidesThem) {
                local.ok("stop ledger-1");
                local.ok("snapshot oms-1-a");
            }
            local.ok(Tapes.load(dir, 200, 1));
            local.ok("start keeper-standby");

            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("status").out().contains("promoted; its ledger cannot be filled")))
                    .isTrue();
            local.ok("stop keeper-standby");
            try (Cluster cluster = local.open()) {
                // This posts whatever the keeper had yet to.
                FarRows.ofStoppedKeeper(cluster.config()).close();
            }
            assertThat(KeeperFaultsTest.number(local.process("ledger-standby-1").node(), "SELECT COUNT(*) FROM trades"))
                    .isZero();
        }
    }

    @Test
    void theKeeperFollowsTheSurvivorsRequestsAndItsSiteCanBePromoted() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            Disks disks = new Disks(local, dir);
            local.ok("deposit --account 20 --asset 0 --amount 100 --id in");
            Path stale = disks.copyOf("oms-1-a");
            SitesTest.awaitFarRecord(local);
            disks.force("oms-1-a", stale);
            local.ok(Tapes.load(dir, 2_000, 1));
            SitesTest.awaitStandby(local, local.process("keeper-standby"));
            SitesTest.confirm(local, PAYOUT);
            List<String> balances = local.ok("balances");
            List<String> requests = local.ok("requests --account 1");

            SitesTest.killTheServingSite(local);
            local.ok(SitesTest.PROMOTE + "standby");
            assertThat(local.ok("balances")).isEqualTo(balances);
            assertThat(local.ok("requests --account 1")).isEqualTo(requests);
            SitesTest.assertWholeRecord(local);
        }
    }
}
