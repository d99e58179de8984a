package io.kestrel.gateway.session;

import io.kestrel.protocol.Asset;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TraderMessage;
import java.util.List;
import java.util.function.Consumer;

/** Sends a trader whose reports are gone its open orders and balances, a page at a time, and then resumes reports. */
final class SnapshotSender {
    private final Session session;
    private final TraderPort port;
    private final Delivery delivery;

    SnapshotSender(Session session, TraderPort port, Delivery delivery) {
        this.session = session;
        this.port = port;
        this.delivery = delivery;
    }

    void start() {
        ask(
                new OmsCall.GetOpenOrders(session.account(), 0),
                OmsReply.OpenOrders.class,
                page -> onOrders(
                        delivery.resumptionAfter(new Point(page.lastRequest(), page.lastReport(), page.streamId())),
                        page));
    }

    /** Reports carry an order's whole state, so those after {@code from} correct whatever the pages show. */
    private void onOrders(Point from, OmsReply.OpenOrders page) {
        send(from, page.orders(), List.of(), List.of(), true);
        if (port.tracksRequests()) {
            port.onPending(page.amends(), page.lastReport());
        }
        if (page.more()) {
            long last = page.orders().get(page.orders().size() - 1).request();
            ask(
                    new OmsCall.GetOpenOrders(session.account(), last),
                    OmsReply.OpenOrders.class,
                    next -> onOrders(from, next));
        } else if (port.tracksRequests() && page.listsWaiting()) {
            askWaiting(from, new OmsCall.GetWaiting(session.account(), 0, 0));
        } else {
            askBalances(from, OmsCall.GetBalances.of(session.account()));
        }
    }

    private void askWaiting(Point from, OmsCall.GetWaiting query) {
        ask(query, OmsReply.Waiting.class, page -> {
            port.onPending(page.requests(), page.lastReport());
            if (page.more()) {
                askWaiting(from, page.next());
            } else {
                askBalances(from, OmsCall.GetBalances.of(session.account()));
            }
        });
    }

    private void askBalances(Point from, OmsCall.GetBalances query) {
        ask(query, OmsReply.Balances.class, page -> {
            send(from, List.of(), page.balances(), page.assets(), page.more());
            if (page.more()) {
                askBalances(from, query.after(page));
            } else {
                delivery.resumeAfter(from.lastReport(), from.streamId());
            }
        });
    }

    private void send(
            Point from,
            List<OmsReply.Order> orders,
            List<OmsReply.Balance> balances,
            List<Asset> assets,
            boolean more) {
        port.send(new TraderMessage.Snapshot(
                from.lastRequest(), from.lastReport(), from.streamId(), orders, balances, more, assets));
    }

    private <R extends OmsReply> void ask(OmsCall.Query query, Class<R> expected, Consumer<R> then) {
        delivery.whenDrained(() -> session.askAsKey(query, reply -> {
            if (expected.isInstance(reply)) {
                then.accept(expected.cast(reply));
            } else {
                session.close(CloseCause.UNAVAILABLE, "cannot take a snapshot: " + reply);
            }
        }));
    }
}
