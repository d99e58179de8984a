package io.kestrel.oms;

import io.kestrel.state.Prefetcher;

/** Items of an entry that have been dealt to one thread. Each concerns one account, and its {@link Work} says what its other fields mean. */
final class Items {
    private static final int WORDS = 3;

    private static final int LINE_WORDS = Prefetcher.LINE_BYTES / Long.BYTES;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long fetched;

    private final long[] words;
    int size;

    Items(int capacity) {
        words = new long[capacity * WORDS];
    }

    void add(int slot, int detail, long first, long second) {
        int at = size++ * WORDS;
        words[at] = (long) detail << Integer.SIZE | slot;
        words[at + 1] = first;
        words[at + 2] = second;
    }

    /** Empties it, and takes the lines that it last had back from their reader's cache. Together that is far quicker than one by one. */
    void clear() {
        for (int at = 0; at < size * WORDS; at += LINE_WORDS) {
            words[at] = 0;
        }
        size = 0;
    }

    /** Likewise for the reader. */
    void fetch() {
        long sum = 0;
        for (int at = 0; at < size * WORDS; at += LINE_WORDS) {
            sum += words[at];
        }
        fetched = sum;
    }

    int slot(int item) {
        return (int) words[item * WORDS];
    }

    int detail(int item) {
        return (int) (words[item * WORDS] >>> Integer.SIZE);
    }

    long first(int item) {
        return words[item * WORDS + 1];
    }

    long second(int item) {
        return words[item * WORDS + 2];
    }
}
