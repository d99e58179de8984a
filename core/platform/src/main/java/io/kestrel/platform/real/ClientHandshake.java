package io.kestrel.platform.real;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Release;
import java.security.MessageDigest;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Says hello, answers the challenge and checks the welcome. */
final class ClientHandshake implements Handshake {
    private final Key key;
    private final Supplier<String> requiredName;
    private final int newestVersion;
    private final byte[] hello;
    private byte @Nullable [] welcome;

    /** {@code requiredName} is what the server's certificate says that its challenge must name, or empty. */
    ClientHandshake(Key key, Tools tools, Supplier<String> requiredName) {
        this.key = key;
        // Only gateways take an account's key, and any of them can trade for it anyway.
        boolean trades = key.identity().scope().isOfAccount();
        this.requiredName = trades ? () -> "" : requiredName;
        newestVersion = trades ? Link.VERSION : Release.RULES;
        hello = Proofs.hello(key, newestVersion, tools.nonce());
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

    @Override
    public Identity origin() {
        return key.origin();
    }

    private void onChallenge(byte[] challenge, Consumer<byte[]> out) {
        if (challenge.length < Proofs.CHALLENGE_BYTES
                || challenge[0] != CHALLENGE
                || (challenge[1] < Proofs.NAMED_VERSION && challenge.length > Proofs.CHALLENGE_BYTES)) {
            throw new MalformedException("the server does not speak Kestrel's protocol");
        }
        int version = challenge[1];
        if (version < OLDEST_VERSION || version > newestVersion) {
            throw new MalformedException("version: the server chose " + version + ", which was not offered");
        }
        String server = Proofs.server(new UnsafeBuffer(challenge));
        String required = requiredName.get();
        if (!required.isEmpty() && !required.equals(server)) {
            throw new MalformedException(
                    "the server is " + required + ", but asks for a proof that would open another");
        }
        byte[] secret = Proofs.secretFor(server, key);
        welcome = Proofs.signed(WELCOME, secret, hello, challenge);
        out.accept(Proofs.signed(PROOF, secret, hello, challenge));
    }
}
