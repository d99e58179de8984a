package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.testkit.KnownBug;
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
    void aBackupDoesNotSucceedWhileALedgerThatMayHaveWhatARestoreUndidIsAway() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("")) {
            String backup = "backup --hold-ms 1000 --to ";
            local.ok(backup + dir.resolve("morning"));
            local.ok("deposit --account 1 --asset 0 --amount 5 --id afternoon");
            local.ok("verify");
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("morning"));
            Path folder = local.process("ledger-2").node().dataDir();
            local.ok("up");
            local.ok("verify");
            local.ok("stop ledger-2");
            // The others forget what they have heard from it.
            for (String other : List.of("ledger-1", "ledger-3")) {
                local.ok("stop " + other);
                local.ok("start " + other);
                local.ok("await " + other);
            }
            Files.move(folder, dir.resolve("away"));

            local.run(backup + dir.resolve("unsure")).failedWith(1, "may lack rows of");

            Files.move(dir.resolve("away"), folder);
            local.ok(backup + dir.resolve("sure"));

            // That backup has shown that this ledger has no row of the gap that the others lack.
            Files.move(folder, dir.resolve("away"));
            KnownBug.expectFailure("J15", "may lack rows of", () -> local.ok(backup + dir.resolve("shown")));
            Files.move(dir.resolve("away"), folder);

            // One that pauses and answers again must be asked anew.
            do {
                local.ok("start ledger-2");
                assertThat(Await.until(TestCluster.PATIENCE, () -> hasComparedGaps(local)))
                        .isTrue();
                local.ok("stop ledger-2");
            } while (!hasComparedGaps(local));
            Files.move(folder, dir.resolve("away"));
            local.ok(backup + dir.resolve("later"));
            Files.move(dir.resolve("away"), folder);
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("unsure"));
        }
    }

    private static boolean hasComparedGaps(TestCluster local) throws IOException {
        try (Cluster cluster = local.open()) {
            var ledger = new LedgerClient(cluster.node("ledger-1"));
            for (String stream : List.of("trades-1", "changes-1")) {
                for (Gap gap : ledger.extent(stream, TestCluster.PATIENCE).gaps()) {
                    if (!(ledger.read(stream, gap.from().id()) instanceof Piece.Missing missing && missing.inAll())) {
                        return false;
                    }
                }
            }
            return true;
        }
    }
}
