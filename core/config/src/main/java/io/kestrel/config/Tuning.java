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
            new Tuning(75, 16 << 20, 128L << 20, 1 << 20, 16L << 20, 5_000, 10L << 30, 1L << 30);

    /** Kafka acknowledges without syncing, so a power cut can cost it a minute of what consumers have already read. */
    private static final long KAFKA_TRIM_MARGIN_MS = 120_000;

    /** The defaults for the built-in bus, or for Kafka if its bootstrap servers are given. */
    public static Tuning defaultFor(String kafka) {
        return kafka.isEmpty() ? DEFAULT : DEFAULT.with(DEFAULT.electionTimeoutMs, KAFKA_TRIM_MARGIN_MS);
    }

    /** The room for reports in a group with a broker, where the latest 15 minutes are kept too. A broker's 32 shares fill it in that time. */
    public long mostReportBytes() {
        return Math.max(reportRetentionBytes, Math.min(24 * reportRetentionBytes, streamBudgetBytes / 4 * 3));
    }

    public Tuning withElectionTimeoutMs(long timeoutMs) {
        return with(timeoutMs, trimMarginMs);
    }

    private Tuning with(long timeoutMs, long marginMs) {
        return new Tuning(
                timeoutMs,
                logSegmentBytes,
                snapshotEveryBytes,
                streamSegmentBytes,
                ringBytes,
                marginMs,
                streamBudgetBytes,
                reportRetentionBytes);
    }
}
