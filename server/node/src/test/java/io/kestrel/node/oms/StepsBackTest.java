package io.kestrel.node.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.StepBack;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepsBackTest {
    private final StepsBack steps = new StepsBack();
    private long index;
    private long timeMs = 1_000_000_000;
    private long nowNs;

    @Test
    void neitherDriftNorEntriesThatWereAppliedLateAreAStep() {
        for (int minute = 0; minute < 10_000; minute++) {
            apply(60_000, 60_010);
        }
        for (int late = 0; late < 30; late++) {
            apply(100, 1_100);
        }
        apply(30_000, 0);

        assertThat(steps.seen(timeMs, nowNs)).isEmpty();
    }

    @Test
    void aStepThatTheLogDoesNotShowCountsOnlyForTheEntriesBeforeIt() {
        apply(0, 0);
        apply(1_000, 3_000);
        apply(100, 100);

        assertThat(steps.seen(timeMs, nowNs)).containsExactly(new StepBack.Seen(2, 2_000));
    }

    @Test
    void manyStepsAreNeverUnderstated() {
        for (int step = 0; step < 20; step++) {
            apply(-1_000, 0);
        }

        List<StepBack.Seen> seen = steps.seen(timeMs, nowNs);
        assertThat(seen).hasSizeLessThan(10);
        for (int entry = 1; entry <= 20; entry++) {
            assertThat(StepBack.since(entry, seen)).isBetween((index - entry) * 1_000, 19_000L);
        }
    }

    private void apply(long laterMs, long steadyMs) {
        timeMs += laterMs;
        nowNs += steadyMs * 1_000_000;
        steps.onApplied(++index, timeMs, nowNs);
    }
}
