package io.kestrel.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.OmsClient;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.shared.ClosedOrder;
import io.kestrel.protocol.shared.OrderFees;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.requests.OrderSearch;
import io.kestrel.websocket.SharedJson;
import java.util.stream.Stream;

/** Says what has become of a shared account's order: from order management while that remembers it, and then from the record. */
record OrderLookup(Backend backend, OmsClient holder, RequestName name, ObjectNode out) {
    static Point parseCursor(String text) {
        if (!text.matches("[0-9]{1,18}-[0-9]{1,18}")) {
            throw new Refusal(400, "'after' must be the 'next' of an earlier answer");
        }
        int dash = text.indexOf('-');
        return new Point(Long.parseLong(text, 0, dash, 10), Long.parseLong(text.substring(dash + 1)));
    }

    ObjectNode answer(Point after) {
        out.put(SharedJson.ID, name.id().toString());
        backend.orderLink(backend.venue.groups().indexOf(holder) + 1).requireRules();
        var known = holder.query(new OmsCall.GetSharedOrder(name), OmsReply.SharedOrder.class);
        SharedAnswer answer = known.answer();
        if (!known.open().isEmpty()) {
            ObjectNode order = open(known.open().get(0), answer.kind() == SharedAnswer.Kind.PENDING, known.fees());
            // Order management adds up only the fees of orders that came with an ID in place of a number.
            return known.mayBeNumbered() ? order.without("fees") : order;
        } else if (!known.closed().isEmpty()) {
            return closed(answer.request(), known.closed().get(0), known.fees());
        } else if (answer.kind() == SharedAnswer.Kind.CANCELLED && !known.mayBeNumbered()) {
            return neverEntered("cancelled", "requested");
        } else if (answer.kind() == SharedAnswer.Kind.UNKNOWN && known.mayBeForgotten()) {
            return describe(search(after), known.mayBeNumbered());
        } else if (answer.kind() == SharedAnswer.Kind.UNKNOWN && known.mayBeFromTheFuture()) {
            OrderSearch.Finding found = search(after);
            // The ID can still be used, and may just have been. So an order without an end need not be one that was
            // undone.
            if (!(found instanceof OrderSearch.Absent || found instanceof OrderSearch.Undone)) {
                return describe(found, known.mayBeNumbered());
            }
        }
        if (known.mayBeNumbered()) {
            throw untracked().as("not_kept", false);
        } else if (answer.kind() == SharedAnswer.Kind.UNKNOWN) {
            throw absent().as("not_found", false);
        } else if (known.isOrder()) {
            return refused(answer.request(), answer.outcome());
        }
        throw noOrder(answer.code(), answer.isFinal());
    }

    private OrderSearch.Finding search(Point after) {
        return backend.readRecord(
                holder,
                Math.max(1, name.id().timeMs()),
                (record, venue) -> new OrderSearch(record, name, venue.lostResults()).find(after));
    }

    private ObjectNode describe(OrderSearch.Finding found, boolean mayBeNumbered) {
        if (found instanceof OrderSearch.Closed closed) {
            return closed(closed.request(), closed.order(), closed.fees());
        } else if (found instanceof OrderSearch.Refused refused) {
            return refused(refused.request(), refused.outcome());
        } else if (found instanceof OrderSearch.OpenAt open) {
            return out.put("status", "searching")
                    .put("next", open.next().life() + "-" + open.next().id());
        } else if (found instanceof OrderSearch.Undone) {
            throw new Refusal(404, "a recovery has undone the order with this \"client_order_id\"").as("undone", true);
        } else if (found instanceof OrderSearch.NoOrder other) {
            throw noOrder(other.outcome().label(), true);
        } else if (found instanceof OrderSearch.Absent) {
            throw mayBeNumbered ? untracked().as("not_kept", true) : absent();
        }
        throw new NoOtherCase(found);
    }

    private static Refusal absent() {
        return new Refusal(404, "no order has this \"client_order_id\"");
    }

    private static Refusal untracked() {
        return new Refusal(
                404,
                "a numbered session or a broker may have given an order this \"client_order_id\"; see /v1/orders and /v1/closed-orders");
    }

    private static Refusal noOrder(String outcome, boolean isFinal) {
        return new Refusal(404, "this \"client_order_id\" is that of a cancel or an amend, whose answer is " + outcome)
                .as("not_an_order", isFinal)
                .with("outcome", outcome);
    }

    private ObjectNode open(OmsReply.Order order, boolean pending, OrderFees fees) {
        Catalogue catalogue = backend.catalogueWith(Stream.of(order.instrument()));
        Instrument instrument = instrumentIn(catalogue, order.instrument());
        OrderJson.putOpen(order, instrument, out.put("status", pending ? "pending" : "open"));
        OrderJson.putTotals(order, fees, instrument, catalogue, out);
        return out;
    }

    private ObjectNode closed(long request, ClosedOrder order, OrderFees fees) {
        Catalogue catalogue = backend.catalogueWith(Stream.of(order.instrument()));
        OrderJson.putClosed(request, order, fees, instrumentIn(catalogue, order.instrument()), catalogue, out);
        return out;
    }

    private ObjectNode refused(long request, Outcome outcome) {
        out.put("order", Long.toString(request));
        return neverEntered("refused", outcome.label());
    }

    private ObjectNode neverEntered(String status, String reason) {
        out.put("status", status)
                .put("reason", reason)
                .put("open", "0")
                .put("filled", "0")
                .putArray("fees");
        return out;
    }

    private static Instrument instrumentIn(Catalogue catalogue, int instrument) {
        return requireNonNull(catalogue.listings().get(instrument)).instrument();
    }
}
