package io.kestrel.platform.real;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Challenges a hello and checks the proof. It signs nothing for a client that has not proven itself. */
final class ServerHandshake implements Handshake {
    private static final int NAME_OFFSET = Integer.BYTES + 2 + NONCE_BYTES;
    private static final int MAX_CAUSE_CHARS = (MAX_FRAME_BYTES - 1) / 3;

    /** Says why this connection may not be used with a key of some scope, if it may not. */
    interface Gate {
        @Nullable
        String objection(Scope scope);
    }

    /** Takes in a key that has been proven, or says why there is no room for it. */
    interface Room {
        @Nullable
        String admit(Identity key);
    }

    private final Keys keys;
    private final Tools tools;
    private final Gate gate;
    private final Room room;
    private @Nullable Identity claimed;
    private byte[] hello = {};
    private byte[] challenge = {};

    ServerHandshake(Keys keys, Tools tools, Gate gate, Room room) {
        this.keys = keys;
        this.tools = tools;
        this.gate = gate;
        this.room = room;
    }

    @Override
    public @Nullable Identity onFrame(DirectBuffer frame, Consumer<byte[]> out) {
        if (claimed == null) {
            onHello(frame, out);
            return null;
        }
        byte[] secret = Keys.secretOf(keys.issue(claimed));
        if (!MessageDigest.isEqual(tools.signed(PROOF, secret, hello, challenge), Handshake.bytesOf(frame))) {
            throw Keys.wrongKey(claimed);
        }
        String objection = room.admit(claimed);
        if (objection != null) {
            throw new MalformedException(objection);
        }
        out.accept(tools.signed(WELCOME, secret, hello, challenge));
        return claimed;
    }

    @Override
    public void refuse(String cause, Consumer<byte[]> out) {
        String brief = cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS));
        out.accept(Handshake.message(REFUSAL, brief.getBytes(StandardCharsets.UTF_8)));
    }

    private void onHello(DirectBuffer frame, Consumer<byte[]> out) {
        if (frame.capacity() < NAME_OFFSET || frame.getInt(0, ByteOrder.BIG_ENDIAN) != MAGIC) {
            throw new MalformedException("the first frame is not a Kestrel hello");
        }
        hello = Handshake.bytesOf(frame);
        int oldest = Byte.toUnsignedInt(hello[Integer.BYTES]);
        int newest = Byte.toUnsignedInt(hello[Integer.BYTES + 1]);
        int version = Math.min(newest, Link.VERSION);
        Identity identity = keys.identify(frame.getStringWithoutLengthUtf8(NAME_OFFSET, hello.length - NAME_OFFSET));
        if (version < Math.max(oldest, OLDEST_VERSION)) {
            throw new MalformedException(
                    "version: the client speaks " + oldest + " to " + newest + ", the server " + OLDEST_VERSION + " to "
                            + Link.VERSION + (newest < OLDEST_VERSION ? ". " + Link.UPGRADE_STEP : ""));
        }
        if (identity.scope() == Scope.METRICS) {
            throw new MalformedException("a metrics key opens only /metrics");
        }
        String objection = gate.objection(identity.scope());
        if (objection != null) {
            throw new MalformedException(objection);
        }
        claimed = identity;
        challenge = ByteBuffer.allocate(2 + NONCE_BYTES)
                .put(CHALLENGE)
                .put((byte) version)
                .put(tools.nonce())
                .array();
        out.accept(challenge);
    }
}
