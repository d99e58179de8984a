package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeStatus;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void soDoesOneWithAFlippedBit() {
        killTheOtherBeforeItsDigest();
        leader.host().disk().flipBit("snapshot");

        away.host().start();

        assertThat(aLeaderServes()).as(SERVES).isTrue();
        scenario.awaitLog(leader, "is damaged, and will be replaced");
        scenario.healAndAudit();
        scenario.forgetHistory();
        leader.host().crash();
        scenario.healAndAudit();
        assertThat(scenario.logOf(leader)).noneMatch(line -> line.contains("damaged"));
    }

    @Test
    void aSnapshotThatIsPastMendingWaitsForTheThirdMemberAndSaysSo() {
        killTheOtherBeforeItsDigest();
        leader.host().disk().erase("snapshot");

        away.host().start();

        assertThat(aLeaderServes()).as(SERVES).isFalse();
        assertThat(scenario.statusOf(leader).waitingFor()).contains("do not restart this node");
        scenario.healAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOfADivergedStateDoesNotConfirmIt(boolean pastMending) {
        DivergenceTest.inventMoney(leader);
        killTheOtherBeforeItsDigest();
        if (pastMending) {
            leader.host().disk().erase("snapshot");
        } else {
            leader.host().disk().flipBit("snapshot");
        }

        away.host().start();

        scenario.awaitLog(leader, "is damaged");
        assertThat(aLeaderServes()).as(SERVES).isFalse();
    }

    /** It acknowledges entries that it is yet to apply. */
    private void killTheOtherBeforeItsDigest() {
        current.host().disk().setHung("apply", true);
        scenario.exchange.traders().send(20);
        assertThat(scenario.world.runUntil(this::isUnconfirmed, World.SECONDS)).isTrue();
        // Its digest may be on the way already.
        scenario.world.network().cut(List.of(current.host()), List.of(leader.host()));
        current.host().crash();
        current.host().disk().setHung("apply", false);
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
