package io.kestrel.cli;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that acts on an existing cluster, and succeeds unless it throws. */
abstract class ClusterCommand implements Callable<Integer> {
    @Mixin
    private ClusterOption target;

    abstract void run(Cluster cluster) throws IOException;

    @Override
    public final Integer call() throws IOException {
        try (Cluster cluster = target.open()) {
            run(cluster);
        }
        return 0;
    }
}
