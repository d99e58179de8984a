package io.kestrel.stream;

/** A machine's output streams. */
@FunctionalInterface
public interface Outboxes {
    /** The stream of this name, created if it is new. The machine may keep the outbox. */
    Outbox named(String stream);

    /** The same for a stream that is to take as little memory as it can, and be read from disk instead. */
    default Outbox lean(String stream) {
        return named(stream);
    }
}
