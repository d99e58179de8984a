package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The firm's clock agrees with the session's here, so that a message's true arrival is its SendingTime. */
class WaitsTest {
    private final Waits waits = new Waits();

    @Test
    void aSlowLogonHidesNothingOfALaterPause() {
        waits.sinceMs(1_001, 1_000, 3_300);

        assertThat(waits.sinceMs(8_011, 8_000, 11_000)).isEqualTo(8_000);
    }

    @Test
    void aPauseThatIsOverAgesNoMessageInWholeSeconds() {
        waits.sinceMs(1_000, 1_020, 1_030);

        assertThat(waits.sinceMs(5_000, 5_840, 5_850)).isEqualTo(5_840);
    }

    @Test
    void aFirmWhoseSocketIsNeverEmptyIsAsOldAsItsBacklog() {
        for (long sentMs = 1_001; sentMs < 60_000; sentMs += 10) {
            assertThat(waits.sinceMs(sentMs, 1_000, sentMs + 50)).isBetween(sentMs - 1, sentMs);
        }
    }

    @Test
    void wholeSecondsMakeNoMessageOfABacklogYounger() {
        waits.sinceMs(1_000, 1_990, 2_700);

        assertThat(waits.sinceMs(2_000, 1_990, 2_700)).isLessThanOrEqualTo(2_000);
    }

    @Test
    void aMessageThatWasHeldUpOnItsWayMakesNoneBehindItYounger() {
        waits.sinceMs(1_001, 1_000, 1_001);
        waits.sinceMs(2_001, 5_000, 9_000);

        assertThat(waits.sinceMs(5_001, 5_000, 9_000)).isBetween(5_000L, 5_003L);
    }
}
