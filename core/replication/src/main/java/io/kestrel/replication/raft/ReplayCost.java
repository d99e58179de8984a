package io.kestrel.replication.raft;

/** How long this node takes to apply its log. An entry's size says little: the cost of a byte varies a thousandfold. */
final class ReplayCost {
    /** Older work counts half as much after each such stretch. */
    private static final long HALF_LIFE_NS = 200_000_000;

    private long spentNs;
    // Until something has been measured, these assume orders at about a million a second.
    private double recentNs = 160_000;
    private double recentBytes = 4096;

    void record(long ns, long bytes) {
        spentNs += ns;
        recentNs += (double) ns;
        recentBytes += (double) bytes;
        if (recentNs > HALF_LIFE_NS) {
            recentNs /= 2;
            recentBytes = Math.max(1, recentBytes / 2);
        }
    }

    /** All the time that this process has spent applying. */
    long spentNs() {
        return spentNs;
    }

    long estimateBytes(long ns) {
        return (long) ((double) ns * recentBytes / recentNs);
    }

    long estimateNs(long bytes) {
        return (long) ((double) bytes * recentNs / recentBytes);
    }
}
