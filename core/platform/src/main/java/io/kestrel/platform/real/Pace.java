package io.kestrel.platform.real;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A loop's rests between polls. Polls that find little may come at once, as long as their average keeps the pace. */
final class Pace {
    /** More than a quiet venue's order takes: its request, its confirmation and its reports. */
    private static final int SAVED_POLLS = 8;

    private static final long WINDOW_NS = 100_000_000;
    private static final double BUSY_SHARE = 0.25;

    private long intervalNs;
    private long nextPollNs = System.nanoTime();
    private long windowNs = nextPollNs;
    private long workedNs;
    private boolean keepsCore;
    private boolean spinning;

    void set(long intervalNs) {
        this.intervalNs = intervalNs;
    }

    void keepCoreWhileBusy() {
        keepsCore = true;
    }

    long nextPollNs() {
        return nextPollNs;
    }

    /** Whether the loop must not block either. */
    boolean isSpinning() {
        return spinning;
    }

    void onPolled(long nowNs, int events, boolean inputLeft) {
        long mostSavedNs = events > SAVED_POLLS ? 0 : SAVED_POLLS * intervalNs;
        long savedNs = Math.min(Math.max(0, nowNs - nextPollNs), mostSavedNs);
        nextPollNs = inputLeft ? nowNs : nowNs - savedNs + intervalNs;
    }

    /** Counts time that went to duty cycles and sending, which is most of a busy loop's work. */
    void onWorked(long fromNs, long nowNs) {
        workedNs += nowNs - fromNs;
        if (nowNs - windowNs >= WINDOW_NS) {
            spinning = keepsCore && intervalNs > 0 && workedNs > BUSY_SHARE * (nowNs - windowNs);
            windowNs = nowNs;
            workedNs = 0;
        }
    }

    /** Returns when the next poll is due. {@code chore} is a little work, and returns whether there was any. */
    @SuppressWarnings("ThreadPriorityCheck")
    void rest(BooleanSupplier chore) {
        for (long leftNs = nextPollNs - System.nanoTime(); leftNs > 0; leftNs = nextPollNs - System.nanoTime()) {
            if (chore.getAsBoolean()) {
                continue;
            }
            if (spinning) {
                Thread.yield();
            } else {
                LockSupport.parkNanos(leftNs);
            }
        }
    }
}
