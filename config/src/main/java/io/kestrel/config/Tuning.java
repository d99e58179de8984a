package io.kestrel.config;

/**
 * Times and sizes. None of them affects replicated output.
 *
 * @param electionTimeoutMs silence after which a leader is presumed lost; heartbeats go at a tenth of it
 * @param logSegmentBytes size of a log file, which also bounds one entry
 * @param snapshotEveryBytes log growth that triggers a snapshot
 * @param streamSegmentBytes size of a stream's segment, which also bounds one block
 * @param ringBytes memory for the newest messages of each stream
 * @param trimMarginMs how long consumed messages are kept, in case the bus loses its tail
 * @param streamBudgetBytes disk for each stream: cancel-only at 80%, refusal at 90%
 * @param reportRetentionBytes reports kept for traders who reconnect
 */
public record Tuning(
        long electionTimeoutMs,
        int logSegmentBytes,
        long snapshotEveryBytes,
        int streamSegmentBytes,
        long ringBytes,
        long trimMarginMs,
        long streamBudgetBytes,
        long reportRetentionBytes) {
    public static final Tuning DEFAULT =
            new Tuning(100, 16 << 20, 128L << 20, 1 << 20, 16L << 20, 5_000, 10L << 30, 1L << 30);

    public Tuning withElectionTimeoutMs(long timeoutMs) {
        return new Tuning(
                timeoutMs,
                logSegmentBytes,
                snapshotEveryBytes,
                streamSegmentBytes,
                ringBytes,
                trimMarginMs,
                streamBudgetBytes,
                reportRetentionBytes);
    }
}
