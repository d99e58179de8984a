package io.kestrel.replication;

/** Spaces out handovers whose cause keeps coming back. The first is never delayed. */
public final class Backoff {
    private static final long FIRST_REST_NS = 2_000_000_000;
    private static final long LONGEST_REST_NS = 32 * FIRST_REST_NS;

    private long usedNs;
    private long restNs;

    public boolean allows(long nowNs) {
        return restNs == 0 || nowNs - usedNs >= restNs;
    }

    /** The rest doubles if this use came soon after the last. */
    public void onUsed(long nowNs) {
        boolean soon = restNs > 0 && nowNs - usedNs < 2 * restNs;
        restNs = soon ? Math.min(2 * restNs, LONGEST_REST_NS) : FIRST_REST_NS;
        usedNs = nowNs;
    }
}
