package io.kestrel.oms;

import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;

/**
 * Guesses which records a pool will give out next. Its free list runs through the records themselves, so each would miss the
 * cache only after the one before. This copy of the list's start is no part of the state, and a wrong guess only wastes a fetch.
 */
final class FreedRecords {
    /** More than the results of several milliseconds free. */
    private static final int KEPT = 1 << 14;

    private final Pool pool;
    private final Prefetcher lines = new Prefetcher(Run.MESSAGES);
    private final int[] records = new int[KEPT];
    private int top;

    FreedRecords(Pool pool) {
        this.pool = pool;
    }

    void onFreed(int record) {
        records[++top & (KEPT - 1)] = record;
    }

    void onAllocated() {
        top--;
    }

    /** Pulls the next records into the cache, at most {@link Run#MESSAGES}. */
    void fetch(int count) {
        for (int at = 0; at < count; at++) {
            lines.add(pool.view(records[(top - at) & (KEPT - 1)]));
        }
        lines.fetch();
    }
}
