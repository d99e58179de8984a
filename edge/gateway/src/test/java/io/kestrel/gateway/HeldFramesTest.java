package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.text.MemoryPool;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class HeldFramesTest {
    @Test
    void aCrowdOfPausedTradersHoldsNoMoreThanThePool() {
        MemoryPool pool = new MemoryPool(16 << 20);
        UnsafeBuffer frame = new UnsafeBuffer(new byte[190_000]);
        long heldBytes = 0;

        // One tick lets them all read, before any frame has come.
        List<HeldFrames> reading = Stream.generate(() -> new HeldFrames(pool))
                .limit(1_000)
                .filter(held -> held.reserveRead(true))
                .toList();
        for (HeldFrames held : reading) {
            do {
                held.add(frame);
                heldBytes += frame.capacity();
            } while (held.reserveRead(true));
        }

        assertThat(heldBytes).isBetween(pool.capacityBytes() / 2, pool.capacityBytes());
        reading.forEach(HeldFrames::clear);
        assertThat(pool.freeBytes()).isEqualTo(pool.capacityBytes());
    }
}
