package io.kestrel.cli.cluster;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.venue.TimeSetter;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "set-time", description = "Have the venue take its hosts' clocks as the date. Check them first.")
public final class SetTimeCommand extends ClusterCommand {
    @Override
    public void run(Cluster cluster) throws IOException {
        new TimeSetter(cluster, System.out::println).run();
    }
}
