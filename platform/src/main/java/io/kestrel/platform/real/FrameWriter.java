package io.kestrel.platform.real;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Gathers a turn's frames into as few pooled buffers as it can. Between turns it holds nothing. */
final class FrameWriter {
    static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;

    /** Small, because a stalled peer pins a buffer for each turn, and its sender counts only the bytes in use. */
    private static final int FIRST_BUFFER_BYTES = 128;

    private static final int MAX_GROWTH_BYTES = 256 << 10;

    private @Nullable ByteBuf buffer;

    int bytes() {
        return buffer == null ? 0 : buffer.readableBytes();
    }

    void add(Channel channel, DirectBuffer frame, int offset, int length) {
        int needed = Integer.BYTES + length;
        ByteBuf into = buffer;
        if (into == null || into.writableBytes() < needed) {
            int grown = into == null ? FIRST_BUFFER_BYTES : Math.min(4 * into.capacity(), MAX_GROWTH_BYTES);
            drainTo(channel);
            into = BUFFERS.directBuffer(Math.max(needed, grown));
            buffer = into;
        }
        into.writeInt(length);
        frame.getBytes(offset, into.internalNioBuffer(into.writerIndex(), length), length);
        into.writerIndex(into.writerIndex() + length);
    }

    /** Hands the frames to Netty, which keeps them until the channel is flushed. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void drainTo(Channel channel) {
        ByteBuf full = buffer;
        if (full != null) {
            buffer = null;
            channel.write(full, channel.voidPromise());
        }
    }
}
