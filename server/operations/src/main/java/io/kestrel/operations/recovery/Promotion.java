package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.database.Ledgers;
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
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.IoUtil;

/** Has the standby site serve after the other is lost. It turns the keeper's copy into a backup, and restores that. Run it again if it is interrupted. */
public final class Promotion {
    private final Cluster cluster;
    private final Sites sites;
    private final Sites.Move move;
    private final KeeperFolder keeper;
    private final Set<String> saidStopped;
    private final Consumer<String> report;

    /** {@code saidStopped} names silent nodes of that site that the operator knows to be stopped. */
    public Promotion(Cluster cluster, String site, Set<String> saidStopped, Consumer<String> report) {
        this.saidStopped = saidStopped;
        this.cluster = cluster;
        this.sites = cluster.config().sites();
        this.move = new Sites.Move(true, site);
        this.keeper = new KeeperFolder(sites.keeperAt(site));
        this.report = report;
    }

    /** {@code lostLogs} names the damaged parts of the keeper's logs and streams that the operator gives up. */
    public void run(Set<String> lostLogs) throws IOException {
        new SiteSteps(cluster).requireHostOf(keeper.keeper());
        boolean begun = sites.lastMove().equals(Optional.of(move));
        Path folder =
                keeper.keeper().dataDir().resolve("promotion-" + (sites.moves().size() + (begun ? 0 : 1)));
        if (!begun) {
            stopEverything();
        }
        if (keeper.hasCopy()) {
            cut(folder, begun, lostLogs);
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
        SiteSteps steps = new SiteSteps(cluster);
        Map<Boolean, List<NodeConfig>> isOwn = cluster.config().spanningSites().nodes().stream()
                .collect(Collectors.partitioningBy(node -> sites.of(node).equals(move.to())));
        for (ClusterStatus.NodeState node : steps.ask(requireNonNull(isOwn.get(false)))) {
            // A replica that this command cannot stop may yet be elected.
            if (node.leads() || (node.replica() != null && node.pid() == 0)) {
                throw new KestrelException("the old site is not stopped: " + node.name()
                        + (node.leads() ? " leads " : " runs in ") + node.group()
                        + ". Nothing was changed. Stop all its nodes, or use switchover");
            }
        }
        steps.requireStoppedElsewhere(requireNonNull(isOwn.get(true)), saidStopped);
        cluster.down();
    }

    /**
     * The file's edit decides the promotion. Before it, nothing is written that a keeper would miss, so the promotion can be abandoned.
     * After it, no keeper runs here, and no ledger until the copy is deleted.
     */
    private void cut(Path folder, boolean begun, Set<String> lostLogs) throws IOException {
        // The lock keeps out a supervisor that would start the keeper again.
        try (FileDisk locked = FileDisk.lock(keeper.keeper().dataDir());
                FinalCut cut = new FinalCut(keeper, lostLogs)) {
            if (begun) {
                Manifest written = Backup.open(folder).manifest();
                cut.settle(written.generation(), written.timeMs());
            } else {
                writeBackup(cut, folder);
                locked.syncFolder();
                DurableFiles.edit(cluster.file(), ClusterEdits.withMove(Files.readString(cluster.file()), move));
            }
            cut.record(
                    Keeper.ledgerAmong(
                            move.to().equals(sites.standby())
                                    ? sites.waiting()
                                    : cluster.config().nodes()),
                    cluster.config().id(),
                    startOf(Plan.read(folder.resolve("plan")).generation()),
                    report);
        }
    }

    private void writeBackup(FinalCut cut, Path folder) throws IOException {
        IoUtil.delete(folder.toFile(), true);
        PrivateFiles.folder(folder);
        ClusterConfig config = cluster.config();
        long highest = Math.max(cut.highestGeneration(), new GenerationRecord(cluster.file()).highest());
        long interim = sites.generationAfter(highest, move.to());
        long generation = sites.generationAfter(interim, move.to());
        if (generation > Generations.LAST) {
            throw new IllegalArgumentException("a cluster has at most " + Generations.LAST + " generations");
        }
        long timeMs = System.currentTimeMillis();
        cut.settle(interim, timeMs);
        List<Manifest.Part> parts = new ArrayList<>();
        for (String group : cut.groups()) {
            Path file = Backup.snapshotIn(folder, group);
            cut.writeSnapshot(group, file);
            DurableFiles.sync(file);
            parts.add(Backup.measure(folder, file));
        }
        Manifest manifest = new Manifest(config.id(), interim, timeMs, cut.groups(), List.of(), parts);
        Restorer.requireGroupsOf(new Backup(folder, manifest), config);
        RecordFile.write(folder.resolve(Backup.MANIFEST), Manifest.class, manifest);

        Position next = startOf(generation);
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
                        List.of(),
                        false,
                        false,
                        List.of(),
                        cut.cutoff(Ledgers.streams(config), generation).ranges(),
                        cut.closedMs(),
                        List.of(),
                        List.of(),
                        cut.latestMs())
                .write(folder.resolve("plan"));
        writeReport(cut, folder, next);
    }

    private static Position startOf(long generation) {
        return new Position(Generations.start(generation), 0);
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
