package io.kestrel.oms.output;

import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Table;
import java.util.stream.IntStream;

/** The restrictions that have closed this group's admission, and whose commands have yet to take them to matching. */
final class UnfinishedHalts {
    /** A live command waits up to 5 s for this group's orders, and as long again for the other groups'. */
    static final long PATIENCE_MS = 12_000;

    /** By instrument, or 0 for the venue: when it began, or zero. None is removed, so they are numbered from 1. */
    private final Table rows;

    private final LongArray count;

    UnfinishedHalts(Memory memory) {
        rows = new Table(memory, 1);
        count = memory.array(1);
    }

    boolean isEmpty() {
        return count.get(0) == 0;
    }

    void add(int instrument, long timeMs) {
        remove(instrument);
        rows.set(rows.findOrInsert(instrument, 0), 0, Math.max(1, timeMs));
        count.add(0, 1);
    }

    /** Returns whether there was one. */
    boolean remove(int instrument) {
        int row = rows.find(instrument, 0);
        boolean found = rows.get(row, 0) != 0;
        if (found) {
            rows.set(row, 0, 0);
            count.add(0, -1);
        }
        return found;
    }

    /** A step of the clock, either way, can only make one early, which cancels the orders on their way. */
    int[] overdue(long timeMs) {
        return IntStream.rangeClosed(1, isEmpty() ? 0 : rows.size())
                .filter(row -> rows.get(row, 0) != 0 && Math.abs(timeMs - rows.get(row, 0)) >= PATIENCE_MS)
                .map(row -> (int) rows.key1(row))
                .toArray();
    }
}
