package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Pressure;
import io.kestrel.state.LongArray;
import java.time.Instant;
import java.util.function.IntToLongFunction;

/** Writes into the record that the days so far are over, so that no later entry can fall into one, whatever its time. */
public final class Closings {
    /** Times this near count as the same setting of the clocks. */
    public static final long MAX_SKEW_MS = 60_000;

    private final VenueTable venue;
    private final ChangeWriter changes;
    private final IntToLongFunction settledThrough;

    /** Every midnight is a whole second, so one closing a second serves all readers, and none can fill the stream. */
    private final LongArray lastSecond;

    /** Whether the last closing was for a return, so that a reader's must follow even in the same second. */
    private final LongArray awaitsReader;

    private final LongArray dateIsAGuess;

    /** {@code settledThrough} gives the last result that has been applied of a matching group. */
    public Closings(OmsState state, ChangeWriter changes, IntToLongFunction settledThrough) {
        venue = state.venue;
        this.changes = changes;
        this.settledThrough = settledThrough;
        lastSecond = state.sinceRules3.array(1);
        awaitsReader = state.sinceRules6.array(1);
        dateIsAGuess = state.dateIsAGuess;
    }

    /** The third rules start in a group that has already written its opening. */
    public void beginMarks(long timeMs) {
        markSettled(timeMs);
        changes.mark(timeMs, new Change.MarksBegin());
    }

    public OmsReply close(OmsCall.CloseDays call, long timeMs) {
        if (call.readerTimeMs() < timeMs - MAX_SKEW_MS || call.readerTimeMs() > timeMs + MAX_SKEW_MS) {
            return new OmsReply.Failed("its time, " + Instant.ofEpochMilli(timeMs)
                    + ", is over a minute from the reader's, " + Instant.ofEpochMilli(call.readerTimeMs()));
        }
        if (venue.pressure(0) == Pressure.FULL) {
            return new OmsReply.Failed("its streams are at their disk budget");
        }
        Change.Basis basis = venue.hasRules6() ? call.basis() : Change.Basis.READER;
        long isReturn = basis == Change.Basis.RETURN ? 1 : 0;
        if (lastSecond.get(0) != timeMs / 1_000 || awaitsReader.get(0) > isReturn) {
            if (awaitsReader.get(0) != isReturn) {
                awaitsReader.set(0, isReturn);
            }
            lastSecond.set(0, timeMs / 1_000);
            markSettled(timeMs);
            changes.mark(timeMs, new Change.Closed(basis));
        }
        return changes.ends();
    }

    public long lastMs() {
        return lastSecond.get(0) * 1_000;
    }

    public boolean isDateAGuess() {
        return dateIsAGuess.get(0) != 0;
    }

    public void markDate(boolean guess) {
        dateIsAGuess.set(0, guess ? 1 : 0);
    }

    private void markSettled(long timeMs) {
        for (int group = 1; group <= Instrument.MAX_MATCHING_GROUP; group++) {
            long resultId = settledThrough.applyAsLong(group);
            if (resultId != 0) {
                changes.mark(timeMs, new Change.Settled(group, resultId));
            }
        }
    }
}
