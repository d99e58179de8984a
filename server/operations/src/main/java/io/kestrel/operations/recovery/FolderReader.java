package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Blocks;
import io.kestrel.node.Node;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Identity;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.folder.StoppedFolder;
import io.kestrel.replication.log.Salvage;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Positions;
import io.kestrel.stream.apply.Understudy;
import io.kestrel.stream.buffer.StoredSegments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads this machine's stopped folders of order management and matching, and changes nothing in them. It needs no election, so one
 * folder is enough. Each takes as much time and memory as its node's start.
 */
public final class FolderReader {
    private static final Positions NOWHERE = new Positions(List.of(), List.of(), List.of(), 0);

    private final Cluster cluster;
    private final Backup backup;
    private final Map<String, LostRefusals.Saved> savedByGroup = new HashMap<>();

    /** Throws an {@link IllegalArgumentException} if the backup is not of this cluster's groups */
    public FolderReader(Cluster cluster, Backup backup) {
        this.cluster = cluster;
        this.backup = backup;
        Restorer.requireGroupsOf(backup, cluster.config());
    }

    /** For the machine that plans the restore. */
    public void writeEvidence(Path folder, Consumer<String> report) throws IOException {
        List<NodeConfig> nodes = localNodes();
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("no node of order management or matching is on this machine");
        }
        for (NodeConfig node : nodes) {
            if (cluster.process(node.name()).isRunning()) {
                throw new KestrelException("a restore needs " + node.name() + " stopped");
            }
        }
        List<String> failures = new ArrayList<>();
        for (NodeConfig node : nodes) {
            read(node, new EvidenceFolder(folder), why -> failures.add(node.name() + " cannot be read: " + why))
                    .ifPresent(evidence -> report.accept(describe(evidence)));
        }
        if (!failures.isEmpty()) {
            throw new KestrelException(String.join("\n", failures));
        }
    }

    static String describe(Evidence folder) {
        StoppedFolder.Summary log = folder.log();
        return folder.node() + ": "
                + (folder.generation() == 0
                        ? "its folder is empty"
                        : "generation " + folder.generation() + ", entry " + log.lastIndex()
                                + (log.standing() == StoppedFolder.Standing.LOST_DATA ? "; it has lost data" : "")
                                + (log.damage().isEmpty() ? "" : ": " + log.damage()));
    }

    List<NodeConfig> localNodes() throws IOException {
        return cluster.localProcesses().stream()
                .map(NodeProcess::node)
                .filter(FolderReader::reads)
                .toList();
    }

    static boolean reads(NodeConfig node) {
        return node.isReplica() && !Planner.outlivesRestore(node);
    }

    /** The keys that a group refuses in the backup. */
    KeyBans savedBans(String group) throws IOException {
        KeyBans own = saved(group).bans();
        return new KeyBans(
                Stream.concat(own.revoked().stream(), backup.positionsOf(group).revoked().stream())
                        .toList(),
                own.claims());
    }

    /** Damage is part of the evidence. There is none if the folder may be sound and still cannot be read, and {@code unread} hears why. */
    Optional<Evidence> read(NodeConfig node, EvidenceFolder into, Consumer<String> unread) throws IOException {
        try (EvidenceFolder.Draft draft = into.begin(node.name())) {
            Evidence evidence;
            try {
                String owner = new SiteFolders(cluster).isOutdated(node) ? "" : ownerOf(node);
                long generation = GenerationSearch.ofStamp(cluster, owner);
                evidence = generation == 0
                        ? evidenceOf(node, 0, StoppedFolder.Summary.EMPTY, NOWHERE, Evidence.Answers.NONE, List.of())
                        : replay(node, generation, settingsOf(node, owner), draft);
            } catch (UncheckedIOException ofTheDraft) {
                throw ofTheDraft.getCause();
            } catch (IOException | RuntimeException e) {
                unread.accept(Objects.requireNonNullElse(e.getMessage(), e.toString()));
                return Optional.empty();
            }
            draft.finish(evidence);
            return Optional.of(evidence);
        }
    }

    private static String ownerOf(NodeConfig node) throws IOException {
        if (!Files.isDirectory(node.dataDir())) {
            return "";
        }
        try (FileDisk disk = FileDisk.lock(node.dataDir())) {
            return new StoppedFolder(disk).owner();
        }
    }

    /** The folder may be of another generation than the cluster's file. */
    private ReplicaSettings settingsOf(NodeConfig node, String owner) {
        ReplicaSettings now = Node.settings(cluster.config(), node.name());
        return new ReplicaSettings(
                owner.split(" of cluster ", 2)[1],
                now.group(),
                now.name(),
                now.members(),
                now.electionTimeoutNs(),
                now.segmentBytes(),
                now.snapshotEveryBytes(),
                now.zoneRanks());
    }

    private Evidence replay(NodeConfig node, long generation, ReplicaSettings settings, EvidenceFolder.Draft draft)
            throws IOException {
        String group = node.group();
        boolean ofOms = Streams.kind(group).equals("oms");
        Positions then = backup.positionsOf(group);
        // Loaded first, so that the two states are never in memory together.
        LostRefusals refusals = new LostRefusals(group, then, saved(group));
        Understudy state = new Understudy(outboxes -> Node.machineOf(group, outboxes), stream -> Long.MAX_VALUE);
        BiConsumer<String, Block> taker = (stream, block) -> {
            long savedId = then.output(stream).last().id();
            if (block.count() > 0 && block.last().id() > savedId) {
                Block later = Blocks.slice(block, savedId, Long.MAX_VALUE);
                refusals.onOutput(stream, later);
                keep(stream, later, draft);
            }
        };
        try (FileDisk disk = FileDisk.lock(node.dataDir())) {
            StoppedFolder.Summary log = new StoppedFolder(disk)
                    .replay(
                            settings,
                            SharedScratchpad.open(
                                    node.hosting().witnessDir(),
                                    cluster.config().id(),
                                    node.name()),
                            image -> {
                                state.restore(image);
                                readSegments(disk, settings, state.positions(), then, taker);
                            },
                            (index, timeMs, command) -> {
                                state.apply(index, timeMs, command);
                                state.takeOutput(taker);
                            });
            Positions now = log.lastIndex() == 0 ? NOWHERE : state.positions();
            Evidence.Answers answers = ofOms && log.lastIndex() > 0
                    ? answersOf(state.machine(), now, generation, refusals)
                    : Evidence.Answers.NONE;
            return evidenceOf(
                    node,
                    generation,
                    log,
                    now,
                    log.standing() == StoppedFolder.Standing.LOST_DATA ? withSalvage(answers, disk, ofOms) : answers,
                    draft.ranges());
        } finally {
            state.machine().discard();
        }
    }

    /** The log gives only what followed the snapshot. */
    private void readSegments(
            Disk disk, ReplicaSettings settings, Positions snapshot, Positions then, BiConsumer<String, Block> taker)
            throws IOException {
        for (Positions.Output output : snapshot.outputs()) {
            String stream = output.stream();
            if (isPublished(stream) || Streams.kind(stream).equals("reports")) {
                new StoredSegments(disk, settings.groupStamp())
                        .forEach(
                                stream,
                                then.output(stream).last().id(),
                                output.last().id(),
                                block -> taker.accept(stream, block));
            }
        }
    }

    private void keep(String stream, Block block, EvidenceFolder.Draft draft) {
        try {
            if (isPublished(stream)) {
                draft.add(stream, block);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isPublished(String stream) {
        return Ledgers.isRecorded(stream) || Streams.kind(stream).equals("results");
    }

    private Evidence.Answers answersOf(Machine machine, Positions now, long generation, LostRefusals refusals) {
        Function<OmsCall.Query, OmsReply> ask = LostRefusals.askerOf(machine);
        KeyBans bans = KeyBans.askedOf(ask);
        return new Evidence.Answers(
                bans,
                ((OmsReply.LastClosing) ask.apply(new OmsCall.GetLastClosing())).timeMs(),
                generation == backup.manifest().generation()
                        ? refusals.find(ask, bans, now)
                        : refusals.findSinceARestore(ask),
                List.of(((OmsReply.Capacities) ask.apply(new OmsCall.GetCapacities())).memory()));
    }

    /** A revocation needs no state, so it counts even if damage keeps it from being applied. */
    private static Evidence.Answers withSalvage(Evidence.Answers answers, Disk disk, boolean ofOms) throws IOException {
        Set<Identity> revoked = new LinkedHashSet<>(answers.bans().revoked());
        new Salvage(disk).forEachCommand(bytes -> {
            try {
                LogCommand command = LogCommand.CODEC.decode(bytes);
                if (command instanceof LogCommand.Revoke revoke) {
                    revoked.add(revoke.key());
                } else if (ofOms
                        && command instanceof LogCommand.Call call
                        && OmsCall.CODEC.decode(call.body()) instanceof OmsCall.Admin admin
                        && admin.change() instanceof OmsChange.Revoke revoke) {
                    revoked.add(revoke.key());
                }
            } catch (MalformedException ignored) {
                // It may be the entry that could not be applied.
            }
        });
        return new Evidence.Answers(
                new KeyBans(List.copyOf(revoked), answers.bans().claims()),
                answers.closedMs(),
                answers.sinceBackup(),
                answers.groups());
    }

    private Evidence evidenceOf(
            NodeConfig node,
            long generation,
            StoppedFolder.Summary log,
            Positions positions,
            Evidence.Answers answers,
            List<Evidence.Range> messages) {
        return new Evidence(
                cluster.config().id(),
                backup.manifest().timeMs(),
                node.group(),
                node.name(),
                generation,
                log,
                positions,
                answers,
                messages);
    }

    private LostRefusals.Saved saved(String group) throws IOException {
        LostRefusals.Saved saved = savedByGroup.get(group);
        if (saved == null) {
            saved = LostRefusals.Saved.in(backup, group);
            savedByGroup.put(group, saved);
        }
        return saved;
    }
}
