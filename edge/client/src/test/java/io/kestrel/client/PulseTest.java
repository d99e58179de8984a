package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.TraderMessage;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PulseTest {
    /** A key can open and close thousands of connections a second, and it chooses the interval. */
    @Test
    void aStoppedOneIsForgottenInSecondsWhateverItsInterval() {
        Timers timers = new Timers();
        try (EventLoop loop = EventLoop.client("pulses", Tls.NONE, failure -> {})) {
            for (int connection = 0; connection < 100; connection++) {
                new Pulse(loop, timers, TraderMessage.Logon.MAX_HEARTBEAT_MS, () -> {}, cause -> {}).stop();
            }
            timers.poll(loop.nanoTime() + TimeUnit.SECONDS.toNanos(6));
        }

        assertThat(timers.size()).isZero();
    }
}
