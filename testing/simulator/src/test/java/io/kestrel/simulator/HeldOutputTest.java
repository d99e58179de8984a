package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Output that only one member still has, which that member computed anew after a reboot. */
class HeldOutputTest {
    /** The leader starts from a snapshot and has lost a file of it. One follower has rebooted, and the other needs that snapshot. */
    private static final long SEED = 70_003_738;

    @Test
    void itReachesTheMembersThatWaitForIt() {
        Simulation.Verdict verdict = Simulation.run(SEED);

        KnownBug.expectFailure(
                "stall-1",
                "waited in vain until every group has a leader",
                () -> assertThat(verdict.failure()).isEmpty());
    }
}
