package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that are started one by one run no setup, so the books are still due their last prices from the record. */
class BandsAfterUpgradeTest {
    @Test
    void aBookThatHasItsReferenceNeedsNoOtherMatchingGroup(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1 --matching-groups 2");
            old.ok(local, "deposit --account 1 --asset 1 --amount 10 --id base");
            old.ok(local, "deposit --account 2 --asset 0 --amount 1000 --id quote");
            try (Cluster cluster = local.open()) {
                try (var seller = new TestTrader(cluster, cluster.tradeKey(1));
                        var buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
                    assertThat(seller.sell(1, 100, 1)).isEqualTo(Outcome.ACCEPTED);
                    assertThat(buyer.buy(1, 100, 1)).isEqualTo(Outcome.ACCEPTED);
                }
                old.ok(local, "verify");
                old.ok(local, "down");
                for (NodeConfig node : cluster.config().nodes()) {
                    local.ok("start " + node.name());
                }
            }
            Upgrades.awaitNewestRules(local, "oms-1");
            local.ok("stop matching-2-a");

            local.ok("bands --instrument 1 --bps 500");
        }
    }
}
