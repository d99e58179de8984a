package io.kestrel.oms.orders;

import io.kestrel.oms.prefetch.RequestLookahead;
import io.kestrel.oms.prefetch.RequestRun;
import io.kestrel.oms.prefetch.Runs;
import io.kestrel.oms.sessions.Logins;
import io.kestrel.oms.tables.Holdings;
import io.kestrel.oms.tables.LoggedTick;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.machine.PaddedCopy;
import org.agrona.DirectBuffer;

/** Takes a gateway's batch apart, and hands each item to the part that decides on it. */
public final class BatchDispatcher {
    public static final int SLICE_ORDERS = 5_000;

    private final VenueTable venue;
    private final LoggedTick tick;
    private final OpenOrders orders;
    private final Holdings holdings;
    private final RequestDesk desk;
    private final Logins sessions;
    private final PaddedCopy batch = new PaddedCopy();
    private final Submission submission = new Submission();
    private final RequestLookahead lookahead;
    private final Runs<RequestRun> runs;
    private final LateRun late;
    private final ShedRun shed;
    private int position;
    private long batchTimeMs;

    public BatchDispatcher(OmsState state, RequestDesk desk, Logins sessions) {
        venue = state.venue;
        tick = state.tick;
        orders = state.orders;
        holdings = state.holdings;
        this.desk = desk;
        late = new LateRun(desk);
        shed = new ShedRun(state, desk);
        this.sessions = sessions;
        lookahead = new RequestLookahead(state);
        runs = new Runs<>(new RequestRun(venue, tick::batchMs), lookahead::run);
    }

    public void onBatch(DirectBuffer items, long timeMs) {
        batch.copy(items);
        position = 0;
        shed.begin(0, 0);
        batchTimeMs = timeMs;
        lookahead.recentTimeMs = tick.batchMs();
        resume();
    }

    public boolean isPaused() {
        return position < batch.length() || shed.hasMore();
    }

    /** Goes on until the batch ends, or its disconnects and mass cancels have taken a slice of time to find their orders. */
    public void resume() {
        long ordersBefore = orders.count();
        long workLimit = sessions.cancelWork() + SLICE_ORDERS;
        while (isPaused() && sessions.cancelWork() < workLimit) {
            if (shed.hasMore()) {
                shed.applySome(batch, batchTimeMs);
            } else {
                apply(runs.at(batch, position));
            }
        }
        if (orders.count() != ordersBefore) {
            holdings.raiseVersion();
        }
    }

    private void apply(RequestRun run) {
        if (run.count > 0) {
            // Not with the lookahead, which may have run before the results that freed them.
            orders.expect(run);
            desk.onRequests(run.requests, run.count, batch.bytes(), batchTimeMs);
        }
        if (run.shedStart != 0) {
            shed.begin(run.shedStart, run.end);
        } else if (run.otherItem < run.end) {
            onOtherItem(run.otherItem);
        }
        position = run.endsLate
                ? late.applyAfter(run.requests[run.count - 1], batch, run.end, batchTimeMs, tick.batchMs())
                : run.end;
    }

    private void onOtherItem(int at) {
        try {
            submission.read(batch.reader(at + 1, RequestRun.endOfItem(batch, at)));
        } catch (MalformedException e) {
            venue.count(VenueTable.SKIPPED_ITEMS);
            return;
        }
        if (submission.kind == Submission.Kind.SHED) {
            venue.count(VenueTable.SKIPPED_ITEMS);
        } else if (submission.kind != Submission.Kind.REQUEST) {
            sessions.onItem(submission);
        } else if (RequestRun.isUnknown(submission, venue)) {
            venue.count(VenueTable.SKIPPED_ITEMS);
        }
    }
}
