package io.kestrel.node.port;

import io.kestrel.platform.Allowance;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Platform;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Does the work that is no part of an order's path: every query, and whatever else comes with a key that is not a node's.
 * It gets a short slice at the end of each turn, and while the log moves only a fifth of the time. Keys take turns.
 *
 * <p>A query needs the machine, which a busy node has always lent out again by then. So it waits for the next rest, and the loop does not.
 */
final class KeyShares {
    private static final long SLICE_NS = 100_000;
    private static final int PARTS = 5;
    private static final long BURST_NS = 200_000_000;

    /** A log that has not moved for this long has no orders to yield to. */
    private static final long IDLE_NS = 100_000_000;

    private final Platform platform;
    private final LongSupplier applied;

    private final Map<Identity, KeyShare> bySubject = new HashMap<>();
    private final Deque<KeyShare> turns = new ArrayDeque<>();
    private final Allowance time;
    private long appliedIndex;
    private long movedNs;
    private boolean awaitsRest;

    KeyShares(Platform platform, LongSupplier applied) {
        this.platform = platform;
        this.applied = applied;

        this.time = new Allowance(platform.nanoTime(), BURST_NS, BURST_NS);
        this.movedNs = platform.nanoTime();
    }

    KeyShare of(Identity key) {
        return bySubject.computeIfAbsent(
                new Identity(key.scope(), key.subject(), 0), subject -> new KeyShare(platform.nanoTime()));
    }

    /** The session has work, and had none. */
    void onDue(CallerSession session) {
        if (session.share.due.isEmpty() && !turns.contains(session.share)) {
            turns.add(session.share);
        }
        session.share.due.add(session);
    }

    /** Returns whether anything was done, after which the loop should not rest. */
    boolean poll(long nowNs, boolean machineAtRest) {
        if (appliedIndex != applied.getAsLong()) {
            appliedIndex = applied.getAsLong();
            movedNs = nowNs;
        }
        boolean yields = nowNs - movedNs < IDLE_NS;
        long workedNs = 0;
        for (int passed = 0; passed < turns.size() && workedNs < SLICE_NS && !(yields && time.isSpent(nowNs)); ) {
            KeyShare share = turns.remove();
            CallerSession session =
                    (yields && !share.hasTime(nowNs)) || share.isSwamped(nowNs) ? null : share.takeTurn(machineAtRest);
            if (session == null) {
                passed++;
            } else {
                if (workedNs == 0) {
                    platform.network().flush();
                }
                long workNs = work(session);
                workedNs += workNs;
                passed = 0;
                if (yields) {
                    share.spend(nowNs, workNs);
                    time.spend(nowNs, PARTS * workNs);
                }
            }
            if (!share.due.isEmpty() && !turns.contains(share)) {
                turns.add(share);
            }
        }
        awaitsRest = !machineAtRest && !turns.isEmpty();
        return workedNs > 0;
    }

    boolean awaitsRest() {
        return awaitsRest;
    }

    /** The clock misses what a job leaves for later, such as sending and replicating, so its sizes count too. */
    private long work(CallerSession session) {
        long startNs = platform.nanoTime();
        long estimateNs = session.work();
        return Math.max(estimateNs, platform.nanoTime() - startNs);
    }
}
