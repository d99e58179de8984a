package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeStatus;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.World;
import io.kestrel.testkit.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only member that could confirm a leader's state needs that leader's snapshot first. */
class UnconfirmedSnapshotTest {
    private static final String SERVES = "a leader serves";

    private final Scenario scenario = new Scenario(3);
    private final SimReplica leader = scenario.awaitLeader("oms-1");
    private final SimReplica away = scenario.peersOf(leader).get(0);
    private final SimReplica current = scenario.peersOf(leader).get(1);

    @BeforeEach
    void oneFollowerFallsBehindTheLog() {
        away.host().crash();
        scenario.waitSeconds(9);
        scenario.trade(2_000);
        scenario.waitSeconds(2);
        scenario.snapshot(leader);
    }

    @Test
    void aSoundSnapshotLetsTheGroupResume() {
        killTheOtherBeforeItsDigest();

        away.host().start();

        scenario.awaitLog(away, "installed a snapshot");
        assertThat(aLeaderServes()).as(SERVES).isTrue();
        scenario.healAndAudit();
    }

    @Test
    void soDoesOneThatMustBeReplaced() {
        killTheOtherBeforeItsDigest();
        leader.host().disk().flipBit("snapshot");

        away.host().start();

        scenario.awaitLog(away, "the fetched copy is bad");
        KnownBug.expectFailure(
                "agree-1", SERVES, () -> assertThat(aLeaderServes()).as(SERVES).isTrue());
        // The third member ends the wait, and nothing is lost.
        scenario.healAndAudit();
    }

    @Test
    void aCopyOfADivergedStateDoesNotConfirmIt() {
        DivergenceTest.inventMoney(leader);
        killTheOtherBeforeItsDigest();
        leader.host().disk().flipBit("snapshot");

        away.host().start();

        scenario.awaitLog(away, "the fetched copy is bad");
        assertThat(aLeaderServes()).as(SERVES).isFalse();
    }

    private void killTheOtherBeforeItsDigest() {
        scenario.exchange.traders().send(20);
        assertThat(scenario.world.runUntil(this::isUnconfirmed, World.SECONDS)).isTrue();
        current.host().crash();
        scenario.waitSeconds(2);
        assertThat(isUnconfirmed()).isTrue();
    }

    private boolean isUnconfirmed() {
        NodeStatus status = scenario.statusOf(leader);
        return status.commitIndex() > status.appliedIndex() && status.digest() == NodeStatus.NO_DIGEST;
    }

    private boolean aLeaderServes() {
        return scenario.world.runUntil(
                () -> scenario.group(leader.group()).leader().isPresent(), 25 * World.SECONDS);
    }
}
