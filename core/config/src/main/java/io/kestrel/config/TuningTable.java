package io.kestrel.config;

import java.time.Duration;

/** The {@code [tuning]} table. */
final class TuningTable {
    private static final long KIB = 1 << 10;
    private static final long GIB = 1 << 30;
    private static final long PIB = 1L << 50;

    private TuningTable() {}

    static Tuning read(Section section, Tuning usual) {
        section.allowing(
                "election_timeout_ms",
                "log_segment_bytes",
                "snapshot_every_bytes",
                "stream_segment_bytes",
                "ring_bytes",
                "trim_margin_ms",
                "stream_budget_bytes",
                "report_retention_bytes");
        return new Tuning(
                section.number("election_timeout_ms", 20, 60_000, usual.electionTimeoutMs()),
                (int) section.number("log_segment_bytes", 2048 * KIB, GIB, usual.logSegmentBytes()),
                section.number("snapshot_every_bytes", 4 * KIB, PIB, usual.snapshotEveryBytes()),
                (int) section.number("stream_segment_bytes", 4 * KIB, 2048 * KIB, usual.streamSegmentBytes()),
                section.number("ring_bytes", 4 * KIB, 64 * GIB, usual.ringBytes()),
                section.number("trim_margin_ms", 0, Duration.ofDays(365).toMillis(), usual.trimMarginMs()),
                section.number("stream_budget_bytes", 64 * KIB, PIB, usual.streamBudgetBytes()),
                section.number("report_retention_bytes", 4 * KIB, PIB, usual.reportRetentionBytes()));
    }

    static String write(Tuning tuning) {
        return """
                [tuning]
                election_timeout_ms = %s
                log_segment_bytes = %s
                snapshot_every_bytes = %s
                stream_segment_bytes = %s
                ring_bytes = %s
                trim_margin_ms = %s
                stream_budget_bytes = %s
                report_retention_bytes = %s
                """.formatted(
                        tuning.electionTimeoutMs(),
                        tuning.logSegmentBytes(),
                        tuning.snapshotEveryBytes(),
                        tuning.streamSegmentBytes(),
                        tuning.ringBytes(),
                        tuning.trimMarginMs(),
                        tuning.streamBudgetBytes(),
                        tuning.reportRetentionBytes());
    }
}
