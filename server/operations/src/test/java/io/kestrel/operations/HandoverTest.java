package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Link;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command's own code, against members whose old leader wins again before its successor has been seen. */
final class HandoverTest {
    @TempDir
    Path dir;

    private volatile String leader = "oms-1-a";
    private volatile long term = 1;

    @Test
    void aHandoverIsRepeatedIfTheLeadComesBack() throws IOException {
        assertThat(handOver(2)).containsExactly("oms-1-b leads oms-1 in term 4");
    }

    @Test
    void itFailsIfTheLeadAlwaysDoes() {
        assertThatThrownBy(() -> handOver(Integer.MAX_VALUE)).hasMessageContaining("oms-1 keeps changing its leader");
    }

    private List<String> handOver(int comebacks) throws IOException {
        List<String> said = new ArrayList<>();
        try (PortBlock ports = PortBlock.reserve();
                Cluster cluster = Cluster.create(dir, new Layout().port(ports.first()));
                EventLoop loop = EventLoop.server(
                        "members", cluster.secrets().keys(), Tls.NONE, event -> {}, Throwable::printStackTrace)) {
            for (String name : List.of("oms-1-a", "oms-1-b")) {
                NodeConfig node = cluster.config().node(name);
                loop.call(() -> {
                    loop.network().listen(node.address(), Link.MAX_FRAME_BYTES, new FakeMember(name, comebacks));
                    return node;
                });
            }
            new Maintenance(cluster, said::add).handOver("oms-1", "oms-1-b");
        }
        return said;
    }

    private final class FakeMember implements Link.Listener {
        private final String name;
        private final int comebacks;

        FakeMember(String name, int comebacks) {
            this.name = name;
            this.comebacks = comebacks;
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            link.send(NodeMessage.CODEC.encode(answer(NodeMessage.CODEC.decode(frame))));
        }

        private NodeMessage answer(NodeMessage message) {
            if (message instanceof NodeMessage.TransferLeadership transfer) {
                long ended = term;
                leader = ended > comebacks ? transfer.to() : name;
                term = ended + 1;
                return new NodeMessage.Reply(transfer.call(), new UnsafeBuffer(new byte[0]));
            }
            if (message instanceof NodeMessage.Call call) {
                return new NodeMessage.Rejected(call.call(), "no machine");
            }
            boolean leads = name.equals(leader);
            return message instanceof NodeMessage.GetStatus
                    ? new NodeMessage.Status(new NodeStatus(
                            name,
                            leads ? "leader" : "follower",
                            term,
                            leader,
                            "",
                            List.of(),
                            0,
                            0,
                            0,
                            0,
                            0,
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            "",
                            0,
                            0))
                    : new NodeMessage.Leadership(term, leads, List.of());
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onClose(Link link, String cause) {}
    }
}
