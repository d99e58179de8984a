package io.kestrel.lab.bench;

import static java.util.Objects.requireNonNull;

import io.kestrel.lab.check.CheckedRecord;
import io.kestrel.lab.check.Disruption;
import io.kestrel.lab.check.Stage;
import io.kestrel.lab.check.SurgeCost;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.csv.CsvColumn;
import io.kestrel.lab.tape.Surge;
import io.kestrel.lab.tape.Workload;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.process.HostResources;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What a benchmark measured, as a table for people and as one line for scripts. */
public final class Figures {
    private static final Map<Stage, String> STAGE_NAMES =
            Map.of(Stage.ANSWER, "answered", Stage.BUS, "result on the bus", Stage.TRADE, "trade emitted");

    private final Benchmark benchmark;
    private final Trial.Findings findings;
    private final Map<Stage, Waits> waits = new EnumMap<>(Stage.class);
    private final List<Disruption> disruptions = new ArrayList<>();
    private final Map<String, Double> cores;
    private final Optional<SurgeCost> surge;
    private final long silenceUs;
    private final long fromUs;
    private final long untilUs;

    Figures(Benchmark benchmark, Trial.Findings findings, long fromUs, long untilUs) {
        this.benchmark = benchmark;
        this.findings = findings;
        this.fromUs = fromUs;
        this.untilUs = untilUs;
        for (Stage stage : Stage.values()) {
            waits.put(stage, Waits.of(findings.record(), stage, fromUs, untilUs));
        }
        List<TrialScene.Mark> faults = findings.faults();
        long normalUs = faults.isEmpty()
                ? 0
                : Disruption.normalUs(findings.record(), faults.get(0).tapeUs());
        for (TrialScene.Mark fault : faults) {
            // Faults less than a second apart are one event.
            long nextUs = faults.stream()
                    .mapToLong(TrialScene.Mark::tapeUs)
                    .filter(us -> us > fault.tapeUs() + 1_000_000)
                    .min()
                    .orElse(Long.MAX_VALUE);
            disruptions.add(Disruption.of(findings.record(), fault.tapeUs(), nextUs, untilUs, normalUs));
        }
        silenceUs = Disruption.silenceUs(findings.record(), fromUs, Long.MAX_VALUE);
        surge = Optional.of(benchmark.workload().surge())
                .filter(any -> !any.equals(Surge.NONE))
                .map(findings.record()::costOf);
        cores = findings.cpu().cores(fromUs, untilUs);
    }

    /** Where the waits went, as tables; or nothing, on a cluster whose leaders' times cannot be joined. */
    public List<String> stages() {
        return findings.stages()
                .map(stages -> stages.table(findings.record(), findings.played().samples(), fromUs, untilUs))
                .orElse(List.of());
    }

    /** Where the processor time went, as a table. */
    public List<String> threads() {
        return findings.threads().table();
    }

    public List<String> table() {
        Workload workload = benchmark.workload();
        CheckedRecord record = findings.record();
        List<String> lines = new ArrayList<>();
        lines.add(format(
                "%s%s: %,d requests/s for %d s after %d s of warm-up, %,d connections, %,d instruments, fsync on",
                CsvColumn.spell(workload.mix()),
                workload.hot() ? ", 90% on one instrument" : "",
                workload.rate(),
                seconds(),
                benchmark.warmUpSeconds(),
                workload.accounts(),
                workload.instruments()));
        if (benchmark.resting() > 0) {
            lines.add(format("%,d more orders were placed in the warm-up to rest", benchmark.resting()));
        }
        lines.add(format(
                "All right: %,d requests, %,d results, %,d trades",
                record.count(Stage.ANSWER), record.count(Stage.BUS), record.count(Stage.TRADE)));
        lines.add(format("%-32s%10s%10s%10s%10s", "Wait from when due, ms", "p50", "p99", "p99.9", "worst"));
        waits.forEach((stage, wait) -> lines.add(row(requireNonNull(STAGE_NAMES.get(stage)), wait)));
        lines.add(row("of which, the generator's lag", findings.played().lag()));
        if (!disruptions.isEmpty()) {
            lines.add(format(
                    "%-32s%13s%13s%13s%14s", "Fault, ms", "bus silence", "worst trade", "worst wait", "normal after"));
        }
        for (int i = 0; i < disruptions.size(); i++) {
            Disruption cost = disruptions.get(i);
            lines.add(format(
                    "  %-30s%13.1f%13.1f%13.1f%14s",
                    findings.faults().get(i).what(),
                    cost.busSilenceUs() / 1e3,
                    cost.worstTradeUs() / 1e3,
                    cost.worstWaitUs() / 1e3,
                    cost.normalAfterUs() == Disruption.NEVER ? "never" : cost.normalAfterUs() / 1_000));
        }
        surge.ifPresent(cost -> lines.add(format(
                "Surge of %,d/s for %d s: the worst cancel took %.0f ms, and %.0f ms after the first %d s; then %,d/s were served"
                        + " and %,d/s refused; normal %.0f ms after it",
                workload.surge().rate(),
                workload.surge().seconds(),
                cost.worstCancelUs() / 1e3,
                cost.laterCancelUs() / 1e3,
                SurgeCost.ONSET_SECONDS,
                cost.servedPerSecond(),
                cost.refusedPerSecond(),
                cost.normalAfterUs() / 1e3)));
        lines.add("Busy cores of " + HostResources.local().cores() + ": "
                + cores.entrySet().stream()
                        .map(kind -> format("%s %.1f", kind.getKey(), kind.getValue()))
                        .collect(Collectors.joining(", ")));
        return lines;
    }

    /** {@code name=value} pairs. Names keep their meaning from version to version. */
    public String line() {
        double generator = cores.getOrDefault(CpuMeter.GENERATOR, 0.0);
        List<String> pairs = new ArrayList<>();
        pairs.add(format(
                "rate=%d seconds=%d connections=%d",
                benchmark.workload().rate(), seconds(), benchmark.workload().accounts()));
        waits.forEach((stage, wait) -> pairs.add(wait.figures(CsvColumn.spell(stage))));
        pairs.add("lag_p99_us=" + findings.played().lag().p99Us());
        pairs.add("bus_silence_us=" + silenceUs);
        for (int i = 0; i < disruptions.size(); i++) {
            Disruption cost = disruptions.get(i);
            pairs.add(format(
                    "fault%1$d_silence_us=%2$d fault%1$d_worst_us=%3$d fault%1$d_normal_us=%4$d fault%1$d_trade_us=%5$d",
                    i + 1, cost.busSilenceUs(), cost.worstWaitUs(), cost.normalAfterUs(), cost.worstTradeUs()));
        }
        surge.ifPresent(cost -> pairs.add(format(
                "surge_cancel_us=%d surge_later_cancel_us=%d surge_served=%d surge_refused=%d surge_normal_us=%d",
                cost.worstCancelUs(),
                cost.laterCancelUs(),
                cost.servedPerSecond(),
                cost.refusedPerSecond(),
                cost.normalAfterUs())));
        pairs.add("new_terms=" + (terms(findings.after()) - terms(findings.before())));
        pairs.add("disconnects=" + findings.played().progress().disconnects());
        pairs.add("trimmed="
                + findings.after().streams().stream()
                        .filter(stream -> Streams.kind(stream.name()).equals("results"))
                        .mapToLong(ClusterStatus.StreamState::trimmedId)
                        .sum());
        pairs.add(format(
                "cluster_cores=%.1f generator_cores=%.1f",
                cores.values().stream().mapToDouble(Double::doubleValue).sum() - generator, generator));
        return String.join(" ", pairs);
    }

    private int seconds() {
        return benchmark.workload().seconds() - benchmark.warmUpSeconds();
    }

    private static long terms(ClusterStatus status) {
        return status.nodes().stream()
                .filter(ClusterStatus.NodeState::leads)
                .mapToLong(ClusterStatus.NodeState::term)
                .sum();
    }

    private static String row(String name, Waits wait) {
        return format(
                "  %-30s%10.2f%10.2f%10.2f%10.2f",
                name, wait.p50Us() / 1e3, wait.p99Us() / 1e3, wait.p999Us() / 1e3, wait.maxUs() / 1e3);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
