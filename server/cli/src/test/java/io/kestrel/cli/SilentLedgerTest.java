package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentLedgerTest {
    @TempDir
    Path dir;

    @Test
    void aBackupNeedsASilentLedgerOnlyForRowsThatCount() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("")) {
            String backup = "backup --hold-ms 1000 --to ";
            local.ok(backup + dir.resolve("morning"));
            local.ok("deposit --account 1 --asset 0 --amount 5 --id afternoon");
            local.ok("verify");
            local.ok("down");
            Path folder = local.process("ledger-2").node().dataDir();
            // Only ledger-2 keeps the afternoon, which the restore then counts.
            new Disks(local, dir).erase("ledger-1");
            new Disks(local, dir).erase("ledger-3");
            local.ok("restore --bus-lost --accept-data-loss --from " + dir.resolve("morning"));
            Files.move(folder, dir.resolve("away"));
            try (Cluster cluster = local.open()) {
                for (NodeConfig node : cluster.config().nodes()) {
                    if (!node.name().equals("ledger-2")) {
                        local.ok("start " + node.name());
                    }
                }
            }
            local.ok("setup");
            local.ok("repair-bus --consumers-from " + dir.resolve("morning"));

            local.run(backup + dir.resolve("unsure")).failedWith(1, "may lack rows of");

            Files.move(dir.resolve("away"), folder);
            local.ok(backup + dir.resolve("sure"));
            local.ok("start ledger-2");
            for (String other : List.of("ledger-1", "ledger-3")) {
                NodeConfig ledger = local.process(other).node();
                String query = "SELECT COUNT(*) FROM changes WHERE name = 'afternoon'";
                assertThat(Await.until(TestCluster.PATIENCE, () -> KeeperFaultsTest.number(ledger, query) > 0))
                        .isTrue();
            }
            local.ok("stop ledger-2");
            // They keep nothing that they have heard from it.
            for (String other : List.of("ledger-1", "ledger-3")) {
                local.ok("stop " + other);
                local.ok("start " + other);
                local.ok("await " + other);
            }
            Files.move(folder, dir.resolve("away"));
            local.ok(backup + dir.resolve("later"));
            Files.move(dir.resolve("away"), folder);
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("unsure"));
        }
    }
}
