package io.kestrel.state;

import org.agrona.UnsafeApi;

/**
 * Pulls lines into the cache together. A miss takes some 200 ns alone but about 10 among many, and Java has no prefetch
 * instruction, so they are read. The processor overlaps only the reads within a few hundred instructions, which is why
 * the addresses are listed first, and the loop that reads them does nothing else.
 */
public final class Prefetcher {
    public static final int LINE_BYTES = 64;

    private final long[] addresses;

    private int size;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private int sum;

    public Prefetcher(int capacity) {
        addresses = new long[capacity + 3];
    }

    /** The address must stay valid until {@link #fetch}. Its record may be free. */
    public void add(long address) {
        addresses[size++] = address;
    }

    public void add(long first, long second) {
        int at = size;
        addresses[at] = first;
        addresses[at + 1] = second;
        size = at + 2;
    }

    public void add(long first, long second, long third) {
        int at = size;
        addresses[at] = first;
        addresses[at + 1] = second;
        addresses[at + 2] = third;
        size = at + 3;
    }

    public void addAll(long[] more, int count) {
        System.arraycopy(more, 0, addresses, size, count);
        size += count;
    }

    /** Lists the first line of each of some records. */
    public void addAll(Pool pool, int[] records, int count) {
        long[] listed = addresses;
        int first = size;
        for (int at = 0; at < count; at++) {
            listed[first + at] = pool.view(records[at]);
        }
        size = first + count;
    }

    /** Fetches what has been listed, and forgets it. */
    public void fetch() {
        for (int at = 0; Checks.ON && at < size; at++) {
            addresses[at] = Checks.pointerToRead(Fields.evenIfFree(addresses[at]), 0, Integer.BYTES);
        }
        long[] listed = addresses;
        int count = size;
        size = 0;
        if (count == 0) {
            return;
        }
        // A second loop for the remainder could leave this one unused while it is compiled, and then twice as slow.
        listed[count] = listed[count + 1] = listed[count + 2] = listed[0];
        int read = 0;
        for (int at = 0; at < count; at += 4) {
            read += UnsafeApi.getInt(listed[at])
                    + UnsafeApi.getInt(listed[at + 1])
                    + UnsafeApi.getInt(listed[at + 2])
                    + UnsafeApi.getInt(listed[at + 3]);
        }
        sum = read;
    }
}
