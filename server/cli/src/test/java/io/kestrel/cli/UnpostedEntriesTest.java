package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes that were confirmed, and that the standby site has, but no ledger that serves. */
class UnpostedEntriesTest {
    @TempDir
    private Path dir;

    @Test
    void aStatementWarnsOfItARestoreNamesItAndBothSitesThenStateIt() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby --feeds 1")) {
            String backup = dir.resolve("backup").toString();
            // There it is about noon, so the day does not end meanwhile.
            String statement = "statement --account 1 --zone="
                    + ZoneOffset.ofHours(12 - LocalTime.now(ZoneOffset.UTC).getHour());
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            local.ok("backup --hold-ms 1000 --to " + backup);
            local.ok("withdraw --account 1 --asset 0 --amount 5 --id posted");
            local.ok("verify");
            local.ok("stop bus-1-a");
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("withdraw --account 1 --asset 0 --amount 7 --id payout")
                                            .exit()
                                    == 0))
                    .isTrue();
            NodeConfig farLedger = local.process("ledger-standby-1").node();
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> KeeperFaultsTest.number(
                                            farLedger, "SELECT COUNT(*) FROM changes WHERE name = 'payout'")
                                    > 0))
                    .isTrue();

            assertThat(local.run(statement).err()).contains("the ledgers lack the latest entries of oms-1");

            local.ok("down");
            assertThat(local.run(statement).err()).contains("the ledgers may lack the latest entries of oms-1");
            assertThat(String.join("\n", local.ok("restore --bus-lost --accept-data-loss --from " + backup)))
                    .containsOnlyOnce("transfer posted")
                    .containsOnlyOnce("transfer payout");
            local.ok("up");
            local.ok("repair-bus --consumers-from " + backup);
            SitesTest.awaitStandby(local, local.process("keeper-standby"));
            List<String> lines = local.ok(statement);
            local.ok("switchover --to standby");

            assertThat(local.ok(statement))
                    .isEqualTo(lines)
                    .anyMatch(line -> line.contains("posted"))
                    .anyMatch(line -> line.contains("payout"));
            local.ok("verify");

            // The other site has the first names.
            local.ok("add-ledger --hosts 127.0.0.1");
            local.ok("add-feed");
            local.ok("restart keeper-primary gateway-standby-1");
        }
    }

    @Test
    void aRestoreKeepsARevocationThatOnlyTheStandbysLedgerShows() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("revoke trade 1 --serial 1").exit() == 0))
                    .isTrue();
            NodeConfig farLedger = local.process("ledger-standby-1").node();
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> KeeperFaultsTest.number(
                                            farLedger, "SELECT COUNT(*) FROM changes WHERE kind = 'revocation'")
                                    > 0))
                    .isTrue();
            local.ok("down");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "ledger-1")) {
                new Disks(local, dir).erase(node);
            }

            local.ok("restore --bus-lost --accept-data-loss --generation 3 --from " + dir.resolve("backup"));
            local.ok("up");

            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups().get(0).revocations()).hasSize(1);
            }
        }
    }
}
