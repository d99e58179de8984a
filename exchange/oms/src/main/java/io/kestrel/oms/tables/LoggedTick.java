package io.kestrel.oms.tables;

import io.kestrel.protocol.Feature;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/** The time by which the present batch's deadlines are judged, and the last tick that a leader has logged with one. */
public final class LoggedTick {
    private static final int TICK_MS = 0;
    private static final int TERM = 1;

    private final VenueTable venue;
    private final LongArray last;
    private long batchMs;

    LoggedTick(Memory sinceRules7, VenueTable venue) {
        this.venue = venue;
        last = sinceRules7.array(2);
    }

    /** A batch with no tick goes by its date. */
    public void onBatch(long dateMs, long tickMs, long term) {
        batchMs = dateMs;
        if (tickMs != 0 && venue.has(Feature.DEADLINES_BY_TICK)) {
            batchMs = tickMs;
            last.set(TICK_MS, tickMs);
            last.set(TERM, term);
        }
    }

    public long batchMs() {
        return batchMs;
    }

    /** Zero if none has been logged. */
    public long lastMs() {
        return last.get(TICK_MS);
    }

    /** That of the leader who logged it. */
    public long lastTerm() {
        return last.get(TERM);
    }
}
