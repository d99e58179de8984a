package io.kestrel.oms;

import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.state.Pool;

/** Decides on reduces and amends, and keeps what matching needs to tell how much of an amended order has filled. */
@SuppressWarnings("EnumOrdinal") // As on the wire.
final class AmendDesk {
    private static final int GTC = TimeInForce.GTC.ordinal();
    private static final int POST = TimeInForce.POST.ordinal();

    private final OmsState state;
    private final OpenOrders orders;
    private final Amends amends;
    private final Collateral collateral;
    private final IdleRequests idle;

    AmendDesk(OmsState state, IdleRequests idle) {
        this.state = state;
        orders = state.orders;
        amends = state.amends;
        collateral = new Collateral(state);
        this.idle = idle;
    }

    Outcome onReduce(Incoming request, int group, long timeMs) {
        Outcome outcome = idle.admit(request, group, timeMs);
        int order = orders.targetOf(request);
        if (outcome == Outcome.ACCEPTED && order != Pool.NONE) {
            amends.setTotalAfterAll(order, Math.max(0, amends.totalAfterAll(orders.view(order)) - request.quantity));
        }
        return outcome;
    }

    /** Sets the request's total before, whatever the trader has put there. */
    Outcome onAmend(Incoming request, int group, long timeMs) {
        if (request.tif() != GTC && request.tif() != POST) {
            return Outcome.INVALID_TIF;
        }
        int order = orders.targetOf(request);
        if (order != Pool.NONE && state.uncounted.mayBeOnTheirWay(group)) {
            return Outcome.RATE_LIMITED;
        }
        if (state.venue.hasRules3()) {
            // The second rules could leave a total too high for good.
            amends.onReduced(order);
        }
        long orderAddress = orders.view(order);
        boolean mayBeOpen = amends.totalAfterAll(orderAddress) > orders.filled(orderAddress);
        request.totalBefore = mayBeOpen ? amends.totalAfterAll(orderAddress) : 0;
        boolean onlyLowers =
                request.quantity <= request.totalBefore && request.price == amends.priceAfterAll(orderAddress);
        Outcome outcome = onlyLowers ? Outcome.ACCEPTED : asNewOrder(request, group, timeMs);
        boolean counts = mayBeOpen && !onlyLowers;
        if (outcome == Outcome.ACCEPTED && !counts) {
            outcome = idle.admit(request, group, timeMs);
        }
        if (outcome == Outcome.ACCEPTED && mayBeOpen) {
            outcome = addVersion(order, request, onlyLowers);
        }
        if (outcome == Outcome.ACCEPTED && counts) {
            state.limits.countOrder(request.slot, timeMs);
        }
        return outcome;
    }

    private Outcome asNewOrder(Incoming request, int group, long timeMs) {
        if (RequestDesk.isCancelOnly(state.venue, request.instrument, group)) {
            return Outcome.CANCEL_ONLY;
        }
        if (state.accounts.has(request.slot, Accounts.STOPPED)) {
            return Outcome.ACCOUNT_STOPPED;
        }
        return state.limits.isTooFast(request.slot, timeMs) ? Outcome.RATE_LIMITED : Outcome.ACCEPTED;
    }

    private Outcome addVersion(int order, Incoming request, boolean onlyLowers) {
        long orderAddress = orders.view(order);
        if (amends.countFor(orderAddress) >= Amends.MAX_FOR_ORDER) {
            return Outcome.RATE_LIMITED;
        }
        // Reports state the fills' cost against the order's price, so its price times its total must fit.
        boolean overflows = Collateral.times(request.price, request.quantity) < 0;
        if (overflows && !OpenOrders.buys(orderAddress) && request.price != amends.priceAfterAll(orderAddress)) {
            return Outcome.INVALID_PRICE;
        }
        long held = state.accounts.extra(request.slot, Accounts.PENDING_AMENDS);
        if (!state.capacities.admits(Capacity.PENDING_AMENDS, held, amends.count())) {
            return Outcome.OVERLOADED;
        }
        long frozen = collateral.heldBy(orderAddress);
        int amend = amends.add(order, request);
        long needed = collateral.heldBy(orderAddress);
        int holding = OpenOrders.holding(orderAddress);
        // A buy's funds prove it only for the lots that are still open. One whose total has filled is only cancelled.
        boolean losesAverage = overflows
                && OpenOrders.buys(orderAddress)
                && !onlyLowers
                && request.quantity > orders.filled(orderAddress)
                && state.venue.hasRules3();
        if (needed < 0 || losesAverage || !state.holdings.freeze(holding, needed - frozen)) {
            amends.remove(request.slot, orderAddress, amend);
            boolean funded = needed >= 0 && needed - frozen <= state.holdings.available(holding);
            return funded ? Outcome.INVALID_PRICE : Outcome.INSUFFICIENT_FUNDS;
        }
        amends.setTotalAfterAll(order, request.quantity);
        state.holdings.raiseVersion();
        return Outcome.ACCEPTED;
    }
}
