package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Release;
import io.kestrel.platform.Scope;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Challenges a hello and checks the proof. It signs nothing for a client that has not proven itself. */
final class ServerHandshake implements Handshake {

    private static final int MAX_CAUSE_CHARS = (MAX_FRAME_BYTES - 1) / 3;

    /** Says why this connection may not be used with a key, if it may not. */
    interface Gate {
        @Nullable
        String objection(Identity key);
    }

    /** Takes in a key that has been proven, or says why there is no room for it. */
    interface Room {
        @Nullable
        String admit(Identity key);
    }

    private final KeyCheck keys;
    private final Tools tools;
    private final Gate gate;
    private final Room room;
    private final Runnable onAnswer;
    private Keys.@Nullable Claim claim;
    private @Nullable CompletableFuture<DirectBuffer> welcome;
    private byte[] hello = {};
    private byte[] challenge = {};
    private int newest;

    /** {@code onAnswer} is called on any thread, and has the loop {@link #resume}. */
    ServerHandshake(KeyCheck keys, Tools tools, Gate gate, Room room, Runnable onAnswer) {
        this.onAnswer = onAnswer;
        this.keys = keys;
        this.tools = tools;
        this.gate = gate;
        this.room = room;
    }

    @Override
    public @Nullable Identity onFrame(DirectBuffer frame, Consumer<byte[]> out) {
        if (claim == null) {
            onHello(frame, out);
            return null;
        }
        if (welcome != null) {
            throw new MalformedException("nothing may follow the proof until the welcome has come");
        }
        if (frame.capacity() != Proofs.PROOF_BYTES) {
            throw Keys.wrongKey(claim.identity());
        }
        welcome = keys.welcome(Proofs.of(hello, challenge, Handshake.bytesOf(frame)));
        if (welcome.isDone()) {
            return resume(out);
        }
        var unused = welcome.whenComplete((given, refusal) -> onAnswer.run());
        return null;
    }

    @Override
    public Identity resume(Consumer<byte[]> out) {
        DirectBuffer frame = KeyCheck.outcome(requireNonNull(welcome));
        Identity proven = requireNonNull(claim).identity();
        String objection = keys.isRetired(origin()) ? KeyCheck.RETIRED : room.admit(proven);
        if (objection != null) {
            throw new MalformedException(objection);
        }
        out.accept(Handshake.bytesOf(frame));
        return proven;
    }

    @Override
    public Identity origin() {
        return requireNonNull(claim).origin();
    }

    @Override
    public int knownRules() {
        return newest;
    }

    @Override
    public void refuse(String cause, Consumer<byte[]> out) {
        String brief = cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS));
        out.accept(Handshake.message(REFUSAL, brief.getBytes(StandardCharsets.UTF_8)));
    }

    private void onHello(DirectBuffer frame, Consumer<byte[]> out) {
        if (frame.capacity() < Proofs.NAME_OFFSET || frame.getInt(0, ByteOrder.BIG_ENDIAN) != MAGIC) {
            throw new MalformedException("the first frame is not a Kestrel hello");
        }
        hello = Handshake.bytesOf(frame);
        int oldest = Byte.toUnsignedInt(hello[Integer.BYTES]);
        newest = Byte.toUnsignedInt(hello[Integer.BYTES + 1]);
        int version = Math.min(newest, Link.VERSION);
        Keys.Claim claimed = Keys.claim(Proofs.keyName(frame));
        Identity identity = claimed.identity();
        if (version < Math.max(oldest, OLDEST_VERSION)) {
            throw new MalformedException(
                    "version: the client speaks " + oldest + " to " + newest + ", the server " + OLDEST_VERSION + " to "
                            + Link.VERSION + (newest < OLDEST_VERSION ? ". " + Link.UPGRADE_STEP : ""));
        }
        if (identity.scope().isOfNode() && newest < Release.OLDEST_RULES) {
            throw new MalformedException("version: this node is of release 0.5.0 or earlier. " + Link.UPGRADE_STEP);
        }
        if (identity.scope() == Scope.ADMIN && newest < Proofs.NAMED_VERSION) {
            throw new MalformedException("version: this key needs " + Proofs.NAMED_VERSION
                    + ", which 0.4.0 and earlier lack. " + Link.UPGRADE_STEP);
        }
        if (identity.scope() == Scope.METRICS) {
            throw new MalformedException("a metrics key opens only /metrics");
        }
        String objection = gate.objection(identity);
        if (objection != null) {
            throw new MalformedException(objection);
        }
        claim = claimed;
        String server = newest < Proofs.NAMED_VERSION || identity.scope().isOfAccount() ? "" : keys.serverName();
        challenge = Proofs.challenge(server.isEmpty() ? version : Proofs.NAMED_VERSION, tools.nonce(), server);
        out.accept(challenge);
    }
}
