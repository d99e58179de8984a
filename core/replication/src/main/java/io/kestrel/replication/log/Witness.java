package io.kestrel.replication.log;

import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Writer;
import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What an admitted node has promised, kept outside its data folder in memory that a reboot clears. A disk that holds
 * all of it has forgotten nothing, so the node may vote at once after a mere process crash.
 */
public final class Witness {
    /**
     * The vote is a checksum of the name, to keep the record small. Equal index and term mean equal logs.
     *
     * @param keptBeforeTerm one more than {@link Store#releasedInTerm}, or 0 from an earlier release
     */
    public record Promise(
            long serial,
            long term,
            int vote,
            long lastIndex,
            long lastTerm,
            @Since(6) long keptBeforeTerm) {
        long releasedInTerm() {
            return keptBeforeTerm == 0 ? lastTerm : keptBeforeTerm - 1;
        }
    }

    private static final Envelope<Promise> ENVELOPE = new Envelope<>(Promise.class);
    private static final int SLOT_BYTES = Scratchpad.WITNESS_BYTES / 2;

    /** Within the first slot, which is then empty. So no release takes that record for a promise in force. */
    private static final int RETIRED_AT = 16;

    private final Scratchpad pad;
    private final Writer scratch = new Writer();
    private long serial;

    public Witness(Scratchpad pad) {
        this.pad = pad;
        Promise last = read();
        serial = last == null ? 0 : last.serial;
    }

    public static int voteOf(Ballot ballot) {
        return Checksum.extend(0, new UnsafeBuffer(ballot.votedFor().getBytes(StandardCharsets.UTF_8)));
    }

    public @Nullable Promise read() {
        DirectBuffer bytes = new UnsafeBuffer(pad.read());
        Promise even = ENVELOPE.open(bytes, 0);
        Promise odd = ENVELOPE.open(bytes, SLOT_BYTES);
        return even == null || (odd != null && odd.serial > even.serial) ? odd : even;
    }

    /** The promise in force, or else one that has been {@linkplain #retire retired}. */
    public @Nullable Promise readLast() {
        Promise inForce = read();
        return inForce != null ? inForce : ENVELOPE.open(new UnsafeBuffer(pad.read()), RETIRED_AT);
    }

    /** From now on a promise admits no disk, but still shows any disk that lacks it to be old. */
    public synchronized void retire(Promise promise) {
        clear();
        pad.write(RETIRED_AT, ENVELOPE.seal(promise, scratch));
    }

    /** A kill in mid-write leaves the other slot, and nothing newer than that has been acknowledged. */
    public synchronized void write(Ballot ballot, long lastIndex, long lastTerm, long releasedInTerm) {
        if (serial >= 0) {
            serial++;
            pad.write(
                    (int) (serial & 1) * SLOT_BYTES,
                    ENVELOPE.seal(
                            new Promise(serial, ballot.term(), voteOf(ballot), lastIndex, lastTerm, releasedInTerm + 1),
                            scratch));
        }
    }

    /** Older slot first, so that a kill in between cannot leave it to speak for the node. */
    public synchronized void clear() {
        DirectBuffer zeros = new UnsafeBuffer(new byte[SLOT_BYTES]);
        pad.write((int) (~serial & 1) * SLOT_BYTES, zeros);
        pad.write((int) (serial & 1) * SLOT_BYTES, zeros);
    }

    /**
     * Clears the witness for the rest of this process's life, from any thread. Only a failed sync calls for it: after any other
     * error, such as a full disk, the next start reads what the disk really holds, and compares that with the witness.
     */
    public synchronized void withdraw() {
        clear();
        serial = -1;
    }
}
