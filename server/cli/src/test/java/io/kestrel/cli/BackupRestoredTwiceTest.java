package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRestoredTwiceTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachRestoreNamesWhatNeverReachedTheBus(boolean second, @TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --accept-data-loss --from " + dir.resolve("backup");
            String deposit = "deposit --account 1 --asset 0 --amount 5 --id ";
            local.ok(deposit + "saved");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            if (second) {
                local.ok("down");
                local.ok(restore);
                local.ok("up");
            }
            local.ok(deposit + "posted");
            local.ok("verify");
            local.ok("stop bus-1-a");
            local.ok("withdraw --account 1 --asset 0 --amount 7 --id payout");
            local.ok("down");

            assertThat(String.join("\n", local.ok(restore + " --bus-lost")))
                    .containsOnlyOnce("transfer payout")
                    .containsOnlyOnce("transfer posted")
                    .doesNotContain("transfer saved");
        }
    }
}
