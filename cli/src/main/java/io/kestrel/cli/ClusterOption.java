package io.kestrel.cli;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names the cluster that a command acts on. */
final class ClusterOption {
    @Option(names = "--dir", paramLabel = "D", description = "A local cluster's folder.")
    private @Nullable Path dir;

    @Option(names = "--config", paramLabel = "FILE", description = "A cluster's file, instead of --dir.")
    private @Nullable Path config;

    Path file() {
        if (dir != null && config == null) {
            return Cluster.fileIn(dir);
        }
        if (config != null && dir == null) {
            return config;
        }
        throw new IllegalArgumentException("give either --dir or --config");
    }

    Cluster open() throws IOException {
        return Cluster.open(file());
    }
}
