package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.buffer.Repairer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class RepairerTest {
    private static final Key KEY = new Key(new Identity(Scope.NODE, "a", 0), "");
    private static final long LAST_ID = 10;

    private final World world = new World(1);

    @Test
    void aSilentPeerIsAskedOnlyOnceWhileAnotherKnowsThatEveryHoleIsTrimmed() {
        var silent = new Peer("silent", false);
        var healthy = new Peer("healthy", true);
        List<MessageBuffer> streams = new ArrayList<>();
        world.addHost("a", (platform, disk, pad) -> {
                    var buffers = new Buffers(platform, disk, "oms-1", 1 << 10, 1 << 10);
                    for (int group = 1; group <= 8; group++) {
                        streams.add(buffers.named("orders-1-" + group));
                    }
                    streams.forEach(stream -> stream.skipTo(Position.START, new Position(LAST_ID, 1)));
                    var repairer = new Repairer(platform, KEY, buffers, () -> List.of(silent.member, healthy.member));
                    platform.add(nowNs -> {
                        repairer.poll(nowNs);
                        return false;
                    });
                })
                .start();

        world.runFor(60 * World.SECONDS);

        assertThat(silent.questions).isEqualTo(1);
        assertThat(streams).hasSize(8).allMatch(stream -> stream.holes().isEmpty());
    }

    private final class Peer implements Link.Listener {
        final Member member;
        private final boolean answers;
        int questions;

        Peer(String name, boolean answers) {
            this.member = new Member(name, new Address(name, 1));
            this.answers = answers;
            world.addHost(name, (platform, disk, pad) -> platform.network().listen(member.address(), 1 << 10, this))
                    .start();
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            questions++;
            if (answers) {
                link.send(NodeMessage.CODEC.encode(
                        new NodeMessage.Unavailable(1, NodeMessage.Absence.TRIMMED, LAST_ID, LAST_ID, List.of())));
            }
        }

        @Override
        public void onClose(Link link, String cause) {}
    }
}
