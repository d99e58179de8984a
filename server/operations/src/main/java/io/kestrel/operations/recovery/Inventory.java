package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.StoppedFolder;
import io.kestrel.requests.Reach;
import io.kestrel.requests.RequestSource;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for every folder of order management and matching, and for every ledger, before a restore. Each is read, on whichever
 * host it is, or the operator has named it lost.
 */
final class Inventory implements Closeable {
    private static final String REMEDY = "Start each ledger. For a replica on another host, run restore with"
            + " --write-evidence FOLDER there, gather the files in one folder here, and add --evidence FOLDER.";

    private final Cluster cluster;
    private final Backup backup;
    private final LostPlaces lost;
    private final Map<String, Evidence> folders = new TreeMap<>();
    private final Map<String, EvidenceFolder> sources = new HashMap<>();
    private final Map<String, String> unread = new TreeMap<>();
    private final Map<String, Long> postedIds = new HashMap<>();
    private final Set<String> emptyLedgers = new TreeSet<>();
    private final Map<String, Reach> recorded = new HashMap<>();
    private final List<String> damage = new ArrayList<>();
    private final EvidenceFolder scratch;

    /** Takes in what other hosts have sent, and refuses at once if one has sent nothing. */
    Inventory(Cluster cluster, Backup backup, @Nullable Path evidence, LostPlaces lost) throws IOException {
        this.cluster = cluster;
        this.backup = backup;
        this.lost = lost;
        scratch = EvidenceFolder.scratchOf(cluster);
        if (evidence != null && !Files.isDirectory(evidence)) {
            throw new IllegalArgumentException("there is no folder of evidence at " + evidence);
        }
        for (NodeConfig node : cluster.config().nodes()) {
            if (FolderReader.reads(node) && !cluster.isLocal(node)) {
                unread.put(node.name(), "its folder is on another host");
                if (evidence != null) {
                    takeSent(node.name(), new EvidenceFolder(evidence));
                }
            }
        }
        lost.requireAmong(unread, REMEDY);
    }

    /** Their nodes must be stopped. */
    void readLocalFolders() throws IOException {
        FolderReader reader = new FolderReader(cluster, backup);
        for (NodeConfig node : reader.localNodes()) {
            reader.read(node, scratch, why -> unread.put(node.name(), why)).ifPresent(folder -> take(folder, scratch));
        }
        lost.requireAmong(unread, REMEDY);
        // What a group that the file lacks has done would be undone unnamed.
        folders.values().stream()
                .flatMap(folder -> folder.answers().groups().stream())
                .forEach(new LoggedGroups(cluster)::requireInFile);
    }

    /** Call it before their rows are read, and again afterwards, since a reader passes over a ledger that has stopped answering. */
    void askLedgers() throws IOException {
        for (NodeConfig ledger : Ledgers.all(cluster.config())) {
            try {
                if (LedgerRecord.isEmptyHere(cluster, ledger)) {
                    emptyLedgers.add(ledger.name());
                } else if (!unread.containsKey(ledger.name())) {
                    askLedger(ledger);
                }
            } catch (KestrelException e) {
                unread.put(ledger.name(), String.valueOf(e.getMessage()));
            }
        }
        lost.requireAmong(unread, REMEDY);
    }

    /** Call it once order management has stopped. A copy that its ledger cannot read is damaged, and is reported as such. */
    void readRecordsOfRequests() throws IOException {
        var since = new Recorded.Point(backup.manifest().generation() * Epoch.FIRST_LIFE, 0);
        for (int group = 1;
                !Ledgers.all(cluster.config()).isEmpty()
                        && group <= cluster.config().groups("oms");
                group++) {
            var record = new RecordedRequests(cluster, group);
            Iterator<RequestSource> copies = record.copies().iterator();
            for (NodeConfig ledger : record.possibleHolders()) {
                RequestSource copy = copies.next();
                try {
                    if (!unread.containsKey(ledger.name())) {
                        recorded.merge("oms-" + group, Reach.of(copy, since), Reach::orFurther);
                    }
                } catch (KestrelException e) {
                    damage.add(
                            ledger.name() + ": its " + Streams.requests(group) + " cannot be read: " + e.getMessage());
                }
            }
        }
    }

    List<Evidence> folders() {
        return List.copyOf(folders.values());
    }

    /** See {@link Verdict} for the IDs. */
    Verdict verdict(Map<String, Long> publishedIds) {
        Wiring wiring = new Wiring(cluster.config());
        Map<String, Verdict.Group> groups = new TreeMap<>();
        for (String group : wiring.groups()) {
            List<String> members =
                    cluster.config().members(group).stream().map(Member::name).toList();
            groups.put(group, new Verdict.Group(members, wiring.outputsOf(group)));
        }
        return new Verdict(cluster.config().generation(), groups, folders(), publishedIds, recorded);
    }

    /** A line for each place that has given less than it should, since an empty folder may be a disk that is not mounted. */
    List<String> describeFlaws() {
        return Stream.of(
                        unread.keySet().stream().map(node -> node + ": not read, as it is named lost"),
                        emptyLedgers.stream().map(ledger -> ledger + ": it has no database"),
                        damage.stream(),
                        folders.values().stream()
                                .filter(folder -> folder.log().standing() == StoppedFolder.Standing.LOST_DATA)
                                .map(FolderReader::describe))
                .flatMap(lines -> lines)
                .toList();
    }

    List<String> lostLedgers() {
        return unread.keySet().stream()
                .filter(node -> !cluster.config().node(node).isReplica())
                .toList();
    }

    List<String> unreadLedgers() {
        return Stream.concat(lostLedgers().stream(), emptyLedgers.stream()).toList();
    }

    /** How far any ledger had posted a stream when it was last asked; 0 if none had. */
    long postedId(String stream) {
        return postedIds.getOrDefault(stream, 0L);
    }

    void readMessages(String node, Evidence.Range range, Consumer<Block> visitor) throws IOException {
        requireNonNull(sources.get(node)).forEach(node, range, visitor);
    }

    @Override
    public void close() {
        scratch.delete();
    }

    private void askLedger(NodeConfig ledger) throws IOException {
        for (String stream : Ledgers.streams(cluster.config())) {
            if (Ledgers.posting(cluster.config(), stream).contains(ledger)) {
                postedIds.merge(
                        stream, LedgerRecord.endIn(cluster, ledger, stream).id(), Math::max);
            }
        }
    }

    private void takeSent(String node, EvidenceFolder sent) throws IOException {
        Optional<Evidence> found = sent.read(node);
        if (found.isPresent()) {
            if (!found.get().cluster().equals(cluster.config().id())
                    || found.get().backupTimeMs() != backup.manifest().timeMs()) {
                throw new IllegalArgumentException(
                        "the evidence of " + node + " is for another backup; write it again with this one");
            }
            take(found.get(), sent);
        }
    }

    private void take(Evidence folder, EvidenceFolder source) {
        folders.put(folder.node(), folder);
        sources.put(folder.node(), source);
        unread.remove(folder.node());
    }
}
