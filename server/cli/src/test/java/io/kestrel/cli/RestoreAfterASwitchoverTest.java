package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreAfterASwitchoverTest {
    @Test
    void aBackupFromTheOldSiteLeavesNoMoveUnfinishedOnANewHost(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            Path backup = dir.resolve("backup");
            local.ok("backup --hold-ms 1000 --to " + backup);
            local.ok("switchover --to standby");
            local.ok("down");
            IoUtil.delete(local.dir().resolve("generations").toFile(), false);
            local.ok("restore --bus-lost --accept-data-loss --from " + backup);
            for (String group : List.of("oms-1", "matching-1", "bus-1")) {
                local.ok("start " + group + "-standby-a");
            }
            local.leaderOf("bus-1");

            local.ok("up");
            local.ok("repair-bus --consumers-from " + backup);

            try (Cluster cluster = local.open()) {
                assertThat(cluster.bus()
                                .call(new BusCall.Describe("trades-1"), TestCluster.PATIENCE)
                                .consumers())
                        .map(BusCall.Cursor::consumer)
                        .doesNotContain("ledger-1")
                        .anyMatch(name -> name.endsWith("ledger-standby-1"));
            }
        }
    }
}
