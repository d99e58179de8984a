package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VenueDateTest {
    private static final long MILLIS = 1_000_000;
    private static final long START_MS = 1_800_000_000_000L;

    private final VenueDate date = new VenueDate();

    @Test
    void aLateAnswerDoesNotPutItBack() {
        date.onAnswer(START_MS, 0, MILLIS);
        date.onAnswer(START_MS + 3_000, 3_000 * MILLIS, 3_800 * MILLIS);

        assertThat(date.at(4_000 * MILLIS)).hasValue(START_MS + 3_999);
        assertThat(date.isRecent(4_000 * MILLIS)).isTrue();
    }

    @Test
    void itFollowsADateThatIsSet() {
        date.onAnswer(START_MS, 0, MILLIS);
        date.onAnswer(START_MS - 60_000, 10 * MILLIS, 11 * MILLIS);
        assertThat(date.at(11 * MILLIS)).hasValue(START_MS - 60_000);

        date.onAnswer(START_MS + 60_000, 20 * MILLIS, 21 * MILLIS);
        assertThat(date.at(21 * MILLIS)).hasValue(START_MS + 60_000);
    }
}
