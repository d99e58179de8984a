package io.kestrel.replication.snapshot;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.util.Native;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.replication.Image;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.StateMachine;
import io.kestrel.replication.WritePace;
import io.kestrel.replication.digest.Agreement;
import io.kestrel.replication.log.ForeignDataException;
import io.kestrel.replication.log.Membership;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Takes this node's snapshots and serves the valid one to peers. A snapshot becomes valid, by a rename, only after all
 * output up to it is on disk.
 */
public final class Snapshots {
    /** Until these rules have started, a member or a keeper may be of a release that cannot read a packed snapshot. */
    private static final int PACKED_SINCE_RULES = 7;

    /** Only a whole snapshot finds a bit that has flipped in memory which nothing writes, or replaces a file that has rotted. */
    private static final int USUAL_MOST_FILES = 100;

    /** So many are quick to load, whatever their sizes. */
    private static final int FEW_FILES = 3;

    /** The loop fills one while the worker packs and writes the other. */
    private static final int CHUNK_BUFFERS = 2;

    /** A step takes some 30 us. A whole chunk at once, before the turn's entries, added a tenth to a trade's wait: see journal/slowest-trades.md. */
    private static final int STEPS_A_CHUNK = 16;

    private record Piece(Optional<DirectBuffer> bytes, boolean sound) {
        static final Piece GONE = new Piece(Optional.empty(), true);
        static final Piece PAST_MENDING = new Piece(Optional.empty(), false);
    }

    private record Validated(SnapshotFiles.Extent extent, List<String> retired, boolean allThere) {}

    private final Platform platform;
    private final ReplicaSettings settings;
    private final Disk disk;
    private final Worker worker;
    private final StateMachine machine;
    private final Deque<ImageChunk> spareChunks = new ArrayDeque<>();

    /** Those of the valid snapshot, and of the earlier ones that it goes on from. */
    private final Set<Long> validIds = new HashSet<>();

    private Snapshot valid = Snapshot.NONE;
    private SnapshotFiles.Extent extent = SnapshotFiles.Extent.NONE;
    private long validBytes;
    private boolean damaged;

    /** Whether the machine's changes are those since the valid snapshot, and could be added to it. */
    private boolean extendable;

    private boolean hadFewChanges = true;
    private WritePace pace;
    private long restedNs;
    private long fetchedUntilNs;

    /** The image that is being read. */
    private @Nullable Copy copy;

    /** Identifies the one job that may write the partial file. Replacing it cancels that job. */
    private @Nullable Object owner;

    /** Used only by the worker, once the node has started. */
    private final SnapshotFiles files;

    /** Used only by the worker. */
    private Disk.@Nullable Appender partialFile;

    public Snapshots(Platform platform, ReplicaSettings settings, Disk disk, StateMachine machine) throws IOException {
        this.platform = platform;
        this.settings = settings;
        this.disk = disk;
        this.worker = platform.worker("snapshots");
        this.machine = machine;
        this.files = new SnapshotFiles(disk);
        this.pace = new WritePace(platform);
        this.restedNs = platform.nanoTime();
        this.fetchedUntilNs = restedNs;
        // The folder that it is unpacked in was checked at the start, and may be full by the first snapshot.
        Native.load();
        // A crash may have left a rename unsynced, and what it replaced is about to be deleted.
        disk.syncFolder();
        try {
            valid = files.load((file, parity) -> {
                SnapshotReader read = restore(file, machine, parity::add);
                validBytes = read.imageBytes();
                platform.log("read the snapshot at " + read.head().index() + " in "
                        + (platform.nanoTime() - restedNs) / 1_000_000 + " ms" + describeChanges());
                return read.head();
            });
            validIds.add(valid.id());
            extent = files.extent();
            extendable = valid.packed();
        } catch (SnapshotFile.DamagedException e) {
            platform.log(String.valueOf(e.getMessage()));
            files.setAside();
        }
        files.setAsideStranded()
                .forEach(name -> platform.log(name + " follows a missing file, and is kept as damaged-" + name));
        delete(files.retired());
        if (disk.list().contains(SnapshotFile.PARTIAL)) {
            // It may be what has filled the disk, and the start needs room.
            disk.delete(SnapshotFile.PARTIAL);
        }
    }

    private String describeChanges() {
        int added = files.extent().files() - 1;
        return added == 0 ? "" : ", with changes from " + added + " more files";
    }

    /** The machine keeps its old state if this throws. */
    private SnapshotReader restore(Disk.File file, StateMachine target, Consumer<ByteBuffer> seen) throws IOException {
        SnapshotReader reader = new SnapshotReader(file, seen);
        ForeignDataException.check(reader.head().owner(), settings.groupStamp());
        target.restore(reader);
        return reader;
    }

    /** A job for each, since a long one would pass for a stuck disk. */
    private void delete(List<String> names) {
        names.forEach(name -> worker.run(() -> disk.delete(name), () -> {}));
    }

    public Snapshot valid() {
        return valid;
    }

    /** Unpacked, and so at least what its state takes in memory. */
    public long validBytes() {
        return validBytes;
    }

    public int pieceBytes() {
        return settings.pieceBytes();
    }

    public Snapshot reload() throws IOException {
        return loadInto(machine);
    }

    /** Gives a machine the valid snapshot's state, or that of a new group if there is none. */
    public Snapshot loadInto(StateMachine target) throws IOException {
        if (valid.equals(Snapshot.NONE)) {
            target.reset();
            return valid;
        }
        try (Disk.File file = SnapshotFiles.open(disk).orElseThrow(() -> new NoSuchFileException(SnapshotFile.VALID))) {
            return restore(file, target, bytes -> {}).head();
        }
    }

    public boolean isBusy() {
        return owner != null;
    }

    public boolean isReadingImage() {
        return copy != null;
    }

    public boolean isReadingWholeImage() {
        return copy != null && !copy.partial.extending;
    }

    /** Whether as long has passed since the last whole snapshot as it took. */
    public boolean hasRested() {
        return platform.nanoTime() - restedNs >= 0;
    }

    /** Whether the next snapshot is likely to need only what has changed, going by the last. */
    public boolean expectsToExtend() {
        return hadFewChanges && canExtend();
    }

    private boolean canExtend() {
        return extendable && !damaged && !hasGrownBy(2);
    }

    /** Whether so many changes have been added that a whole snapshot should replace them. */
    public boolean isLong() {
        return hasGrownBy(1);
    }

    private boolean hasGrownBy(int halves) {
        long addedBytes = extent.bytes() - extent.firstBytes();
        return extent.files() > halves * USUAL_MOST_FILES
                || (extent.files() > halves * FEW_FILES && addedBytes > halves * extent.firstBytes() / 2);
    }

    /** Whether a member has lately asked for a piece of the valid snapshot. It may have begun while this node led. */
    public boolean isBeingFetched() {
        return platform.nanoTime() - fetchedUntilNs < 0;
    }

    /** Has the snapshot that is being taken go on at full speed. */
    public void hurry() {
        pace.hurry();
    }

    /** Snapshots the machine as it is now. If it {@code mayExtend} the valid snapshot, and little has changed, it writes only that. */
    public void take(
            long index,
            long term,
            long timeMs,
            Membership.Roll roll,
            Agreement.Confirmed confirmed,
            boolean mayExtend) {
        Snapshot snapshot = new Snapshot(
                settings.groupStamp(),
                platform.random().nextLong(),
                index,
                term,
                timeMs,
                roll.members(),
                confirmed,
                roll.binding(),
                roll.lineage(),
                machine.startedRules() >= PACKED_SINCE_RULES);
        Image image = machine.image();
        hadFewChanges = image.hasFewChanges();
        boolean extending = mayExtend && hadFewChanges && canExtend();
        Partial partial = begin(extending);
        pace = new WritePace(platform);
        if (extending) {
            image.narrow();
        } else {
            platform.log("starting a snapshot at " + index);
        }
        copy = new Copy(snapshot, image, partial);
    }

    /** Fills a whole chunk, if the loop has had too little spare time to keep the pace. Call it only while the machine is at rest. */
    public void poll() {
        if (copy != null && copy.mayGoOn() && pace.isBehind()) {
            copy.step(pieceBytes(), Runnable::run);
        }
    }

    /**
     * Copies so little that an entry which comes meanwhile hardly waits. Call it only while the machine is at rest and has nothing to do.
     *
     * @param aside runs the copying itself, and returns when that has ended
     * @return whether it could copy more at once
     */
    public boolean useSpareTime(Executor aside) {
        if (copy != null && copy.mayGoOn()) {
            copy.step(Math.max(Image.LEAST_ROOM_BYTES, pieceBytes() / STEPS_A_CHUNK), aside);
        }
        return copy != null && copy.mayGoOn();
    }

    /** Takes an image to the disk, a chunk at a time. */
    private final class Copy {
        private final Snapshot snapshot;
        private final Image image;
        private final Partial partial;
        private final long startNs = platform.nanoTime();
        private @Nullable ImageChunk filling;
        private int unwritten;

        /** Used only by the worker. */
        private Framer framer = new Framer(0);

        Copy(Snapshot snapshot, Image image, Partial partial) {
            this.snapshot = snapshot;
            this.image = image;
            this.partial = partial;
            worker.run(
                    () -> {
                        framer = new Framer(partial.parity.lastInt());
                        partial.write(framer.head(snapshot));
                    },
                    () -> {});
        }

        boolean mayGoOn() {
            return unwritten < CHUNK_BUFFERS && pace.allowsMore();
        }

        void step(int mostBytes, Executor copier) {
            if (filling == null) {
                filling = spareChunks.isEmpty() ? new ImageChunk(pieceBytes()) : spareChunks.remove();
            }
            ImageChunk chunk = filling;
            int before = chunk.length();
            copier.execute(() -> chunk.fillFrom(image, mostBytes));
            if (!this.equals(copy)) {
                // A leader's snapshot has taken its place meanwhile.
                return;
            }
            pace.onWrite(chunk.length() - before);
            partial.imageBytes += chunk.length() - before;
            if (chunk.isFull() || chunk.isLast()) {
                handOver(chunk);
            }
        }

        private void handOver(ImageChunk chunk) {
            boolean last = chunk.isLast();
            filling = null;
            unwritten++;
            worker.run(() -> chunk.drainTo(this::write), () -> {
                unwritten--;
                spareChunks.add(chunk);
            });
            if (last) {
                end();
            }
        }

        private void write(ByteBuffer bytes, int flags) throws IOException {
            partial.write(snapshot.packed() ? framer.packed(bytes, flags) : framer.plain(bytes));
        }

        private void end() {
            copy = null;
            if (!partial.extending) {
                restedNs = platform.nanoTime() + (platform.nanoTime() - startNs);
            }
            worker.run(
                    () -> {
                        if (snapshot.packed()) {
                            partial.write(framer.plain(ByteBuffer.allocate(0)));
                            partial.write(framer.foot());
                        }
                        partial.write(framer.plain(ByteBuffer.allocate(0)));
                    },
                    () -> {});
            partial.finish(() -> partial.validate(snapshot, () -> {
                if (!partial.extending) {
                    platform.log("took a snapshot at " + snapshot.index() + ": " + (validBytes >> 20) + " MiB in "
                            + (platform.nanoTime() - startNs) / 1_000_000 + " ms, and " + (extent.bytes() >> 20)
                            + " MiB on disk");
                }
            }));
        }
    }

    /** Starts a new partial file for a whole snapshot, cancelling whatever was writing the last. */
    public Partial begin() {
        return begin(false);
    }

    private Partial begin(boolean extending) {
        Partial partial = new Partial(extending);
        owner = partial;
        copy = null;
        extendable = false;
        hurry();
        worker.run(
                () -> {
                    closePartial();
                    disk.delete(SnapshotFile.PARTIAL);
                    partialFile = disk.createBulk(SnapshotFile.PARTIAL);
                    if (extending) {
                        partial.parity = files.copyParity();
                    }
                },
                () -> {});
        return partial;
    }

    private void closePartial() throws IOException {
        if (partialFile != null) {
            partialFile.close();
            partialFile = null;
        }
    }

    /** Whether the valid snapshot's files have been found bad, so that a restart would lose this node's state. */
    public boolean isDamaged() {
        return damaged;
    }

    public void onDamage(long id) {
        if (validIds.contains(id) && !damaged) {
            damaged = true;
            platform.log("the snapshot at " + valid.index() + " is damaged, and will be replaced");
        }
    }

    /** Reads a piece of a snapshot. The piece is short at the end, and absent if that snapshot is gone or past mending. */
    public void read(long id, long offset, Consumer<Optional<DirectBuffer>> done) {
        worker.call(() -> readPiece(id, offset), piece -> {
            if (!piece.sound) {
                onDamage(id);
            }
            boolean hasMore = piece.bytes.isPresent() && piece.bytes.get().capacity() == pieceBytes();
            fetchedUntilNs = platform.nanoTime() + (hasMore ? settings.stuckDiskNs() : 0);
            done.accept(piece.bytes);
        });
    }

    private Piece readPiece(long id, long offset) throws IOException {
        try {
            return files.holds(id)
                    ? new Piece(Optional.of(files.read(id, offset, pieceBytes())), !files.hasFoundDamage())
                    : Piece.GONE;
        } catch (SnapshotFile.DamagedException e) {
            return Piece.PAST_MENDING;
        }
    }

    /** Sets the valid snapshot aside, so that a restart cannot bring back a state that has diverged. */
    public void discard(Runnable done) {
        owner = new Object();
        copy = null;
        worker.run(files::setAside, done);
    }

    /** A snapshot on its way to the disk. Once it is cancelled, its callbacks stop. */
    public final class Partial {
        private final boolean extending;
        private long size;
        private long imageBytes;

        /** Of the valid files too, if it extends them. Used only by the worker. */
        private Parity parity = new Parity();

        private Partial(boolean extending) {
            this.extending = extending;
        }

        /** How much has been appended. */
        public long size() {
            return size;
        }

        public void append(ByteBuffer bytes, Runnable done) {
            size += bytes.remaining();
            worker.run(() -> write(bytes), ifCurrent(done));
        }

        private void write(ByteBuffer bytes) throws IOException {
            parity.add(bytes);
            requireNonNull(partialFile).append(bytes);
        }

        /** Syncs the file, which is then whole. */
        public void finish(Runnable done) {
            worker.run(
                    () -> {
                        if (partialFile != null) {
                            partialFile.finish();
                            partialFile = null;
                        }
                    },
                    ifCurrent(done));
        }

        public Snapshot restore() throws IOException {
            try (Disk.File file = disk.open(SnapshotFile.PARTIAL)) {
                SnapshotReader read = Snapshots.this.restore(file, machine, bytes -> {});
                imageBytes = read.imageBytes();
                return read.head();
            }
        }

        public void validate(Snapshot snapshot, Runnable done) {
            machine.makeDurable(
                    pace,
                    ifCurrent(() -> worker.call(() -> rename(snapshot), validated -> {
                        onValid(snapshot, validated);
                        if (this.equals(owner)) {
                            owner = null;
                            extendable = snapshot.packed();
                            done.run();
                        }
                    })));
        }

        private Validated rename(Snapshot snapshot) throws IOException {
            if (extending) {
                files.extend(snapshot.id(), parity);
            } else {
                files.replace(snapshot.id(), parity);
            }
            return new Validated(files.extent(), files.retired(), files.areAllThere());
        }

        private void onValid(Snapshot snapshot, Validated validated) {
            if (!extending) {
                validIds.clear();
                validBytes = 0;
                damaged = false;
            }
            valid = snapshot;
            validIds.add(snapshot.id());
            validBytes += imageBytes;
            extent = validated.extent;
            delete(validated.retired);
            if (!validated.allThere) {
                onDamage(snapshot.id());
            }
        }

        public void cancel() {
            if (this.equals(owner)) {
                owner = null;
                worker.run(Snapshots.this::closePartial, () -> {});
            }
        }

        private Runnable ifCurrent(Runnable action) {
            return () -> {
                if (this.equals(owner)) {
                    action.run();
                }
            };
        }
    }
}
