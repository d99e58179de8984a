package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AskLeaderTest {
    private static final String GROUP = "matching-1";

    @Test
    void aRequestThatMeetsADeposedLeaderGoesToItsSuccessorAndARefusalDoesNot(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 3");
                Cluster cluster = local.open()) {
            Maintenance maintenance = new Maintenance(cluster, progress -> {});
            List<String> asked = new ArrayList<>();

            maintenance.askLeader(GROUP, leader -> {
                asked.add(leader.status(TestCluster.PATIENCE).name());
                if (asked.size() == 1) {
                    local.ok("stop " + asked.get(0));
                }
                leader.control(call -> new NodeMessage.HoldInput(call, 0), TestCluster.PATIENCE);
            });

            assertThat(asked).hasSizeGreaterThan(1).last().isNotEqualTo(asked.get(0));
            assertThatThrownBy(() -> maintenance.askLeader(
                            GROUP,
                            leader -> leader.control(
                                    call -> new NodeMessage.Skip(call, "results-1", Position.START),
                                    TestCluster.PATIENCE)))
                    .hasMessageContaining("only the bus skips");
        }
    }
}
