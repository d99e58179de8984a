package io.kestrel.replication.snapshot;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link SnapshotFile}'s sections as one image: the last one's, with the runs of all earlier ones before its own.
 * The calling thread reads and checks the chunks, and others unpack them.
 */
final class SnapshotReader extends InputStream {
    private static final int CHUNKS_AHEAD = 32;

    private final Disk.File file;
    private final long size;
    private final Consumer<ByteBuffer> seen;
    private final Snapshot head;
    private final Deque<Chunk> ahead = new ArrayDeque<>();
    private final Deque<Chunk> spare = new ArrayDeque<>();

    /** Goes through the last section as far as its runs, and is null from then on. */
    private @Nullable Cursor front;

    /** Then goes through the whole file. */
    private final Cursor all = new Cursor(0, 0);

    private long frontEnd;
    private @Nullable Chunk current;
    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private long imageBytes;

    private final class Cursor {
        long position;
        int checksum;

        Cursor(long position, int checksum) {
            this.position = position;
            this.checksum = checksum;
        }

        Chunk next() throws SnapshotFile.DamagedException {
            Chunk chunk = spare.isEmpty() ? new Chunk() : spare.remove();
            position = chunk.read(file, position, checksum);
            checksum = chunk.checksum();
            return chunk;
        }
    }

    /** {@code seen} has been shown all the file's bytes, in order, once the image has been read to its end. */
    SnapshotReader(Disk.File file, Consumer<ByteBuffer> seen) throws IOException {
        this.file = file;
        this.size = file.size();
        this.seen = seen;
        Cursor last = new Cursor(0, 0);
        Snapshot first = headAt(last);
        if (first.packed()) {
            long foot = size - SnapshotFile.FOOT_BYTES;
            last = cursorAt(foot - sectionBytesAt(foot));
            front = last;
        }
        head = first.packed() ? headAt(last) : first;
        frontEnd = last.position;
    }

    Snapshot head() {
        return head;
    }

    /** How much has been unpacked. */
    long imageBytes() {
        return imageBytes;
    }

    private static Snapshot headAt(Cursor cursor) throws SnapshotFile.DamagedException {
        long position = cursor.position;
        ByteBuffer sealed = cursor.next().bytes();
        Snapshot found = SnapshotFile.HEAD.open(new UnsafeBuffer(sealed, 0, sealed.limit()), 0);
        if (found == null) {
            throw new SnapshotFile.DamagedException(position);
        }
        return found;
    }

    private long sectionBytesAt(long position) throws SnapshotFile.DamagedException {
        Chunk foot = cursorAt(position).next();
        if (!foot.has(SnapshotFile.FOOT)) {
            throw new SnapshotFile.DamagedException(position);
        }
        return foot.bytes().getLong(0);
    }

    /** The checksum to go on from is in the prefix of the chunk before, which is empty if it ends a section. */
    private Cursor cursorAt(long position) throws SnapshotFile.DamagedException {
        ByteBuffer checksum = ByteBuffer.allocate(Integer.BYTES);
        if (position < 0) {
            throw new SnapshotFile.DamagedException(size);
        } else if (position > 0) {
            SnapshotFile.read(file, position - Integer.BYTES, checksum);
        }
        return new Cursor(position, checksum.getInt(0));
    }

    private boolean fill() throws IOException {
        while (!bytes.hasRemaining()) {
            if (current != null) {
                spare.add(current);
            }
            // Most readers of a head read no further, and a small image is not worth another thread.
            int wanted = imageBytes < SnapshotFile.CHUNK_BYTES * 4L ? 1 : CHUNKS_AHEAD;
            while (ahead.size() < wanted && all.position < size) {
                readChunk(wanted > 1);
            }
            current = ahead.poll();
            if (current == null) {
                return false;
            }
            bytes = current.bytes();
            imageBytes += bytes.remaining();
        }
        return true;
    }

    private void readChunk(boolean unpacksAhead) throws SnapshotFile.DamagedException {
        Chunk chunk;
        boolean inImage;
        if (front != null) {
            chunk = front.next();
            inImage = !chunk.has(SnapshotFile.RUNS) && !chunk.isEmpty();
            frontEnd = inImage ? front.position : frontEnd;
            front = inImage ? front : null;
        } else {
            long start = all.position;
            chunk = all.next();
            chunk.showTo(seen);
            if (chunk.isEmpty() ? !head.packed() && all.position < size : all.position == size) {
                throw new SnapshotFile.DamagedException(start);
            }
            inImage = chunk.has(SnapshotFile.RUNS) || (start >= frontEnd && !chunk.has(SnapshotFile.FOOT));
        }
        (inImage ? ahead : spare).add(chunk);
        if (inImage && unpacksAhead) {
            chunk.unpackAhead();
        }
    }

    @Override
    public int read() throws IOException {
        return fill() ? bytes.get() & 0xFF : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (length > 0 && !fill()) {
            return -1;
        }
        int count = Math.min(length, bytes.remaining());
        bytes.get(into, offset, count);
        return count;
    }
}
