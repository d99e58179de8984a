package io.kestrel.replication.raft;

import io.kestrel.platform.ComputeWorker;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The stretches that the worker has been given and the loop has yet to collect, oldest first. The next waits behind the one that is
 * under way, so the worker does not idle for a turn of the loop between them. See journal/top-rate.md.
 */
final class StretchQueue {
    /**
     * @param aheadNs how much work may be queued. Whoever needs the machine at once waits for all of it
     * @param restAfterNs after so much work the queue has drained, for the duties that need the machine at rest
     */
    private record Limits(long aheadNs, long restAfterNs) {}

    /** A leader's loop polls, and callers wait for what it reads from the machine. */
    private static final Limits LEADING = new Limits(2_000_000, 6_000_000);

    /** A follower's loop may be queued for a tick of the scheduler, which the worker must outlast. */
    private static final Limits FOLLOWING = new Limits(5_000_000, 30_000_000);

    /** A snapshot copies one chunk at each rest. */
    private static final Limits COPYING = new Limits(2_000_000, 5_000_000);

    private static final int MOST_STRETCHES = 16;

    private final ComputeWorker worker;
    private final ReplayCost cost;
    private final Deque<Stretch> stretches = new ArrayDeque<>();
    private boolean leading;
    private long lent;
    private long ended;
    private long collected;
    private long bytes;

    /** Since the machine was last at rest, in the stretches that have been collected. */
    private long spentNs;

    /** Whether one has stopped short, so that those behind it will do nothing. */
    private boolean broken;

    StretchQueue(ComputeWorker worker, ReplayCost cost) {
        this.worker = worker;
        this.cost = cost;
    }

    void setLeading(boolean nowLeading) {
        leading = nowLeading;
    }

    boolean isEmpty() {
        return stretches.isEmpty();
    }

    @Nullable
    Stretch newest() {
        return stretches.peekLast();
    }

    /** Whether another may follow. */
    boolean takesMore(boolean isCopying) {
        Limits limits = isCopying ? COPYING : leading ? LEADING : FOLLOWING;
        return !stretches.isEmpty()
                && !broken
                && stretches.getLast().plan.kind() != Stretch.Kind.ALONE
                && spentNs + cost.estimateNs(bytes) < limits.restAfterNs
                && stretches.size() < MOST_STRETCHES
                && cost.estimateNs(bytes) < limits.aheadNs;
    }

    void add(Stretch stretch) {
        if (stretches.isEmpty()) {
            spentNs = 0;
            broken = false;
        }
        stretches.addLast(stretch);
        bytes += stretch.plan.entries().capacity();
        long number = ++lent;
        worker.run(stretch, () -> ended = number);
    }

    /** Removes the oldest, if the worker has finished with it. */
    @Nullable
    Stretch pollEnded() {
        if (stretches.isEmpty() || (ended <= collected && !worker.isIdle())) {
            return null;
        }
        Stretch oldest = stretches.removeFirst();
        collected++;
        spentNs += oldest.spentNs;
        bytes -= oldest.plan.entries().capacity();
        broken |= !oldest.isWhole();
        return oldest;
    }
}
