package io.kestrel.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.tape.Tape;
import io.kestrel.protocol.Request;
import org.junit.jupiter.api.Test;

class PlayersTest {
    @Test
    void aPeakAfterAQuietMinuteCountsAtItsOwnRate() {
        Tape tape = new Tape();
        Request request = new Request();
        for (int second = 0; second < 60; second++) {
            tape.add(second * 1_000_000L, request);
        }
        for (int row = 0; row < 25_000; row++) {
            tape.add(60_003_000L + 4L * row, request);
        }

        assertThat(Players.peakRate(tape)).isEqualTo(250_000);
    }
}
