package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Creation;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.BusCall;
import io.kestrel.replication.folder.StoppedFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses a plan if the cluster has run since it was made, for then it neither names what is lost nor keeps what is revoked.
 * The bus shows that for any host, but not for orders that rest or changes that were never published. So each folder that the plan has
 * read shows whether it has run since. Any other folder is judged by this host's clock.
 */
record PlanAge(Cluster cluster, Plan plan) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** This machine's folders that the restore has yet to replace. Their nodes must be stopped. */
    private List<Plan.Folder> oldFolders() throws IOException {
        List<Plan.Folder> folders = new ArrayList<>();
        for (NodeProcess process : cluster.localProcesses()) {
            NodeConfig node = process.node();
            long stamped = FolderReader.reads(node) ? GenerationSearch.ofFolder(cluster, node) : 0;
            if (stamped != 0 && stamped < plan.generation()) {
                try (FileDisk disk = FileDisk.lock(node.dataDir())) {
                    folders.add(new Plan.Folder(node.name(), new StoppedFolder(disk).runs(), stamped));
                }
            }
        }
        return folders;
    }

    void requireCurrent() throws IOException {
        for (Plan.Folder folder : oldFolders()) {
            if (!plan.hasRead(folder.node())) {
                requireUnwritten(cluster.config().node(folder.node()));
            } else if (!plan.folders().contains(folder)) {
                throw stale(folder.node() + " has run");
            }
        }
        for (Plan.Tail seen : plan.busTails()) {
            long lastId = tailOf(seen.stream());
            if (lastId > seen.position().id()) {
                throw stale("the bus has been given " + seen.stream() + ", "
                        + Wiring.range(seen.position().id(), lastId));
            }
        }
    }

    private void requireUnwritten(NodeConfig node) throws IOException {
        for (Path file : Creation.contentsOf(node)) {
            Instant written = Files.getLastModifiedTime(file).toInstant();
            // A time that has yet to come is from a clock that was wrong, and no new plan would be later.
            if (Files.isRegularFile(file)
                    && written.toEpochMilli() > plan.timeMs()
                    && written.isBefore(Instant.now())) {
                throw stale(node.name() + " has run, at " + written + " by this machine's clock");
            }
        }
    }

    private long tailOf(String stream) {
        try {
            return cluster.bus()
                    .call(new BusCall.Describe(stream), TIMEOUT)
                    .tail()
                    .id();
        } catch (KestrelException e) {
            throw new KestrelException(
                    "the bus must say that nothing was published since the plan, so start it: " + e.getMessage(), e);
        }
    }

    private KestrelException stale(String evidence) {
        return new KestrelException("the plan is out of date: since it was made, " + evidence
                + ". Nothing was changed; stop the nodes on every host, and make a new plan.");
    }
}
