package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.World;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Entries that follow each other closely go to the followers, and so to the disks, together. */
class SharedSyncsTest {
    private static final int REQUESTS = 200;

    @Test
    void receiptsWaitForTheirResults() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica follower = scenario.peersOf(leader).get(0);
        long before = scenario.statusOf(leader).lastIndex();
        Set<Long> sends = new HashSet<>();
        scenario.world.trace().onSend((link, frame) -> {
            if (link.local().equals(leader.host())
                    && link.remote().equals(follower.host())
                    && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG
                    && PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Append append
                    && append.entries().capacity() > 0) {
                sends.add(append.prevIndex());
            }
        });

        for (int request = 0; request < REQUESTS; request++) {
            scenario.exchange.traders().send(1);
            scenario.world.runFor(10 * World.MILLIS);
        }

        long sharing = scenario.statusOf(leader).lastIndex() - before - sends.size();
        assertThat(sharing).isGreaterThan(REQUESTS / 2);
        scenario.healAndAudit();
    }
}
