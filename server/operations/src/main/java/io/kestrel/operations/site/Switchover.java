package io.kestrel.operations.site;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Waiting;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.setup.Setup;
import io.kestrel.operations.standby.Keeper;
import io.kestrel.operations.standby.KeeperFolder;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Moves a trading venue to its standby site, by changing each group's members. The keeper there follows until the groups have moved,
 * so a disaster halfway still finds a cut. Run it again if it is interrupted.
 */
public final class Switchover {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration CATCH_UP = Duration.ofMinutes(30);

    @FunctionalInterface
    private interface Step {
        void take(GroupMove move) throws IOException;
    }

    private final Cluster cluster;
    private final Sites sites;
    private final Set<String> saidStopped;
    private final Consumer<String> progress;

    /** {@code saidStopped} names silent nodes that the operator knows to be stopped. */
    public Switchover(Cluster cluster, Set<String> saidStopped, Consumer<String> progress) {
        this.saidStopped = saidStopped;
        this.cluster = cluster;
        this.sites = cluster.config().sites();
        this.progress = progress;
    }

    public void to(String site) throws IOException {
        new SiteSteps(cluster).requireHostOf(sites.keeperAt(site));
        Sites.Move move = new Sites.Move(false, site);
        if (site.equals(sites.standby())) {
            closeTheRecord();
            DurableFiles.edit(cluster.file(), ClusterEdits.withMove(Files.readString(cluster.file()), move));
        } else if (!sites.lastMove().equals(Optional.of(move))) {
            throw new IllegalArgumentException(site + " is the site that serves");
        }
        try (Cluster moved = cluster.reopen()) {
            new Switchover(moved, saidStopped, progress).finish();
        }
    }

    /** Once the ledgers have stopped, nothing is trimmed that the standby's ledger lacks. They start again with a {@link FarLedgerWatch}. */
    private void closeTheRecord() throws IOException {
        new SiteSteps(cluster).requireMoveFinished();
        Optional<String> lack = StandbyStatus.of(cluster).lack();
        if (lack.isPresent()) {
            throw new KestrelException("nothing was changed, because " + lack.get());
        }
        if (!Await.until(Duration.ofSeconds(10), () -> StandbyStatus.of(cluster).isCurrent())
                || !StandbyStatus.of(cluster).alarms().isEmpty()) {
            throw new KestrelException(
                    "nothing was changed, because " + StandbyStatus.of(cluster).summary());
        }
        requireCurrentGeneration();
        for (NodeConfig node : sites.waiting()) {
            if (cluster.isLocal(node)) {
                Ports.requireFree(node);
            }
        }
        // One that was started before the move would join with a folder that its next start sets aside.
        new SiteSteps(cluster).requireStoppedElsewhere(sites.waiting(), saidStopped);
        // The last switchover may have left their cursors, which would pass for this one's handover.
        new SiteSteps(cluster).retireOtherLedgers();
        stop(Ledgers.all(cluster.config()));
        awaitRecord(sites.keeperAt(sites.standby()), "Only the ledgers were stopped; start them, or run this again");
    }

    /** A keeper follows a restore whatever its file says, but new members could not join with that file. */
    private void requireCurrentGeneration() {
        int generation = Generations.of(cluster.venue().groups().get(0).venue().lastReportId());
        if (generation > cluster.config().generation()) {
            throw new KestrelException("nothing was changed, because the venue has been restored into generation "
                    + generation + ", which " + cluster.file()
                    + " lacks. Copy the cluster's file here from the site that serves");
        }
    }

    /** Waits until a keeper's ledger has all that has been written so far. */
    private void awaitRecord(NodeConfig keeper, String advice) throws IOException {
        for (int group = 1; group <= cluster.config().groups("oms"); group++) {
            for (String stream : List.of(Streams.trades(group), Streams.changes(group), Streams.requests(group))) {
                long lastId = lastIdOf(stream);
                if (!Await.until(PATIENCE, () -> recordedId(keeper, stream) >= lastId)) {
                    throw new KestrelException(
                            keeper.name() + "'s ledger does not reach ID " + lastId + " of " + stream + ". " + advice);
                }
            }
        }
    }

    private long lastIdOf(String stream) throws IOException {
        NodeStatus leader = requireNonNull(new Maintenance(cluster, progress)
                .leaderOf("oms-" + Streams.source(stream))
                .replica());
        return Positions.of(leader).output(stream).last().id();
    }

    private long recordedId(NodeConfig keeper, String stream) throws IOException {
        NodeStatus said = new SiteSteps(cluster).ask(List.of(keeper)).get(0).replica();
        return said == null ? -1 : Positions.of(said).received(stream).id();
    }

    /** The file already names the new site. */
    private void finish() throws IOException {
        KeeperFolder keeper = new KeeperFolder(sites.keeperAt(sites.serving()));
        List<NodeConfig> nodes = cluster.config().nodes();
        RecordHandover handover = new RecordHandover(cluster);
        if (keeper.isInUse()) {
            startTheRecordsKeepers(keeper);
        } else if ((handover.isNoted() || handover.wasFilled())
                && !cluster.process(Keeper.ledgerAmong(sites.waiting()).name()).isRunning()) {
            // After a reboot the replicas wait for its word.
            StandbyStatus.launchKeeper(cluster);
        }
        start(nodes.stream().filter(node -> node.isReplica() || isGateway(node)).toList());
        if (keeper.hasCopy()) {
            startHere(sites.waiting().stream().filter(NodeConfig::isReplica).toList());
        }
        moveGroups();
        if (handover.isPending(cluster.bus()) && !handover.isFilled()) {
            // The keeper's host may have lost its disk since the move began. Each keeper writes to its site's first
            // ledger.
            NodeProcess.stop(List.of(cluster.process(handover.firstLedger().name())));
            stop(List.of(sites.keeperAt(sites.standby())));
            keeper.recall();
            startTheRecordsKeepers(keeper);
            long changeId = lastIdOf(Streams.changes(1));
            awaitRecord(
                    keeper.keeper(),
                    "It may be copying from the ledgers of " + sites.standby()
                            + ". See that they run, and run this again");
            handover.onFilled(changeId);
        }
        Setup.registerAllConsumers(cluster);
        stop(List.of(keeper.keeper()));
        // The lock keeps out a supervisor that would start the keeper again.
        try (FileDisk locked = FileDisk.lock(keeper.keeper().dataDir())) {
            keeper.deleteCopies();
            locked.syncFolder();
        }
        start(nodes);
        cluster.awaitWarm();
        awaitReady(NodeConfig.LEDGER);
        stop(sites.waiting());
        new SiteSteps(cluster).retireOtherLedgers();
        handover.note();
        StandbyStatus.startKeeper(cluster);
        progress.accept(
                sites.serving() + " serves, and " + StandbyStatus.of(cluster).summary());
    }

    /** Without the old site's ledgers nothing is trimmed, and a long move would fill the streams' budgets. */
    private void startTheRecordsKeepers(KeeperFolder folder) throws IOException {
        NodeProcess keeper = cluster.process(folder.keeper().name());
        keeper.start();
        Await.until(PATIENCE, () -> {
            if (!keeper.isRunning()) {
                throw keeper.exited();
            }
            return Ports.isListening(keeper.node());
        });
        startHere(sites.waiting().stream()
                .filter(node -> node.group().equals(NodeConfig.LEDGER))
                .toList());
    }

    /**
     * A new member finds the other groups only through their new members, so every group gets some before any crosses. They then cross
     * together, and the traders at once after them, since an account can send only so much in each round trip to its group.
     */
    private void moveGroups() throws IOException {
        cluster.awaitWarm();
        try (Cluster both = cluster.spanningSites()) {
            inEveryGroup(both, GroupMove::prepare);
            awaitReady(NodeConfig.GATEWAY);
            inEveryGroup(both, GroupMove::cross);
            stop(sites.waiting().stream().filter(Switchover::isGateway).toList());
            inEveryGroup(both, GroupMove::finish);
        }
    }

    /** In all at once. The first failure ends it. */
    private void inEveryGroup(Cluster both, Step step) throws IOException {
        List<String> groups = cluster.config().replicatedGroups();
        ExecutorService threads = Executors.newCachedThreadPool();
        CompletionService<String> ended = new ExecutorCompletionService<>(threads);
        try {
            for (String group : groups) {
                var unused = ended.submit(() -> {
                    step.take(new GroupMove(both, group, cluster.config().members(group), progress));
                    return group;
                });
            }
            for (int i = 0; i < groups.size(); i++) {
                Waiting.forResult(ended.take());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the switchover was interrupted; run it again");
        } finally {
            threads.shutdownNow();
        }
    }

    private static boolean isGateway(NodeConfig node) {
        return node.group().equals(NodeConfig.GATEWAY);
    }

    private void awaitReady(String group) throws IOException {
        for (Member member : cluster.config().members(group)) {
            new Maintenance(cluster, progress).awaitReady(member.name(), CATCH_UP);
        }
    }

    private void startHere(List<NodeConfig> nodes) throws IOException {
        for (NodeConfig node : nodes) {
            if (cluster.isLocal(node)) {
                cluster.process(node.name()).start();
            }
        }
    }

    private void start(List<NodeConfig> nodes) throws IOException {
        startHere(nodes);
        new SiteSteps(cluster)
                .requireRunningElsewhere(
                        nodes, "Copy the cluster's file to every host of both sites, start those nodes");
    }

    private void stop(List<NodeConfig> nodes) throws IOException {
        NodeProcess.stop(
                nodes.stream().map(node -> cluster.process(node.name())).toList());
        new SiteSteps(cluster).requireStoppedElsewhere(nodes, saidStopped);
    }
}
