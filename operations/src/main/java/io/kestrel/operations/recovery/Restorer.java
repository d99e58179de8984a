package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.Backfill;
import io.kestrel.node.Node;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Creation;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.NodeProcess;
import io.kestrel.platform.Disk;
import io.kestrel.platform.real.FileDisk;
import io.kestrel.platform.real.SharedScratchpad;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Settings;
import io.kestrel.replication.Transplant;
import io.kestrel.stream.Positions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Carries out a plan for the nodes on this machine. It deletes nothing, and may be run again if it is interrupted. */
public final class Restorer {
    private static final String SET_ASIDE = "before-generation-";

    private final Backup backup;
    private final Plan plan;
    private final Consumer<String> report;

    public Restorer(Backup backup, Plan plan, Consumer<String> report) {
        this.backup = backup;
        this.plan = plan;
        this.report = report;
    }

    public void apply(Cluster old) throws IOException {
        requireSameGroups(old.config(), backup);
        if (!plan.cluster().equals(old.config().id())
                || plan.backupTimeMs() != backup.manifest().timeMs()) {
            throw new IllegalArgumentException("the plan is for another backup");
        }
        if (plan.generation() < old.config().generation()) {
            throw new IllegalArgumentException("the plan is for generation " + plan.generation()
                    + ", and the cluster is in " + old.config().generation());
        }
        List<NodeConfig> nodes = stoppedNodes(old);
        // The file comes first: from here on, no node on this machine starts on a folder of the old generation.
        DurableFiles.write(old.file(), ClusterEdits.withGeneration(Files.readString(old.file()), plan.generation()));
        ClusterConfig config = ClusterFile.read(old.file());
        for (NodeConfig node : nodes) {
            if (node.isReplica()) {
                restoreReplica(config, node);
            } else if (node.group().equals(NodeConfig.LEDGER)) {
                restoreLedger(node);
            }
        }
        if (plan.busLost()) {
            export(old.file().resolveSibling(SET_ASIDE + plan.generation()));
        }
    }

    static void requireSameGroups(ClusterConfig config, Backup backup) {
        backup.requireOf(config);
        List<String> groups = new Wiring(config).groups();
        if (!groups.equals(backup.manifest().groups())) {
            throw new IllegalArgumentException("the backup has the groups "
                    + backup.manifest().groups() + ", but the cluster's file has " + groups);
        }
    }

    /** Like a formatted node, a restored one votes at once, which is safe only in a group that has yet to run. */
    private List<NodeConfig> stoppedNodes(Cluster cluster) throws IOException {
        ClusterStatus status = cluster.status();
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeProcess process : cluster.localProcesses()) {
            NodeConfig node = process.node();
            if (plan.busLost() || !Planner.outlivesRestore(node)) {
                if (process.isRunning()) {
                    throw new KestrelException("a restore needs " + node.name() + " stopped");
                }
                if (status.leader(node.group()).isPresent()) {
                    throw new KestrelException(node.group()
                            + " is already running. If it has been restored, set generation = " + plan.generation()
                            + " in " + cluster.file() + " and start " + node.name() + " on an empty folder");
                }
                nodes.add(node);
            }
        }
        return nodes;
    }

    private void restoreReplica(ClusterConfig config, NodeConfig node) throws IOException {
        Settings settings = Node.settings(config, node.name());
        boolean bus = Planner.outlivesRestore(node);
        Path aside = node.dataDir().resolve(SET_ASIDE + plan.generation());
        try (FileDisk disk = FileDisk.lock(node.dataDir())) {
            // The bus's stamps have no generation, so only the folder that was set aside tells its two lives apart.
            if (Transplant.isFounded(settings, disk) && Files.exists(aside)) {
                report.accept(node.name() + " is already in generation " + plan.generation());
                return;
            }
            if (Transplant.isFounded(settings, disk) && !bus) {
                throw new KestrelException(
                        node.name() + " has already run in generation " + plan.generation() + "; make a new plan");
            }
            setAside(node, aside);
            SharedScratchpad.delete(config.id(), node.name());
            SharedScratchpad witness = SharedScratchpad.open(config.id(), node.name());
            if (bus) {
                Node.format(config, node.name(), disk, witness);
            } else {
                try (Disk.File snapshot = FileDisk.reading(Backup.snapshotIn(backup.folder(), node.group()))) {
                    Transplant.found(
                            settings,
                            disk,
                            witness,
                            snapshot,
                            image -> withNewHead(image, new Wiring(config), node.group()));
                }
            }
        }
        report.accept((bus ? "formatted " : "restored ") + node.name() + "; what its folder held is in " + aside);
    }

    /** The ballot moves first, so that a half-emptied folder never passes for a member. */
    private static void setAside(NodeConfig node, Path aside) throws IOException {
        List<Path> entries = Creation.contentsOf(node).stream()
                .filter(entry -> !entry.getFileName().toString().startsWith(SET_ASIDE))
                .sorted(Comparator.comparing(entry -> !entry.endsWith(Transplant.MEMBERSHIP_FILE)))
                .toList();
        Path into = Files.createTempDirectory(node.dataDir(), SET_ASIDE);
        for (Path entry : entries) {
            Files.move(entry, into.resolve(entry.getFileName()));
        }
        Files.move(into, Files.exists(aside) ? aside.resolve(into.getFileName()) : aside);
        DurableFiles.sync(node.dataDir());
    }

    /** At the backup's moment nothing was between the groups, so both ends of each stream can move together. */
    private InputStream withNewHead(InputStream image, Wiring wiring, String group) throws IOException {
        Epoch fence = new Epoch(plan.cluster(), plan.generation(), 0);
        Positions old = Positions.ENVELOPE.read(image);
        Positions head = new Positions(
                wiring.inputsOf(group).stream()
                        .map(stream -> new NodeStatus.Input(stream, plan.startOf(stream), fence, 0))
                        .toList(),
                Stream.concat(
                                wiring.outputsOf(group).stream(),
                                old.outputs().stream().map(Positions.Output::stream))
                        .distinct()
                        .map(stream -> new Positions.Output(stream, plan.startOf(stream), plan.startOf(stream)))
                        .toList(),
                old.revoked(),
                plan.generation());
        return new SequenceInputStream(
                new ByteArrayInputStream(
                        Writer.copyOf(Positions.ENVELOPE.seal(head)).byteArray()),
                image);
    }

    private void restoreLedger(NodeConfig ledger) throws IOException {
        for (Manifest.Published stream : backup.manifest().streams()) {
            if (Streams.kind(stream.name()).equals("trades")) {
                try (Backfill database = new Backfill(ledger, plan.cluster(), Streams.source(stream.name()))) {
                    long postedId = database.cursor().id();
                    database.skipTo(stream.after());
                    backup.read(stream, database::post);
                    database.skipTo(plan.startOf(stream.name()));
                    describeLedger(ledger.name() + ", " + stream.name() + ": ", stream, postedId);
                } catch (SQLException e) {
                    throw new KestrelException(ledger.name() + "'s database: " + e.getMessage(), e);
                }
            }
        }
    }

    private void describeLedger(String prefix, Manifest.Published stream, long postedId) {
        long afterId = stream.after().id();
        long lastId = stream.last().id();
        if (postedId < afterId) {
            report.accept(prefix + "its database has lost " + Wiring.range(postedId, afterId)
                    + ", which are older than the backup's messages");
        }
        if (Math.max(postedId, afterId) < lastId) {
            report.accept(prefix + "posted " + Wiring.range(Math.max(postedId, afterId), lastId) + " from the backup");
        } else if (postedId > lastId && !Generations.isStart(postedId)) {
            report.accept(prefix + "it holds " + Wiring.range(lastId, postedId) + ", which the restored balances lack");
        }
    }

    /** The new bus will not have these, and other consumers may not have read them. */
    private void export(Path folder) throws IOException {
        for (Manifest.Published stream : backup.manifest().streams()) {
            try (CsvFile file = new CsvFile(folder, stream.name())) {
                backup.read(stream, file::add);
                report.accept(file + " has the "
                        + (stream.last().id() - stream.after().id()) + " messages that a consumer may not have read");
            }
        }
    }
}
