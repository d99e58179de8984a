package io.kestrel.cli.cluster;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Start one stopped node in the background, without waiting for a quorum.")
public final class StartCommand extends ClusterCommand {
    @Parameters(paramLabel = "NODE")
    private String name;

    @Mixin
    private StandbyOption standby;

    @Override
    public void run(Cluster cluster) throws IOException {
        NodeProcess process = cluster.process(name);
        standby.applyTo(cluster, List.of(process));
        String state = process.isRunning() ? " is already running as pid " : " started as pid ";
        System.out.println(name + state + process.start() + ", logging to " + process.log());
    }
}
