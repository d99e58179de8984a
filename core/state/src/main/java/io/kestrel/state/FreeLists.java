package io.kestrel.state;

/**
 * Free records of a {@link Pool}, kept apart for each partition of their owners. Which record an owner gets then depends only on its own
 * partition's history, so partitions can take and free records at the same time, each through a {@link Fork}, and write what one thread would.
 */
public final class FreeLists {
    public static final int PARTITIONS = 16;

    /** The most that {@link #level} can be asked to keep ready. A list is cut back once it has four times as many. */
    public static final int MOST_READY = 1_024;

    /** Two cache lines, since processors fetch them in pairs. */
    private static final int LIST_WORDS = 16;

    /** A list counts its records in its high half. Its low half is the first. */
    private static final long ONE_RECORD = 1L << Integer.SIZE;

    private final Pool pool;

    /** Empty until {@link #start}, before which the pool's own list serves everybody. */
    private final LongArray lists;

    public FreeLists(Memory memory, Pool pool) {
        this(pool, memory.array(0));
        if (Checks.ON) {
            memory.afterRestore(this::markFree);
        }
    }

    /** The same lists for another thread, whose view of the pool is given. It may allocate only while {@link #hasAny}. */
    public FreeLists(FreeLists whole, Fork fork, Pool view) {
        this(view, fork.of(whole.lists));
    }

    private FreeLists(Pool pool, LongArray lists) {
        this.pool = pool;
        this.lists = lists;
    }

    public static int partitionOf(int owner) {
        return owner & (PARTITIONS - 1);
    }

    public void start() {
        lists.grow(PARTITIONS * LIST_WORDS);
    }

    public boolean hasAny(int owner) {
        return lists.length() != 0 && lists.get(indexOf(owner)) != 0;
    }

    /** As {@link Pool#allocateUncleared}. */
    public int allocateUncleared(int owner) {
        if (!hasAny(owner)) {
            return pool.allocateUncleared();
        }
        long list = lists.get(indexOf(owner));
        int record = (int) list;
        lists.set(indexOf(owner), list - ONE_RECORD - record + pool.unlink(record));
        return record;
    }

    /** As {@link Pool#allocate}. */
    public int allocate(int owner) {
        return pool.clear(allocateUncleared(owner));
    }

    /** As {@link Pool#free}. */
    public void free(int owner, int record) {
        if (lists.length() == 0) {
            pool.free(record);
            return;
        }
        long list = lists.get(indexOf(owner));
        pool.link(record, (int) list);
        lists.set(indexOf(owner), (list & -ONE_RECORD) + ONE_RECORD + record);
    }

    /** Gives each partition at least this many, and takes back what one has hoarded. The log must decide when, and how many. */
    public void level(int wanted) {
        for (int partition = 0; partition * LIST_WORDS < lists.length(); partition++) {
            int count = (int) (lists.get(indexOf(partition)) >>> Integer.SIZE);
            if (count < wanted) {
                for (int added = 0; added < wanted; added++) {
                    free(partition, pool.allocateUncleared());
                }
            } else if (count > 4 * MOST_READY) {
                for (; count > 3 * MOST_READY; count--) {
                    pool.free(allocateUncleared(partition));
                }
            }
        }
    }

    private void markFree() {
        for (int at = 0; at < lists.length(); at += LIST_WORDS) {
            pool.checks().markFree((int) lists.get(at));
        }
    }

    private static int indexOf(int owner) {
        return partitionOf(owner) * LIST_WORDS;
    }
}
