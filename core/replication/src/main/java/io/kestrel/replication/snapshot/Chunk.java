package io.kestrel.replication.snapshot;

import static io.kestrel.replication.snapshot.SnapshotFile.PREFIX_BYTES;

import com.github.luben.zstd.Zstd;
import io.kestrel.platform.Disk;
import java.nio.ByteBuffer;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** Room for one chunk of a {@link SnapshotFile} at a time. */
final class Chunk {
    private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    private ByteBuffer stored = ByteBuffer.allocate(0);
    private ByteBuffer unpacked = ByteBuffer.allocate(0);
    private @Nullable ForkJoinTask<ByteBuffer> unpacking;

    /** Reads and checks the chunk that follows a checksum. Returns where it ends. */
    long read(Disk.File file, long position, int checksumBefore) throws SnapshotFile.DamagedException {
        SnapshotFile.read(file, position, prefix.clear());
        int length = prefix.getInt(0) & SnapshotFile.LENGTH_MASK;
        if (prefix.hasRemaining() || length > SnapshotFile.CHUNK_BYTES) {
            throw new SnapshotFile.DamagedException(position);
        }
        stored = withRoom(stored, length);
        SnapshotFile.read(file, position + PREFIX_BYTES, stored);
        int flags = prefix.getInt(0) - length;
        if (stored.hasRemaining() || Framer.checksumAfter(checksumBefore, stored, 0, length, flags) != checksum()) {
            throw new SnapshotFile.DamagedException(position);
        }
        stored.flip();
        return position + PREFIX_BYTES + length;
    }

    int checksum() {
        return prefix.getInt(Integer.BYTES);
    }

    boolean has(int flag) {
        return (prefix.getInt(0) & flag) != 0;
    }

    boolean isEmpty() {
        return prefix.getInt(0) == 0;
    }

    void showTo(Consumer<ByteBuffer> seen) {
        seen.accept(prefix.flip());
        seen.accept(stored);
    }

    /** Lets another thread do the work of {@link #bytes}, which must then be called before the next read. */
    void unpackAhead() {
        unpacking = ForkJoinTask.adapt(this::unpack).fork();
    }

    ByteBuffer bytes() {
        ByteBuffer bytes = unpacking == null ? unpack() : unpacking.join();
        unpacking = null;
        return bytes;
    }

    private ByteBuffer unpack() {
        if (!has(SnapshotFile.PACKED)) {
            return stored;
        }
        int length = Math.toIntExact(Zstd.getFrameContentSize(stored.array(), 0, stored.limit()));
        unpacked = withRoom(unpacked, length);
        Zstd.decompressByteArray(unpacked.array(), 0, length, stored.array(), 0, stored.limit());
        return unpacked;
    }

    private static ByteBuffer withRoom(ByteBuffer old, int length) {
        ByteBuffer room =
                old.capacity() < length ? ByteBuffer.allocate(BitUtil.findNextPositivePowerOfTwo(length)) : old;
        return room.clear().limit(length);
    }
}
