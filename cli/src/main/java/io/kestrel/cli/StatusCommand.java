package io.kestrel.cli;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show every node's role and every stream's positions, and what holds them up.")
final class StatusCommand implements Callable<Integer> {
    /** When to stop listening, counted from the process's start, so that the command ends within 2 s. */
    private static final long DEADLINE_MS = 1_500;

    /** However late it is, less than this would call healthy nodes unreachable. */
    private static final long LEAST_WAIT_MS = 400;

    @Mixin
    private ClusterOption target;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        try (Cluster cluster = target.open();
                Output out = new Output()) {
            ClusterStatus status = cluster.status(Duration.ofMillis(Math.max(
                    LEAST_WAIT_MS,
                    DEADLINE_MS - ManagementFactory.getRuntimeMXBean().getUptime())));
            out.text(json ? StatusJson.of(status) : StatusTable.of(status));
        }
        return 0;
    }
}
