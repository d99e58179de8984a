package io.kestrel.stream;

/** A machine's output streams. */
@FunctionalInterface
public interface Outboxes {
    /** The stream of this name, created if it is new. The machine may keep the outbox. */
    Outbox named(String stream);
}
