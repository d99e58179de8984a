package io.kestrel.state;

/** Records of a fixed number of longs, known by references from 1. A freed record is the next to be used. */
public final class Pool {
    /** No record. Its fields read as zero. */
    public static final int NONE = 0;

    private static final int FREE_HEAD = 0;
    private static final int SIZE = 1;

    private final int recordWords;
    private final LongArray head;
    private final LongArray words;

    public Pool(Memory memory, int recordWords) {
        this.recordWords = recordWords;
        head = memory.array(2);
        words = memory.array(recordWords);
    }

    /** A record whose fields are all zero. */
    public int allocate() {
        head.add(SIZE, 1);
        int record = (int) head.get(FREE_HEAD);
        if (record == NONE) {
            record = limit();
            words.grow(Math.addExact(words.length(), recordWords));
            return record;
        }
        head.set(FREE_HEAD, get(record, 0));
        for (int field = 0; field < recordWords; field++) {
            set(record, field, 0);
        }
        return record;
    }

    /** Overwrites field 0 and leaves the others until the record is used again. */
    public void free(int record) {
        set(record, 0, head.get(FREE_HEAD));
        head.set(FREE_HEAD, record);
        head.add(SIZE, -1);
    }

    public long get(int record, int field) {
        return words.get(record * recordWords + field);
    }

    public void set(int record, int field, long value) {
        words.set(record * recordWords + field, value);
    }

    /** Returns the new value. */
    public long add(int record, int field, long amount) {
        return words.add(record * recordWords + field, amount);
    }

    /** A record can also be read as twice as many ints. Ints 0 and 1 are field 0. */
    public int getInt(int record, int intField) {
        return words.getInt(2 * record * recordWords + intField);
    }

    public void setInt(int record, int intField, int value) {
        words.setInt(2 * record * recordWords + intField, value);
    }

    /** How many of {@code count} fields are at most {@code key}. The key must be negative, and no field positive. */
    public int countAtMost(int record, int firstField, int count, long key) {
        return words.countAtMost(record * recordWords + firstField, count, key);
    }

    /** The same for ints. */
    public int countIntsAtMost(int record, int firstIntField, int count, int key) {
        return words.countIntsAtMost(2 * record * recordWords + firstIntField, count, key);
    }

    /** The records in use. */
    public int size() {
        return (int) head.get(SIZE);
    }

    /** One more than the highest reference ever given out. */
    public int limit() {
        return words.length() / recordWords;
    }
}
