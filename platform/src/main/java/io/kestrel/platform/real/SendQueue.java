package io.kestrel.platform.real;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Bytes on their way out. A trader's few fit in its own array, and only more than that take pooled memory. */
final class SendQueue {
    private static final int OWN_BYTES = 112;
    private static final int LEAST_CHUNK_BYTES = 1 << 10;

    /** A chunk grows to this size, so that a turn's frames usually leave in one call. */
    private static final int FULL_CHUNK_BYTES = 256 << 10;

    /** In use while there are no chunks. */
    private final byte[] own = new byte[OWN_BYTES];

    private @Nullable ArrayDeque<ByteBuf> chunks;
    private long bytes;

    /** How large the last chunk became. A link's turns are much alike. */
    private int usualChunkBytes;

    long bytes() {
        return bytes;
    }

    void addFrame(DirectBuffer frame, int offset, int length) {
        if (chunks == null && bytes + Integer.BYTES + length <= OWN_BYTES) {
            int at = (int) bytes;
            own[at] = own[at + 1] = own[at + 2] = 0;
            own[at + 3] = (byte) length;
            frame.getBytes(offset, own, at + Integer.BYTES, length);
        } else {
            ByteBuf into = chunkWithRoom(Integer.BYTES + length).writeInt(length);
            frame.getBytes(offset, into.internalNioBuffer(into.writerIndex(), length), length);
            into.writerIndex(into.writerIndex() + length);
        }
        bytes += Integer.BYTES + length;
    }

    /** Takes all that remains of {@code from}. */
    void add(ByteBuffer from) {
        int length = from.remaining();
        if (chunks == null && bytes + length <= OWN_BYTES) {
            from.get(own, (int) bytes, length);
        } else {
            chunkWithRoom(length).writeBytes(from);
        }
        bytes += length;
    }

    /** Some of the oldest bytes, outside the heap and valid until the next call. The queue must not be empty. */
    ByteBuffer peek(ByteBuffer scratch) {
        if (chunks == null) {
            return scratch.clear().put(own, 0, (int) bytes).flip();
        }
        ByteBuf first = chunks.getFirst();
        return first.internalNioBuffer(first.readerIndex(), first.readableBytes());
    }

    /** Drops bytes that {@link #peek} has shown. */
    void skip(int count) {
        bytes -= count;
        if (chunks == null) {
            System.arraycopy(own, count, own, 0, (int) bytes);
        } else if (!chunks.getFirst().skipBytes(count).isReadable()) {
            usualChunkBytes = Math.min(chunks.getFirst().writerIndex(), FULL_CHUNK_BYTES);
            chunks.removeFirst().release();
            chunks = chunks.isEmpty() ? null : chunks;
        }
    }

    void clear() {
        if (chunks != null) {
            chunks.forEach(ByteBuf::release);
        }
        chunks = null;
        bytes = 0;
    }

    private ByteBuf chunkWithRoom(int needed) {
        if (chunks == null) {
            int size = Math.max(Math.max(LEAST_CHUNK_BYTES, usualChunkBytes), (int) bytes + needed);
            chunks = new ArrayDeque<>(1);
            chunks.add(Scratch.POOL.directBuffer(size).writeBytes(own, 0, (int) bytes));
        }
        ByteBuf last = chunks.getLast();
        if (last.writableBytes() < needed && last.writerIndex() + needed > FULL_CHUNK_BYTES) {
            last = Scratch.POOL.directBuffer(Math.max(needed, FULL_CHUNK_BYTES));
            chunks.add(last);
        }
        return last.ensureWritable(needed);
    }
}
