package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Submission;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/** Takes a gateway's batch apart, and hands each item to the part that decides on it. */
final class Intake {
    private final Venue venue;
    private final OpenOrders orders;
    private final Holdings holdings;
    private final RequestDesk desk;
    private final Sessions sessions;
    private final Reader items = new Reader();
    private final Reader item = new Reader();
    private final Submission[] next = new Submission[Worklist.MESSAGES];
    private final RequestLookahead lookahead;

    Intake(OmsState state, RequestDesk desk, Sessions sessions) {
        venue = state.venue;
        orders = state.orders;
        holdings = state.holdings;
        this.desk = desk;
        this.sessions = sessions;
        lookahead = new RequestLookahead(state);
        Arrays.setAll(next, unused -> new Submission());
    }

    void onBatch(DirectBuffer batch, long timeMs) {
        long ordersBefore = orders.count();
        items.wrap(batch);

        while (items.remaining() > 0) {
            int count = decodeSome();
            lookahead.run(next, count);
            apply(count, timeMs);
        }
        if (orders.count() != ordersBefore) {
            holdings.raiseVersion();
        }
    }

    private int decodeSome() {
        int count = 0;
        while (count < next.length && items.remaining() > 0) {
            count += decodeNext(next[count]) ? 1 : 0;
        }
        return count;
    }

    private boolean decodeNext(Submission into) {
        try {
            int length = items.u8();
            // An item that claims more than is left takes the rest of the batch with it.
            int held = Math.min(length, items.remaining());
            into.read(item.wrap(items.buffer(), items.skip(held), held == length ? length : 0));
            return true;
        } catch (MalformedException e) {
            venue.count(Venue.SKIPPED_ITEMS);
            return false;
        }
    }

    private void apply(int count, long timeMs) {
        for (int at = 0; at < count; at++) {
            if (next[at].kind == Submission.Kind.REQUEST) {
                desk.onRequest(next[at], items, lookahead.likelyFunds(at), timeMs);
            } else {
                sessions.onItem(next[at]);
            }
        }
    }
}
