package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.Export;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.platform.Disk;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.Transplant;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Copies a trading cluster into a folder, over the network. */
public final class BackupTaker {
    private static final Duration CALL = Duration.ofSeconds(30);
    private static final int ATTEMPTS = 10;
    /** Lets the traders who were held catch up. */
    private static final long PAUSE_NS = 1_000_000_000;

    private final Cluster cluster;
    private final Wiring wiring;
    private final Path folder;
    private final Consumer<String> progress;
    private final Map<String, NodeClient> leaders = new TreeMap<>();

    /** By stream, why ledgers could not be asked for rows that the others lack. */
    private final Map<String, String> unanswered = new TreeMap<>();

    public BackupTaker(Cluster cluster, Path folder, Consumer<String> progress) {
        this.cluster = cluster;
        this.wiring = new Wiring(cluster.config());
        this.folder = folder;
        this.progress = progress;
    }

    /** Each attempt holds new requests back for at most {@code holdMillis}. */
    public Backup take(int holdMillis) throws IOException {
        if (holdMillis < 1 || holdMillis > NodeMessage.HoldInput.MAX_MILLIS) {
            throw new IllegalArgumentException("the hold is from 1 to " + NodeMessage.HoldInput.MAX_MILLIS + " ms");
        }
        prepareFolder();
        Backup backup = copyWithRetries(holdMillis);
        // It is kept, or there could be no backup for as long as a ledger is away.
        if (!unanswered.isEmpty()) {
            throw new KestrelException("the backup in " + folder + " can be restored, but may lack rows of "
                    + String.join(" and ", unanswered.keySet()) + " that a ledger has which does not answer: "
                    + unanswered.values().iterator().next()
                    + "\nKeep the earlier backups, and take another once that ledger is back");
        }
        return backup;
    }

    private Backup copyWithRetries(int holdMillis) throws IOException {
        for (int attempt = 1; ; attempt++) {
            unanswered.clear();
            findLeaders();
            try {
                Manifest manifest = copy(holdMillis);
                RecordFile.write(folder.resolve(Backup.MANIFEST), Manifest.class, manifest);
                return new Backup(folder, manifest);
            } catch (KestrelException e) {
                if (attempt == ATTEMPTS) {
                    throw new KestrelException("no backup after " + ATTEMPTS + " attempts: " + e.getMessage(), e);
                }
                progress.accept("trying again, because " + e.getMessage());
                LockSupport.parkNanos(PAUSE_NS);
            }
        }
    }

    private void prepareFolder() throws IOException {
        if (Files.exists(folder) && !Files.isDirectory(folder)) {
            throw new IllegalArgumentException(folder + " is not a folder");
        }
        Files.createDirectories(folder);
        try (Stream<Path> entries = Files.list(folder)) {
            if (entries.findAny().isPresent()) {
                throw new IllegalArgumentException(folder + " is not empty; each backup needs a folder of its own");
            }
        }
        PrivateFiles.folder(folder);
        DurableFiles.sync(folder.resolve(".."));
    }

    private void findLeaders() throws IOException {
        for (String group : wiring.groups()) {
            leaders.put(
                    group,
                    cluster.node(
                            new Maintenance(cluster, progress).leaderOf(group).name()));
        }
    }

    private Manifest copy(int holdMillis) throws IOException {
        Cut cut = new Cut(wiring, leaders);
        cut.awaitSnapshots(Map.of());
        // After a lossy restore, only whole parts show which rows the backup had.
        wiring.ofKind("oms").forEach(group -> new RecordedRequests(cluster, Streams.source(group)).cut(CALL));
        long startNs = System.nanoTime();
        Map<String, Long> indexes = cut.take(holdMillis);
        long timeMs = System.currentTimeMillis();
        progress.accept("held new requests for at most "
                + Math.min(holdMillis, (System.nanoTime() - startNs) / 1_000_000) + " ms");
        cut.awaitSnapshots(indexes);
        // All are opened before any is copied, since only an open snapshot outlasts the next.
        Map<String, DirectBuffer> firstPieces = new TreeMap<>();
        wiring.groups().forEach(group -> firstPieces.put(group, readSnapshot(group, 0)));
        Map<String, Positions> heads = new TreeMap<>();
        List<Path> files = new ArrayList<>();
        for (Map.Entry<String, DirectBuffer> first : firstPieces.entrySet()) {
            heads.put(first.getKey(), copySnapshot(first.getKey(), first.getValue()));
            files.add(Backup.snapshotIn(folder, first.getKey()));
        }
        wiring.inFlight(heads).ifPresent(cause -> {
            throw new KestrelException("the snapshots are of different moments: " + cause);
        });
        List<Manifest.Published> streams = new ArrayList<>();
        for (String stream : cluster.config().publishedStreams()) {
            Position last = requireNonNull(heads.get(wiring.senderOf(stream)))
                    .output(stream)
                    .last();
            Position after = copyMessages(stream, last);
            streams.add(new Manifest.Published(stream, after, last, consumersOnceHeld(stream, last)));
            files.add(Backup.messagesIn(folder, stream));
        }
        for (Manifest.Published stream : streams) {
            if (Ledgers.isRecorded(stream.name())
                    && !Ledgers.all(cluster.config()).isEmpty()) {
                files.add(copyRecord(stream));
            }
        }
        for (String group : Ledgers.all(cluster.config()).isEmpty() ? List.<String>of() : wiring.ofKind("oms")) {
            int number = Streams.source(group);
            long lastId = requireNonNull(heads.get(group))
                    .output(Streams.requests(number))
                    .last()
                    .id();
            if (lastId > 0 && !Generations.isStart(lastId)) {
                files.addAll(new SavedRequests(folder, cluster.config().id(), number)
                        .take(cluster, lastId, progress, why -> unanswered.put(Streams.requests(number), why)));
            }
        }
        List<Manifest.Part> parts = new ArrayList<>();
        for (Path file : files) {
            DurableFiles.sync(file);
            if (Files.isRegularFile(file)) {
                parts.add(Backup.measure(folder, file));
            }
        }
        DurableFiles.sync(folder);
        // The file on the machine that takes a backup may be older than the last restore.
        long generation = heads.values().stream()
                .flatMap(head -> head.inputs().stream())
                .mapToLong(input -> input.fence().generation())
                .reduce(cluster.config().generation(), Math::max);
        return new Manifest(cluster.config().id(), generation, timeMs, wiring.groups(), streams, parts);
    }

    private DirectBuffer readSnapshot(String group, long offset) {
        return requireNonNull(leaders.get(group)).control(call -> new NodeMessage.ReadSnapshot(call, offset), CALL);
    }

    private Positions copySnapshot(String group, DirectBuffer first) throws IOException {
        Path file = Backup.snapshotIn(folder, group);
        try (OutputStream out = create(file)) {
            long offset = 0;
            for (DirectBuffer piece = first; piece.capacity() > 0; piece = readSnapshot(group, offset)) {
                write(piece, out);
                offset += piece.capacity();
            }
        }
        try (Disk.File copy = FileDisk.reading(file)) {
            InputStream image = Transplant.imageIn(copy);
            Positions head = Positions.ENVELOPE.read(image);
            image.transferTo(OutputStream.nullOutputStream());
            return head;
        }
    }

    /** Returns where the copy starts. Whatever is trimmed meanwhile, every consumer has committed. */
    private Position copyMessages(String stream, Position last) throws IOException {
        NodeClient node = requireNonNull(leaders.get(wiring.senderOf(stream)));
        for (long triedId = -1; ; ) {
            Position trimmed = Positions.of(node.status(CALL)).output(stream).trimmed();
            if (trimmed.id() == triedId) {
                throw new KestrelException(stream + " cannot be read after ID " + triedId);
            }
            triedId = trimmed.id();
            try (OutputStream out = create(Backup.messagesIn(folder, stream))) {
                if (trimmed.id() >= last.id()) {
                    return last;
                }
                node.read(stream, trimmed.id(), last.id(), CALL, block -> write(Backup.BLOCK.seal(block), out));
                return trimmed;
            } catch (RangeUnavailableException ignored) {
                // A trim has overtaken the read, so there is less to copy.
            }
        }
    }

    /** What the sender has trimmed, only the ledgers have. */
    private Path copyRecord(Manifest.Published stream) throws IOException {
        Path file = Backup.recordIn(folder, stream.name());
        try (LedgerRecord record = new LedgerRecord(cluster);
                OutputStream out = create(file)) {
            RecordSource notingWhatIsLacking = (name, afterId) -> {
                Piece piece = record.read(name, afterId);
                if (piece instanceof Piece.Missing missing && mayCount(record, name, afterId, missing.gap())) {
                    noteLack(name, missing);
                } else if (piece instanceof Piece.End && !piece.unanswered().isEmpty()) {
                    unanswered.put(name, piece.unanswered());
                }
                return piece;
            };
            Export.write(notingWhatIsLacking, stream.name(), stream.after(), out);
        }
        return file;
    }

    /** Rows do not count if a cutoff hides them, and a group that was added after a restore has none before its first opening. */
    private static boolean mayCount(RecordSource record, String stream, long afterId, Gap gap) {
        boolean precedesGroup = afterId == 0
                && gap.isJump()
                && Streams.source(stream) > 1
                && record.read(Streams.changes(Streams.source(stream)), gap.to().id()) instanceof Piece.Held first
                && Blocks.firstChange(first.block()).event().equals(new Change.OpeningStarted(Change.Cause.START));
        return !precedesGroup
                && !CountedRecord.forStatements(record)
                        .hides(stream, afterId, gap.to().id());
    }

    private void noteLack(String stream, Piece.Missing missing) {
        if (!missing.unanswered().isEmpty()) {
            unanswered.put(stream, missing.unanswered());
        }
        if (!missing.gap().isJump()) {
            progress.accept("no ledger has " + missing.gap().range() + " of " + stream + ", so the backup lacks them");
        }
    }

    private static OutputStream create(Path file) throws IOException {
        return Files.newOutputStream(PrivateFiles.file(file));
    }

    /** Waits for the bus to hold all that the backup does, so that a restore knows a shorter bus to have lost data. */
    private List<String> consumersOnceHeld(String stream, Position last) throws IOException {
        return Await.value(
                        CALL,
                        () -> Optional.of(cluster.bus().call(new BusCall.Describe(stream), CALL))
                                .filter(bus -> bus.tail().id() >= last.id() || Generations.isStart(last.id())))
                .orElseThrow(() -> new KestrelException("the bus does not hold " + stream + " through ID " + last.id()))
                .consumers()
                .stream()
                .map(BusCall.Cursor::consumer)
                .toList();
    }

    private static void write(DirectBuffer bytes, OutputStream out) {
        try {
            out.write(bytes.byteArray(), bytes.wrapAdjustment(), bytes.capacity());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
