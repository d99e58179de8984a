package io.kestrel.state;

/**
 * An array for the hottest code, which works out its own addresses from {@link #base} and reads them with {@link
 * Fields}. Only the checked mode checks its bounds.
 */
public abstract class Slab extends Region {
    /** Starts as zeros. */
    protected Slab(Memory memory, int bytes) {
        memory.add(this, bytes / Long.BYTES);
    }

    /** Valid until the slab next grows. */
    protected final long base() {
        return start();
    }

    protected final long lengthBytes() {
        return (long) words() * Long.BYTES;
    }

    /** New bytes are zero. */
    protected final void growBytes(long minBytes) {
        growTo((int) Math.min(Integer.MAX_VALUE, (minBytes + Long.BYTES - 1) / Long.BYTES));
    }

    /** The address for writing these bytes, whose old values a snapshot may still need. */
    protected final long edit(long at, int bytes) {
        int words = (bytes + Long.BYTES - 1) / Long.BYTES;
        if (isGuarded(words)) {
            editAt((int) ((at - start()) >>> 3), words);
        }
        return Checks.ON ? Checks.forEditing(at, bytes) : at;
    }

    /** Leaves the digest as it is. Only for what replicas may differ in, because it is a cache that a query can fill. */
    protected final void putCached(long record, long field, long value) {
        store(pointerToWrite(record, field * Long.BYTES, Long.BYTES), value);
    }
}
