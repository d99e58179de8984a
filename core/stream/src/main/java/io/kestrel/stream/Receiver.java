package io.kestrel.stream;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Where a stream is published: the built-in bus, another group or Kafka. Calls and callbacks are on the loop. */
public interface Receiver {
    /** Abandons any earlier session, shuts out older epochs, then reports the tail. */
    void fence(Epoch epoch, Session session);

    /** Sends the block that follows the last one. The block is valid only during the call, and may be empty. */
    void append(Block block);

    /** Abandons the session. Its callbacks stop. */
    void release();

    void poll(long nowNs);

    /** How long a fence or an append may go unanswered before the publisher fences again. */
    long timeoutNs();

    /** Whether this node hears the receiver's leader. Followers know too, from their standby links. */
    default boolean isInSight() {
        return true;
    }

    /** Whether it takes a block that follows the founding of a stream in a later generation than its tail's. */
    default boolean startsAtFounding() {
        return false;
    }

    /** Whether a restore leaves its messages with it, so that the sender's trim point can pass some that are not consumed. */
    default boolean outlivesRestores() {
        return false;
    }

    /** The named consumers as last seen, if the receiver keeps track of them. Only for status. */
    default List<BusCall.Cursor> consumers() {
        return List.of();
    }

    /** Settings of the receiver that weaken a promise without stopping the stream. Only for status. */
    default List<String> notes() {
        return List.of();
    }

    /** What is wrong with the receiver's copy before its tail. Publishing goes on, since stopping would not mend it. */
    default List<String> alarms() {
        return List.of();
    }

    /** Whether it deletes nothing, and so only grows, until an operator has confirmed its consumers. */
    default boolean awaitsConfirmedConsumers() {
        return false;
    }

    /** The publisher's side of one fence. */
    interface Session {
        /** The receiver durably holds the stream through {@code tail}. The first call answers the fence. Each
         * call rests on a fresh answer from the receiver, since the time between calls counts towards the trim margin. */
        void onTail(Position tail, long consumedId, Pressure pressure);

        /** The session is over, and the fate of its unanswered appends is unknown. */
        void onFailure(String cause);

        default SendersTime time() {
            return SendersTime.NONE;
        }

        /** That of the sending group's committed roll. */
        default Lineage lineage() {
            return Lineage.NONE;
        }

        /** The receiver knows this roll of the sending group to be committed. */
        default void onProof(Lineage proof) {}

        /** What the oldest message that the sender still holds follows. */
        default Position trimmed() {
            return Position.START;
        }

        /** Has the sender's group commit {@link Bookmarks#reserve}, if its rules allow. */
        default void reserve(String stream, long offsets, Runnable reserved) {
            reserved.run();
        }

        /** Has the sender's group commit where the tail lies, and answers as {@link Bookmarks#place} does. */
        default void bookmark(Bookmarks.Mark mark, boolean afterGap, LongConsumer lacking) {
            lacking.accept(0);
        }

        /** Whether the group's rules let its log own the consumers' names. */
        default boolean ownsNames() {
            return false;
        }

        /** Has the sender's group commit {@link LogCommand.ReplaceRegistry}. Under earlier rules it only reads. */
        default void replace(long seenVersion, Registry next, Consumer<Registry> kept) {
            kept.accept(Registry.unseen(next.stream()));
        }

        /** Runs {@code confirmed} once a quorum round that starts after this call proves that the epoch still leads. */
        void confirmLeadership(Runnable confirmed);
    }
}
