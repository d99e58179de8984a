package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long INTERVAL_NS = 400_000;

    private final Pace pace = new Pace();
    private final long startNs = System.nanoTime() + 1_000_000_000;

    PaceTest() {
        pace.set(INTERVAL_NS);
    }

    @Test
    void aQuietLoopPollsAgainAtOnce() {
        for (int poll = 0; poll < 3_000; poll++) {
            long nowNs = startNs + poll / 3 * 4L * INTERVAL_NS;
            pace.onPolled(nowNs, 1, false);
            assertThat(pace.nextPollNs()).isLessThanOrEqualTo(nowNs);
        }
    }

    @Test
    void aSteadyTrickleKeepsThePaceOnAverage() {
        int polls = 0;
        for (long nowNs = startNs; nowNs < startNs + 1_000 * INTERVAL_NS; polls++) {
            pace.onPolled(nowNs, 1, false);
            nowNs = Math.max(nowNs + 1_000, pace.nextPollNs());
        }
        assertThat(polls).isBetween(1_000, 1_010);
    }

    @Test
    void aPollThatFindsMuchIsFollowedByAWholeRestUnlessInputIsLeft() {
        pace.onPolled(startNs, 20, false);
        assertThat(pace.nextPollNs()).isEqualTo(startNs + INTERVAL_NS);

        pace.onPolled(startNs + INTERVAL_NS, 256, true);
        assertThat(pace.nextPollNs()).isEqualTo(startNs + INTERVAL_NS);
    }
}
