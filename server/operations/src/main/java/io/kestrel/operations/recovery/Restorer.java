package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.node.Node;
import io.kestrel.oms.LossyRestore;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Creation;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.process.DataDisks;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.site.RecordHandover;
import io.kestrel.operations.site.StandbyNote;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scratchpad;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.folder.Transplant;
import io.kestrel.replication.log.Envelope;
import io.kestrel.stream.Positions;
import io.kestrel.stream.Registry;
import io.kestrel.stream.buffer.SegmentImport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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
        requireGroupsOf(backup, old.config());
        if (!plan.cluster().equals(old.config().id())
                || plan.backupTimeMs() != backup.manifest().timeMs()) {
            throw new IllegalArgumentException("the plan is for another backup");
        }
        GenerationRecord generations = new GenerationRecord(old.file());
        generations.requireUnspent(plan);
        List<NodeConfig> nodes = stoppedNodes(old);
        LedgerRestorer ledgers = new LedgerRestorer(old, backup, report);
        ledgers.leaveOutLost(plan);
        ledgers.requireUnspent(plan);
        ledgers.requireEveryGroupInTheFile();
        new PlanAge(old, plan).requireCurrent();
        if (!isPromotion()) {
            new UnreadPlaces(old, backup, plan, report).requireNothingNew(ledgers::restores);
        }
        // The file comes first: from here on, no node on this machine starts on a folder of the old generation.
        generations.reserve(plan);
        ClusterConfig config = ClusterFile.read(old.file());
        for (NodeConfig node : nodes) {
            if (node.isReplica()) {
                new SiteFolders(old).prepare(node);
                restoreReplica(config, node);
            }
        }
        if (isPromotion()) {
            // It has filled one ledger. The others copy from that.
            return;
        }
        if (plan.losesData()) {
            ledgers.restoreAndJump(plan);
            export(asideOf(old, plan));
        } else {
            ledgers.restore();
        }
        new RecordHandover(old).onRestore();
    }

    private boolean isPromotion() {
        return backup.manifest().streams().isEmpty();
    }

    /** Where messages are saved for consumers that will no longer find them on the bus. */
    static Path asideOf(Cluster cluster, Plan plan) {
        return cluster.file().resolveSibling(SET_ASIDE + plan.generation());
    }

    /** Groups that were added after the backup start empty. */
    static void requireGroupsOf(Backup backup, ClusterConfig config) {
        backup.requireOf(config);
        List<String> groups = new Wiring(config).groups();
        if (!groups.containsAll(backup.manifest().groups())) {
            throw new IllegalArgumentException("the backup has the groups "
                    + backup.manifest().groups() + ", but the cluster's file has only " + groups);
        }
    }

    /** Like a formatted node, a restored one votes at once, which is safe only in a group that has yet to run. */
    private List<NodeConfig> stoppedNodes(Cluster cluster) throws IOException {
        ClusterStatus status = cluster.status();
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeProcess process : cluster.localProcesses()) {
            NodeConfig node = process.node();
            if (isChanged(node)) {
                if (process.isRunning()) {
                    throw new KestrelException("a restore needs " + node.name() + " stopped");
                }
                if (status.leader(node.group()).isPresent()) {
                    throw new KestrelException(node.group()
                            + " is already running. If it has been restored, set generation = " + plan.generation()
                            + " in " + cluster.file() + " and start " + node.name() + " on an empty folder");
                }
                DataDisks.requireFit(cluster.file(), node);
                nodes.add(node);
            }
        }
        return nodes;
    }

    /** A ledger is taken over a jump while it is stopped, since a Kafka topic cannot show it one. */
    private boolean isChanged(NodeConfig node) {
        return node.group().equals(NodeConfig.LEDGER)
                ? plan.losesData()
                : plan.busLost() || !Planner.outlivesRestore(node);
    }

    private void restoreReplica(ClusterConfig config, NodeConfig node) throws IOException {
        ReplicaSettings settings = Node.settings(config, node.name());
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
            if (config.sites().hasStandby() && isPromotion()) {
                new StandbyNote(node).onPromotion();
            } else if (config.sites().hasStandby()) {
                // The operator has chosen this site. But the keeper's old copy can still be promoted later.
                new StandbyNote(node).excuseOneStart();
            }
            SharedScratchpad.delete(node.hosting().witnessDir(), config.id(), node.name());
            SharedScratchpad witness = SharedScratchpad.open(node.hosting().witnessDir(), config.id(), node.name());
            if (bus) {
                Node.format(config, node.name(), disk, witness);
            } else {
                found(settings, disk, witness, new Wiring(config));
            }
        }
        report.accept((backup.manifest().groups().contains(node.group()) ? "restored " : "formatted ") + node.name()
                + "; what its folder held is in " + aside);
    }

    /** A group that is younger than the backup gets no state. The setup gives it the halt and the revocations before any account. */
    private void found(ReplicaSettings settings, Disk disk, Scratchpad witness, Wiring wiring) throws IOException {
        String group = settings.group();
        InputStream head = sealed(Positions.ENVELOPE, newHead(wiring, group));
        if (!backup.manifest().groups().contains(group)) {
            Transplant.foundAnew(settings, disk, witness, plan.closedMs(), head);
            return;
        }
        var segments = new SegmentImport(disk, settings.groupStamp());
        for (String stream : wiring.outputsOf(group)) {
            if (keepsMessagesOf(stream)) {
                backup.read(backup.published(stream), block -> segments.add(stream, block));
                for (Block block : plan.marksOf(stream)) {
                    segments.add(stream, block);
                }
            }
        }
        segments.finish();
        InputStream end = plan.losesData() && Streams.kind(group).equals("oms")
                ? sealed(
                        LossyRestore.ENVELOPE,
                        new LossyRestore(
                                plan.revoked(), plan.claims(), cutoffOf(wiring, group), false, plan.lastTimeMs()))
                : InputStream.nullInputStream();
        try (Disk.File snapshot = FileDisk.reading(Backup.snapshotIn(backup.folder(), group))) {
            Transplant.found(settings, disk, witness, plan.closedMs(), snapshot, image -> {
                Positions.ENVELOPE.read(image);
                return new SequenceInputStream(Collections.enumeration(List.of(head, image, end)));
            });
        }
    }

    private List<Cutoff.Range> cutoffOf(Wiring wiring, String group) {
        return wiring.senderOf(Cutoff.STREAM).equals(group) ? plan.cutoff() : List.of();
    }

    private static <T> InputStream sealed(Envelope<T> envelope, T value) {
        return new ByteArrayInputStream(Writer.copyOf(envelope.seal(value)).byteArray());
    }

    /** The ballot moves first, so that a half-emptied folder never passes for a member. */
    static void setAside(NodeConfig node, Path aside) throws IOException {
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
    private Positions newHead(Wiring wiring, String group) throws IOException {
        Epoch fence = new Epoch(plan.cluster(), plan.generation(), 0);
        Positions old = backup.positionsOf(group);
        return new Positions(
                wiring.inputsOf(group).stream()
                        .map(stream -> new NodeStatus.Input(stream, plan.startOf(stream), fence, 0))
                        .toList(),
                Stream.concat(
                                wiring.outputsOf(group).stream(),
                                old.outputs().stream().map(Positions.Output::stream))
                        .distinct()
                        .map(stream -> new Positions.Output(
                                stream,
                                keepsMessagesOf(stream)
                                        ? backup.published(stream).after()
                                        : plan.startOf(stream),
                                plan.startOf(stream)))
                        .toList(),
                Stream.concat(old.revoked().stream(), plan.revoked().stream().filter(Identity::reachesReplicas))
                        .distinct()
                        .toList(),
                plan.generation(),
                List.of(),
                wiring.config().kafka().isEmpty() ? List.of() : registriesOf(wiring.outputsOf(group), old),
                List.of(),
                0);
    }

    /** A consumer may not have read them. A stream that goes on unbroken must refill a bus that loses them, or a new Kafka topic. */
    private boolean keepsMessagesOf(String stream) {
        Position held = backup.published(stream).last();
        for (Block block : plan.marksOf(stream)) {
            held = block.after().equals(held) ? block.last() : Position.START;
        }
        return !plan.losesData() && held.equals(plan.startOf(stream));
    }

    /** With these a leader gives a new Kafka the consumers' names before it trims. Before rules 4 only the manifest had them. */
    private List<Registry> registriesOf(List<String> outputs, Positions old) {
        List<Registry> registries = new ArrayList<>(old.registries());
        for (Manifest.Published stream : backup.manifest().streams()) {
            if (outputs.contains(stream.name())
                    && registries.stream().noneMatch(kept -> kept.stream().equals(stream.name()))) {
                long afterId = stream.after().id();
                registries.add(Registry.unowned(
                        stream.name(),
                        1,
                        BusRepair.outsideConsumersOf(stream)
                                .map(name -> new Registry.Name(name, afterId, afterId, 1, 0))
                                .toList()));
            }
        }
        return registries;
    }

    /** No sender holds these any more, and other consumers may not have read them. */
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
