package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that is heard by all, but short of processor time. */
class SlowLeaderTest {
    private final Scenario scenario = new Scenario(3);

    @ParameterizedTest
    @ValueSource(strings = {"oms-1", "matching-1", "bus-1"})
    void itGivesWayToTheFollowerThatIsNotAndSaysWhy(String group) {
        SimReplica slow = scenario.awaitLeader(group);
        SimReplica quick = scenario.peersOf(slow).get(1);
        slow.host().setProcessorPercent(20);
        scenario.peersOf(slow).get(0).host().setProcessorPercent(50);

        scenario.world.runFor(1_200 * World.MILLIS);

        assertThat(quick.hasRole("leader")).isTrue();
        assertThat(scenario.statusOf(slow).remark())
                .startsWith("gave way")
                .contains(quick.name(), "short of processor time");
        assertThat(scenario.statusOf(slow).waitingFor()).isEmpty();
        scenario.healAndAudit();
    }

    @Test
    void oneWhoseHostWithholdsHalfItsTimeGivesWayToAFollowerOnABetterHost() {
        SimReplica slow = scenario.awaitLeader("oms-1");
        SimReplica quick = scenario.peersOf(slow).get(1);
        slow.host().setWithheldPercent(50);
        scenario.peersOf(slow).get(0).host().setWithheldPercent(40);
        quick.host().setWithheldPercent(10);
        quick.host().setProcessorPercent(80);

        scenario.waitSeconds(2);

        assertThat(quick.hasRole("leader")).isTrue();
        assertThat(scenario.statusOf(slow).remark()).containsPattern("gave way.*its host withholds 5[01]%");
        scenario.healAndAudit();
    }

    @Test
    void aHostThatWithholdsFromAllOrForASecondMovesNoLead() {
        SimReplica leader = scenario.awaitLeader("oms-1");
        long term = scenario.statusOf(leader).term();
        leader.host().setWithheldPercent(70);
        scenario.waitSeconds(1);
        leader.host().setWithheldPercent(0);
        scenario.waitSeconds(1);

        for (int percent : new int[] {50, 0}) {
            leader.host().setWithheldPercent(percent);
            scenario.peersOf(leader).forEach(peer -> peer.host().setWithheldPercent(percent));
            scenario.waitSeconds(3);
        }

        assertThat(scenario.statusOf(leader).term()).isEqualTo(term);
    }

    @Test
    void neitherAShortageThatAllShareNorABriefOneMovesTheLead() {
        SimReplica leader = scenario.awaitLeader("oms-1");
        long term = scenario.statusOf(leader).term();
        for (int burst = 0; burst < 5; burst++) {
            leader.host().setProcessorPercent(5);
            scenario.world.runFor(400 * World.MILLIS);
            leader.host().setProcessorPercent(100);
            scenario.world.runFor(630 * World.MILLIS);
        }
        leader.host().setProcessorPercent(20);
        scenario.peersOf(leader).forEach(peer -> peer.host().setProcessorPercent(45));

        scenario.waitSeconds(5);

        assertThat(scenario.statusOf(leader).term()).isEqualTo(term);
        assertThat(scenario.statusOf(leader).remark()).contains("% of the processor time");
    }
}
