package io.kestrel.replication;

/** A moving mean of how long something takes, in which one stall counts for little. */
final class UsualTime {
    private long meanNs;

    /** Zero until something has been measured. */
    long ns() {
        return meanNs;
    }

    void record(long tookNs) {
        meanNs += (Math.min(tookNs, 4 * meanNs + 1_000_000) - meanNs) / 4;
    }
}
