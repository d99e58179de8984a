package io.kestrel.fix;

/** Says with one look at memory that a hash has not been added, for all but a few in a hundred. Nothing can be taken out. */
final class HashFilter {
    /** When it is new. It is worn at twice as many hashes. */
    static final int BYTES_PER_HASH = 2;

    private static final int LEAST_HASHES = 64;

    private final long[] words;
    private final int expected;
    private int added;

    HashFilter(int hashes) {
        expected = Math.max(LEAST_HASHES, hashes);
        words = new long[expected * BYTES_PER_HASH / Long.BYTES];
    }

    void add(int[] hashes) {
        for (int hash : hashes) {
            words[wordOf(hash)] |= bitsOf(hash);
        }
        added += hashes.length;
    }

    boolean mayHave(int hash) {
        return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
    }

    /** Whether it is too full, or far too large, for the hashes that still count. */
    boolean isWorn(int liveHashes) {
        return added > 2 * expected || expected > 2 * Math.max(LEAST_HASHES, liveHashes);
    }

    private int wordOf(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * words.length) >>> Integer.SIZE);
    }

    /** A shift uses the lowest six bits of its distance. */
    private static long bitsOf(int hash) {
        return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
    }
}
