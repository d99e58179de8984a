package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.platform.Address;
import io.kestrel.protocol.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    @Test
    void aLeaderThatDidNotAnswerIsNotCalledMissing() {
        assertThat(why(silent("unreachable"), following("a"), following("a"))).isEqualTo("no leader of oms-1 answered");
        assertThat(why(silent("unreachable"), silent("unreachable"), silent("down")))
                .isEqualTo("no leader of oms-1 answered");
    }

    @Test
    void aMajorityThatIsDownOrKnowsOfNoLeaderShowsThatThereIsNone() {
        assertThat(why(silent("unreachable"), silent("down"), following(""))).isEqualTo("oms-1 has no leader");
    }

    private static String why(NodeState... members) {
        return new ClusterStatus(List.of(members), List.of()).whyLeaderless("oms-1");
    }

    private static NodeState silent(String role) {
        return member(role, null);
    }

    private static NodeState following(String leader) {
        return member(
                "follower",
                new NodeStatus("b", "follower", 1, leader, "", List.of(), 0, 0, 0, 0, 0, List.of(), List.of()));
    }

    private static NodeState member(String role, @Nullable NodeStatus said) {
        return new NodeState(new NodeConfig("b", "oms-1", new Address("b", 1), Path.of("b")), role, 1, 0, "", said);
    }
}
