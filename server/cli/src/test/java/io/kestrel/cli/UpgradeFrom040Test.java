package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Link;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeFrom040Test {
    @Test
    void aClusterThatIsStoppedUnderLoadLosesNothing(@TempDir Path dir) throws IOException {
        StoppedUpgrade.onTheBuiltInBus("0.4.0", dir);
    }

    /** Its gateways and ledgers have seen the secret, so the upgrade ends with a new one. */
    @Test
    void gatewaysAndLedgersThenGetKeysOfTheirOwnUnderLoad(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.4.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, "");
            Path oldAdmin = local.keyFile("admin anna");
            local.run("add-feed").failedWith(1, Link.UPGRADE_STEP);
            local.run("add-group oms").failedWith(1, Link.UPGRADE_STEP);
            local.run("rotate secret add").failedWith(1, Link.UPGRADE_STEP);
            old.ok(local, "down");
            local.ok("up");
            try (OpenEndedLoad load = new OpenEndedLoad(local, 2_000)) {
                Upgrades.awaitNewestRules(local, "oms-1");
                Upgrades.awaitNewestRules(local, "matching-1");
                Upgrades.awaitLogged(local, local.leaderOf("bus-1"), "of the rules, so it starts");

                local.ok("rotate secret add");
                local.run("rotate secret use").failedWith(1, "gateway-1 still runs on the cluster's secret");
                local.ok("restart gateway-1 gateway-2 ledger-1 ledger-2 ledger-3");
                local.ok("rotate secret use");
                local.ok("restart");
                local.ok("rotate secret retire --scope node");
                Upgrades.awaitAgreement(local, load);
                load.finishAndCheck();
            }
            local.ok("rotate secret retire --scope all");
            local.run("balances --key-file " + oldAdmin).failedWith(1, "refused");
            assertThat(local.ok("keys")).anyMatch(row -> row.matches("admin,anna,1,.*,retired"));
            assertThat(local.ok("keys --nodes")).anyMatch(row -> row.matches("gateway-1,gateway,[0-9a-f]{8},,,"));
            Upgrades.verify(local);
        }
    }
}
