package io.kestrel.gateway.session.submit;

/** For how long one queue is put down to faults. What piles up in a stall is no overload. */
final class Excuse {
    /** A queue that is younger than this when a stall begins is its doing. */
    private static final long YOUNG_NS = 200_000_000;

    /** At five sixths of capacity, such a pile takes five times as long to serve as it took to grow. */
    private static final int PER_STALL = 5;

    private static final long MOST_NS = 60_000_000_000L;

    /** A long time without a confirmation or a poll, such as a failover. */
    record Stall(long startNs, long lengthNs) {}

    private long untilNs;

    Excuse(long untilNs) {
        this.untilNs = untilNs;
    }

    /** An older queue earns nothing: an overloaded host stalls again and again, and would never shed. */
    void onStall(Stall stall, long queuedSinceNs) {
        long endNs = stall.startNs + stall.lengthNs;
        if (stall.startNs - queuedSinceNs < YOUNG_NS) {
            untilNs = endNs + Math.max(untilNs - endNs, Math.min(MOST_NS, PER_STALL * stall.lengthNs));
        } else if (stall.startNs - untilNs < 0) {
            untilNs += stall.lengthNs;
        }
    }

    boolean hasBeenOverFor(long ns, long nowNs) {
        return nowNs - untilNs >= ns;
    }
}
