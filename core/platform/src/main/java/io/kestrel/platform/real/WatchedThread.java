package io.kestrel.platform.real;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Where a thread notes when its current step began, for the {@link StallWatch}. A step costs it a store and a comparison. */
final class WatchedThread {
    /** For a thread that orders wait for. */
    static final long URGENT_LIMIT_NS = 250_000_000;

    static final long BACKGROUND_LIMIT_NS = 1_000_000_000;
    static final long IDLE = Long.MIN_VALUE;

    record Stall(long startNs, long endNs) {
        long lengthNs() {
            return endNs - startNs;
        }
    }

    final long limitNs;

    private final AtomicLong startNs = new AtomicLong(IDLE);
    private final AtomicReference<@Nullable Stall> ended = new AtomicReference<>();

    /** Published by {@link #startNs}. */
    private @Nullable Thread thread;

    WatchedThread(long limitNs) {
        this.limitNs = limitNs;
    }

    /** Also ends the last step. */
    void begin(long nowNs) {
        if (thread == null) {
            thread = Thread.currentThread();
        }
        noteIfLong(nowNs);
        startNs.setRelease(nowNs);
    }

    void end(long nowNs) {
        noteIfLong(nowNs);
        startNs.setRelease(IDLE);
    }

    private void noteIfLong(long nowNs) {
        long sinceNs = startNs.getPlain();
        if (sinceNs != IDLE && nowNs - sinceNs >= limitNs) {
            ended.set(new Stall(sinceNs, nowNs));
        }
    }

    /** When the step in progress began, or {@link #IDLE}. */
    long startNs() {
        return startNs.getAcquire();
    }

    /** Null until its first step. */
    @Nullable
    Thread thread() {
        return thread;
    }

    /** The step that has ended after its limit, if one has since the last call. */
    @Nullable
    Stall takeEnded() {
        return ended.get() == null ? null : ended.getAndSet(null);
    }
}
