package io.kestrel.replication.snapshot;

import io.kestrel.platform.Disk;
import io.kestrel.replication.Image;
import io.kestrel.replication.log.Envelope;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/**
 * A snapshot's bytes, which are a row of sections. Each has a head, then an image in chunks, and last an empty chunk. The
 * first image is whole, and each later one holds what had changed since the one before. So the bytes up to the end of any
 * section are a snapshot too.
 *
 * <p>A chunk starts with its length and flags, and a checksum of all so far. A {@linkplain Snapshot#packed packed} section's
 * chunks are compressed, and it ends with its own length, by which a reader finds the last head. Only such a section can
 * be followed by another.
 */
public final class SnapshotFile {
    public static final String VALID = "snapshot";
    static final String PARTIAL = "snapshot.partial";
    public static final int CHUNK_BYTES = 256 << 10;

    static final int PREFIX_BYTES = 2 * Integer.BYTES;
    static final int LENGTH_MASK = (1 << 24) - 1;
    static final int PACKED = 1 << 24;

    /** The chunk holds {@linkplain Image#runBytes runs}, which later sections still need. */
    static final int RUNS = 1 << 25;

    /** The chunk holds the length of its section before it. It lies between two empty ones, which give its checksums. */
    static final int FOOT = 1 << 26;

    /** That chunk, and the last. */
    static final int FOOT_BYTES = 2 * PREFIX_BYTES + Long.BYTES;

    private static final Envelope<Snapshot> PLAIN_HEAD = new Envelope<>(Snapshot.class);

    /** A release that would take packed chunks for damage refuses this. */
    static final Envelope<Snapshot> HEAD = new Envelope<>(Snapshot.class, 2);

    private SnapshotFile() {}

    /** The file is cut short, fails a checksum or has a sector that cannot be read. */
    public static final class DamagedException extends IOException {
        DamagedException(long position) {
            super("the snapshot is damaged at byte " + position);
        }

        DamagedException(long position, IOException badSector) {
            super("the snapshot cannot be read at byte " + position + ": " + badSector.getMessage(), badSector);
        }

        /** For a machine that finds its image wrong. */
        public DamagedException(String cause) {
            super("the snapshot is damaged: " + cause);
        }
    }

    public static DirectBuffer headOf(Snapshot snapshot) {
        return (snapshot.packed() ? HEAD : PLAIN_HEAD).seal(snapshot);
    }

    /** Durably makes this the valid snapshot of a node that is not running. The head is of one that is not packed. */
    public static void write(Disk disk, Snapshot head, InputStream image) throws IOException {
        Framer framer = new Framer(0);
        try (Disk.File file = disk.create(PARTIAL)) {
            file.write(0, framer.head(head));
            byte[] chunk;
            do {
                chunk = image.readNBytes(CHUNK_BYTES);
                file.write(file.size(), framer.plain(ByteBuffer.wrap(chunk)));
            } while (chunk.length > 0);
            file.sync();
        }
        disk.rename(PARTIAL, VALID);
        disk.syncFolder();
    }

    /** The last head, and one image of its state, which is checked as it is read. */
    public record Opened(Snapshot head, InputStream image) {}

    public static Opened open(Disk.File file) throws IOException {
        SnapshotReader reader = new SnapshotReader(file, bytes -> {});
        return new Opened(reader.head(), reader);
    }

    /** Only a failed read counts as damage. A file that cannot be opened may be sound, in a process that is not. */
    static void read(Disk.File file, long position, ByteBuffer into) throws DamagedException {
        try {
            file.read(position, into);
        } catch (IOException e) {
            throw new DamagedException(position, e);
        }
    }
}
