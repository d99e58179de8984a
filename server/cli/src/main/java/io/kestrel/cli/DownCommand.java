package io.kestrel.cli;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "down", description = "Stop every node on this machine and keep the data.")
final class DownCommand extends ClusterCommand {
    @Override
    void run(Cluster cluster) throws IOException {
        cluster.down();
    }
}
