package io.kestrel.protocol;

/**
 * Each restore starts a generation, which has its own range of numbers. Where nothing can prove how far a counter had
 * got before the restore, it moves to the new range.
 */
public final class Generations {
    /** Order management keeps a sequence in 56 bits. */
    public static final int LAST = 256;

    /** Nearly three years of three million orders a second. */
    private static final long SPAN = 1L << 48;

    private Generations() {}

    /** The generation's numbers follow this one. */
    public static long start(long generation) {
        return (generation - 1) * SPAN;
    }

    /** The generation whose range a number is in. */
    public static int of(long number) {
        return (int) (number / SPAN) + 1;
    }

    /** The start of the range that a number is in. */
    static long startOf(long number) {
        return number - number % SPAN;
    }

    public static boolean isStart(long number) {
        return number > 0 && number % SPAN == 0;
    }

    /**
     * What the first message follows, in a stream that starts afresh in a generation. Its checksum tells it from the
     * jump of a restore onto a new built-in bus, which that takes only in a repair.
     */
    public static Position founding(long generation) {
        return new Position(start(generation), 1);
    }

    public static boolean isFounding(Position position) {
        return position.id() > 0 && position.equals(founding(of(position.id())));
    }

    /** The same place in a later generation's range. */
    public static long carry(long number, long generation) {
        return start(generation) + number % SPAN;
    }
}
