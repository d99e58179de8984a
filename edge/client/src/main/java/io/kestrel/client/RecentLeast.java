package io.kestrel.client;

/** The least of the latest 8 to 16 values. Of round trips, that is the distance without the queues. */
final class RecentLeast {
    private static final int WINDOW = 8;

    private long earlier = Long.MAX_VALUE;
    private long latest = Long.MAX_VALUE;
    private long count;

    void add(long value) {
        if (count++ % WINDOW == 0) {
            earlier = latest;
            latest = value;
        }
        latest = Math.min(latest, value);
    }

    boolean isKnown() {
        return count >= WINDOW;
    }

    /** Zero until it {@link #isKnown}. */
    long get() {
        return isKnown() ? Math.min(earlier, latest) : 0;
    }
}
