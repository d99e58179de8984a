package io.kestrel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransitTest {
    private static final long MILLIS = 1_000_000;

    private final Transit transit = new Transit();

    @Test
    void allThatWasSentDuringALongPauseHasWaited() {
        assertThat(transit.waitedMs(-7_000, 0)).isZero();

        for (long sentMs = 10; sentMs < 30_000; sentMs += 10) {
            assertThat(transit.waitedMs(sentMs - 7_000, 30_000 * MILLIS)).isEqualTo(29_998 - sentMs);
        }
    }

    @Test
    void aSendersClockThatStoodStillIsForgottenWithinASecond() {
        transit.waitedMs(0, 0);
        for (long sentMs = 0; sentMs < 1_000; sentMs += 10) {
            transit.waitedMs(sentMs, (60_000 + sentMs) * MILLIS);
        }

        assertThat(transit.waitedMs(1_000, 61_000 * MILLIS)).isZero();
    }
}
