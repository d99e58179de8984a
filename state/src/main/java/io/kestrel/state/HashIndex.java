package io.kestrel.state;

/**
 * Finds records by the hash of their key; the caller keeps and compares the keys. It is extendible hashing: a directory
 * leads to small open-addressed segments, and a full segment splits alone, so growth never rehashes the whole index.
 * The hash is public and fixed, so keys must not be ones that a trader can pick freely, such as prices.
 *
 * <pre>{@code
 * for (int slot = index.first(hash); slot != HashIndex.END; slot = index.next(slot, hash)) {
 *     if (hasKey(index.record(slot))) ...
 * }
 * }</pre>
 */
public final class HashIndex {
    public static final int END = -1;

    private static final int SLOT_BITS = 9;
    private static final int SEGMENT_SLOTS = 1 << SLOT_BITS;
    private static final int SLOT_MASK = SEGMENT_SLOTS - 1;
    private static final int FULL_SEGMENT = SEGMENT_SLOTS * 3 / 4;
    private static final long ONE_MORE_BIT = 1L << Integer.SIZE;

    /** The low bits of a hash to its segment. */
    private final LongArray directory;

    /** For each segment, how many low bits its hashes share (high half) and how many it holds (low half). */
    private final LongArray segments;

    /** A hash (high half) and a record (low half), or zero. */
    private final LongArray slots;

    private final long[] moving = new long[SEGMENT_SLOTS];

    public HashIndex(Memory memory) {
        directory = memory.array(1);
        segments = memory.array(1);
        slots = memory.array(SEGMENT_SLOTS);
    }

    public static int hash(long key1, long key2) {
        long mixed = mix(mix(key1) + key2);
        // With even hashes all segments would fill and split together, and the index would swing between full and half
        // empty. So the low four bits follow about 2^x - 1, which sends some segments twice as many keys as others.
        int x = (int) (mixed >>> 56);
        return ((int) mixed & ~15) | (x * (168 * 256 + 88 * x)) >>> 20;
    }

    static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
        return mixed ^ mixed >>> 32;
    }

    /** The first slot with this hash, or {@link #END}. A slot is valid until the index changes. */
    public int first(int hash) {
        return scan(home(hash), hash);
    }

    public int next(int slot, int hash) {
        return scan(following(slot), hash);
    }

    public int record(int slot) {
        return (int) slots.get(slot);
    }

    /** The record in the first slot with this hash, or {@link Pool#NONE}. */
    public int firstRecord(int hash) {
        int slot = first(hash);
        return slot == END ? Pool.NONE : record(slot);
    }

    public void replace(int slot, int record) {
        slots.set(slot, entry(hashOf(slots.get(slot)), record));
    }

    /** Adds the record unless its hash is present. Returns the record that was there, or {@link Pool#NONE}. */
    public int addIfAbsent(int hash, int record) {
        int present = firstRecord(hash);
        if (present == Pool.NONE) {
            add(hash, record);
        }
        return present;
    }

    /**
     * Reads the place where a hash belongs. Doing so for a whole batch first lets its cache misses overlap. Add the
     * results into a field, or the compiler drops the read.
     */
    public long touch(int hash) {
        return slots.get(home(hash));
    }

    public void add(int hash, int record) {
        while ((int) segments.get(segment(hash)) == FULL_SEGMENT) {
            split(hash);
        }
        place(entry(hash, record));
    }

    public void remove(int hash, int record) {
        int hole = first(hash);
        while (hole != END && record(hole) != record) {
            hole = next(hole, hash);
        }
        if (hole == END) {
            throw new IllegalStateException("record " + record + " is not indexed under hash " + hash);
        }
        segments.add(hole >>> SLOT_BITS, -1);
        // Pull back each later entry that the hole would cut off from its home.
        long entry;
        for (int slot = following(hole); (entry = slots.get(slot)) != 0; slot = following(slot)) {
            if (((slot - offset(hashOf(entry))) & SLOT_MASK) >= ((slot - hole) & SLOT_MASK)) {
                slots.set(hole, entry);
                hole = slot;
            }
        }
        slots.set(hole, 0);
    }

    private int scan(int from, int hash) {
        long entry;
        for (int slot = from; (entry = slots.get(slot)) != 0; slot = following(slot)) {
            if (hashOf(entry) == hash) {
                return slot;
            }
        }
        return END;
    }

    private void place(long entry) {
        int slot = home(hashOf(entry));
        while (slots.get(slot) != 0) {
            slot = following(slot);
        }
        slots.set(slot, entry);
        segments.add(slot >>> SLOT_BITS, 1);
    }

    private void split(int hash) {
        int segment = segment(hash);
        long depth = segments.get(segment) & -ONE_MORE_BIT;
        int bit = 1 << (int) (depth >>> Integer.SIZE);
        if (bit == directory.length()) {
            directory.grow(2 * bit);
            for (int at = 0; at < bit; at++) {
                directory.set(bit + at, directory.get(at));
            }
        }
        int sibling = segments.length();
        segments.grow(sibling + 1);
        slots.grow(Math.multiplyExact(sibling + 1, SEGMENT_SLOTS));
        segments.set(segment, depth + ONE_MORE_BIT);
        segments.set(sibling, depth + ONE_MORE_BIT);
        for (int at = (hash & (bit - 1)) | bit; at < directory.length(); at += 2 * bit) {
            directory.set(at, sibling);
        }
        for (int at = 0; at < SEGMENT_SLOTS; at++) {
            moving[at] = slots.get(segment * SEGMENT_SLOTS + at);
            slots.set(segment * SEGMENT_SLOTS + at, 0);
        }
        for (long entry : moving) {
            if (entry != 0) {
                place(entry);
            }
        }
    }

    private int segment(int hash) {
        return (int) directory.get(hash & (directory.length() - 1));
    }

    private int home(int hash) {
        return segment(hash) << SLOT_BITS | offset(hash);
    }

    private static int offset(int hash) {
        return hash >>> (Integer.SIZE - SLOT_BITS);
    }

    private static int following(int slot) {
        return (slot & ~SLOT_MASK) | ((slot + 1) & SLOT_MASK);
    }

    private static long entry(int hash, int record) {
        return (long) hash << Integer.SIZE | record;
    }

    private static int hashOf(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
