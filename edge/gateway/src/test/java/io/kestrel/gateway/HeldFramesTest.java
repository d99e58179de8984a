package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.text.MemoryPool;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class HeldFramesTest {
    @Test
    void aCrowdOfPausedTradersHoldsNoMoreThanThePool() {
        MemoryPool pool = new MemoryPool(1 << 20);
        UnsafeBuffer frame = new UnsafeBuffer(new byte[1_000]);
        long heldBytes = 0;

        for (int trader = 0; trader < 1_000; trader++) {
            HeldFrames held = new HeldFrames(pool);
            while (!held.isFull()) {
                held.add(frame);
                heldBytes += frame.capacity();
            }
        }

        assertThat(heldBytes).isBetween(pool.capacityBytes() / 2, pool.capacityBytes());
    }
}
