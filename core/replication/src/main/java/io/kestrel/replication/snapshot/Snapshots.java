package io.kestrel.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.replication.Image;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.StateMachine;
import io.kestrel.replication.WritePace;
import io.kestrel.replication.digest.Agreement;
import io.kestrel.replication.log.Membership;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Takes this node's snapshots and serves the valid one to peers. A snapshot becomes valid, by a rename, only after all
 * output up to it is on disk.
 */
public final class Snapshots {
    private record Piece(Optional<DirectBuffer> bytes, boolean sound) {
        static final Piece ABSENT = new Piece(Optional.empty(), false);

        /** Only the last is short. */
        boolean isFull() {
            return bytes.isPresent() && bytes.get().capacity() == SnapshotFile.CHUNK_BYTES;
        }
    }

    private final Platform platform;
    private final ReplicaSettings settings;
    private final Disk disk;
    private final Worker worker;
    private final StateMachine machine;
    private Snapshot valid = Snapshot.NONE;
    private long validBytes;
    private boolean damaged;
    private boolean readingImage;
    private WritePace pace;
    private long restedNs;
    private long fetchedUntilNs;
    private @Nullable Runnable nextChunk;

    /** Identifies the one job that may write the partial file. Replacing it cancels that job. */
    private @Nullable Object owner;

    /** The ID of the file under the valid name. Used only by the worker. */
    private long idOnDisk;

    /** Of that file. Used only by the worker. */
    private Parity parityOnDisk = new Parity();

    /** Used only by the worker. */
    private Disk.@Nullable Appender partialFile;

    public Snapshots(Platform platform, ReplicaSettings settings, Disk disk, StateMachine machine) throws IOException {
        this.platform = platform;
        this.settings = settings;
        this.disk = disk;
        this.worker = platform.worker("snapshots");
        this.machine = machine;
        this.pace = new WritePace(platform);
        this.restedNs = platform.nanoTime();
        this.fetchedUntilNs = restedNs;
        if (disk.list().contains(SnapshotFile.VALID)) {
            try {
                valid = SnapshotFile.restore(disk, SnapshotFile.VALID, settings, machine, parityOnDisk::add);
                idOnDisk = valid.id();
                try (Disk.File file = disk.open(SnapshotFile.VALID)) {
                    validBytes = file.size();
                }
                platform.log("read the snapshot at " + valid.index() + " in "
                        + (platform.nanoTime() - restedNs) / 1_000_000 + " ms");
            } catch (SnapshotFile.DamagedException e) {
                platform.log(String.valueOf(e.getMessage()));
                disk.rename(SnapshotFile.VALID, SnapshotFile.DAMAGED);
            }
        }
    }

    public Snapshot valid() {
        return valid;
    }

    public long validBytes() {
        return validBytes;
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
        return SnapshotFile.restore(disk, SnapshotFile.VALID, settings, target, bytes -> {});
    }

    public boolean isBusy() {
        return owner != null;
    }

    public boolean isReadingImage() {
        return readingImage;
    }

    /** Whether as long has passed since the last snapshot as it took. */
    public boolean hasRested() {
        return platform.nanoTime() - restedNs >= 0;
    }

    /** Whether a member has lately asked for a piece of the valid snapshot. It may have begun while this node led. */
    public boolean isBeingFetched() {
        return platform.nanoTime() - fetchedUntilNs < 0;
    }

    /** Has the snapshot that is being taken go on at full speed. */
    public void hurry() {
        pace.hurry();
    }

    /** Snapshots the machine as it is now. */
    public void take(long index, long term, long timeMs, Membership.Roll roll, Agreement.Confirmed confirmed) {
        Snapshot snapshot = new Snapshot(
                settings.groupStamp(),
                platform.random().nextLong(),
                index,
                term,
                timeMs,
                roll.members(),
                confirmed,
                roll.binding(),
                roll.lineage());
        Partial partial = begin();
        pace = new WritePace(platform);
        int chunkBytes = (int) Math.max(8 << 10, Math.min(SnapshotFile.CHUNK_BYTES, settings.snapshotEveryBytes()));
        DirectBuffer head = SnapshotFile.headOf(snapshot);
        // The head is read from one chunk.
        SnapshotFile.Framer framer = new SnapshotFile.Framer(Math.max(chunkBytes, head.capacity()));
        long startNs = platform.nanoTime();
        platform.log("starting a snapshot at " + index);
        Image image = machine.image();
        readingImage = true;
        copy(
                Image.of(head),
                framer,
                partial,
                () -> copy(image, framer, partial, () -> {
                    readingImage = false;
                    restedNs = platform.nanoTime() + (platform.nanoTime() - startNs);
                    framer.begin();
                    partial.append(framer.end(0), () -> {});
                    partial.finish(() -> partial.validate(
                            snapshot,
                            () -> platform.log("took a snapshot at " + index + ": " + (partial.size() >> 20)
                                    + " MiB in " + (platform.nanoTime() - startNs) / 1_000_000 + " ms")));
                }));
    }

    /** Goes on copying. Call it only while the machine is at rest. */
    public void poll() {
        if (nextChunk != null && pace.allowsMore()) {
            Runnable copy = nextChunk;
            nextChunk = null;
            copy.run();
        }
    }

    private void copy(Image image, SnapshotFile.Framer framer, Partial partial, Runnable done) {
        nextChunk = partial.ifCurrent(() -> {
            ByteBuffer room = framer.begin();

            boolean more = image.writeTo(room);
            pace.onWrite(room.position());
            Runnable next = more ? () -> copy(image, framer, partial, done) : done;
            partial.append(room.position() == 0 ? ByteBuffer.allocate(0) : framer.end(room.position()), next);
        });
    }

    /** Starts a new partial file, cancelling whatever was writing the last. */
    public Partial begin() {
        Partial partial = new Partial();
        owner = partial;
        readingImage = false;
        hurry();
        worker.run(
                () -> {
                    closePartial();
                    disk.delete(SnapshotFile.PARTIAL);
                    partialFile = disk.createBulk(SnapshotFile.PARTIAL);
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

    /** Whether the valid snapshot's file has been found bad, so that a restart would lose this node's state. */
    public boolean isDamaged() {
        return damaged;
    }

    public void onDamage(long id) {
        if (id == valid.id() && !damaged) {
            damaged = true;
            platform.log("the snapshot at " + valid.index() + " is damaged, and will be replaced");
        }
    }

    /** Reads a piece of the valid snapshot. The piece is empty at the end, and absent if that snapshot is gone or past mending. */
    public void read(long id, long offset, Consumer<Optional<DirectBuffer>> done) {
        worker.call(() -> readPiece(id, offset), piece -> {
            if (!piece.sound) {
                onDamage(id);
            }
            fetchedUntilNs = platform.nanoTime() + (piece.isFull() ? settings.stuckDiskNs() : 0);
            done.accept(piece.bytes);
        });
    }

    private Piece readPiece(long id, long offset) throws IOException {
        if (id != idOnDisk || !disk.list().contains(SnapshotFile.VALID)) {
            return Piece.ABSENT;
        }
        try (Disk.File file = disk.open(SnapshotFile.VALID)) {
            DirectBuffer bytes = parityOnDisk.read(file, offset, SnapshotFile.CHUNK_BYTES);
            return new Piece(Optional.of(bytes), !parityOnDisk.hasFoundDamage());
        } catch (SnapshotFile.DamagedException e) {
            return Piece.ABSENT;
        }
    }

    /** Sets the valid snapshot aside, so that a restart cannot bring back a state that has diverged. */
    public void discard(Runnable done) {
        owner = new Object();
        worker.run(
                () -> {
                    if (disk.list().contains(SnapshotFile.VALID)) {
                        disk.rename(SnapshotFile.VALID, SnapshotFile.DAMAGED);
                        disk.syncFolder();
                    }
                },
                done);
    }

    /** A snapshot on its way to the disk. Once it is cancelled, its callbacks stop. */
    public final class Partial {
        private final Parity parity = new Parity();
        private long size;

        public long size() {
            return size;
        }

        public void append(ByteBuffer bytes, Runnable done) {
            size += bytes.remaining();
            worker.run(
                    () -> {
                        parity.add(bytes);
                        requireNonNull(partialFile).append(bytes);
                    },
                    ifCurrent(done));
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
            return SnapshotFile.restore(disk, SnapshotFile.PARTIAL, settings, machine, bytes -> {});
        }

        public void validate(Snapshot snapshot, Runnable done) {
            machine.makeDurable(
                    pace,
                    ifCurrent(() -> worker.run(
                            () -> {
                                disk.rename(SnapshotFile.PARTIAL, SnapshotFile.VALID);
                                disk.syncFolder();
                                idOnDisk = snapshot.id();
                                parityOnDisk = parity;
                            },
                            () -> {
                                valid = snapshot;
                                validBytes = size;
                                damaged = false;
                                ifCurrent(() -> {
                                            owner = null;
                                            done.run();
                                        })
                                        .run();
                            })));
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
