package io.kestrel.platform.real;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Says hello, answers the challenge and checks the welcome. */
final class ClientHandshake implements Handshake {
    private final Key key;
    private final Tools tools;
    private final byte[] hello;
    private byte @Nullable [] welcome;

    ClientHandshake(Key key, Tools tools) {
        this.key = key;
        this.tools = tools;
        byte[] name = Keys.nameOf(key).getBytes(StandardCharsets.UTF_8);
        hello = ByteBuffer.allocate(Integer.BYTES + 2 + NONCE_BYTES + name.length)
                .putInt(MAGIC)
                .put((byte) OLDEST_VERSION)
                .put((byte) Link.VERSION)
                .put(tools.nonce())
                .put(name)
                .array();
    }

    @Override
    public void start(Consumer<byte[]> out) {
        out.accept(hello);
    }

    @Override
    public @Nullable Identity onFrame(DirectBuffer frame, Consumer<byte[]> out) {
        byte[] message = Handshake.bytesOf(frame);
        if (message.length > 0 && message[0] == REFUSAL) {
            throw new MalformedException(
                    "refused: " + ServerLog.oneLine(frame.getStringWithoutLengthUtf8(1, message.length - 1)));
        }
        if (welcome == null) {
            onChallenge(message, out);
            return null;
        }
        if (!MessageDigest.isEqual(welcome, message)) {
            throw new MalformedException("the server could not prove that it belongs to the key's cluster");
        }
        return key.identity();
    }

    private void onChallenge(byte[] challenge, Consumer<byte[]> out) {
        if (challenge.length != 2 + NONCE_BYTES || challenge[0] != CHALLENGE) {
            throw new MalformedException("the server does not speak Kestrel's protocol");
        }
        int version = challenge[1];
        if (version < OLDEST_VERSION || version > Link.VERSION) {
            throw new MalformedException("version: the server chose " + version + ", which was not offered");
        }
        byte[] secret = Keys.secretOf(key);
        welcome = tools.signed(WELCOME, secret, hello, challenge);
        out.accept(tools.signed(PROOF, secret, hello, challenge));
    }
}
