package io.kestrel.platform.real;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Release;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One side of the four messages that open a link, in which both ends prove that they know the key's secret. */
public interface Handshake {
    long LIMIT_MS = 10_000;
    int MAX_FRAME_BYTES = 512;

    int MAGIC = 0x4B53544C;
    int OLDEST_VERSION = 2;
    int NONCE_BYTES = 16;

    byte CHALLENGE = 1;
    byte PROOF = 2;
    byte WELCOME = 3;
    byte REFUSAL = 4;

    default void start(Consumer<byte[]> out) {}

    /** Returns the identity once both ends are proven, or throws {@link MalformedException} with the reason not to. */
    @Nullable
    Identity onFrame(DirectBuffer frame, Consumer<byte[]> out);

    /** Goes on as {@link #onFrame} does, after an answer that this side was waiting for. */
    default @Nullable Identity resume(Consumer<byte[]> out) {
        return null;
    }

    /** That of the proven key. See {@link Identity#origin}. */
    Identity origin();

    /** See {@link Link#knownRules}. */
    default int knownRules() {
        return Release.RULES;
    }

    /** Tells the peer why the handshake failed, if this side does that. */
    default void refuse(String cause, Consumer<byte[]> out) {}

    static byte[] bytesOf(DirectBuffer frame) {
        byte[] bytes = new byte[frame.capacity()];
        frame.getBytes(0, bytes);
        return bytes;
    }

    static byte[] message(byte type, byte[] body) {
        return ByteBuffer.allocate(1 + body.length).put(type).put(body).array();
    }

    /** Too costly to make for each link, so each loop has one. */
    final class Tools {
        private final SecureRandom random = new SecureRandom();

        byte[] nonce() {
            byte[] nonce = new byte[NONCE_BYTES];
            random.nextBytes(nonce);
            return nonce;
        }
    }
}
