package io.kestrel.lab.drill;

import io.kestrel.config.Tuning;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.Workload;
import io.kestrel.operations.Layout;
import io.kestrel.protocol.Outcome;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The cluster and the load of one drill. It starts as the defaults, and the drill changes what it needs. */
final class DrillPlan {
    static final int INSTRUMENTS = 600;
    static final int USUAL_RATE = 20_000;

    private static final int REQUESTS_PER_ACCOUNT_SECOND = 40;
    private static final int SPARE_REQUESTS = 4_000_000;

    final Settings settings;
    final Layout layout;

    int rate;
    Workload.Mix mix = Workload.Mix.BURST;

    /** How long the drill expects to take. The tape is longer, for slow machines, and is cut when the drill ends. */
    int seconds = 20;

    /** More orders, which are placed in the tape's first seconds and do not trade. */
    int resting;

    int restingSeconds;

    /** Whether replicas are reached through a {@link Relay}. */
    boolean relayed;

    /** More flags for the nodes' JVMs. */
    List<String> nodeFlags = List.of();

    Set<Outcome> refusals = Set.of();
    UnaryOperator<Tape> editTape = UnaryOperator.identity();

    int logSegmentBytes = Tuning.DEFAULT.logSegmentBytes();
    long snapshotEveryBytes = Tuning.DEFAULT.snapshotEveryBytes();
    int streamSegmentBytes = Tuning.DEFAULT.streamSegmentBytes();
    long ringBytes = Tuning.DEFAULT.ringBytes();
    long trimMarginMs = Tuning.DEFAULT.trimMarginMs();
    long streamBudgetBytes = Tuning.DEFAULT.streamBudgetBytes();
    long reportRetentionBytes = Tuning.DEFAULT.reportRetentionBytes();

    DrillPlan(Settings settings) {
        this.settings = settings;
        this.layout = new Layout(settings.host()).replicas(settings.replicas());
        this.rate = settings.rateOr(USUAL_RATE);
    }

    /** Makes rings so small that most of this many bytes of a stream are on disk, in many segments. */
    void spill(long bytes) {
        ringBytes = Math.max(4 << 10, Math.min(ringBytes, bytes / 3));
        streamSegmentBytes = (int) Math.max(4 << 10, Math.min(streamSegmentBytes, ringBytes / 16));
    }

    /** Makes snapshots and compaction happen every few seconds. */
    void compactOften() {
        logSegmentBytes = 2 << 20;
        snapshotEveryBytes = 512 << 10;
    }

    int accounts() {
        return Math.max(50, rate / REQUESTS_PER_ACCOUNT_SECOND);
    }

    /** One instrument and two accounts are left out of the generated load, for a drill's own orders. */
    Layout toLayout() {
        layout.instruments(INSTRUMENTS + 1).accounts(accounts() + 2);
        if (relayed) {
            layout.hosts(List.of(Relay.HOST));
        }
        return layout.tuning(new Tuning(
                layout.tuning().electionTimeoutMs(),
                logSegmentBytes,
                snapshotEveryBytes,
                streamSegmentBytes,
                ringBytes,
                trimMarginMs,
                streamBudgetBytes,
                reportRetentionBytes));
    }

    Tape toTape() {
        int spareSeconds = Math.max(20, Math.min(300, SPARE_REQUESTS / rate));
        return editTape.apply(Generator.generate(
                new Workload(mix, rate, seconds + spareSeconds, 2, INSTRUMENTS, accounts(), false, 1),
                resting,
                restingSeconds));
    }
}
