package io.kestrel.state;

import org.agrona.UnsafeApi;

/**
 * Unchecked access to the record at an address from {@link Pool#view} or {@link Pool#edit}, as longs or as twice as many
 * ints. The compiler reloads every field of every object after each access outside the heap, so hot code works from an
 * address in a local variable.
 */
public final class Fields {
    private Fields() {}

    public static long getLong(long record, long field) {
        return UnsafeApi.getLong(record + field * Long.BYTES);
    }

    public static int getInt(long record, long intField) {
        return UnsafeApi.getInt(record + intField * Integer.BYTES);
    }

    /** Only at an address from {@link Pool#edit}, or a snapshot would miss the old value. */
    public static void putLong(long record, long field, long value) {
        UnsafeApi.putLong(record + field * Long.BYTES, value);
    }

    /** Only at an address from {@link Pool#edit}. */
    public static void putInt(long record, long intField, int value) {
        UnsafeApi.putInt(record + intField * Integer.BYTES, value);
    }
}
