package io.kestrel.gateway;

import io.kestrel.gateway.text.MemoryPool;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What has been read from a paused trader only to hear whether it lives, and waits for its turn. */
final class HeldFrames {
    private static final int FRAME_OVERHEAD_BYTES = 32;

    /** What the smallest requests of one read take up. */
    private static final int READ_BYTES = 192 << 10;

    private final ArrayDeque<byte[]> frames = new ArrayDeque<>();
    private final MemoryPool.Share share;
    private long bytes;
    private long reservedBytes;

    HeldFrames(MemoryPool pool) {
        share = pool.new Share();
    }

    void add(DirectBuffer frame) {
        byte[] copy = new byte[frame.capacity()];
        frame.getBytes(0, copy);
        frames.add(copy);
        count(copy.length + FRAME_OVERHEAD_BYTES);
    }

    DirectBuffer take() {
        byte[] frame = frames.remove();
        count(-frame.length - FRAME_OVERHEAD_BYTES);
        return new UnsafeBuffer(frame);
    }

    void clear() {
        frames.clear();
        reservedBytes = 0;
        count(-bytes);
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    boolean hasRoomFor(int moreBytes) {
        return bytes + moreBytes <= (share.pool().freeBytes() + reservedBytes) / 4;
    }

    /** Sets room aside for the next read, since a whole crowd can be allowed one before any has come. Returns whether it did. */
    boolean reserveRead(boolean wanted) {
        reservedBytes = wanted && hasRoomFor(READ_BYTES) ? READ_BYTES : 0;
        count(0);
        return reservedBytes != 0;
    }

    private void count(long change) {
        bytes += change;
        // Nothing limits the number of binary traders, so none has a floor that goes uncounted.
        share.hold(MemoryPool.FLOOR_BYTES + bytes + reservedBytes);
    }
}
