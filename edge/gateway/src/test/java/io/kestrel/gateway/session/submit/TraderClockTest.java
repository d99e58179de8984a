package io.kestrel.gateway.session.submit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The trader's clock agrees with the gateway's here, so a time on it is due at that same time. */
class TraderClockTest {
    private static final long MILLIS = 1_000_000;

    private final TraderClock clock = new TraderClock();

    @Test
    void aReadingsWaitInTheGatewayLengthensNoDeadline() {
        clock.onReading(1_000, 1_000 * MILLIS, 4_000 * MILLIS);

        assertThat(clock.millisUntil(5_200, 5_000 * MILLIS)).isEqualTo(200);
    }

    @Test
    void doubtShortensDeadlinesUntilAPromptReading() {
        clock.onReading(3_990, 1_000 * MILLIS, 4_000 * MILLIS);
        assertThat(clock.millisUntil(4_200, 4_000 * MILLIS)).isNegative();

        clock.onReading(5_000, 4_998 * MILLIS, 5_011 * MILLIS);
        assertThat(clock.millisUntil(5_300, 5_100 * MILLIS)).isEqualTo(198);
    }

    @Test
    void aReadingThatWasHeldUpOnItsWayChangesNothing() {
        clock.onReading(1_000, 1_000 * MILLIS, 1_000 * MILLIS);
        clock.onReading(1_500, 4_000 * MILLIS, 4_000 * MILLIS);

        assertThat(clock.millisUntil(4_200, 4_000 * MILLIS)).isEqualTo(200);
    }
}
