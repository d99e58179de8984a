package io.kestrel.platform.real;

import io.kestrel.platform.MalformedException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a byte stream into frames. Only a frame that straddles two reads is copied, and between frames it holds nothing. It is a
 * link's superclass because, over thousands of connections, an object of its own is a cache miss for every message.
 */
abstract class FrameReader {
    private final UnsafeBuffer view;
    private int length;
    private int lengthBytes;
    private @Nullable ByteBuf partial;

    FrameReader(UnsafeBuffer view) {
        this.view = view;
    }

    /** Each frame may change this answer and the next. */
    abstract boolean wantsFrames();

    abstract int maxFrameBytes();

    abstract void onFrame(DirectBuffer frame);

    final void readFrames(ByteBuffer input) {
        while (wantsFrames() && readLength(input)) {
            if (partial == null && input.remaining() >= length) {
                int start = input.position();
                input.position(start + length);
                deliver(input, start);
            } else if (!gather(input)) {
                return;
            }
        }
    }

    final int partialBytes() {
        return partial == null ? 0 : partial.writerIndex();
    }

    final void dropPartialFrame() {
        if (partial != null) {
            partial.release();
            partial = null;
        }
    }

    /** Returns whether the frame became whole. */
    private boolean gather(ByteBuffer input) {
        ByteBuf gathered = partial != null ? partial : Scratch.POOL.directBuffer(length, length);
        int limit = input.limit();
        gathered.writeBytes(input.limit(Math.min(limit, input.position() + gathered.writableBytes())));
        input.limit(limit);
        partial = gathered.isWritable() ? gathered : null;
        if (partial != null) {
            return false;
        }
        try {
            ByteBuffer bytes = gathered.internalNioBuffer(0, length);
            deliver(bytes, bytes.position());
        } finally {
            gathered.release();
        }
        return true;
    }

    private boolean readLength(ByteBuffer input) {
        for (; lengthBytes < Integer.BYTES; lengthBytes++) {
            if (!input.hasRemaining()) {
                return false;
            }
            length = length << Byte.SIZE | (input.get() & 0xFF);
        }
        if (length < 0 || length > maxFrameBytes()) {
            throw new MalformedException("a frame of " + Integer.toUnsignedString(length)
                    + " bytes is over the limit of " + maxFrameBytes());
        }
        return true;
    }

    private void deliver(ByteBuffer bytes, int start) {
        view.wrap(bytes, start, length);
        lengthBytes = 0;
        onFrame(view);
    }
}
