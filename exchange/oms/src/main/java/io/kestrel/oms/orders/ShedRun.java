package io.kestrel.oms.orders;

import io.kestrel.oms.prefetch.RequestRun;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.machine.PaddedCopy;

/**
 * The requests that a gateway has {@linkplain io.kestrel.protocol.Submission#shed shed}. They are one trader's, and nearly all are only
 * refused, so they go to the desk with no lookahead.
 */
final class ShedRun {
    private final Accounts accounts;
    private final VenueTable venue;
    private final RequestDesk desk;
    private final RequestRun run;
    private int position;
    private int end;

    ShedRun(OmsState state, RequestDesk desk) {
        accounts = state.accounts;
        venue = state.venue;
        this.desk = desk;
        run = new RequestRun(venue, () -> 0);
        for (Incoming request : run.requests) {
            request.shed = true;
        }
    }

    void begin(int start, int end) {
        position = start;
        this.end = end;
    }

    boolean hasMore() {
        return position < end;
    }

    /** Applies some of them, and stops after any whose work must be counted. */
    void applySome(PaddedCopy batch, long timeMs) {
        run.decodeRequests(batch, position, end);
        for (int at = 0; at < run.count; at++) {
            run.requests[at].slot = accounts.slot(run.requests[at].account);
        }
        desk.onShed(run, batch.bytes(), timeMs);
        if (run.otherItem < run.end) {
            venue.count(VenueTable.SKIPPED_ITEMS);
        }
        position = run.end;
    }
}
