package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.UnsafeApi;

/** Changes a machine's state without a write, and so without changing its digest. */
public final class BadMemory {
    private BadMemory() {}

    /** Inverts every word that {@link Memory#areCountsIntact} does not check. */
    public static void invertAllButCounts(Memory memory) {
        Layouts layouts = (Layouts) assertThat(memory).extracting("layouts").actual();
        for (Region array : layouts.arrays()) {
            for (int word = 0; word < array.words() && !array.holdsCounts(); word++) {
                long at = array.address + (long) word * Long.BYTES;
                UnsafeApi.putLong(at, ~UnsafeApi.getLong(at));
            }
        }
    }

    /** {@code record} is an address from {@link Pool#view}. */
    public static void flipLowestBit(long record, long field) {
        long offset = field * Long.BYTES;
        long at = Checks.ON ? Checks.pointerToRead(record, offset, Long.BYTES) : record + offset;
        UnsafeApi.putLong(at, UnsafeApi.getLong(at) ^ 1);
    }
}
