package io.kestrel.replication.raft;

import io.kestrel.platform.Scratchpad;
import io.kestrel.replication.log.Envelope;
import io.kestrel.replication.log.Log;
import io.kestrel.replication.log.LogEntry;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One member's copy of its group's date, as an offset from the monotonic clock. No wall clock moves it. It is kept in the
 * scratchpad, which lasts exactly as long as that clock's count does.
 */
final class KeptDate {
    private static final Envelope<PeerMessage.Date> ENVELOPE = new Envelope<>(PeerMessage.Date.class);

    /** It is written twice, so that a kill in mid-write leaves one copy. */
    private static final int COPY_BYTES = Scratchpad.DATE_BYTES / 2;

    private static final int FIRST_COPY = Scratchpad.CAPACITY - Scratchpad.DATE_BYTES;

    private final Scratchpad pad;
    private final Log log;
    private long term;
    private long serial;
    private long offsetMs;
    private Offsets possible = Offsets.exactly(0);
    private boolean guess;
    private long logIndex;

    /** {@code ownTerm} is the member's. A date from beyond it would outrank the leaders to come. */
    KeptDate(Scratchpad pad, Log log, long ownTerm) {
        this.log = log;
        this.pad = pad;
        DirectBuffer bytes = new UnsafeBuffer(pad.read());
        PeerMessage.@Nullable Date first = ENVELOPE.open(bytes, FIRST_COPY);
        PeerMessage.Date kept = first != null ? first : ENVELOPE.open(bytes, FIRST_COPY + COPY_BYTES);
        if (kept != null) {
            term = Math.min(kept.term(), ownTerm);
            serial = term == kept.term() ? kept.serial() : 0;
            offsetMs = kept.timeMs();
            possible = new Offsets(offsetMs - kept.earlierMs(), offsetMs + kept.laterMs());
            guess = kept.guess();
            logIndex = kept.logIndex();
        }
    }

    boolean isKnown() {
        return term != 0;
    }

    boolean isGuess() {
        return guess;
    }

    long offsetMs() {
        return offsetMs;
    }

    Offsets possible() {
        return possible;
    }

    /** Whether the log has such a command that the leader whose word this is had not seen. */
    boolean precedes(Predicate<DirectBuffer> command) {
        for (long index = log.lastIndex(); logIndex != 0 && index > log.baseIndex(); index--) {
            LogEntry entry = log.entry(index);
            if (index <= logIndex && entry.term() <= term) {
                return false;
            } else if (entry.type() == LogEntry.COMMAND && command.test(entry.payload())) {
                return true;
            }
        }
        return false;
    }

    /** Whether entries that came after that word have left the log. */
    boolean precedesTheLog() {
        return logIndex != 0 && logIndex < log.baseIndex();
    }

    void forget() {
        term = 0;
        serial = 0;
        save();
    }

    PeerMessage.Date at(long nowMs) {
        return new PeerMessage.Date(
                term,
                serial,
                nowMs + offsetMs,
                offsetMs - possible.leastMs(),
                possible.mostMs() - offsetMs,
                guess,
                logIndex);
    }

    /**
     * Takes a peer's date, which was read at some moment of a round trip. The later leader's word wins, but a slow answer
     * spoils no date that fits it.
     *
     * @param likelyMs the offset to prefer, if this member has none
     */
    void learn(PeerMessage.Date told, long askedMs, long nowMs, long likelyMs) {
        boolean newer = told.term() > term || (told.term() == term && told.serial() > serial);
        // Either host's milliseconds are rounded down.
        var offsets =
                new Offsets(told.timeMs() - told.earlierMs() - nowMs - 1, told.timeMs() + told.laterMs() - askedMs + 1);
        if (told.term() == 0) {
            return;
        } else if (isKnown() && possible.distanceTo(offsets) == 0) {
            possible = possible.nearestOf(offsets);
        } else if (newer) {
            possible = offsets;
            offsetMs = new Offsets(told.timeMs() - nowMs, told.timeMs() - askedMs).nearestTo(likelyMs);
        }
        offsetMs = possible.nearestTo(offsetMs);
        if (newer) {
            term = told.term();
            serial = told.serial();
            guess = told.guess();
            logIndex = told.logIndex();
        }
        save();
    }

    /** A leader's. */
    void replace(long leadersTerm, long newOffsetMs, Offsets newPossible, boolean isGuess) {
        offsetMs = newOffsetMs;
        possible = newPossible;
        guess = isGuess;
        renew(leadersTerm);
    }

    /** A leader's. It moves no further than it must. */
    void moveInto(long leadersTerm, Offsets source) {
        Offsets nearest = possible.nearestOf(source);
        if (!nearest.equals(possible)) {
            replace(leadersTerm, nearest.nearestTo(offsetMs), nearest, guess);
        }
    }

    /** A leader's. It makes this copy the newest, so that the others keep to it although their clocks drift. */
    void renew(long leadersTerm) {
        term = leadersTerm;
        serial++;
        logIndex = log.lastIndex();
        save();
    }

    private void save() {
        DirectBuffer sealed = ENVELOPE.seal(at(0));
        pad.write(FIRST_COPY, sealed);
        pad.write(FIRST_COPY + COPY_BYTES, sealed);
    }
}
