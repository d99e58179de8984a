package io.kestrel.cli;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show every node's role and every stream's positions, and what holds them up.")
final class StatusCommand implements Callable<Integer> {
    /** With the JVM's start, this keeps the command under 2 s. */
    private static final Duration TIMEOUT = Duration.ofMillis(800);

    @Mixin
    private ClusterOption target;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        try (Cluster cluster = target.open();
                Output out = new Output()) {
            ClusterStatus status = cluster.status(TIMEOUT);
            out.text(json ? StatusJson.of(status) : StatusTable.of(status));
        }
        return 0;
    }
}
