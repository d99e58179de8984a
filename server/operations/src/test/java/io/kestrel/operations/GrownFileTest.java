package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.ClusterEdits;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.growth.NewLedgers;
import io.kestrel.operations.growth.NewServices;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.operations.site.Switchover;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the file of a cluster with two sites holds once a node has been added. */
class GrownFileTest {
    @TempDir
    Path dir;

    private final PortBlock ports = PortBlock.reserve();

    @AfterEach
    void freePorts() {
        ports.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {NodeConfig.API, NodeConfig.FEED, NodeConfig.LEDGER})
    void eachNewNodeGetsATwin(String kind) throws IOException {
        try (Cluster first = create()) {
            if (kind.equals(NodeConfig.LEDGER)) {
                NewLedgers.add(first, List.of("127.0.0.1"), 0);
            } else {
                NewServices.add(first, kind, null, 0);
            }

            try (Cluster grown = first.reopen()) {
                assertThat(grown.config().sites().waiting())
                        .filteredOn(node -> node.group().equals(kind))
                        .hasSize(first.config().members(kind).size() + 1);
                assertThat(StandbyStatus.of(grown).lacking()).isEmpty();
            }
        }
    }

    @Test
    void aKindThatTheStandbyLacksIsNamedAndPreventsASwitchover() throws IOException {
        try (Cluster first = create()) {
            NewServices.add(first, NodeConfig.API, null, 0);
            String text = ClusterEdits.withoutNode(Files.readString(first.file()), "api-standby-1");
            Files.writeString(first.file(), text);

            try (Cluster grown = first.reopen()) {
                assertThat(StandbyStatus.of(grown).summary()).contains("has no api, so run add-api");
                assertThatThrownBy(() -> new Switchover(grown, Set.of(), line -> {}).to("standby"))
                        .hasMessageStartingWith("nothing was changed, because the standby site standby has no api");
            }
        }
    }

    private Cluster create() throws IOException {
        return Cluster.create(
                dir, new Layout().port(ports.first()).replicas(1).gateways(1).standby(true));
    }
}
