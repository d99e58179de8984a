package io.kestrel.platform;

import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** One connection. Its frames arrive whole and in order until it closes; a peer that dies may never close it. */
public interface Link {
    int MAX_FRAME_BYTES = 4 << 20;

    /** The newest version of the protocols that links carry. */
    int VERSION = 2;

    /** What a process that is too old to be served is told. */
    String UPGRADE_STEP =
            "Use this release's commands and client library, and upgrade such a cluster with all its nodes stopped";

    /** Copies a frame into the send queue. Does nothing on a link that is not open. */
    void send(DirectBuffer frame, int offset, int length);

    default void send(DirectBuffer frame) {
        send(frame, 0, frame.capacity());
    }

    /** The same for a frame that may wait for the link's next one while other links have frames to write. */
    default void sendUnhurried(DirectBuffer frame) {
        send(frame);
    }

    /** Bytes that the operating system has not yet taken. Senders bound this; the link does not. */
    long queuedBytes();

    /** Those, and the bytes that the operating system holds back. Only this falls whenever the peer makes room. */
    default long unsentBytes() {
        return queuedBytes();
    }

    /** How much of the next frame has arrived. While this changes the peer is not silent, however narrow the link. */
    default int arrivingBytes() {
        return 0;
    }

    /** Stops or resumes reading the socket. Frames that were already read may still arrive. */
    void pauseReads(boolean paused);

    /** Whether the peer's machine has stopped acknowledging what is sent. This shows even while reads are paused. */
    default boolean isUnacknowledged() {
        return false;
    }

    /** How long it took to open. A peer may have sent its first frame at any time since its handshake began. */
    default long openingNs() {
        return 0;
    }

    /** The newest rules that the node which opened this link knows. */
    default int knownRules() {
        return Release.RULES;
    }

    /** Whose key opened this link. */
    Identity identity();

    /** See {@link Identity#origin}. Where keys have no secret, it is the identity. */
    default Identity origin() {
        return identity();
    }

    /** Whether its key has been revoked, alone or with its secret. */
    default boolean isAmong(Predicate<Identity> revoked) {
        return revoked.test(identity()) || revoked.test(origin());
    }

    /**
     * Has the link close at the instant at which this process is killed, or stopped by a signal, which is well before its
     * other links do. Neither end may send on it afterwards.
     */
    default void tieToProcess() {}

    /** Closes after trying to send what is queued. No more frames arrive, and {@code onClose} follows later. */
    void close();

    /**
     * Closes the link because handling one of its frames threw, as if {@link Listener#onFrame} had. A fault that must stop
     * the process is thrown again: in the simulator, any but a {@link MalformedException}.
     */
    default void fail(RuntimeException fault) {
        if (!(fault instanceof MalformedException)) {
            throw fault;
        }
        close();
    }

    /** Callbacks never run inside a call to the link or the network. */
    interface Listener {
        void onOpen(Link link);

        /**
         * The frame starts at offset 0, fills the buffer and is valid only during this call. Throwing
         * {@link MalformedException} logs the cause and closes this link; it does not stop the process.
         */
        void onFrame(Link link, DirectBuffer frame);

        /** Called exactly once for each link. */
        void onClose(Link link, String cause);
    }
}
