package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Submission;
import org.agrona.DirectBuffer;

/** Takes a gateway's batch apart, and hands each item to the part that decides on it. */
final class Intake {
    static final int SLICE_ORDERS = 5_000;

    /** About, with its session and length. */
    private static final int REQUEST_BYTES = 16;

    private final OmsState state;
    private final MatchingLink matching;
    private final Partitions partitions;
    private final Venue venue;
    private final OpenOrders orders;
    private final Holdings holdings;
    private final RequestDesk desk;
    private final Sessions sessions;
    private final PaddedCopy batch = new PaddedCopy();
    private final Submission submission = new Submission();
    private final RequestLookahead lookahead;
    private final Runs<RequestRun> runs;
    private final RequestRun glance;
    private int position;
    private long batchTimeMs;

    Intake(OmsState state, MatchingLink matching, Sessions sessions, Partitions partitions) {
        this.state = state;
        this.matching = matching;
        this.partitions = partitions;
        venue = state.venue;
        orders = state.orders;
        holdings = state.holdings;
        desk = partitions.clerk.requests().desk;
        this.sessions = sessions;
        lookahead = partitions.clerk.requests().lookahead;
        glance = new RequestRun(venue);
        runs = new Runs<>(state, () -> new RequestRun(venue), lookahead::run);
    }

    void foresee(DirectBuffer items) {
        if (!partitions.areWorthDealing(items.capacity() / REQUEST_BYTES)) {
            runs.foresee(items);
        }
    }

    void onBatch(DirectBuffer items, long timeMs) {
        batch.copy(items);
        position = 0;
        batchTimeMs = timeMs;
        lookahead.recentTimeMs = timeMs;
        state.levelFreeLists(batch.length());
        resume();
    }

    boolean isPaused() {
        return position < batch.length();
    }

    /** Goes on until the batch ends, or its disconnects and mass cancels have taken a slice of time to find their orders. */
    void resume() {
        long ordersBefore = orders.count();
        long workLimit = sessions.cancelWork() + SLICE_ORDERS;
        while (isPaused() && sessions.cancelWork() < workLimit) {
            if (!dealOut()) {
                applyRun();
            }
        }
        if (orders.count() != ordersBefore) {
            holdings.raiseVersion();
        }
    }

    private void applyRun() {
        RequestRun run = runs.at(batch, position);
        if (run.count > 0) {
            desk.onRequests(run.requests, run.count, batch.bytes(), batchTimeMs);
        }
        if (run.otherItem < run.end) {
            onOtherItem(run.otherItem);
        }
        position = run.end;
    }

    /** Has several threads apply the requests before the next barrier. Returns false, having done nothing, if one had better. */
    private boolean dealOut() {
        int bytes = batch.length() - position;
        // A fork does not know how many wait for matching, so no limit on that may be near. Each request has a byte at
        // least.
        if (!partitions.begin(bytes / REQUEST_BYTES)
                || matching.mostWaiting() + bytes >= state.capacities.of(Capacity.WAITING_REQUESTS)) {
            return false;
        }
        int end = position;
        for (; end < batch.length() && partitions.hasRoomFor(1); end = RequestRun.endOfItem(batch, end)) {
            int account = glance.accountOf(batch, end);
            if (account == RequestRun.BARRIER) {
                break;
            }
            partitions.add(state.accounts.slot(account), end, 0, 0);
        }
        if (end == position || (end < batch.length() && !partitions.areWorthDealing(partitions.size()))) {
            return false;
        }
        partitions.deal.entry.show(batch);
        partitions.deal.timeMs = batchTimeMs;
        partitions.apply(Clerk::requests);
        position = end;
        return true;
    }

    private void onOtherItem(int at) {
        try {
            submission.read(batch.reader(at + 1, RequestRun.endOfItem(batch, at)));
        } catch (MalformedException e) {
            venue.count(Venue.SKIPPED_ITEMS);
            return;
        }
        if (submission.kind != Submission.Kind.REQUEST) {
            sessions.onItem(submission);
        } else if (RequestRun.isUnknown(submission, venue)) {
            venue.count(Venue.SKIPPED_ITEMS);
        }
    }
}
