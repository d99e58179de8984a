package io.kestrel.state;

import java.util.Objects;

/** Records of a fixed number of longs, known by references from 1. A freed record is the next to be used. */
public final class Pool extends Region {
    /** No record. Its fields read as zero. */
    public static final int NONE = 0;

    /** The header counts the records in use in its high half. Its low half is the first free record. */
    private static final long ONE_RECORD = 1L << Integer.SIZE;

    private final int recordWords;

    /**
     * The free list runs through the records, so each would miss the cache only after the one before. This is a copy of its start: by
     * the number of records in use, the one that comes next. It is no part of the state, and a stale entry only wastes a fetch.
     */
    private final int[] likelyNext;

    public Pool(Memory memory, int recordWords) {
        this(memory, recordWords, 1);
    }

    /** For {@link #listNext}, it remembers this many of the records that were freed last. That is a power of two. */
    public Pool(Memory memory, int recordWords, int remembered) {
        this.recordWords = recordWords;
        likelyNext = new int[remembered];
        memory.add(this, recordWords);
        if (Checks.ON) {
            checks().holdRecords(recordWords * Long.BYTES, true);
        }
    }

    /** A record whose fields are all zero. */
    public int allocate() {
        int record = allocateUncleared();
        long address = edit(record);
        for (int field = 0; field < recordWords; field++) {
            putLong(address, field, 0);
        }
        return record;
    }

    /** For a caller that writes every field. */
    public int allocateUncleared() {
        long header = header();
        int record = (int) header;
        if (Checks.ON) {
            checks().onAllocated(record);
        }
        setHeader((header & -ONE_RECORD) + ONE_RECORD + get(record, 0));
        if (record == NONE) {
            record = limit();
            growTo(words() + recordWords);
        }
        return record;
    }

    /** Overwrites field 0 and leaves the others until the record is used again. */
    public void free(int record) {
        long header = header();
        set(record, 0, header & (ONE_RECORD - 1));
        setHeader((header & -ONE_RECORD) - ONE_RECORD + record);
        likelyNext[size() & (likelyNext.length - 1)] = record;
        if (Checks.ON) {
            checks().onFreed(record);
        }
    }

    /** Lists the records that will probably be allocated next. */
    public void listNext(int count, Prefetcher lines) {
        for (int at = 0; at < count; at++) {
            lines.add(view(likelyNext[(size() + at) & (likelyNext.length - 1)]));
        }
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
        return (int) (header() >>> Integer.SIZE);
    }

    /** One more than the highest reference ever given out. */
    public int limit() {
        return words() / recordWords;
    }
}
