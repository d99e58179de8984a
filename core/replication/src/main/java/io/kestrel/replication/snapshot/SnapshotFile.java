package io.kestrel.replication.snapshot;

import io.kestrel.platform.Disk;
import io.kestrel.protocol.Checksum;
import io.kestrel.replication.Image;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.StateMachine;
import io.kestrel.replication.log.Envelope;
import io.kestrel.replication.log.ForeignDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A snapshot on disk: its head, then the image in chunks. Each has a length and a running checksum; the last is empty. */
public final class SnapshotFile {
    public static final String VALID = "snapshot";
    static final String PARTIAL = "snapshot.partial";
    static final String DAMAGED = "damaged-snapshot";
    public static final int CHUNK_BYTES = 256 << 10;

    private static final int PREFIX_BYTES = 2 * Integer.BYTES;
    private static final Envelope<Snapshot> HEAD = new Envelope<>(Snapshot.class);

    private SnapshotFile() {}

    /** The file is cut short, fails a checksum or has a sector that cannot be read. */
    public static final class DamagedException extends IOException {
        DamagedException(long position) {
            super("the snapshot is damaged at byte " + position);
        }

        DamagedException(long position, IOException badSector) {
            super("the snapshot cannot be read at byte " + position + ": " + badSector.getMessage(), badSector);
        }
    }

    public static DirectBuffer headOf(Snapshot snapshot) {
        return HEAD.seal(snapshot);
    }

    /** Reads a file into the state machine, which keeps its old state if this throws. {@code seen} is shown all its bytes. */
    static Snapshot restore(
            Disk disk, String name, ReplicaSettings settings, StateMachine machine, Consumer<ByteBuffer> seen)
            throws IOException {
        try (Disk.File file = disk.open(name)) {
            Opened opened = open(file, seen);
            ForeignDataException.check(opened.head.owner(), settings.groupStamp());
            machine.restore(opened.image);
            return opened.head;
        }
    }

    /** Durably makes this the valid snapshot of a node that is not running. */
    public static void write(Disk disk, Snapshot head, InputStream image) throws IOException {
        Framer framer = new Framer(CHUNK_BYTES);
        try (Disk.File file = disk.create(PARTIAL)) {
            ByteBuffer first = framer.begin();
            Image.of(headOf(head)).writeTo(first);
            file.write(0, framer.end(first.position()));
            byte[] chunk;
            do {
                chunk = image.readNBytes(CHUNK_BYTES);
                framer.begin().put(chunk);
                file.write(file.size(), framer.end(chunk.length));
            } while (chunk.length > 0);
            file.sync();
        }
        disk.rename(PARTIAL, VALID);
        disk.syncFolder();
    }

    /** The image is checked as it is read. */
    public record Opened(Snapshot head, InputStream image) {}

    public static Opened open(Disk.File file) throws IOException {
        return open(file, bytes -> {});
    }

    private static Opened open(Disk.File file, Consumer<ByteBuffer> seen) throws IOException {
        Chunks chunks = new Chunks(file, seen);
        chunks.next();
        Snapshot head = HEAD.open(new UnsafeBuffer(chunks.chunk, 0, chunks.chunk.limit()), 0);
        if (head == null) {
            throw new DamagedException(0);
        }
        chunks.next();
        return new Opened(head, chunks);
    }

    /** Only a failed read counts as damage. A file that cannot be opened may be sound, in a process that is not. */
    static void read(Disk.File file, long position, ByteBuffer into) throws DamagedException {
        try {
            file.read(position, into);
        } catch (IOException e) {
            throw new DamagedException(position, e);
        }
    }

    /** Frames chunks for one file. */
    public static final class Framer {
        private final ByteBuffer chunk;
        private int checksum;

        public Framer(int chunkBytes) {
            chunk = ByteBuffer.allocate(PREFIX_BYTES + chunkBytes);
        }

        /** Room for the next chunk's bytes. */
        public ByteBuffer begin() {
            return chunk.clear().position(PREFIX_BYTES).slice();
        }

        public ByteBuffer end(int length) {
            checksum = Checksum.extend(checksum, new UnsafeBuffer(chunk), PREFIX_BYTES, length);
            return chunk.putInt(0, length)
                    .putInt(Integer.BYTES, checksum)
                    .position(0)
                    .limit(PREFIX_BYTES + length);
        }
    }

    private static final class Chunks extends InputStream {
        private final Disk.File file;
        private final Consumer<ByteBuffer> seen;
        private final ByteBuffer chunk;
        private long position;
        private int checksum;

        Chunks(Disk.File file, Consumer<ByteBuffer> seen) throws IOException {
            this.seen = seen;
            this.file = file;
            this.chunk = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, file.size()));
        }

        void next() throws IOException {
            ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
            SnapshotFile.read(file, position, prefix);
            int length = prefix.getInt(0);
            if (prefix.hasRemaining() || length < 0 || length > chunk.capacity()) {
                throw new DamagedException(position);
            }
            SnapshotFile.read(file, position + PREFIX_BYTES, chunk.clear().limit(length));
            checksum = Checksum.extend(checksum, new UnsafeBuffer(chunk), 0, length);
            boolean earlyEnd = length == 0 && position + PREFIX_BYTES != file.size();
            if (chunk.hasRemaining() || checksum != prefix.getInt(Integer.BYTES) || earlyEnd) {
                throw new DamagedException(position);
            }
            seen.accept(prefix.flip());
            seen.accept(chunk.flip());
            position += PREFIX_BYTES + length;
        }

        private boolean fill() throws IOException {
            if (!chunk.hasRemaining() && chunk.limit() > 0) {
                next();
            }
            return chunk.hasRemaining();
        }

        @Override
        public int read() throws IOException {
            return fill() ? chunk.get() & 0xFF : -1;
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            if (length > 0 && !fill()) {
                return -1;
            }
            int count = Math.min(length, chunk.remaining());
            chunk.get(into, offset, count);
            return count;
        }
    }
}
