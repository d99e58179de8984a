package io.kestrel.operations.site;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A replica's memory that the other site has had a keeper, and so may have been promoted while the replica was down. It is in the data
 * folder, which a move sets aside: the site that the venue has left cannot be promoted until its keeper has run.
 */
public record StandbyNote(NodeConfig replica) {
    private static final String ASK = "ask before serving\n";
    private static final String EXCUSED = "an operator allows one start without asking\n";

    /** Takes an operator's word that the standby has not been promoted, for those of the nodes that have yet to serve. */
    public static void excuse(Cluster cluster, List<NodeProcess> nodes) throws IOException {
        var status = cluster.status();
        for (NodeProcess process : nodes) {
            var note = new StandbyNote(process.node());
            boolean serves = status.nodes().stream()
                    .anyMatch(node -> node.config().equals(process.node()) && node.replica() != null);
            if (note.exists() && !serves) {
                note.excuseOneStart();
            }
        }
    }

    public boolean exists() {
        return !Files.notExists(file());
    }

    public boolean mustAsk() throws IOException {
        return exists() && !Files.readString(file()).equals(EXCUSED);
    }

    /** This also uses up an excuse. */
    public void write() throws IOException {
        if (!mustAsk()) {
            PrivateFiles.folder(replica.dataDir());
            DurableFiles.write(file(), ASK);
        }
    }

    public void excuseOneStart() throws IOException {
        DurableFiles.write(file(), EXCUSED);
    }

    private Path file() {
        return replica.dataDir().resolve("standby");
    }
}
