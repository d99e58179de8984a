package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery names the changes that were confirmed while the bus was down. */
class UnpublishedChangesTest {
    private static final String PAYOUT = "withdraw --account 1 --asset 0 --amount 7 --id payout";

    @TempDir
    private Path dir;

    @Test
    void aRestoreReadsAtTheStandbyWhatTheBusHasTrimmedAndTheLedgersHaveLost() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            SitesTest.confirm(local, "revoke trade 1 --serial 1");
            SitesTest.awaitFarRecord(local);
            local.awaitStatus(
                    "a trim",
                    status -> status.stream("changes-1")
                            .filter(now -> now.trimmedId() == now.lastId())
                            .isPresent());
            try (Cluster cluster = local.open()) {
                assertThat(Await.until(TestCluster.PATIENCE, () -> {
                            BusCall.Cursors bus =
                                    cluster.bus().call(new BusCall.Describe("changes-1"), TestCluster.PATIENCE);
                            return bus.trimmed().equals(bus.tail());
                        }))
                        .isTrue();
            }
            local.ok("down");
            new Disks(local, dir).erase("oms-1-a");
            new Disks(local, dir).erase("ledger-1");

            assertThat(local.ok("restore --accept-data-loss --from " + dir.resolve("backup")))
                    .anyMatch(line -> line.contains("operator: revoke"));
            local.ok("up");
            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups().get(0).revocations()).hasSize(1);
            }
        }
    }

    @Test
    void aRestoreNamesThoseOfAGroupThatItsBackupLacks() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("add-group oms");
            local.ok("add-accounts --from 21 --to 22 --oms-group 2");
            local.ok("stop bus-1-a");
            local.ok("deposit --account 21 --asset 0 --amount 1000 --id late");
            local.ok("down");

            local.run("restore --bus-lost --from " + dir.resolve("backup")).failedWith(1, "transfer late");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForcedAdmissionNamesThoseInTheStandbysLedgerAndKeepsTheirRevocations(boolean survivorHasOthers)
            throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            Disks disks = new Disks(local, dir);
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id saved");
            local.awaitStatus(
                    "a trim",
                    status -> status.stream("changes-1")
                            .filter(now -> now.trimmedId() == now.lastId())
                            .isPresent());
            Path stale = disks.copyOf("oms-1-a");
            local.ok("stop bus-1-a");
            if (survivorHasOthers) {
                // Its log ends in changes that nobody else has seen, under the IDs of those that follow.
                local.ok("stop keeper-standby");
                Path common = disks.copyOfStopped("oms-1-a");
                local.ok("start --standby-is-not-promoted oms-1-a");
                for (int deposit = 0; deposit < 4; deposit++) {
                    local.ok("deposit --account 2 --asset 0 --amount 1 --id other-" + deposit);
                }
                stale = disks.copyOfStopped("oms-1-a");
                local.ok("start keeper-standby");
                disks.goBackUnnoticed("oms-1-a", common);
                // A later term shows that the other copy is out of date.
                local.ok("stop oms-1-a");
                local.ok("start oms-1-a");
            }
            for (String change : List.of("revoke trade 1 --serial 1", PAYOUT)) {
                assertThat(Await.until(
                                TestCluster.PATIENCE, () -> local.run(change).exit() == 0))
                        .isTrue();
            }
            NodeConfig farLedger = local.process("ledger-standby-1").node();
            String payouts = "SELECT COUNT(*) FROM changes WHERE name = 'payout'";
            assertThat(Await.until(TestCluster.PATIENCE, () -> KeeperFaultsTest.number(farLedger, payouts) > 0))
                    .isTrue();
            local.ok("stop oms-1-a");
            local.ok("start bus-1-a");
            local.leaderOf("bus-1");

            assertThat(String.join("\n", disks.force("oms-1-a", stale)))
                    .containsOnlyOnce("transfer payout")
                    .doesNotContain("transfer saved");

            try (Cluster cluster = local.open()) {
                assertThat(Await.until(
                                TestCluster.PATIENCE,
                                () -> cluster.venue()
                                                .groups()
                                                .get(0)
                                                .revocations()
                                                .size()
                                        == 1))
                        .isTrue();
            }
        }
    }
}
