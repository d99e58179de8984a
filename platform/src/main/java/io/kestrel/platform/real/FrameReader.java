package io.kestrel.platform.real;

import io.kestrel.platform.MalformedException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Cuts a byte stream into frames. Only a frame that straddles two reads is copied, and between frames it holds nothing. */
final class FrameReader {
    /** Takes the frames. Each frame may change its answers. */
    interface Sink {
        boolean wantsFrames();

        int maxFrameBytes();

        void onFrame(DirectBuffer frame);
    }

    private final Sink sink;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private int length;
    private int lengthBytes;
    private @Nullable ByteBuf partial;

    FrameReader(Sink sink) {
        this.sink = sink;
    }

    void read(ByteBuf input) {
        while (sink.wantsFrames() && readLength(input)) {
            if (partial == null && input.readableBytes() >= length) {
                deliver(input);
                continue;
            }
            ByteBuf gathered = partial != null ? partial : FrameWriter.BUFFERS.directBuffer(length, length);
            partial = gathered;
            gathered.writeBytes(input, Math.min(input.readableBytes(), gathered.writableBytes()));
            if (gathered.isWritable()) {
                return;
            }
            deliver(gathered);
            release();
        }
    }

    void release() {
        if (partial != null) {
            partial.release();
            partial = null;
        }
    }

    private boolean readLength(ByteBuf input) {
        for (; lengthBytes < Integer.BYTES; lengthBytes++) {
            if (!input.isReadable()) {
                return false;
            }
            length = length << Byte.SIZE | input.readUnsignedByte();
        }
        if (length < 0 || length > sink.maxFrameBytes()) {
            throw new MalformedException("a frame of " + Integer.toUnsignedString(length)
                    + " bytes is over the limit of " + sink.maxFrameBytes());
        }
        return true;
    }

    private void deliver(ByteBuf from) {
        ByteBuffer bytes = from.internalNioBuffer(from.readerIndex(), length);
        view.wrap(bytes, bytes.position(), length);
        from.skipBytes(length);
        lengthBytes = 0;
        sink.onFrame(view);
    }
}
