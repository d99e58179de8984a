package io.kestrel.operations.site;

import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.recovery.SiteFolders;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * Why a replica may start without asking whether the other site has been promoted. One that has no note must ask, since a new or emptied
 * folder knows nothing of that site. The note is in the data folder, which a move sets aside.
 */
public record StandbyNote(NodeConfig replica) {
    private static final String ALONE = "the other site has had no keeper since this one was promoted\n";
    private static final String EXCUSED = "an operator allows one start without asking\n";

    /** Takes an operator's word that the standby has not been promoted, for those of the nodes that have yet to serve. */
    public static void excuse(Cluster cluster, List<NodeProcess> nodes) throws IOException {
        var status = cluster.status();
        for (NodeProcess process : nodes) {
            var note = new StandbyNote(process.node());
            boolean serves = status.nodes().stream()
                    .anyMatch(node -> node.config().equals(process.node()) && node.replica() != null);
            if (note.mustAsk(cluster.config().sites()) && !serves) {
                new SiteFolders(cluster).prepare(process.node());
                note.excuseOneStart();
            }
        }
    }

    public boolean mustAsk(Sites sites) throws IOException {
        return sites.hasStandby()
                && replica.isReplica()
                && !List.of(ALONE, EXCUSED).contains(text());
    }

    public void excuseOneStart() throws IOException {
        PrivateFiles.folder(replica.dataDir());
        DurableFiles.write(file(), EXCUSED);
    }

    /** The site that a promotion has given up has no copy until its keeper has run. */
    public void onPromotion() throws IOException {
        DurableFiles.write(file(), ALONE);
    }

    public void useUpExcuse() throws IOException {
        if (text().equals(EXCUSED)) {
            remove();
        }
    }

    public void remove() throws IOException {
        if (Files.deleteIfExists(file())) {
            DurableFiles.sync(replica.dataDir());
        }
    }

    private String text() throws IOException {
        try {
            return Files.readString(file());
        } catch (NoSuchFileException none) {
            return "";
        }
    }

    private Path file() {
        return replica.dataDir().resolve("standby");
    }
}
