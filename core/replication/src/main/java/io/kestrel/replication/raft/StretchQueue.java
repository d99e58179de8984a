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
    /** This much work outlasts a turn of the loop. Whoever needs the machine at once waits for all of it. */
    private static final long AHEAD_NS = 2_000_000;

    private static final int MOST_STRETCHES = 8;

    private final ComputeWorker worker;
    private final ReplayCost cost;
    private final Deque<Stretch> stretches = new ArrayDeque<>();
    private long lent;
    private long ended;
    private long collected;
    private long bytes;
    private long sinceNs;

    /** Whether one has stopped short, so that those behind it will do nothing. */
    private boolean broken;

    StretchQueue(ComputeWorker worker, ReplayCost cost) {
        this.worker = worker;
        this.cost = cost;
    }

    boolean isEmpty() {
        return stretches.isEmpty();
    }

    @Nullable
    Stretch newest() {
        return stretches.peekLast();
    }

    /** Whether another may follow. After {@code restAfterNs} none does, so that the loop gets the machine back. */
    boolean takesMore(long nowNs, long restAfterNs) {
        return !stretches.isEmpty()
                && !broken
                && stretches.getLast().plan.kind() != Stretch.Kind.ALONE
                && nowNs - sinceNs < restAfterNs
                && stretches.size() < MOST_STRETCHES
                && cost.estimateNs(bytes) < AHEAD_NS;
    }

    void add(Stretch stretch, long nowNs) {
        if (stretches.isEmpty()) {
            sinceNs = nowNs;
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
        bytes -= oldest.plan.entries().capacity();
        broken |= !oldest.isWhole();
        return oldest;
    }
}
