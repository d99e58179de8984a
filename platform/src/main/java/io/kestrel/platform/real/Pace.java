package io.kestrel.platform.real;

import java.util.concurrent.locks.LockSupport;

/**
 * A loop's rests between polls. A loop that is busy for much of the time keeps its core through them: on a busy machine,
 * one that sleeps is sometimes late by tens of milliseconds.
 */
final class Pace {
    private static final long WINDOW_NS = 100_000_000;
    private static final double BUSY_SHARE = 0.25;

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
        return spinning;
    }

    void onPolled(long nowNs, boolean inputLeft) {
        nextPollNs = inputLeft ? nowNs : nowNs + intervalNs;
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
        long leftNs = nextPollNs - System.nanoTime();
        if (!spinning && leftNs > 0) {
            LockSupport.parkNanos(leftNs);
        }
        // No spin-wait hint: a hypervisor takes it for a chance to give the core away.
        while (spinning && leftNs > 0) {
            leftNs = nextPollNs - System.nanoTime();
        }
    }
}
