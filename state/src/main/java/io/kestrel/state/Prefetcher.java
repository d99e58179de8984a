package io.kestrel.state;

/**
 * Pulls lines into the cache together. A miss takes some 200 ns alone but about 10 among many, and Java has no prefetch
 * instruction, so they are read. The processor overlaps only the reads within a few hundred instructions, which is why
 * the addresses are listed first, and the loop that reads them does nothing else.
 */
public final class Prefetcher {
    private final long[] addresses;
    private int size;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private int sum;

    public Prefetcher(int capacity) {
        addresses = new long[capacity];
    }

    /** The address must stay valid until {@link #fetch}. */
    public void add(long address) {
        addresses[size++] = address;
    }

    public void fetch() {
        int read = 0;
        for (int at = 0; at < size; at++) {
            read += Fields.getInt(addresses[at], 0);
        }
        sum = read;
        size = 0;
    }
}
