package io.kestrel.state;

import org.agrona.UnsafeApi;

/**
 * Reads the record at an address from {@link Pool#view} or {@link Pool#edit}, as longs or as twice as many ints. Writes go
 * through the record's array, which adds them to the digest. Only the {@linkplain Memory#checkEveryAccess checked mode}
 * checks an address.
 */
public final class Fields {
    private Fields() {}

    public static long getLong(long record, long field) {
        return UnsafeApi.getLong(pointer(record, field * Long.BYTES, Long.BYTES));
    }

    public static int getInt(long record, long intField) {
        return UnsafeApi.getInt(pointer(record, intField * Integer.BYTES, Integer.BYTES));
    }

    /** The address for reading a record that may have been freed, as a hint's may. */
    public static long evenIfFree(long record) {
        return Checks.ON ? Checks.forPeeking(record) : record;
    }

    private static long pointer(long record, long offset, int size) {
        return Checks.ON ? Checks.pointerToRead(record, offset, size) : record + offset;
    }
}
