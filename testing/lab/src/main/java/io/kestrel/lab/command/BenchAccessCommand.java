package io.kestrel.lab.command;

import io.kestrel.lab.access.AccessBenchmark;
import io.kestrel.lab.bench.ScratchCluster;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-access",
        description = "Time the binary, WebSocket, FIX and HTTP interfaces on a fresh local cluster.")
final class BenchAccessCommand implements Callable<Integer> {
    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "N",
            description = "Orders a second, a run for each. Default: 20000,200.")
    private List<Integer> rates = List.of(20_000, 200);

    @Option(
            names = "--interfaces",
            split = ",",
            paramLabel = "NAME",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<AccessBenchmark.Interface> interfaces = List.of(AccessBenchmark.Interface.values());

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Measured seconds of each run. Default: ${DEFAULT-VALUE}.")
    private int seconds = 10;

    @Option(names = "--warm-up", paramLabel = "N", description = "Seconds before those. Default: ${DEFAULT-VALUE}.")
    private int warmUp = 5;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description =
                    "All to one gateway. HTTP has at least one for each 20 orders a second. Default: ${DEFAULT-VALUE}.")
    private int connections = 8;

    @Option(
            names = "--trades",
            paramLabel = "N",
            description = "Last, time a consumer that reads so many over HTTP. Default: ${DEFAULT-VALUE}.")
    private int trades = 1_000_000;

    @Mixin
    private ScratchOptions cluster;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds < 1
                || warmUp < 0
                || trades < 0
                || connections < 1
                || rates.stream().anyMatch(rate -> rate < 1)) {
            throw new IllegalArgumentException(
                    "--rates, --seconds and --connections must be at least 1, and --warm-up and --trades at least 0");
        }
        int accounts = rates.stream()
                .flatMap(rate -> interfaces.stream().map(way -> AccessBenchmark.connectionsFor(way, rate, connections)))
                .reduce(AccessBenchmark.READING_ACCOUNTS, Integer::sum);
        try (ScratchCluster scratch = cluster.create(accounts)) {
            scratch.cluster().up();
            AccessBenchmark benchmark = new AccessBenchmark(scratch.cluster(), connections);
            System.out.println("interface  orders/s   p50 ms   p99 ms  worst ms   (from due to accepted)");
            for (int rate : rates) {
                for (AccessBenchmark.Interface way : interfaces) {
                    Histogram waits = benchmark.run(way, rate, warmUp, seconds);
                    System.out.printf(
                            Locale.ROOT,
                            "%-9s %9d %8.2f %8.2f %9.2f%n",
                            way.name().toLowerCase(Locale.ROOT),
                            rate,
                            waits.getValueAtPercentile(50) / 1e3,
                            waits.getValueAtPercentile(99) / 1e3,
                            waits.getMaxValue() / 1e3);
                }
            }
            if (trades > 0) {
                System.out.printf(
                        Locale.ROOT, "a consumer over http read %.0f trades/s%n", benchmark.readTrades(trades));
            }
        }
        return 0;
    }
}
