package io.kestrel.stream;

import io.kestrel.protocol.Position;

/** A machine's output streams. */
@FunctionalInterface
public interface Outboxes {
    /** The stream of this name, created if it is new. The machine may keep the outbox. */
    Outbox named(String stream);

    /** The same for a stream that is to take as little memory as it can, and be read from disk instead. */
    default Outbox lean(String stream) {
        return named(stream);
    }

    /** Has a new stream's first message follow this position. */
    default void startAfter(String stream, Position position) {
        throw new UnsupportedOperationException(stream + " can start only at ID 1 here");
    }
}
