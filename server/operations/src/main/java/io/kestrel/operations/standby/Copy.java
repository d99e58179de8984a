package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.node.Node;
import io.kestrel.operations.recovery.RecordFile;
import io.kestrel.platform.Disk;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.LogPiece;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.Mirror;
import io.kestrel.replication.snapshot.SnapshotFile;
import io.kestrel.stream.apply.Understudy;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The state of all order-management and matching groups, in a folder: a checkpoint of their snapshots, their logs since, and the
 * output that somebody still needs. Only synced entries are applied, so opening the folder again reaches at least the same cut.
 * Each of those files is stored twice.
 * One thread applies. Others may append to the logs, and read the reels and the volatile fields.
 */
final class Copy {
    static final String CHECKPOINT = "checkpoint";

    /** Before these, matching cannot be halted. */
    private static final int LEAST_RULES = 5;

    /** Its snapshots are in the folder {@code state-NUMBER}. */
    record Checkpoint(long number, List<Life> groups) {}

    /** See {@link Epoch#life}. */
    record Life(String group, long life) {}

    /** One group. */
    final class Part {
        final String group;
        final KeptLog log;
        final Reel<LogPiece>.Cursor cursor;
        final Understudy state;
        final Mirror mirror;

        /** Zero until the group has first answered. */
        volatile long life;

        volatile long appliedIndex;

        private Part(String group) throws IOException {
            this.group = group;
            log = new KeptLog(files, group);
            cursor = log.pieces.new Cursor();
            state = new Understudy(outboxes -> Node.machineOf(group, outboxes), Copy.this::sentId);
            mirror = new Mirror(state);
        }
    }

    final Path folder;
    final Map<String, Part> parts = new TreeMap<>();

    /** By stream, what the site's ledger durably has. */
    final Map<String, Long> recordedIds = new ConcurrentHashMap<>();

    long checkpointNumber;
    long appliedBytes;

    private final TwinFile files;
    private final Map<String, Reel<Block>> streams = new ConcurrentHashMap<>();

    /** By stream, as of the last piece of its sender's log. */
    private final Map<String, Long> trimmedIds = new ConcurrentHashMap<>();

    /** A copy that has yet to be given its snapshots. */
    Copy(Path folder, List<String> groups) throws IOException {
        this.folder = folder;
        files = TwinFile.ofCopy(folder);
        for (String group : groups) {
            add(group);
        }
    }

    static Checkpoint checkpointIn(Path folder) throws IOException {
        TwinFile file = TwinFile.ofCopy(folder).resolve(CHECKPOINT);
        file.mend(each -> RecordFile.read(each, Checkpoint.class));
        return RecordFile.read(file.first(), Checkpoint.class);
    }

    /** Goes back to the checkpoint, and mends each file from its twin. */
    static Copy open(Path folder) throws IOException {
        Checkpoint checkpoint = checkpointIn(folder);
        Copy copy = new Copy(folder, checkpoint.groups.stream().map(Life::group).toList());
        copy.checkpointNumber = checkpoint.number;
        copy.load();
        for (Life life : checkpoint.groups) {
            Part part = copy.part(life.group);
            part.life = life.life;
            part.log.open(part.mirror.index(), part.mirror.term());
        }
        copy.files.sync();
        return copy;
    }

    static String senderOf(String stream) {
        return (stream.startsWith("results-") || stream.startsWith("receipts-") ? "matching-" : "oms-")
                + Streams.source(stream);
    }

    /** Whether consumers read it from the bus. */
    static boolean isPublished(String stream) {
        return Set.of("results", "trades", "changes").contains(Streams.kind(stream));
    }

    Part add(String group) throws IOException {
        parts.put(group, new Part(group));
        return part(group);
    }

    Part part(String group) {
        return requireNonNull(parts.get(group));
    }

    List<Part> ofKind(String kind) {
        return parts.values().stream()
                .filter(part -> Streams.kind(part.group).equals(kind))
                .toList();
    }

    /** Some may be younger than this copy. */
    List<String> receiversOf(String stream) {
        return switch (Streams.kind(stream)) {
            case "orders" -> List.of("matching-" + Streams.destination(stream));
            case "receipts" -> List.of("oms-" + Streams.destination(stream));
            case "results" -> ofKind("oms").stream().map(part -> part.group).toList();
            default -> List.of();
        };
    }

    /** By name, each stream that has had a message, apart from reports and books. */
    Map<String, Reel<Block>> streams() {
        return streams;
    }

    TwinFile stateFolder(long number) {
        return files.resolve("state-" + number);
    }

    /** Reads the checkpoint's snapshots. A group that has none starts with its log. */
    void load() throws IOException {
        for (Part part : parts.values()) {
            TwinFile file = stateFolder(checkpointNumber).resolve(part.group);
            if (file.exists()) {
                file.mend(Copy::checkSnapshot);
                try (Disk.File snapshot = FileDisk.reading(file.first())) {
                    part.mirror.load(snapshot);
                }
            }
            store(part);
        }
    }

    void writeCheckpoint(long number) throws IOException {
        List<Life> lives = parts.values().stream()
                .map(part -> new Life(part.group, part.life))
                .toList();
        files.sync();
        for (Path file : files.resolve(CHECKPOINT).both()) {
            RecordFile.write(file, Checkpoint.class, new Checkpoint(number, lives));
        }
    }

    /** Applies at most a piece of each log, as far as the groups' waits for each other allow. Returns whether any has moved. */
    boolean advance() throws IOException {
        Map<Part, LogPiece> pieces = new LinkedHashMap<>();
        for (Part part : parts.values()) {
            if (part.mirror.index() < part.log.lastIndex()) {
                pieces.put(part, part.cursor.after(part.mirror.index()));
            }
        }
        long before = appliedEntries();
        for (long last = -1; last < appliedEntries(); ) {
            last = appliedEntries();
            for (Map.Entry<Part, LogPiece> next : pieces.entrySet()) {
                next.getKey().mirror.follow(next.getValue());
            }
        }
        for (Map.Entry<Part, LogPiece> next : pieces.entrySet()) {
            store(next.getKey());
            if (next.getKey().appliedIndex == next.getValue().lastIndex()) {
                appliedBytes += next.getValue().entries().capacity();
            }
        }
        return appliedEntries() > before;
    }

    void advanceToTheEnd() throws IOException {
        for (boolean moved = true; moved; ) {
            moved = advance();
        }
    }

    /** Says why this is no cut, or nothing. The first snapshots are of different moments, so the logs must first bring them together. */
    String flaw() {
        for (Part part : parts.values()) {
            if (part.state.machine().rules().started() < LEAST_RULES) {
                return part.group + " has yet to finish its upgrade";
            }
            for (NodeStatus.Input input : part.state.positions().inputs()) {
                if (input.tail().id() > sentId(input.name())) {
                    return part.group + " is ahead of " + senderOf(input.name());
                }
            }
        }
        for (Map.Entry<String, Reel<Block>> stream : streams.entrySet()) {
            long start = stream.getValue().start();
            if (receivedId(stream.getKey()) < start && !Generations.isStart(start)) {
                return senderOf(stream.getKey()) + " is ahead of " + String.join(" or ", receiversOf(stream.getKey()));
            }
        }
        return "";
    }

    /** What follows this ID is still needed by a group, the ledger or a consumer. */
    long unneededId(String stream) {
        return Math.min(
                trimmedId(stream),
                receiversOf(stream).isEmpty() ? recordedIds.getOrDefault(stream, 0L) : receivedId(stream));
    }

    /** By stream, the messages that a consumer may not have read, and that this copy cannot supply. It reads them all. */
    Map<String, List<Reel.Range>> unreadGaps() {
        Map<String, List<Reel.Range>> gaps = new TreeMap<>();
        streams.forEach((stream, reel) -> {
            if (isPublished(stream)) {
                gaps.put(stream, reel.gapsAfter(trimmedId(stream)));
            }
        });
        gaps.values().removeIf(List::isEmpty);
        return gaps;
    }

    /** A stream that has gaps which only a new copy can fill. It reads every stream. */
    Optional<String> brokenStream() {
        return streams.entrySet().stream()
                .filter(each -> {
                    long start = each.getValue().start();
                    long afterId = isPublished(each.getKey()) ? Math.min(start, trimmedId(each.getKey())) : start;
                    return !each.getValue().gapsAfter(afterId).isEmpty();
                })
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Any thread may ask. */
    long trimmedId(String stream) {
        return trimmedIds.getOrDefault(stream, 0L);
    }

    /**
     * Whether more of a group's log would only pile up: it has over a budget unapplied, or the group's output has that much which the
     * serving site has trimmed. Neither can end by fetching that log, so waiting for it holds up no other. Any thread may ask.
     */
    boolean isBackedUp(Part part, long budgetBytes) {
        return part.log.pieces.bytesAfter(part.appliedIndex) > budgetBytes
                || streams.keySet().stream()
                        .anyMatch(stream -> senderOf(stream).equals(part.group) && isOver(stream, budgetBytes));
    }

    /** Whether a checkpoint would free files of a stream that is over the budget. */
    boolean canShrink(long budgetBytes) {
        return streams.entrySet().stream()
                .anyMatch(each -> isOver(each.getKey(), budgetBytes)
                        && each.getValue().bytesThrough(unneededId(each.getKey())) > 0);
    }

    private boolean isOver(String stream, long budgetBytes) {
        return requireNonNull(streams.get(stream)).bytesThrough(trimmedId(stream)) > budgetBytes;
    }

    void discard() {
        parts.values().forEach(part -> part.state.machine().discard());
    }

    private static void checkSnapshot(Path file) throws IOException {
        try (Disk.File snapshot = FileDisk.reading(file)) {
            SnapshotFile.open(snapshot).image().transferTo(OutputStream.nullOutputStream());
        }
    }

    private long receivedId(String stream) {
        return receiversOf(stream).stream()
                .mapToLong(group -> parts.containsKey(group)
                        ? part(group).state.positions().received(stream).id()
                        : 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private long sentId(String stream) {
        Part sender = parts.get(senderOf(stream));
        return sender == null ? 0 : sender.state.output(stream).lastId();
    }

    private long appliedEntries() {
        return parts.values().stream().mapToLong(part -> part.mirror.index()).sum();
    }

    private void store(Part part) throws IOException {
        Map<String, Block> written = new TreeMap<>();
        part.state.takeOutput((stream, block) -> {
            if (block.last().id() > 0 && !stream.startsWith("reports-") && !stream.startsWith("book-")) {
                written.put(stream, block.copy());
            }
        });
        for (Map.Entry<String, Block> next : written.entrySet()) {
            Reel<Block> reel = streams.get(next.getKey());
            if (reel == null) {
                // Whatever an earlier run wrote beyond the checkpoint is written again.
                reel = Reel.ofStream(files.resolve(next.getKey()));
                reel.resume(next.getValue().after().id());
            }
            reel.append(next.getValue());
            streams.put(next.getKey(), reel);
        }
        for (String stream : streams.keySet()) {
            if (senderOf(stream).equals(part.group)) {
                trimmedIds.put(stream, part.state.output(stream).trimmed().id());
            }
        }
        part.appliedIndex = part.mirror.index();
    }
}
