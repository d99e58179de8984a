package io.kestrel.state;

/**
 * An array for the hottest code, which works out its own addresses from {@link #base} and reads them with {@link
 * Fields}. Nothing is checked. It may be used as a pool of records, known by references from 1.
 */
public abstract class Slab extends Region {
    /** The header counts the records in use in its high half. Its low half is the first free record. */
    private static final long ONE_RECORD = 1L << Integer.SIZE;

    /** Starts as zeros. */
    protected Slab(Memory memory, int bytes) {
        memory.add(this, bytes / Long.BYTES);
    }

    /** Valid until the slab next grows. */
    protected final long base() {
        return address;
    }

    protected final long lengthBytes() {
        return (long) words() * Long.BYTES;
    }

    /** New bytes are zero. */
    protected final void growBytes(long minBytes) {
        growTo((int) Math.min(Integer.MAX_VALUE, (minBytes + Long.BYTES - 1) / Long.BYTES));
    }

    /** Call it before writing to these bytes, or a snapshot would miss their old values. Returns {@code at}. */
    protected final long edit(long at, int bytes) {
        if (uncopiedWords != 0) {
            editAt((int) ((at - address) / Long.BYTES), (bytes + Long.BYTES - 1) / Long.BYTES);
        }
        return at;
    }

    /** The record that was freed last, as it was left, or else a new one. */
    protected final int allocate(int recordBytes) {
        int record = (int) header;
        if (record == Pool.NONE) {
            return append(recordBytes);
        }
        header += ONE_RECORD - record + Fields.getInt(address + (long) record * recordBytes, 0);
        return record;
    }

    private int append(int recordBytes) {
        header += ONE_RECORD;
        long bytes = lengthBytes();
        growBytes(bytes + recordBytes);
        return (int) (bytes / recordBytes);
    }

    /** Overwrites the record's first int, at an address from {@link #edit}, and leaves the rest. */
    protected final void free(int record, long at) {
        long old = header;
        Fields.putInt(at, 0, (int) old);
        header = (old & -ONE_RECORD) - ONE_RECORD + record;
    }

    /** The records in use. */
    public final int size() {
        return (int) (header >>> Integer.SIZE);
    }
}
