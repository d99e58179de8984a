package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Position;

/** Where a group reads a stream that another has published. Calls and callbacks are on the loop. */
public interface Source {
    /** Abandons any earlier reading and starts after this position. Failures of the source are retried inside. */
    void readAfter(Position position, Sink sink);

    /** The reader has dealt with this many more bytes of messages, which makes room for more. */
    void credit(int bytes);

    /** The group has durably committed the effects of every message through {@code id}. */
    void commit(long id);

    /** Abandons the reading. Its callbacks stop. */
    void release();

    void poll(long nowNs);

    /** See {@link Receiver#isInSight}. */
    default boolean isInSight() {
        return true;
    }

    /** Whether it may deliver messages before they are committed. */
    default boolean isEarly() {
        return false;
    }

    /** Takes what a source reads. */
    interface Sink {
        /** The block follows the last one, and is valid only during the call. */
        void onBlock(Block block);

        /** The same from a source that can pick out the reading group's results itself. */
        void onExcerpt(Excerpt excerpt);

        /** The source has committed the stream through this ID, or will never be sent it. That replaces whatever it said before. */
        default void onHeld(long lastId) {}

        /** The reading is over: the next message is trimmed, or differs from what the reader has seen. */
        void onFailure(String cause);

        /** The same, from a source that lacks the next message and has those after {@code end}. */
        default void onGap(String cause, Position end) {
            onFailure(cause);
        }
    }
}
