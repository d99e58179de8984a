package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.operations.recovery.Survivor;
import io.kestrel.platform.Link;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Positions;
import io.kestrel.stream.Rehearsal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes are scripted, since no real election can be put between two requests of one command. */
class SurvivorTest {
    @Test
    void aSurvivorIsComparedWithALeaderThatIsElectedMeanwhile(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir);
                Cluster cluster =
                        Cluster.create(dir, new Layout().port(local.port()).replicas(1));
                EventLoop loop = EventLoop.server(
                        "nodes", cluster.secrets().keys(), Tls.NONE, event -> {}, Throwable::printStackTrace)) {
            for (String name : List.of("oms-1-a", "matching-1-a", "bus-1-a")) {
                NodeConfig node = cluster.config().node(name);
                loop.call(() -> {
                    loop.network().listen(node.address(), 1 << 16, new Scripted(node));
                    return node;
                });
            }

            assertThatThrownBy(new Survivor(cluster, "matching-1-a", line -> {})::examine)
                    .hasMessageContaining("results-1: IDs 1 to 7, which bus-1 has received");
        }
    }

    /** A member with no leader and an empty log. That of the bus is elected just before it is asked to rehearse, and then shows results. */
    private static final class Scripted implements Link.Listener {
        private final NodeConfig node;
        private boolean leads;

        Scripted(NodeConfig node) {
            this.node = node;
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            NodeMessage request = NodeMessage.CODEC.decode(frame);
            if (request instanceof NodeMessage.GetStatus) {
                send(link, new NodeMessage.Status(status()));
            } else if (request instanceof NodeMessage.Rehearse rehearse) {
                leads = node.group().equals("bus-1");
                var nothing = new Rehearsal.Findings(new Positions(List.of(), List.of(), List.of(), 0), List.of());
                send(
                        link,
                        leads
                                ? new NodeMessage.Rejected(rehearse.call(), "bus-1 has a leader")
                                : new NodeMessage.Reply(rehearse.call(), Rehearsal.Findings.CODEC.encode(nothing)));
            }
        }

        @Override
        public void onClose(Link link, String cause) {}

        private NodeStatus status() {
            var results = new NodeStatus.Input("results-1", new Position(7, 7), new Epoch("", 1, 1), 0);
            return new NodeStatus(
                    node.name(),
                    leads ? "leader" : "recovering",
                    1,
                    leads ? node.name() : "",
                    "",
                    List.of(node.member()),
                    0,
                    0,
                    0,
                    0,
                    0,
                    List.of(),
                    leads ? List.of(results) : List.of());
        }

        private static void send(Link link, NodeMessage message) {
            link.send(NodeMessage.CODEC.encode(message, link.version()));
        }
    }
}
