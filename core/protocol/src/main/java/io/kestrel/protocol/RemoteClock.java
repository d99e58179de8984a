package io.kestrel.protocol;

/**
 * The earliest and the latest time that another host's monotonic clock can show, by the best of its readings. A reading that was held up
 * therefore changes nothing. One that contradicts the others replaces them, since that clock has stood still or has been moved on.
 */
public final class RemoteClock {
    /** A clock that is only being slewed falls behind its lower bound by less, before a reading corrects that. */
    public static final long TOLERANCE_MS = 50;

    /** Both bounds are let out by a millisecond a second, which is more than NTP lets two clocks drift apart. */
    private static final long DRIFT_PARTS = 1_000;

    /** That clock's time at a moment of this host's, for either bound. */
    private long leastMs;

    private long leastAtMs;
    private long mostMs;
    private long mostAtMs;
    private boolean known;

    /** A reading of this host's monotonic clock, rounded down. */
    public static long millisOf(long nanoTime) {
        return Math.floorDiv(nanoTime, 1_000_000);
    }

    /** For a field in which zero stands for none, and an earlier time is as true. */
    public static long nonZero(long leastMs) {
        return leastMs == 0 ? -1 : leastMs;
    }

    /** The other clock showed this time at some moment between those two. */
    public void onReading(long readingMs, long fromNs, long toNs) {
        // Readings are rounded down, which makes a millisecond either way.
        boolean fresh = !known || readingMs + 1 < leastMs(fromNs) || readingMs - 1 > mostMs(toNs);
        if (fresh || readingMs - 1 >= leastMs(toNs)) {
            leastMs = readingMs - 1;
            leastAtMs = millisOf(toNs);
        }
        if (fresh || readingMs + 1 <= mostMs(fromNs)) {
            mostMs = readingMs + 1;
            mostAtMs = millisOf(fromNs);
        }
        known = true;
    }

    public boolean isKnown() {
        return known;
    }

    public void forget() {
        known = false;
    }

    public long leastMs(long nanoTime) {
        long sinceMs = millisOf(nanoTime) - leastAtMs;
        return leastMs + sinceMs - Math.abs(sinceMs) / DRIFT_PARTS;
    }

    public long mostMs(long nanoTime) {
        long sinceMs = millisOf(nanoTime) - mostAtMs;
        return mostMs + sinceMs + Math.abs(sinceMs) / DRIFT_PARTS;
    }
}
