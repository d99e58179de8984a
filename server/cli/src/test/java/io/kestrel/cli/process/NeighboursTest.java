package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NeighboursTest {
    private static final Instant START = Instant.EPOCH.plusSeconds(1_000);
    private static final Optional<Instant> OWN = Optional.of(START);
    private static final Optional<Instant> WARM = Optional.of(START.minusSeconds(60));
    private static final Optional<Instant> COLD = Optional.of(START.minusSeconds(2));
    private static final Optional<Instant> DOWN = Optional.empty();

    @Test
    void aNodeIsLateBesideMostlyWarmOnes() {
        assertThat(Neighbours.isLate(START, List.of(OWN, WARM, WARM, WARM, DOWN)))
                .isTrue();
    }

    /** They would all compile on the same few cores. */
    @Test
    void nodesThatStartTogetherAreNotLate() {
        assertThat(Neighbours.isLate(START, List.of(OWN, COLD, COLD, WARM, WARM)))
                .isFalse();
        assertThat(Neighbours.isLate(START, List.of(OWN, DOWN, DOWN, WARM, WARM)))
                .isFalse();
    }

    @Test
    void aNodeWithAHostOfItsOwnIsNotLate() {
        assertThat(Neighbours.isLate(START, List.of(OWN))).isFalse();
    }
}
