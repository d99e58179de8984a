package io.kestrel.state;

/**
 * A {@link Slab} of records, known by references from 1. Unlike a {@link Pool}'s, their size is a constant of the
 * subclass, and record zero may be written.
 */
public abstract class RecordSlab extends Slab {
    /** The header counts the records in use in its high half. Its low half is the first free record. */
    private static final long ONE_RECORD = 1L << Integer.SIZE;

    protected RecordSlab(Memory memory, int recordBytes) {
        super(memory, recordBytes);
        if (Checks.ON) {
            checks().holdRecords(recordBytes, false);
        }
    }

    /** The record that was freed last, as it was left, or else a new one. */
    protected final int allocate(int recordBytes) {
        int record = (int) header();
        if (record == Pool.NONE) {
            return append(recordBytes);
        }
        if (Checks.ON) {
            checks().onAllocated(record);
        }
        setHeader(header() + ONE_RECORD - record + Fields.getInt(base() + (long) record * recordBytes, 0));
        return record;
    }

    private int append(int recordBytes) {
        setHeader(header() + ONE_RECORD);
        long bytes = lengthBytes();
        growBytes(bytes + recordBytes);
        return (int) (bytes / recordBytes);
    }

    /** Overwrites the record's first int, at an address from {@link #edit}, and leaves the rest. */
    protected final void free(int record, long at) {
        long old = header();
        putInt(at, 0, (int) old);
        setHeader((old & -ONE_RECORD) - ONE_RECORD + record);
        if (Checks.ON) {
            checks().onFreed(record);
        }
    }

    /** The records in use. */
    public final int size() {
        return (int) (header() >>> Integer.SIZE);
    }
}
