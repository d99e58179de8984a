package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.site.SiteSteps;
import io.kestrel.operations.standby.FinalCut;
import io.kestrel.operations.standby.Keeper;
import io.kestrel.operations.standby.KeeperFolder;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/** Has the standby site serve after the other is lost. It turns the keeper's copy into a backup, and restores that. Run it again if it is interrupted. */
public final class Promotion {
    private final Cluster cluster;
    private final Sites sites;
    private final Sites.Move move;
    private final KeeperFolder keeper;
    private final Consumer<String> report;

    public Promotion(Cluster cluster, String site, Consumer<String> report) {
        this.cluster = cluster;
        this.sites = cluster.config().sites();
        this.move = new Sites.Move(true, site);
        this.keeper = new KeeperFolder(sites.keeperAt(site));
        this.report = report;
    }

    public void run() throws IOException {
        new SiteSteps(cluster).requireHostOf(keeper.keeper());
        boolean begun = sites.lastMove().equals(Optional.of(move));
        Path folder =
                keeper.keeper().dataDir().resolve("promotion-" + (sites.moves().size() + (begun ? 0 : 1)));
        if (!begun) {
            stopEverything();
            writeBackup(folder);
            DurableFiles.edit(cluster.file(), ClusterEdits.withMove(Files.readString(cluster.file()), move));
        }
        Files.readAllLines(folder.resolve("report.txt")).forEach(report);
        if (keeper.hasCopy()) {
            try (Cluster moved = cluster.reopenForRecovery()) {
                new Restorer(Backup.open(folder), Plan.read(folder.resolve("plan")), line -> {}).apply(moved);
            }
            keeper.deleteCopies();
        }
        try (Cluster restored = cluster.reopen()) {
            open(restored, folder);
        }
    }

    /** A switchover to this site may be under way, so its own nodes stop too. */
    private void stopEverything() throws IOException {
        if (!keeper.hasCopy()) {
            throw new KestrelException(
                    move.to().equals(sites.serving())
                            ? move.to() + " is the site that serves"
                            : keeper.keeper().name()
                                    + " has no whole copy of the cluster, so its site cannot be promoted");
        }
        try (Cluster both = cluster.spanningSites()) {
            for (ClusterStatus.NodeState node : both.status().nodes()) {
                if (node.leads() && !sites.of(node.config()).equals(move.to())) {
                    throw new KestrelException("the old site is not stopped: " + node.name() + " leads " + node.group()
                            + ". Nothing was changed. Stop all its nodes, or use switchover");
                }
            }
        }
        new SiteSteps(cluster)
                .requireStoppedElsewhere(cluster.config().spanningSites().nodes().stream()
                        .filter(node -> sites.of(node).equals(move.to()))
                        .toList());
        cluster.down();
    }

    private void writeBackup(Path folder) throws IOException {
        IoUtil.delete(folder.toFile(), true);
        PrivateFiles.folder(folder);
        ClusterConfig config = cluster.config();
        // The lock keeps out a supervisor that would start the keeper again.
        try (FileDisk locked = FileDisk.lock(keeper.keeper().dataDir());
                FinalCut cut = new FinalCut(keeper, report)) {
            long highest = Math.max(cut.highestGeneration(), new GenerationRecord(cluster.file()).highest());
            long interim = sites.generationAfter(highest, move.to());
            long generation = sites.generationAfter(interim, move.to());
            if (generation > Generations.LAST) {
                throw new IllegalArgumentException("a cluster has at most " + Generations.LAST + " generations");
            }
            cut.settle(interim);
            List<Manifest.Part> parts = new ArrayList<>();
            for (String group : cut.groups()) {
                Path file = Backup.snapshotIn(folder, group);
                cut.writeSnapshot(group, file);
                DurableFiles.sync(file);
                parts.add(Backup.measure(folder, file));
            }
            long timeMs = System.currentTimeMillis();
            Manifest manifest = new Manifest(config.id(), interim, timeMs, cut.groups(), List.of(), parts);
            Restorer.requireGroupsOf(new Backup(folder, manifest), config);
            RecordFile.write(folder.resolve(Backup.MANIFEST), Manifest.class, manifest);

            Position next = new Position(Generations.start(generation), 0);
            cut.record(
                    Keeper.ledgerAmong(move.to().equals(sites.standby()) ? sites.waiting() : config.nodes()),
                    config.id(),
                    next,
                    report);
            List<Plan.Tail> tails = config.publishedStreams().stream()
                    .map(stream -> new Plan.Tail(stream, next))
                    .toList();
            new Plan(
                            config.id(),
                            timeMs,
                            generation,
                            true,
                            tails,
                            cut.revoked(),
                            timeMs,
                            List.of(),
                            List.of(),
                            List.of())
                    .write(folder.resolve("plan"));
            writeReport(cut, folder, next);
            locked.syncFolder();
        }
    }

    private static void writeReport(FinalCut cut, Path folder, Position next) throws IOException {
        for (String stream : cut.exported()) {
            try (CsvFile file = new CsvFile(folder, stream)) {
                cut.export(stream, file::add);
            }
        }
        DurableFiles.write(
                folder.resolve("report.txt"),
                String.join("\n", cut.describe())
                        + "\nCANNOT BE KNOWN: whatever else the old site did after that. It is lost, even if it was confirmed or published"
                        + "\nIDs go on from " + (next.id() + 1) + ". " + folder
                        + " has this report, the cancelled orders, and the messages that a consumer may not have read\n");
    }

    private void open(Cluster restored, Path folder) throws IOException {
        SiteSteps steps = new SiteSteps(restored);
        steps.requireRunningElsewhere(
                restored.config().nodes().stream().filter(NodeConfig::isReplica).toList(),
                "Copy the cluster's file and " + folder + " to each host of " + move.to()
                        + ". On those with replicas, run 'kestrel restore --from FOLDER --plan FOLDER/plan'. Start all its nodes");
        steps.startServingSite();
        new BusRepair(restored, report).run();
        steps.retireOtherLedgers();
    }
}
