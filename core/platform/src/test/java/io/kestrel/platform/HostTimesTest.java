package io.kestrel.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.real.cores.NativeThreads;
import org.junit.jupiter.api.Test;

class HostTimesTest {
    @Test
    void guestsTimeIsNotCountedTwice() {
        assertThat(HostTimes.parse("cpu  1 2 4 8 16 32 64 500 1000 2000")).isEqualTo(new HostTimes(127, 500));
    }

    @Test
    void thisMachineHasBeenGivenSome() {
        assertThat(NativeThreads.hostTimes().given()).isPositive();
    }
}
