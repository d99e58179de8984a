package io.kestrel.oms.output;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.oms.tables.SharedOrders;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.FlatResult;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.protocol.machine.RefusedRun;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.state.Fields;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import java.util.stream.Stream;

/** Writes requests and what becomes of them to the requests stream. Before the fifth rules it writes nothing. See {@link Recorded}. */
@SuppressWarnings("EnumOrdinal") // As on the wire.
public final class RecordWriter {
    private final VenueTable venue;
    private final Accounts accounts;
    private final Outbox outbox;
    private final SharedOrders sharedOrders;

    /** One of each kind, because the collector makes storing a reference cost a memory fence. */
    private final OrderEvent[] events =
            Stream.of(OrderEvent.Kind.values()).map(RecordWriter::eventOf).toArray(OrderEvent[]::new);

    /** By matching group: the time of its last receipt or result under the sixth rules. */
    private final LongArray matchedMs;

    private long batchTimeMs;
    private long batchTickMs;
    private boolean timeIsDue;
    private RequestId name = RequestId.NONE;

    RecordWriter(OmsState state, Outbox outbox) {
        venue = state.venue;
        accounts = state.accounts;
        this.outbox = outbox;
        sharedOrders = state.requestIds.orders;
        matchedMs = state.sinceRules6.array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    long matchedMs(int group) {
        return matchedMs.get(group);
    }

    private void noteMatched(int group, long timeMs) {
        if (venue.hasRules6() && matchedMs.get(group) != timeMs) {
            matchedMs.set(group, timeMs);
        }
    }

    private static OrderEvent eventOf(OrderEvent.Kind kind) {
        OrderEvent event = new OrderEvent();
        event.kind = kind;
        return event;
    }

    /** Its time is written with its first request, if it has one. */
    public void onBatch(long timeMs, long tickMs) {
        batchTickMs = tickMs;
        batchTimeMs = timeMs;
        timeIsDue = true;
    }

    /** The requests that follow have this ID, until it is set back to {@link RequestId#NONE}. */
    public void nameRequests(RequestId id) {
        name = id;
    }

    /** {@code group} and {@code place} are zero unless it has been sent on as it is. */
    public void request(long accountAddress, Incoming request, byte[] batch, Outcome outcome, int group, long place) {
        if (!venue.hasRules5()) {
            return;
        }
        writeTimeIfDue();
        Writer out = outbox.begin().u8(outcome.ordinal());
        if (Fields.getLong(accountAddress, Accounts.SESSION) == request.session) {
            out.varint(2 * accounts.keySerial(request.slot, accountAddress));
        } else {
            out.varint(2L * request.brokerSerial + 1)
                    .varint(request.brokerFirst)
                    .varint(request.brokerLast);
        }
        out.u8(group)
                .varint(place & (Recorded.PLACES - 1))
                .bytes(batch, request.prefixStart, request.end - request.prefixStart);
        if (request.isMarket() && request.quantity == request.price && venue.has(Feature.RECORDING_SIZED_BY)) {
            Recorded.SizedBy sizedBy = request.isByCashAlone(batch) ? Recorded.SizedBy.CASH : Recorded.SizedBy.LOTS;
            out.varint(name.high()).varint(name.low()).u8(sizedBy.ordinal());
        } else if (name.high() != 0) {
            out.varint(name.high()).varint(name.low());
        }
        outbox.end();
    }

    public void refused(RefusedRun run, int count) {
        writeTimeIfDue();
        outbox.append(run.rows(), count);
    }

    private void writeTimeIfDue() {
        if (timeIsDue) {
            timeIsDue = false;
            Writer time = outbox.begin().u8(Recorded.TIME).varint(batchTimeMs);
            if (batchTickMs != batchTimeMs) {
                time.varint(batchTickMs);
            }
            outbox.end();
        }
    }

    public void receipt(int group, long firstPlace, int count, long firstSequence, long timeMs) {
        noteMatched(group, timeMs);
        if (venue.hasRules5()) {
            outbox.begin()
                    .u8(Recorded.RECEIPT)
                    .u8(group)
                    .varint(firstPlace & (Recorded.PLACES - 1))
                    .varint(count)
                    .varint(firstSequence)
                    .varint(timeMs);
            outbox.end();
        }
    }

    /** The same as {@link #result}, for the last of an order that has this row in {@link SharedOrders}. */
    public void lastResult(int row, OrderCursor order, FlatResult result, boolean maker, int group, long resultId) {
        sharedOrders.sumUp(row, events[result.kind]);
        result(order, result, maker, order.open(), group, resultId);
        sharedOrders.sumUp(Pool.NONE, events[result.kind]);
    }

    /** Called once the order has counted a fill or has its new terms, but before {@code lots} are taken off. */
    public void result(OrderCursor order, FlatResult result, boolean maker, long lots, int group, long resultId) {
        // Results can lag behind receipts.
        if (result.timeMs > matchedMs.get(group)) {
            noteMatched(group, result.timeMs);
        }
        OrderEvent event = events[result.kind];
        event.maker = maker;
        event.auction = result.auction;
        event.sequence = isExpiry(result) && venue.hasRules6() ? 0 : result.sequence;
        event.resultId = resultId;
        event.quantity = result.kind == FlatResult.AMENDED ? result.quantity : lots;
        event.price = result.price;
        event.feeRate = maker ? result.makerRate : result.takerRate;
        event.reason = result.reason;
        event.instrument = result.instrument;
        event.open = order.open() - lots;
        send(event, order, maker ? result.makerRequest : result.request, group, result.timeMs);
    }

    /** It has the sequence of whichever request came last. */
    private static boolean isExpiry(FlatResult result) {
        return result.indirect
                && result.kind == FlatResult.CANCELLED
                && result.reason == CancelReason.EXPIRED.ordinal();
    }

    /** A trigger comes in no order with the stop's results, so its terms are matching's and not the order's. */
    public void triggered(Notice.Triggered stop, int group, long timeMs) {
        noteMatched(group, timeMs);
        OrderEvent event = events[OrderEvent.Kind.TRIGGERED.ordinal()];
        event.account = stop.account();
        event.request = stop.request();
        event.instrument = stop.instrument();
        event.matchingGroup = group;
        event.timeMs = timeMs;
        event.buy = stop.buy();
        event.orderPrice = stop.price();
        event.open = stop.lots();
        event.filled = 0;
        write(event);
    }

    /** For the kinds that are no results. */
    public void note(OrderEvent.Kind kind, OrderCursor order, long request, int group, long sequence, long timeMs) {
        OrderEvent event = events[kind.ordinal()];
        event.sequence = sequence;
        event.instrument = order.instrument();
        event.open = order.open();
        send(event, order, request, group, timeMs);
    }

    private void send(OrderEvent event, OrderCursor order, long request, int group, long timeMs) {
        if (venue.hasRules5()) {
            event.account = Fields.getInt(order.account.address(), Accounts.ID);
            event.request = request;
            event.matchingGroup = group;
            event.timeMs = timeMs;
            event.buy = order.buys();
            event.orderPrice = order.price();
            event.filled = order.filled();
            write(event);
        }
    }

    private void write(OrderEvent event) {
        event.write(outbox.begin().u8(Recorded.EVENT));
        outbox.end();
    }
}
