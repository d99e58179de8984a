package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.SimReplica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TwoTutorsTest {
    @Test
    void aVoterThatTwoCandidatesOfferTheirSnapshotsFetchesOne() {
        var scenario = new Scenario(5);
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica away = scenario.peersOf(leader).get(0);
        List<SimReplica> candidates = scenario.peersOf(leader).subList(2, 4);
        scenario.peersOf(leader).subList(0, 2).forEach(replica -> replica.host().crash());
        scenario.waitSeconds(9);
        scenario.trade(4_000);
        scenario.waitSeconds(2);
        candidates.forEach(scenario::snapshot);
        leader.host().crash();
        Set<Long> offered = new HashSet<>();
        Set<Long> fetched = new HashSet<>();
        scenario.world.trace().onSend((link, frame) -> {
            if (scenario.group("oms-1").hosts().containsAll(List.of(link.local(), link.remote()))
                    && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG) {
                PeerMessage message = PeerMessage.CODEC.decode(frame);
                if (message instanceof PeerMessage.CommittedSnapshot offer) {
                    offered.add(offer.id());
                } else if (message instanceof PeerMessage.FetchSnapshot fetch) {
                    fetched.add(fetch.id());
                }
            }
        });

        away.host().disk().setHung("snapshots", true);
        away.host().start();
        scenario.waitSeconds(10);

        assertThat(offered).hasSize(2);
        assertThat(fetched).hasSize(1);
        away.host().disk().setHung("snapshots", false);
        scenario.awaitLeader("oms-1");
        scenario.healAndAudit();
    }
}
