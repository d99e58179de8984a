package io.kestrel.node.port;

/**
 * How long one link's messages have waited on their way, going by the sender's monotonic clock and the quickest recent message.
 * It soon forgets, since that clock may run slow or stand still with its host. A pause of this process hardly counts towards that.
 */
public final class Transit {
    private static final long PERIOD_MS = 500;
    private static final long MOST_GAP_MS = 125;

    // The least lag of this period and of the one before.
    private long lagMs = Long.MAX_VALUE;
    private long formerLagMs = Long.MAX_VALUE;

    private long heardMs;
    private long periodMs;

    /** Takes a message's reading of that clock. */
    public void onReading(long sentMs, long nowNs) {
        long nowMs = Math.floorDiv(nowNs, 1_000_000);
        periodMs += Math.max(0, Math.min(nowMs - heardMs, MOST_GAP_MS));
        heardMs = nowMs;
        if (periodMs >= PERIOD_MS) {
            periodMs = 0;
            formerLagMs = lagMs;
            lagMs = Long.MAX_VALUE;
        }
        lagMs = Math.min(lagMs, nowMs - sentMs);
    }

    /** The same, and returns the least time that can have passed since. */
    public long waitedMs(long sentMs, long nowNs) {
        onReading(sentMs, nowNs);
        long nowMs = Math.floorDiv(nowNs, 1_000_000);
        // Less two, since both clocks are rounded down.
        return Math.max(0, nowMs - sentMs - Math.min(lagMs, formerLagMs) - 2);
    }
}
