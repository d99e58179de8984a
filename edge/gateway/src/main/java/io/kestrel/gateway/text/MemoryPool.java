package io.kestrel.gateway.text;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that the connections of all loops share. Each may hold a floor whatever the others do, and beyond it a part of
 * what is free. So one alone gets much, and as the pool fills it is the largest holders who must stop.
 */
public final class MemoryPool {
    public static final long FLOOR_BYTES = 64 << 10;

    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** The most that one holder should have of a pool with this much free. */
    public static long allowance(long freeBytes) {
        return FLOOR_BYTES + Math.max(0, freeBytes) / 4;
    }

    public long capacityBytes() {
        return capacityBytes;
    }

    /** Negative while holders have more than they should. */
    public long freeBytes() {
        return capacityBytes - usedBytes.get();
    }

    /** One connection's part. Only its own loop may use it. */
    public final class Share {
        private long countedBytes;

        /** Says how much it holds now. Zero gives it back. */
        public void hold(long bytes) {
            long counted = Math.max(0, bytes - FLOOR_BYTES);
            if (counted != countedBytes) {
                usedBytes.addAndGet(counted - countedBytes);
                countedBytes = counted;
            }
        }

        public MemoryPool pool() {
            return MemoryPool.this;
        }
    }
}
