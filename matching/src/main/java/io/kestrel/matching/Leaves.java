package io.kestrel.matching;

import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/**
 * The bottom nodes of a side's tree: up to 13 orders in priority order, in two cache lines. Entries never move within a
 * leaf. One word lists the slots by rank, four bits each, so adding and removing need no shifting and no branch. The
 * keys in a leaf share all but their low 31 bits.
 */
final class Leaves {
    static final int SLOTS = 13;

    // The first line, as ints: the low bits of each key (zero when the slot is free), their high bits, and the ranks.
    private static final int LOW_KEYS = 0;
    private static final int HIGH_KEY = 13;
    private static final int RANKS_WORD = 7;

    // The second line.
    private static final int ORDERS = 16;
    private static final int PARENT = 29;
    private static final int SIDE = 30;
    private static final int NARROWED_IN_BATCH = 31;

    private static final int LOW_BITS = 31;
    private static final int COUNT_SHIFT = 4 * SLOTS;
    private static final long SLOTS_MASK = (1L << COUNT_SHIFT) - 1;
    private static final long ALL_FREE = 0xCBA9876543210L;
    private static final long EACH_RANK = 0x1111111111111L;
    private static final long SUMMED = 1L << 56;

    private final Pool pool;
    private final Orders orders;

    Leaves(Memory memory, Orders orders) {
        pool = new Pool(memory, 16);
        this.orders = orders;
    }

    static int leafAt(int place) {
        return place >>> 4;
    }

    /** The lowest key that could share a leaf with this one. */
    static long floor(long key) {
        return key >> LOW_BITS << LOW_BITS;
    }

    int create(int side) {
        int leaf = pool.allocate();
        pool.set(leaf, RANKS_WORD, ALL_FREE);
        pool.setInt(leaf, SIDE, side);
        return leaf;
    }

    void free(int leaf) {
        pool.free(leaf);
    }

    int count(int leaf) {
        return countOf(pool.get(leaf, RANKS_WORD));
    }

    int order(int leaf, int rank) {
        return pool.getInt(leaf, ORDERS + slot(leaf, rank));
    }

    long key(int leaf, int rank) {
        return floorOf(leaf) | (pool.getInt(leaf, LOW_KEYS + slot(leaf, rank)) & Integer.MAX_VALUE);
    }

    long floorOf(int leaf) {
        return Long.MIN_VALUE | (long) pool.getInt(leaf, HIGH_KEY) << LOW_BITS;
    }

    /** Only for an empty leaf. */
    void setFloor(int leaf, long key) {
        pool.setInt(leaf, HIGH_KEY, (int) (key >> LOW_BITS));
    }

    /** How many of the leaf's orders come before a new one with this key. */
    int rankFor(int leaf, long key) {
        if (floor(key) != floorOf(leaf)) {
            return key < floorOf(leaf) ? 0 : count(leaf);
        }
        return pool.countIntsAtMost(leaf, LOW_KEYS, SLOTS, low(key));
    }

    int rankAt(int place) {
        return rankOf(pool.get(leafAt(place), RANKS_WORD), place & 15);
    }

    void insert(int leaf, int rank, long key, int order) {
        long ranks = pool.get(leaf, RANKS_WORD);
        int count = countOf(ranks);
        long slot = ranks >>> (4 * count) & 15;
        long before = (1L << (4 * rank)) - 1;
        long moved = ((1L << (4 * count)) - 1) & ~before;
        long kept = ranks & ~(moved | 15L << (4 * count));
        pool.set(leaf, RANKS_WORD, (kept | (ranks & moved) << 4 | slot << (4 * rank)) + (1L << COUNT_SHIFT));
        pool.setInt(leaf, LOW_KEYS + (int) slot, low(key));
        pool.setInt(leaf, ORDERS + (int) slot, order);
        orders.setPlace(order, leaf << 4 | (int) slot);
    }

    /** Returns how many orders are left. */
    int remove(int leaf, int rank) {
        long ranks = pool.get(leaf, RANKS_WORD);
        long slot = ranks >>> (4 * rank) & 15;
        long moved = SLOTS_MASK & -(1L << (4 * rank));
        long closedUp = (ranks & ~moved) | ((ranks & SLOTS_MASK) >>> 4 & moved) | slot << (COUNT_SHIFT - 4);
        pool.set(leaf, RANKS_WORD, closedUp - (1L << COUNT_SHIFT));
        pool.setInt(leaf, LOW_KEYS + (int) slot, 0);
        return countOf(ranks) - 1;
    }

    /** Moves the orders from {@code firstRank} on into another leaf, where they start at {@code toRank}. */
    void move(int from, int firstRank, int to, int toRank) {
        for (int rank = count(from) - 1; rank >= firstRank; rank--) {
            insert(to, toRank, key(from, rank), order(from, rank));
            remove(from, rank);
        }
    }

    int parent(int leaf) {
        return pool.getInt(leaf, PARENT);
    }

    void setParent(int leaf, int branch) {
        pool.setInt(leaf, PARENT, branch);
    }

    int side(int leaf) {
        return pool.getInt(leaf, SIDE);
    }

    /** The last batch in which some keys stopped leading to this leaf. It outlives {@link #free}. */
    int narrowedInBatch(int leaf) {
        return pool.getInt(leaf, NARROWED_IN_BATCH);
    }

    void setNarrowedInBatch(int leaf, int batch) {
        pool.setInt(leaf, NARROWED_IN_BATCH, batch);
    }

    /** Whether {@link Depth} holds this leaf's current total. */
    boolean isSummed(int leaf) {
        return (pool.get(leaf, RANKS_WORD) & SUMMED) != 0;
    }

    void setSummed(int leaf, boolean summed) {
        pool.set(leaf, RANKS_WORD, (pool.get(leaf, RANKS_WORD) & ~SUMMED) | (summed ? SUMMED : 0));
    }

    int touch(int leaf) {
        return pool.getInt(leaf, HIGH_KEY) + side(leaf);
    }

    private int slot(int leaf, int rank) {
        return (int) (pool.get(leaf, RANKS_WORD) >>> (4 * rank)) & 15;
    }

    private static int countOf(long ranks) {
        return (int) (ranks >>> COUNT_SHIFT) & 15;
    }

    /** The slot's four bits become zero, and are the lowest four to borrow when one is taken from each rank. */
    private static int rankOf(long ranks, int slot) {
        long differences = ranks ^ slot * EACH_RANK;
        return Long.numberOfTrailingZeros((differences - EACH_RANK) & ~differences & EACH_RANK << 3) >>> 2;
    }

    /** Negative, so that it is below the zero of a free slot. */
    private static int low(long key) {
        return (int) key | Integer.MIN_VALUE;
    }
}
