package io.kestrel.protocol;

/**
 * A forced admission starts a new era of a group's terms. Terms spread to every member and are never forgotten, so
 * whoever leads afterwards knows that committed entries may have been lost.
 */
public final class Eras {
    /** An era that holds this many elections runs into the next, which only raises a needless doubt. */
    private static final long TERMS = 1_000_000;

    private static final long LEAST_LEAP = 1L << 36;

    /** The most that keeps a leap within its generation's range until the year 2106. */
    private static final long NUMBERS_A_SECOND = 1 << 16;

    private Eras() {}

    /** Zero until an admission is forced, and then the Unix time of the last one, in seconds. */
    public static long of(long term) {
        return term / TERMS;
    }

    public static long firstTerm(long era) {
        return era * TERMS;
    }

    /**
     * The first term of a new era. Lost members may have fenced receivers in eras that the survivor never saw, and the
     * clock is above them all. If it is wrong, receivers refuse by term and nothing is harmed.
     */
    public static long nextAfter(long term, long epochMillis) {
        return firstTerm(Math.max(of(term) + 1, epochMillis / 1000));
    }

    /** Where a counter goes on in an era: beyond anything that lost entries, or a lost era, can have given out. */
    public static long leap(long number, long era) {
        return Math.max(number + LEAST_LEAP, Generations.startOf(number) + era * NUMBERS_A_SECOND);
    }

    /** Whether a counter has leapt between two readings, here or in a restore. */
    public static boolean hasLeapt(long before, long after) {
        return after - before >= LEAST_LEAP / 2;
    }
}
