package io.kestrel.state;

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
    }

    /** A record whose fields are all zero. */
    public int allocate() {
        int record = allocateUncleared();
        long address = edit(record);
        for (int field = 0; field < recordWords; field++) {
            Fields.putLong(address, field, 0);
        }
        return record;
    }

    /** For a caller that writes every field. */
    public int allocateUncleared() {
        int record = (int) header;
        header = (header & -ONE_RECORD) + ONE_RECORD + get(record, 0);
        if (record == NONE) {
            record = limit();
            growTo(words() + recordWords);
        }
        return record;
    }

    /** Overwrites field 0 and leaves the others until the record is used again. */
    public void free(int record) {
        set(record, 0, header & (ONE_RECORD - 1));
        header = (header & -ONE_RECORD) - ONE_RECORD + record;
    }

    public long get(int record, int field) {
        return read(record * recordWords + field);
    }

    public void set(int record, int field, long value) {
        write(record * recordWords + field, value);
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

    /**
     * The same for writing too, and not beyond the current entry of the log. The digest does not see such writes, so use
     * them for links and indexes, and {@link #set} for what those lead to.
     */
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
