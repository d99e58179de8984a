package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.operations.process.HostResources;
import io.kestrel.operations.process.Jvm;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayoutTest {
    private static final Path HOME = Path.of("/srv/kestrel");
    private static final HostResources SMALL = new HostResources(2, 24L << 30);
    private static final HostResources LARGE = new HostResources(32, 128L << 30);

    @Test
    void aSmallMachineGetsLongerTimeoutsFewerGatewaysAndSmallerHeaps() {
        ClusterConfig small = new Layout(SMALL).toConfig(HOME);
        ClusterConfig large = new Layout(LARGE).toConfig(HOME);

        assertThat(large.tuning()).isEqualTo(Tuning.DEFAULT);
        assertThat(small.tuning().electionTimeoutMs())
                .isGreaterThan(large.tuning().electionTimeoutMs());
        assertThat(small.members("gateway"))
                .hasSizeLessThan(large.members("gateway").size());
        assertThat(small.nodes().stream().mapToInt(NodeConfig::heapMib).sum()).isLessThanOrEqualTo(6 << 10);
    }

    @Test
    void everyHeapHoldsItsNodesStreamsAndASmallerOneIsRefused() {
        ClusterConfig config =
                new Layout(new HostResources(2, 4L << 30)).matchingGroups(8).toConfig(HOME);
        NodeConfig oms = config.node("oms-1-a");

        config.nodes().forEach(node -> assertThat(Jvm.nodeFlags(config, node)).contains("-Xmx" + node.heapMib() + "m"));
        assertThatThrownBy(() -> Jvm.nodeFlags(config, oms.withHeapMib(128)))
                .hasMessage("oms-1-a needs a heap_mib of at least 168 for its 12 streams, and has 128");
    }

    @Test
    void theAccountsAskedForCanAllConnectAfterAGatewayIsLost() {
        assertThat(new Layout(SMALL).accounts(40_000).toConfig(HOME).members("gateway"))
                .hasSize(4);
    }

    @Test
    void theMembersOfAGroupAreOnDifferentHosts() {
        ClusterConfig config = new Layout(LARGE)
                .hosts(List.of("a", "b", "c", "d"))
                .matchingGroups(2)
                .toConfig(HOME);

        for (String group : List.of("oms-1", "matching-1", "matching-2", "bus-1", "ledger")) {
            assertThat(config.members(group))
                    .extracting(member -> member.address().host())
                    .hasSize(3)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aFeedMovesNoPortTakesNoCoreAndIsNotMadeUnaskedWhereKeysAreNeeded() {
        ClusterConfig without = new Layout(LARGE).toConfig(HOME);
        ClusterConfig usual = new Layout(LARGE).usualFeeds().toConfig(HOME);

        assertThat(usual.nodes()).startsWith(without.nodes().toArray(NodeConfig[]::new));
        assertThat(usual.members("feed")).hasSize(1);
        assertThat(usual.nodesBeside(usual.node("oms-1-a")))
                .isEqualTo(without.nodes().size());
        Layout remote = new Layout(LARGE).usualFeeds().hosts(List.of("a", "b", "c"));
        assertThat(remote.toConfig(HOME).members("feed")).isEmpty();
        assertThat(remote.feeds(2).toConfig(HOME).members("feed")).hasSize(2);
    }

    @Test
    void whatItMakesIsAValidFile() {
        ClusterConfig config =
                new Layout(LARGE).feeds(2).replicas(5).omsGroups(2).toConfig(HOME);

        assertThat(ClusterFile.parse(ClusterFile.write(config, HOME), Cluster.fileIn(HOME)))
                .isEqualTo(config);
    }

    @Test
    void refusesPortsThatRunPastTheLast() {
        assertThatThrownBy(() -> new Layout(SMALL).port(65_530).toConfig(HOME))
                .hasMessageContaining("--port must be between");
    }
}
