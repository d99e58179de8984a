package io.kestrel.state;

import java.util.Objects;

/** Records of a fixed number of longs, known by references from 1. A freed record is the next to be used. */
public final class Pool extends Region {
    /** No record. Its fields read as zero. */
    public static final int NONE = 0;

    /** The header counts the records in use in its high half. Its low half is the first free record. */
    private static final long ONE_RECORD = 1L << Integer.SIZE;

    private final int recordWords;

    public Pool(Memory memory, int recordWords) {
        this.recordWords = recordWords;
        memory.add(this, recordWords);
        if (Checks.ON) {
            checks().holdRecords(recordWords * Long.BYTES, true);
        }
    }

    /** For a {@link Fork}. */
    Pool(Pool whole) {
        recordWords = whole.recordWords;
    }

    /** A record whose fields are all zero. */
    public int allocate() {
        return clear(allocateUncleared());
    }

    int clear(int record) {
        long address = edit(record);
        for (int field = 0; field < recordWords; field++) {
            putLong(address, field, 0);
        }
        return record;
    }

    /** For a caller that writes every field. */
    public int allocateUncleared() {
        if (Checks.ON && whole != null) {
            throw new IllegalStateException("a fork has run out of its own free records");
        }
        int record = (int) header;
        long next = unlink(record);
        header = (header & -ONE_RECORD) + next;
        if (record == NONE) {
            record = limit();
            growTo(words() + recordWords);
        }
        return record;
    }

    /** Overwrites field 0 and leaves the others until the record is used again. */
    public void free(int record) {
        link(record, (int) header);
        header = (header & -ONE_RECORD) + record;
    }

    /** Counts the first record of a free list as in use, and returns the next. */
    long unlink(int record) {
        if (Checks.ON) {
            checks().onAllocated(record);
        }
        header += ONE_RECORD;
        return get(record, 0);
    }

    /** Counts a record as free, and puts it before a free list's first. */
    void link(int record, int first) {
        set(record, 0, first);
        header -= ONE_RECORD;
        if (Checks.ON) {
            checks().onFreed(record);
        }
    }

    /** Changes only {@link #size}, so that records which forks have made ahead of their turn can be left out for a while. */
    public void addToSize(int records) {
        header += records * ONE_RECORD;
    }

    public long get(int record, int field) {
        return read(indexOf(record, field));
    }

    public void set(int record, int field, long value) {
        write(indexOf(record, field), value);
    }

    private int indexOf(int record, int field) {
        return record * recordWords + (Checks.ON ? Objects.checkIndex(field, recordWords) : field);
    }

    /** Returns the new value. */
    public long add(int record, int field, long amount) {
        long value = get(record, field) + amount;
        set(record, field, value);
        return value;
    }

    /** A record's address for reading with {@link Fields}, valid until this pool next allocates. */
    public long view(int record) {
        return addressOf(record * recordWords);
    }

    /** The same for a record that may have been freed. Its first field then means nothing. */
    public long peek(int record) {
        return Fields.evenIfFree(view(record));
    }

    /** The same for {@link #putLong} and {@link #putInt} too, and not beyond the current entry of the log. */
    public long edit(int record) {
        return editAt(record * recordWords, recordWords);
    }

    /** The records in use. */
    public int size() {
        return (int) (header >>> Integer.SIZE);
    }

    /** One more than the highest reference ever given out. */
    public int limit() {
        return words() / recordWords;
    }
}
