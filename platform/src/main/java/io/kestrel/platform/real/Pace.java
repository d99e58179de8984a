package io.kestrel.platform.real;

import io.kestrel.platform.Knobs;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A loop's rests between polls. A loop that is busy for much of the time keeps its core through them: on a busy machine,
 * one that sleeps is sometimes late by tens of milliseconds.
 */
final class Pace {
    private static final long WINDOW_NS = 100_000_000;
    private static final double BUSY_SHARE = 0.25;

    private static final LongSupplier PACE_US = Knobs.of("pace", 400);
    static final LongSupplier YIELDS = Knobs.of("yield", 1);
    private static final LongSupplier SPINS = Knobs.of("pspin", 1);
    private static final LongSupplier GATEWAYS_SPIN = Knobs.of("gspin", 1);
    private static final LongSupplier PACE_YIELDS = Knobs.of("pyield", 0);
    private long intervalNs;
    private long nextPollNs = System.nanoTime();
    private long windowNs = nextPollNs;
    private long workedNs;
    private boolean spinning;

    void set(long intervalNs) {
        this.intervalNs = intervalNs;
    }

    long nextPollNs() {
        return nextPollNs;
    }

    /** Whether the loop must not block either. */
    boolean isSpinning() {
        return spinning && SPINS.getAsLong() == 1 && (intervalNs != 400_000 || GATEWAYS_SPIN.getAsLong() == 1);
    }

    void onPolled(long nowNs, boolean inputLeft) {
        nextPollNs = inputLeft ? nowNs : nowNs + (intervalNs == 400_000 ? PACE_US.getAsLong() * 1000 : intervalNs);
    }

    /** Counts time that went to duty cycles and sending, which is most of a busy loop's work. */
    void onWorked(long fromNs, long nowNs) {
        workedNs += nowNs - fromNs;
        if (nowNs - windowNs >= WINDOW_NS) {
            spinning = intervalNs > 0 && workedNs > BUSY_SHARE * (nowNs - windowNs);
            windowNs = nowNs;
            workedNs = 0;
        }
    }

    void rest() {
        boolean spinning = isSpinning();
        long leftNs = nextPollNs - System.nanoTime();
        if (!spinning && leftNs > 0) {
            LockSupport.parkNanos(leftNs);
        }
        // No spin-wait hint: a hypervisor takes it for a chance to give the core away.
        while (spinning && leftNs > 0) {
            if (PACE_YIELDS.getAsLong() == 1) {
                Thread.yield();
            }
            leftNs = nextPollNs - System.nanoTime();
        }
    }
}
