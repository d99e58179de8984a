package io.kestrel.oms.tables;

import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;

/** The mass cancels that wait beyond the limit of a matching group's queue. Each takes an open order's room. Only under the sixth rules. */
public final class Overdrafts {
    private static final int ALL_SLOTS = Pool.NONE;
    private static final long COUNT = 0;

    /** By slot and request number. A row with {@link #COUNT} for its number counts the others. */
    private final Table rows;

    Overdrafts(Memory memory) {
        rows = new Table(memory, 1);
    }

    public long count() {
        return countOf(ALL_SLOTS);
    }

    public long countOf(int slot) {
        return rows.size() == 0 ? 0 : rows.get(rows.find(slot, COUNT), 0);
    }

    public void add(int slot, long number) {
        rows.insert(slot, number);
        change(slot, 1);
        change(ALL_SLOTS, 1);
    }

    /** Does nothing for a request that is not one. */
    void remove(int slot, long number) {
        int row = rows.size() == 0 ? Pool.NONE : rows.find(slot, number);
        if (row != Pool.NONE) {
            rows.remove(row);
            change(slot, -1);
            change(ALL_SLOTS, -1);
        }
    }

    private void change(int slot, int by) {
        int row = rows.findOrInsert(slot, COUNT);
        if (rows.add(row, 0, by) == 0) {
            rows.remove(row);
        }
    }
}
