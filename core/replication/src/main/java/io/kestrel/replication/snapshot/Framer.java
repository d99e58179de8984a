package io.kestrel.replication.snapshot;

import static io.kestrel.replication.snapshot.SnapshotFile.PREFIX_BYTES;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.kestrel.protocol.Checksum;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Makes the chunks of one section of a {@link SnapshotFile}. Each is valid until the next. */
public final class Framer {
    /** See journal/snapshots-of-changes.md. */
    private static final int ZSTD_LEVEL = -1;

    private static final ThreadLocal<Packer> PACKER = ThreadLocal.withInitial(Packer::new);

    /** Its buffers are outside the heap, since no collection could start while the library read an array. */
    private static final class Packer {
        final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
        final ByteBuffer raw = ByteBuffer.allocateDirect(SnapshotFile.CHUNK_BYTES);
        final ByteBuffer packed = ByteBuffer.allocateDirect((int) Zstd.compressBound(SnapshotFile.CHUNK_BYTES));
    }

    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private int checksum;
    private long sectionBytes;

    /** {@code checksum} is the last of the section before, or 0. */
    public Framer(int checksum) {
        this.checksum = checksum;
    }

    public ByteBuffer head(Snapshot snapshot) {
        DirectBuffer head = SnapshotFile.headOf(snapshot);
        return plain(ByteBuffer.wrap(head.byteArray(), head.wrapAdjustment(), head.capacity()));
    }

    /** With no bytes, this ends the section. */
    public ByteBuffer plain(ByteBuffer bytes) {
        return frame(bytes, 0);
    }

    /** Bytes that would not shrink stay as they are. */
    ByteBuffer packed(ByteBuffer bytes, int flags) {
        Packer packer = PACKER.get();
        packer.raw.clear().put(bytes.duplicate()).flip();
        int length = packer.zstd.compress(packer.packed.clear(), packer.raw);
        return length < bytes.remaining()
                ? frame(packer.packed.flip(), flags | SnapshotFile.PACKED)
                : frame(bytes, flags);
    }

    ByteBuffer foot() {
        return frame(ByteBuffer.allocate(Long.BYTES).putLong(0, sectionBytes), SnapshotFile.FOOT);
    }

    private ByteBuffer frame(ByteBuffer bytes, int flags) {
        int length = bytes.remaining();
        if (chunk.capacity() < PREFIX_BYTES + length) {
            chunk = ByteBuffer.allocate(
                    PREFIX_BYTES + Math.max(length, Math.min(2 * length, SnapshotFile.CHUNK_BYTES)));
        }
        chunk.clear().putInt(length | flags).putInt(0).put(bytes).flip();
        checksum = checksumAfter(checksum, chunk, PREFIX_BYTES, length, flags);
        sectionBytes += chunk.remaining();
        return chunk.putInt(Integer.BYTES, checksum);
    }

    /** A wrong length shows by itself, and a wrong flag must too. */
    static int checksumAfter(int before, ByteBuffer bytes, int offset, int length, int flags) {
        return Checksum.extend(before, new UnsafeBuffer(bytes), offset, length) ^ flags;
    }
}
