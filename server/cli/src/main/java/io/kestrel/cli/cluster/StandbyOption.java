package io.kestrel.cli.cluster;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.site.StandbyNote;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Option;

/** The operator's word in place of the keeper's, for the commands that start replicas. */
final class StandbyOption {
    @Option(
            names = "--standby-is-not-promoted",
            description = "Confirms what a silent standby site cannot, so that replicas start without its answer.")
    private boolean given;

    void applyTo(Cluster cluster, List<NodeProcess> nodes) throws IOException {
        if (given) {
            StandbyNote.excuse(cluster, nodes);
        }
    }
}
