package io.kestrel.oms.memory;

import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Which of a table's numbers are in use, so that a page of a query crosses a gap of millions in little time. It follows
 * from the state, and is in no snapshot.
 */
public final class UsedIds {
    private final BitSet used = new BitSet();

    public void add(int id) {
        used.set(id);
    }

    /** For a table that has been restored. */
    public void addAll(int highestId, IntPredicate isUsed) {
        IntStream.rangeClosed(0, highestId).filter(isUsed).forEach(used::set);
    }

    public void addAll(UsedIds others) {
        used.or(others.used);
    }

    /** Those above a number, lowest first. */
    public IntStream after(int id) {
        int first = id == Integer.MAX_VALUE ? -1 : used.nextSetBit(Math.max(0, id + 1));
        return IntStream.iterate(first, found -> found >= 0, found -> used.nextSetBit(found + 1));
    }

    public boolean hasAfter(int id) {
        return id < used.length() - 1;
    }
}
