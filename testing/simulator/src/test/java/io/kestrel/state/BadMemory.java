package io.kestrel.state;

import org.agrona.UnsafeApi;

/** Changes a machine's state without a write, and so without changing its digest. */
public final class BadMemory {
    private BadMemory() {}

    /** {@code record} is an address from {@link Pool#view}. */
    public static void flipLowestBit(long record, long field) {
        long offset = field * Long.BYTES;
        long at = Checks.ON ? Checks.pointerToRead(record, offset, Long.BYTES) : record + offset;
        UnsafeApi.putLong(at, UnsafeApi.getLong(at) ^ 1);
    }
}
