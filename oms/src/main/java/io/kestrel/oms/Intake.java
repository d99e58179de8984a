package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Submission;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/** Takes a gateway's batch apart, and hands each item to the part that decides on it. */
final class Intake {
    static final int SLICE_ORDERS = 5_000;

    private final Venue venue;
    private final OpenOrders orders;
    private final Holdings holdings;
    private final RequestDesk desk;
    private final Sessions sessions;
    private final PaddedCopy batch = new PaddedCopy();
    private final Submission submission = new Submission();
    private final Incoming[] requests = new Incoming[Worklist.MESSAGES];
    private final RequestLookahead lookahead;
    private int count;
    private int position;
    private long batchTimeMs;

    Intake(OmsState state, RequestDesk desk, Sessions sessions) {
        venue = state.venue;
        orders = state.orders;
        holdings = state.holdings;
        this.desk = desk;
        this.sessions = sessions;
        lookahead = new RequestLookahead(state);
        Arrays.setAll(requests, unused -> new Incoming());
    }

    void onBatch(DirectBuffer items, long timeMs) {
        batch.copy(items);
        position = 0;
        batchTimeMs = timeMs;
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
            position = readUsualRequests(position);
            if (count < requests.length && isPaused()) {
                position = readOtherItem(position);
            }
            if (count == requests.length) {
                decide();
            }
        }
        decide();
        if (orders.count() != ordersBefore) {
            holdings.raiseVersion();
        }
    }

    /** Returns where the first item that it has not taken starts. */
    private int readUsualRequests(int first) {
        byte[] bytes = batch.bytes();
        int length = batch.length();
        int at = first;
        int size = count;
        for (; size < requests.length && at < length; size++) {
            int end = at + 1 + (bytes[at] & 0xFF);
            if (end > length || !requests[size].readItem(bytes, at + 1, end)) {
                break;
            }
            at = end;
        }
        count = size;
        return at;
    }

    /** Returns where the item ends. One that claims more than is left takes the rest of the batch with it. */
    private int readOtherItem(int at) {
        int end = at + 1 + (batch.bytes()[at] & 0xFF);
        Reader item = batch.reader(at + 1, end);
        try {
            submission.read(item);
        } catch (MalformedException e) {
            venue.count(Venue.SKIPPED_ITEMS);
            return end;
        }
        if (submission.kind != Submission.Kind.REQUEST) {
            decide();
            sessions.onItem(submission);
        } else if (submission.request.action == Action.AMEND && !venue.hasRules2()) {
            venue.count(Venue.SKIPPED_ITEMS);
        } else if (submission.session != 0) {
            Incoming request = requests[count++];
            request.set(submission.request);
            request.end = item.position();
            item = batch.reader(at + 1, end);
            request.session = item.varint();
            request.start = item.position();
            if (request.cancelsEverywhere()) {
                // Its work must count before the next item is read.
                decide();
            }
        }
        return end;
    }

    private void decide() {
        if (count > 0) {
            lookahead.run(requests, count);
            desk.onRequests(requests, count, batch.bytes(), batchTimeMs);
            count = 0;
        }
    }
}
