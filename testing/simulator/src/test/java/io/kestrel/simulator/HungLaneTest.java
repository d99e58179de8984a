package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of a node's threads hangs, while its loop runs and its log syncs. */
class HungLaneTest {
    private final Scenario scenario = new Scenario(3);

    @ParameterizedTest
    @CsvSource({
        "oms-1, segment-writer",
        "matching-1, segment-writer",
        "bus-1, segment-writer",
        "oms-1, segment-reader",
        "oms-1, snapshots"
    })
    void aLeaderGivesWayAndSaysWhy(String group, String lane) {
        SimReplica sick = scenario.awaitLeader(group);

        sick.host().disk().setHung(lane, true);
        sendForSeconds(3);

        assertThat(scenario.awaitLeader(group)).isNotEqualTo(sick);
        assertThat(scenario.statusOf(sick).waitingFor()).isEqualTo("its disk, which is stuck");
        scenario.trade(100);
        sick.host().disk().setHung(lane, false);
        scenario.healAndAudit();
    }

    @Test
    void soDoesOneThatAppliesNothing() {
        SimReplica sick = scenario.awaitLeader("matching-1");

        sick.host().disk().setHung("apply", true);
        sendForSeconds(3);

        assertThat(scenario.awaitLeader("matching-1")).isNotEqualTo(sick);
        assertThat(scenario.statusOf(sick).remark()).endsWith("this node applies the log far later than a follower");
        scenario.trade(100);
        sick.host().disk().setHung("apply", false);
        scenario.healAndAudit();
    }

    @Test
    void theHeirMayBeShorterOfRoom() {
        SimReplica sick = scenario.awaitLeader("bus-1");
        scenario.peersOf(sick).forEach(peer -> peer.host().disk().setNearlyFull(true));

        sick.host().disk().setHung("segment-reader", true);
        scenario.waitSeconds(3);
        SimReplica heir = scenario.awaitLeader("bus-1");
        scenario.waitSeconds(5);

        assertThat(scenario.awaitLeader("bus-1")).isEqualTo(heir).isNotEqualTo(sick);
    }

    @Test
    void aFollowerIsNeitherCountedOnNorChosen() {
        SimReplica leader = scenario.awaitLeader("oms-1");
        SimReplica sick = scenario.peersOf(leader).get(0);
        sick.host().disk().setHung("segment-reader", true);
        scenario.waitSeconds(3);

        var handover = scenario.exchange
                .operator()
                .control(leader, call -> new NodeMessage.TransferLeadership(call, sick.name()));
        scenario.waitSeconds(1);

        assertThat(handover).isCompletedExceptionally();
        assertThat(scenario.statusOf(leader).keepingUp()).hasSize(2).doesNotContain(sick.name());
        leader.host().crash();
        assertThat(scenario.awaitSuccessorOf(leader)).isNotEqualTo(sick);
    }

    @Test
    void aLeaderGoesOnServingIfNobodyIsBetterOff() {
        SimReplica leader = scenario.awaitLeader("oms-1");
        long term = scenario.statusOf(leader).term();

        scenario.peersOf(leader).forEach(peer -> peer.host().disk().setHung("segment-reader", true));
        scenario.waitSeconds(1);
        leader.host().disk().setHung("segment-reader", true);
        sendForSeconds(5);

        scenario.trade(20);
        assertThat(scenario.statusOf(leader).term()).isEqualTo(term);
    }

    private void sendForSeconds(int seconds) {
        for (int burst = 0; burst < 10 * seconds; burst++) {
            scenario.exchange.traders().send(burst < 5 ? 150 : 5);
            scenario.world.runFor(100 * World.MILLIS);
        }
    }
}
