package io.kestrel.state;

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
        addresses = new long[capacity];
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

    public void fetch() {
        // The compiler neither keeps fields in registers nor unrolls a loop across reads outside the heap.
        long[] listed = addresses;
        int count = size;
        for (int at = 0; Checks.ON && at < count; at++) {
            listed[at] = Fields.evenIfFree(listed[at]);
        }
        int read = 0;
        int at = 0;
        for (; at < count - 3; at += 4) {
            read += Fields.getInt(listed[at], 0)
                    + Fields.getInt(listed[at + 1], 0)
                    + Fields.getInt(listed[at + 2], 0)
                    + Fields.getInt(listed[at + 3], 0);
        }
        for (; at < count; at++) {
            read += Fields.getInt(listed[at], 0);
        }
        sum = read;
        size = 0;
    }
}
