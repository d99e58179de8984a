package io.kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that commits can do without. */
class SparesTest {
    private final Scenario scenario = new Scenario(3);

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1"})
    void theSlowerFollowerSyncsSeldom(String group) {
        SimReplica leader = scenario.awaitLeader(group);
        SimHost near = scenario.peersOf(leader).get(0).host();
        SimHost far = distant(leader);
        Map<SimHost, Set<Long>> syncs = Map.of(near, new HashSet<>(), far, new HashSet<>());
        scenario.world.trace().onSend((link, frame) -> {
            if (link.remote().equals(leader.host())
                    && link.local().name().startsWith(group)
                    && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG
                    && PeerMessage.CODEC.decode(frame) instanceof PeerMessage.Ack ack) {
                requireNonNull(syncs.get(link.local())).add(ack.syncedIndex());
            }
        });

        tradeFor(1_000);

        assertThat(syncs.get(far))
                .hasSizeGreaterThan(1)
                .hasSizeLessThan(requireNonNull(syncs.get(near)).size() / 2);
        scenario.healAndAudit();
    }

    @Test
    void aSpareThatHasReadersLearnsOfEachCommitAtOnce() {
        SimReplica leader = scenario.awaitLeader("oms-1");
        distant(leader);
        SimReplica far = scenario.peersOf(leader).get(1);

        for (int i = 0; i < 50; i++) {
            tradeFor(1);
            long commitIndex = scenario.statusOf(leader).commitIndex();
            tradeFor(3);
            assertThat(scenario.statusOf(far).commitIndex()).isGreaterThanOrEqualTo(commitIndex);
        }
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1"})
    void aStallOfTheOtherBringsItInBeforeItsRestEnds(String group) {
        SimReplica leader = scenario.awaitLeader(group);
        SimHost near = scenario.peersOf(leader).get(0).host();
        distant(leader);

        for (int i = 0; i < 10; i++) {
            near.disk().setStuck(true);
            long lastIndex = scenario.statusOf(leader).lastIndex();
            while (scenario.statusOf(leader).lastIndex() == lastIndex) {
                tradeFor(1);
            }
            tradeFor(7);
            assertThat(scenario.statusOf(leader).commitIndex()).isGreaterThan(lastIndex);
            near.disk().setStuck(false);
            tradeFor(200);
        }
        scenario.healAndAudit();
    }

    /** Puts the second follower 2 ms away, and trades until the leader has noticed. */
    private SimHost distant(SimReplica leader) {
        List<SimReplica> followers = scenario.peersOf(leader);
        SimHost far = followers.get(1).host();
        scenario.world.network().delay(leader.host(), far, World.MILLIS);
        scenario.world.network().delay(far, leader.host(), World.MILLIS);
        tradeFor(200);
        return far;
    }

    private void tradeFor(int millis) {
        for (int i = 0; i < 2 * millis; i++) {
            scenario.exchange.traders().send(1);
            scenario.world.runFor(World.MILLIS / 2);
        }
    }
}
