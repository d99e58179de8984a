package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.World;
import io.kestrel.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class ColdStartTest {
    /** The longest collection that was seen to end a warm-up on shared cores. */
    private static final long PAUSE_NS = 168 * World.MILLIS;

    @Test
    void aLeaderKeepsItsTermThroughThePauseThatEndsItsWarmUp() {
        var scenario = new Scenario(3);
        SimReplica leader = scenario.awaitLeader("oms-1");
        long term = scenario.statusOf(leader).term();

        leader.host().pause();
        scenario.world.runFor(PAUSE_NS);
        scenario.healAndAudit();

        KnownBug.expectFailure(
                "1.6",
                "the term",
                () -> assertThat(scenario.statusOf(leader).term())
                        .as("the term")
                        .isEqualTo(term));
    }
}
