package io.kestrel.matching;

import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/**
 * The inner nodes of a side's tree. A child is a branch, or minus a leaf. The separator between two children is at
 * least every key on its left and at most every key on its right, so one price may span any number of leaves.
 */
final class Branches {
    static final int NONE = Pool.NONE;
    static final int FANOUT = 16;

    /** Words. Unused separators are {@link Books#NO_KEY}. */
    private static final int SEPARATORS = 0;

    // Ints.
    private static final int PARENT = 30;
    private static final int COUNT = 31;
    private static final int CHILDREN = 32;

    private static final int SUMMED = 1 << 8;

    private final Pool pool;
    private final Leaves leaves;

    Branches(Memory memory, Leaves leaves) {
        pool = new Pool(memory, 24);
        this.leaves = leaves;
    }

    int create(int firstChild) {
        int branch = pool.allocate();
        pool.setInt(branch, COUNT, 1);
        adopt(branch, 0, firstChild);
        return branch;
    }

    void free(int branch) {
        pool.free(branch);
    }

    int count(int branch) {
        return pool.getInt(branch, COUNT) & ~SUMMED;
    }

    int child(int branch, int index) {
        return pool.getInt(branch, CHILDREN + index);
    }

    /** The child in which a new order with this key belongs. */
    int childFor(int branch, long key) {
        return child(branch, pool.countAtMost(branch, SEPARATORS, FANOUT - 1, key));
    }

    int indexOf(int branch, int child) {
        int index = 0;
        while (child(branch, index) != child) {
            index++;
        }
        return index;
    }

    long separatorBefore(int branch, int index) {
        return pool.get(branch, SEPARATORS + index - 1);
    }

    /** Adds a child anywhere but first. */
    void insert(int branch, int index, long separator, int child) {
        int count = count(branch);
        for (int at = count; at > index; at--) {
            pool.setInt(branch, CHILDREN + at, child(branch, at - 1));
            pool.set(branch, SEPARATORS + at - 1, separatorBefore(branch, at - 1));
        }
        pool.set(branch, SEPARATORS + index - 1, separator);
        adopt(branch, index, child);
        pool.setInt(branch, COUNT, count + 1);
    }

    /** Removes one of several children. Its keys then lead to its left neighbour, if it has one. */
    void remove(int branch, int index) {
        int count = count(branch) - 1;
        for (int at = index; at < count; at++) {
            pool.setInt(branch, CHILDREN + at, child(branch, at + 1));
            if (at > 0) {
                pool.set(branch, SEPARATORS + at - 1, separatorBefore(branch, at + 1));
            }
        }
        pool.set(branch, SEPARATORS + count - 1, Books.NO_KEY);
        pool.setInt(branch, COUNT, count);
    }

    /** Moves the upper half of a full branch to a new one. */
    int split(int branch) {
        int half = FANOUT / 2;
        int right = create(child(branch, half));
        for (int at = half + 1; at < FANOUT; at++) {
            insert(right, at - half, separatorBefore(branch, at), child(branch, at));
        }
        for (int at = FANOUT - 1; at >= half; at--) {
            remove(branch, at);
        }
        return right;
    }

    /** Of a branch or of minus a leaf. */
    int parent(int node) {
        return node < 0 ? leaves.parent(-node) : pool.getInt(node, PARENT);
    }

    void setParent(int node, int branch) {
        if (node < 0) {
            leaves.setParent(-node, branch);
        } else {
            pool.setInt(node, PARENT, branch);
        }
    }

    /** Whether {@link Depth} holds this branch's current total. */
    boolean isSummed(int branch) {
        return (pool.getInt(branch, COUNT) & SUMMED) != 0;
    }

    void setSummed(int branch, boolean summed) {
        pool.setInt(branch, COUNT, count(branch) | (summed ? SUMMED : 0));
    }

    long touch(int branch) {
        return pool.get(branch, SEPARATORS) + pool.getInt(branch, COUNT) + child(branch, 0);
    }

    private void adopt(int branch, int index, int child) {
        pool.setInt(branch, CHILDREN + index, child);
        setParent(child, branch);
    }
}
