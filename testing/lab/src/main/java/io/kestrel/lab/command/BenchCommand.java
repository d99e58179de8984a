package io.kestrel.lab.command;

import io.kestrel.config.ClusterConfig;
import io.kestrel.lab.bench.Benchmark;
import io.kestrel.lab.bench.Fault;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.ScratchCluster;
import io.kestrel.lab.tape.Surge;
import io.kestrel.operations.process.HostResources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Load a fresh local cluster, kill its leaders, check every answer and print the waits.")
final class BenchCommand implements Callable<Integer> {
    private static final List<String> LEADERS_TO_KILL = List.of("matching-1", "oms-1", "bus-1");

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests a second. Default: 300000, or less on a small machine.")
    private @Nullable Integer rate;

    @Option(names = "--seconds", paramLabel = "N", description = "Measured seconds. Default: ${DEFAULT-VALUE}.")
    private int seconds = 60;

    @Option(
            names = "--warm-up",
            paramLabel = "N",
            description = "Seconds before those, checked but not measured. Default: ${DEFAULT-VALUE}.")
    private int warmUp = 10;

    @Option(
            names = "--resting",
            paramLabel = "N",
            description = "More orders, placed during the warm-up, that rest and do not trade. Default: none.")
    private int resting;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "The same as --accounts. Default: 40000, or fewer on a small machine.")
    private int connections = Benchmark.connectionsFor(HostResources.local());

    @Option(
            names = "--fault",
            split = ",",
            paramLabel = "FAULT",
            description =
                    "none, or kill|wipe|stop|freeze|slow:GROUP[/follower]@SECOND[+LENGTH], such as freeze:oms@20+0.5. "
                            + "Default: kill the matching, oms and bus leaders, a quarter of the run apart.")
    private @Nullable List<String> faults;

    @Option(
            names = "--surge",
            paramLabel = "RATE@SECOND+LENGTH",
            description = "Another rate for a while, such as 3000000@5+20 for an overload. Requests may then be shed.")
    private @Nullable String surge;

    @Option(names = "--threads", paramLabel = "N", description = "Sending threads. Default: by the rate and the cores.")
    private int threads;

    @Option(names = "--record", paramLabel = "OUT", description = "Keep the tape and the record in this folder.")
    private @Nullable Path recordFolder;

    @Option(
            names = "--nodes-by",
            paramLabel = "KESTREL",
            description = "Another build's kestrel command, from 0.4.0 on, which runs the nodes. Default: this one.")
    private @Nullable Path nodesBy;

    @Mixin
    private WorkloadOptions workload;

    @Mixin
    private ScratchOptions cluster;

    @Override
    public Integer call() throws IOException {
        if (seconds < 1 || warmUp < 0) {
            throw new IllegalArgumentException("--seconds must be at least 1, and --warm-up at least 0");
        }
        Figures figures;
        try (ScratchCluster scratch = cluster.create(connections, nodesBy)) {
            ClusterConfig config = scratch.cluster().config();
            int length = warmUp + seconds;
            int chosenRate = rate != null ? rate : Benchmark.rateFor(HostResources.local(), length);
            Benchmark benchmark = new Benchmark(
                    workload.toWorkload(chosenRate, length, warmUp / 2, config.instruments(), config.accounts())
                            .with(surge == null ? Surge.NONE : Surge.parse(surge, warmUp)),
                    warmUp,
                    resting,
                    faults(config));
            figures = benchmark.figures(benchmark
                    .prepare(scratch, System.out::println)
                    .threads(threads)
                    .saveIn(recordFolder)
                    .run());
        }
        System.out.println();
        figures.threads().forEach(System.out::println);
        figures.stages().forEach(System.out::println);
        figures.table().forEach(System.out::println);
        System.out.println(figures.line());
        return 0;
    }

    private List<Fault> faults(ClusterConfig config) {
        if (faults != null) {
            return faults.equals(List.of("none"))
                    ? List.of()
                    : faults.stream().map(Fault::parse).toList();
        }
        Duration gap = Duration.ofSeconds(seconds).dividedBy(LEADERS_TO_KILL.size() + 1L);
        return LEADERS_TO_KILL.stream()
                .filter(group -> !config.members(group).isEmpty())
                .map(group -> Fault.killLeader(group, gap.multipliedBy(LEADERS_TO_KILL.indexOf(group) + 1L)))
                .toList();
    }
}
