package io.kestrel.state;

/** A map from two longs to a record of longs: a {@link Pool} with a {@link HashIndex}. References stay valid. */
public final class Table {
    private static final int KEY_WORDS = 2;

    private final Pool rows;
    private final HashIndex index;

    public Table(Memory memory, int fields) {
        rows = new Pool(memory, KEY_WORDS + fields);
        index = new HashIndex(memory);
    }

    /** See {@link Memory#areCountsIntact}, which then reads all of it. */
    public void markAsCounts() {
        rows.markAsCounts();
        index.markAsCounts();
    }

    /** The row with this key, or {@link Pool#NONE}, whose fields read as zero. */
    public int find(long key1, long key2) {
        int hash = HashIndex.hash(key1, key2);
        for (int slot = index.first(hash); slot != HashIndex.END; slot = index.next(slot, hash)) {
            int row = index.record(slot);
            if (key1(row) == key1 && key2(row) == key2) {
                return row;
            }
        }
        return Pool.NONE;
    }

    /** Adds a row of zeros for a key that is absent. */
    public int insert(long key1, long key2) {
        int row = rows.allocate();
        rows.set(row, 0, key1);
        rows.set(row, 1, key2);
        index.add(HashIndex.hash(key1, key2), row);
        return row;
    }

    public int findOrInsert(long key1, long key2) {
        int row = find(key1, key2);
        return row == Pool.NONE ? insert(key1, key2) : row;
    }

    public void remove(int row) {
        index.remove(HashIndex.hash(key1(row), key2(row)), row);
        rows.free(row);
    }

    public long key1(int row) {
        return rows.get(row, 0);
    }

    public long key2(int row) {
        return rows.get(row, 1);
    }

    public long get(int row, int field) {
        return rows.get(row, KEY_WORDS + field);
    }

    public void set(int row, int field, long value) {
        rows.set(row, KEY_WORDS + field, value);
    }

    /** Returns the new value. */
    public long add(int row, int field, long amount) {
        return rows.add(row, KEY_WORDS + field, amount);
    }

    public int size() {
        return rows.size();
    }
}
