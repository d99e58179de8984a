package io.kestrel.replication;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/** A state machine's state at one moment, handed over piece by piece while the machine goes on changing. */
public interface Image {
    int LEAST_ROOM_BYTES = 4 << 10;

    /**
     * Puts the next bytes into {@code chunk}, which has at least {@link #LEAST_ROOM_BYTES} free. Called on the loop, between entries.
     *
     * @return whether more is to come
     */
    boolean writeTo(ByteBuffer chunk);

    /** Whether so little has changed since the machine's last image or restore that this one is worth narrowing. */
    default boolean hasFewChanges() {
        return false;
    }

    /**
     * Makes it an image of those changes alone, if it {@link #hasFewChanges}. Call it before the machine changes again. To
     * restore it, put the runs of the earlier images before its own, from the last whole one on.
     */
    default void narrow() {}

    /** How many of the bytes that the last call wrote, counted from their end, are runs. An image's runs are all in one row. */
    default int runBytes() {
        return 0;
    }

    /** This one's bytes, and then another's. At most one of them has runs. */
    default Image then(Image next) {
        Image first = this;
        return new Image() {
            private boolean inNext;
            private int runBytes;

            @Override
            public boolean writeTo(ByteBuffer chunk) {
                Image part = inNext ? next : first;
                boolean more = part.writeTo(chunk);
                runBytes = part.runBytes();
                boolean last = inNext && !more;
                inNext |= !more;
                return !last;
            }

            @Override
            public boolean hasFewChanges() {
                return first.hasFewChanges() || next.hasFewChanges();
            }

            @Override
            public void narrow() {
                first.narrow();
                next.narrow();
            }

            @Override
            public int runBytes() {
                return runBytes;
            }
        };
    }

    /** An image of a state that is small enough to encode at once. */
    static Image of(DirectBuffer bytes) {
        int[] position = {0};
        return chunk -> {
            int length = Math.min(chunk.remaining(), bytes.capacity() - position[0]);
            bytes.getBytes(position[0], chunk, length);
            position[0] += length;
            return position[0] < bytes.capacity();
        };
    }
}
