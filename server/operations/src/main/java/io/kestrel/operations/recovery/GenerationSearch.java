package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Member;
import io.kestrel.replication.folder.StoppedFolder;
import io.kestrel.replication.folder.Transplant;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds a generation that was never used. Files, backups and ledgers may be old copies, so they only rule numbers out.
 * Proof that no higher one has run comes from what every generation must have touched: the bus's fences, or a majority
 * of one group's data folders.
 */
final class GenerationSearch {
    private final Cluster cluster;
    private final Map<String, List<NodeConfig>> foldersByGroup = new HashMap<>();
    private long highest;
    private final boolean foldersProve;
    private boolean fenceProves;

    /** The order-management and matching nodes must be stopped. */
    GenerationSearch(Cluster cluster, Backup backup) throws IOException {
        this.cluster = cluster;
        highest = Math.max(
                new GenerationRecord(cluster.file()).highest(),
                backup.manifest().generation());
        for (NodeProcess process : cluster.localProcesses()) {
            NodeConfig node = process.node();
            long generation = node.isReplica() && !Planner.outlivesRestore(node) ? ofFolder(cluster, node) : 0;
            highest = Math.max(highest, generation);
            // A folder that is older than the backup has certainly missed a restore.
            if (generation >= backup.manifest().generation()) {
                foldersByGroup
                        .computeIfAbsent(node.group(), group -> new ArrayList<>())
                        .add(node);
            }
        }
        foldersProve = foldersByGroup.values().stream().anyMatch(this::isMajority);
    }

    /**
     * Whether a generation that was planned has provably not run. The stored plan may be a copy from before the start, and order
     * management answers traders with the bus down, so only its own folders show that. Matching does nothing without it.
     */
    boolean provesUnrun(long generation) throws IOException {
        for (List<NodeConfig> folders : foldersByGroup.values()) {
            for (NodeConfig node : folders) {
                if (ofFolder(cluster, node) >= generation && hasHadLeader(node)) {
                    return false;
                }
            }
        }
        return new Wiring(cluster.config())
                .ofKind("oms").stream()
                        .map(foldersByGroup::get)
                        .allMatch(folders -> folders != null && isMajority(folders));
    }

    private static boolean hasHadLeader(NodeConfig node) throws IOException {
        try (FileDisk disk = FileDisk.lock(node.dataDir())) {
            return new StoppedFolder(disk).lastMembers().isPresent();
        }
    }

    /** By the group's log as well as by the file, which may be from before the members changed. */
    private boolean isMajority(List<NodeConfig> folders) {
        List<StoppedFolder.Members> logged = new ArrayList<>();
        for (NodeConfig node : folders) {
            try (FileDisk disk = FileDisk.lock(node.dataDir())) {
                new StoppedFolder(disk).lastMembers().ifPresent(logged::add);
            } catch (IOException | MalformedException unreadable) {
                return false;
            }
        }
        return isMajority(folders, cluster.config().members(folders.get(0).group()))
                && logged.stream()
                        .max(StoppedFolder.Members.BY_AGE)
                        .map(last -> isMajority(folders, last.members()))
                        .orElse(true);
    }

    private static boolean isMajority(List<NodeConfig> folders, List<Member> members) {
        long held = members.stream()
                .filter(member -> folders.stream().anyMatch(node -> node.name().equals(member.name())))
                .count();
        return 2 * held > members.size();
    }

    /** The generation that a stopped node's folder is stamped with, or 0 if it holds no member of this cluster. */
    static long ofFolder(Cluster cluster, NodeConfig node) throws IOException {
        if (!Files.exists(node.dataDir().resolve(Transplant.MEMBERSHIP_FILE))) {
            return 0;
        }
        try (FileDisk disk = FileDisk.lock(node.dataDir())) {
            return ofStamp(cluster, Transplant.ownerOf(disk));
        }
    }

    static long ofStamp(Cluster cluster, String owner) {
        Matcher stamp = Pattern.compile(Pattern.quote(cluster.config().id()) + "(?:, generation ([0-9]{1,3}))?$")
                .matcher(owner);
        return !stamp.find() ? 0 : stamp.group(1) == null ? 1 : Long.parseLong(stamp.group(1));
    }

    /** Folders on other hosts only rule numbers out, since their evidence may be from before a later restore. */
    void onFolders(List<Evidence> folders) {
        highest = folders.stream().mapToLong(Evidence::generation).reduce(highest, Math::max);
    }

    /** An ID that has been published, or that a stream has jumped to. */
    void onId(long id) {
        highest = Math.max(highest, Generations.of(id));
    }

    /** The newest generation that has fenced the bus, or 0 if the bus is new. It is proof only if the bus cannot have lost its tail. */
    void onFence(long generation, boolean busWhole) {
        highest = Math.max(highest, generation);
        fenceProves |= generation > 0 && busWhole;
    }

    /** {@code stated} is one that the operator knows to be above all that were used, or 0. */
    long unused(long stated) {
        if (!foldersProve && !fenceProves && stated <= highest) {
            throw new KestrelException((stated == 0
                            ? "nothing here proves which generations have been used"
                            : "generation " + stated + " has been used")
                    + ". The highest that this machine knows of is " + highest + ", but " + cluster.file()
                    + " may be older than the last restore, and a generation that is used twice gives published IDs to"
                    + " other messages. Look at \"generation\" in the cluster's file on every host, and at the last ID"
                    + " that a consumer has read (generation G follows (G - 1) x 2^48). Then add --generation N, with N"
                    + " above them all. Nothing was changed.");
        }
        long next = cluster.config()
                .sites()
                .generationAfter(
                        Math.max(stated - 1, highest), cluster.config().sites().serving());
        if (next > Generations.LAST) {
            throw new IllegalArgumentException("a cluster has at most " + Generations.LAST + " generations");
        }
        return next;
    }
}
