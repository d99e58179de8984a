package io.kestrel.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import io.kestrel.stream.Outboxes;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Writes requests to the matching groups' orders streams. */
final class MatchingLink {
    /** Beyond this many, asking every book is cheaper than reading an account's orders for their instruments. */
    private static final int FEW_ORDERS = 5_000;

    private final int omsGroup;
    private final OmsState state;
    private final Outboxes outboxes;

    private final @Nullable Outbox[] orders = new Outbox[Instrument.MAX_MATCHING_GROUP + 1];
    private final Request cancelAll = new Request();
    private long cancelWork;

    MatchingLink(int omsGroup, OmsState state, Outboxes outboxes) {
        this.omsGroup = omsGroup;
        this.state = state;
        this.outboxes = outboxes;

        cancelAll.action = Action.CANCEL_ALL;
    }

    /** Makes sure that there is an orders stream for each matching group that has an instrument. */
    void openStreams() {
        for (int group : state.venue.matchingGroups()) {
            orders[group] = outboxes.named(Streams.orders(omsGroup, group));
            state.sent.open(group);
        }
    }

    /** Sends a trader's request on in the bytes that it came in. Returns its place among all sent to the group. */
    long forward(int group, Incoming request, byte[] batch) {
        Outbox outbox = requireNonNull(orders[group]);
        outbox.begin().bytes(batch, request.start, request.end - request.start);
        outbox.end();
        return state.sent.add(group, request.slot, request.number);
    }

    private void sendCancelAll(int instrument) {
        int group = state.venue.matchingGroup(instrument);
        Outbox outbox = requireNonNull(orders[group]);
        cancelAll.instrument = instrument;
        cancelAll.write(outbox.begin());
        outbox.end();
        state.sent.add(group, Pool.NONE, 0);
    }

    /**
     * Cancels all of an account's orders, those still on their way too, whatever the venue's state. The requests have
     * number 0, which no trader can use, and get no answer.
     */
    void cancelOrders(int slot) {
        int open = state.accounts.getInt(slot, Accounts.OPEN_ORDERS);
        cancelAll.account = state.accounts.getInt(slot, Accounts.ID);
        if (open > Math.max(FEW_ORDERS, state.venue.instrumentCount())) {
            cancelWork += state.venue.highestInstrument();
            cancelOnEveryInstrument();
            return;
        }
        cancelWork += open;
        IntHashSet instruments = new IntHashSet();
        for (int order = state.orders.firstAfter(slot, 0); order != Pool.NONE; order = state.orders.next(order)) {
            int instrument = OpenOrders.instrument(state.orders.view(order));
            if (instruments.add(instrument)) {
                sendCancelAll(instrument);
            }
        }
    }

    private void cancelOnEveryInstrument() {
        for (int instrument = 1; instrument <= state.venue.highestInstrument(); instrument++) {
            if (state.venue.matchingGroup(instrument) != 0) {
                sendCancelAll(instrument);
            }
        }
    }

    /** The orders and instruments that {@link #cancelOrders} has gone through. Only differences mean anything. */
    long cancelWork() {
        return cancelWork;
    }
}
