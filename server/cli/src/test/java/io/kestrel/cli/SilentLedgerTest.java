package io.kestrel.cli;

import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
            Files.move(folder, dir.resolve("away"));

            local.run(backup + dir.resolve("unsure")).failedWith(1, "may lack rows of");

            Files.move(dir.resolve("away"), folder);
            local.ok(backup + dir.resolve("sure"));

            // That backup has shown that this ledger has no row of the gap that the others lack.
            Files.move(folder, dir.resolve("away"));
            KnownBug.expectFailure("J15", "may lack rows of", () -> local.ok(backup + dir.resolve("later")));
            Files.move(dir.resolve("away"), folder);
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("unsure"));
        }
    }
}
