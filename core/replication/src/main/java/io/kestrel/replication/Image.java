package io.kestrel.replication;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;

/** A state machine's state at one moment, handed over piece by piece while the machine goes on changing. */
public interface Image {
    /**
     * Puts the next bytes into {@code chunk}, which has at least 4 KiB free. Called on the loop, between entries.
     *
     * @return whether more is to come
     */
    boolean writeTo(ByteBuffer chunk);

    /** This one's bytes, and then another's. */
    default Image then(Image next) {
        boolean[] inNext = {false};
        return chunk -> {
            if (inNext[0]) {
                return next.writeTo(chunk);
            }
            inNext[0] = !writeTo(chunk);
            return true;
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
