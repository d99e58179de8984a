package io.kestrel.oms.orders;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.AccountCursor;
import io.kestrel.oms.tables.Capacities;
import io.kestrel.oms.tables.Holdings;
import io.kestrel.oms.tables.Limits;
import io.kestrel.oms.tables.LoggedTick;
import io.kestrel.oms.tables.MarketSettings;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.oms.tables.Overdrafts;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Outcome;

/** Decides on a new order or a replace, and freezes the most that it can cost. */
final class OrderDesk {
    private static final int FIRST_RULES_ORDERS = 50_000_000;

    private final VenueTable venue;
    private final LoggedTick tick;
    private final Limits limits;
    private final MarketSettings markets;
    private final Capacities capacities;
    private final OpenOrders orders;
    private final Overdrafts overdrafts;
    private final Holdings holdings;
    private final AccountCursor account;
    private final OrderCursor order;

    OrderDesk(OmsState state, OrderCursor order) {
        venue = state.venue;
        tick = state.tick;
        limits = state.limits;
        markets = state.markets;
        capacities = state.capacities;
        orders = state.orders;
        overdrafts = state.sent.overdrafts;
        holdings = state.holdings;
        account = order.account;
        this.order = order;
    }

    Outcome enter(Incoming request, int group, long timeMs) {
        if (request.isLateAt(tick.batchMs())) {
            return Outcome.EXPIRED;
        }
        if (request.shed) {
            return Outcome.OVERLOADED;
        }
        if (account.isStopped()) {
            return Outcome.ACCOUNT_STOPPED;
        }
        if (request.expiryMs != 0 && request.expiryMs <= timeMs) {
            return Outcome.EXPIRED;
        }
        // Only a band bounds what it could lose.
        if (request.isMarket() && !markets.hasBand(request.instrument)) {
            return Outcome.INVALID_PRICE;
        }
        Outcome size = markets.judgeSize(request);
        if (size != Outcome.ACCEPTED) {
            return size;
        }
        boolean limited = limits.mayApplyTo(account);
        // A replace leaves as many orders as it found.
        if (limited && request.action() == Incoming.NEW && limits.hasTooManyOrders(account)) {
            return Outcome.TOO_MANY_ORDERS;
        }
        if (limited && limits.isTooFast(account, timeMs)) {
            return Outcome.RATE_LIMITED;
        }
        Outcome room = findRoom(request);
        if (room != Outcome.ACCEPTED) {
            return room;
        }
        long cost = request.isMarket()
                ? costAtMarket(request)
                : venue.amountPaid(request.instrument, request.isBuy(), request.price, request.quantity);
        if (cost < 0 || !order.freezeAndOpen(request, group, cost)) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        if (limited) {
            limits.countOrder(account, timeMs);
        }
        return Outcome.ACCEPTED;
    }

    /** A buy that names no cash may spend what its lots can cost, as far as that is available. Negative if it cannot be funded. */
    private long costAtMarket(Incoming request) {
        int instrument = request.instrument;
        request.cash = request.price;
        if (!request.isBuy()) {
            return venue.amountPaid(instrument, false, 0, request.quantity);
        }
        if (request.cash == 0) {
            request.cash =
                    Math.min(account.available(request.frozenAsset), markets.mostCost(instrument, request.quantity))
                            / venue.quoteUnits(instrument);
        }
        return request.cash == 0 ? -1 : venue.amountPaid(instrument, true, request.cash, 1);
    }

    /** An order's row stands for all that it may need in matching and in settlement, except for a lasting holding. */
    private Outcome findRoom(Incoming request) {
        if (!venue.hasRules2()) {
            return orders.count() < FIRST_RULES_ORDERS ? Outcome.ACCEPTED : Outcome.OVERLOADED;
        }
        long open = account.openOrders() + overdrafts.countOf(request.slot);
        if (!capacities.admits(Capacity.OPEN_ORDERS, open, orders.count() + overdrafts.count())) {
            return open >= capacities.of(Capacity.OPEN_ORDERS) / 4 ? Outcome.TOO_MANY_ORDERS : Outcome.OVERLOADED;
        }
        long used = holdings.rows();
        // The first test reads nothing of the account's, which cannot hold more than all do.
        boolean hasRoom = capacities.admits(Capacity.HOLDINGS, used, used)
                || account.hasHoldingRow(request.receivedAsset)
                || capacities.admits(Capacity.HOLDINGS, account.holdingRows(), used);
        return hasRoom ? Outcome.ACCEPTED : Outcome.OVERLOADED;
    }
}
