package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void tradesThroughItsFailovers() {
        assertThatNoException().isThrownBy(Rehearsal::run);
    }
}
