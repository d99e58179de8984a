package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade node by node runs no setup, so the books are still due their last prices from the record. */
class BandsAfterUpgradeTest {
    @Test
    void aBookThatHasItsReferenceNeedsNoOtherMatchingGroup(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1 --matching-groups 2");
            old.ok(local, "down");
            try (Cluster cluster = local.open()) {
                for (NodeConfig node : cluster.config().nodes()) {
                    // The new rules wait for this one.
                    if (!node.name().equals("ledger-1")) {
                        local.ok("start " + node.name());
                    }
                }
                local.ok("deposit --account 1 --asset 1 --amount 10 --id base");
                local.ok("deposit --account 2 --asset 0 --amount 1000 --id quote");
                try (var seller = new TestTrader(cluster, cluster.tradeKey(1));
                        var buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
                    assertThat(seller.sell(1, 100, 1)).isEqualTo(Outcome.ACCEPTED);
                    assertThat(buyer.buy(1, 100, 1)).isEqualTo(Outcome.ACCEPTED);
                }
                OmsClient oms = cluster.venue().groups().get(0);
                assertThat(Await.until(TestCluster.PATIENCE, () -> oms.venue().openOrders() == 0))
                        .isTrue();
                assertThat(oms.venue().rulesVersion()).isEqualTo(5);
            }
            local.ok("start ledger-1");
            Upgrades.awaitNewestRules(local, "oms-1");
            local.ok("stop matching-2-a");

            local.ok("bands --instrument 1 --bps 500");
        }
    }
}
