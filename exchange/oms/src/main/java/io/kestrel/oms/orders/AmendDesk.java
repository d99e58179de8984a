package io.kestrel.oms.orders;

import io.kestrel.oms.funds.Collateral;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.AccountCursor;
import io.kestrel.oms.tables.Amends;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pricing;
import io.kestrel.protocol.TimeInForce;

/** Decides on reduces and amends, and keeps what matching needs to tell how much of an amended order has filled. */
@SuppressWarnings("EnumOrdinal") // As on the wire.
final class AmendDesk {
    private static final int GTC = TimeInForce.GTC.ordinal();
    private static final int POST = TimeInForce.POST.ordinal();

    private final OmsState state;
    private final AccountCursor account;
    private final OrderCursor order;
    private final Collateral collateral;
    private final IdleRequests idle;

    AmendDesk(OmsState state, OrderCursor order, IdleRequests idle) {
        this.state = state;
        account = order.account;
        this.order = order;
        collateral = new Collateral(state);
        this.idle = idle;
    }

    Outcome onReduce(Incoming request, int group, long timeMs) {
        Outcome outcome = idle.admit(request, group, timeMs);
        order.moveToTargetOf(request);
        if (outcome == Outcome.ACCEPTED && order.exists()) {
            order.setTotalAfterAll(Math.max(0, order.totalAfterAll() - request.quantity));
        }
        return outcome;
    }

    /** Sets the request's total before, whatever the trader has put there. */
    Outcome onAmend(Incoming request, int group, long timeMs) {
        if (request.tif() != GTC && request.tif() != POST) {
            return Outcome.INVALID_TIF;
        }
        order.moveToTargetOf(request);
        if (order.exists() && state.uncounted.mayBeOnTheirWay(group)) {
            return Outcome.RATE_LIMITED;
        }
        if (order.exists() && order.price() == 0) {
            // An amend gives a price, and a market order has none.
            return state.venue.hasRules6() ? Outcome.INVALID_OPTIONS : Outcome.INVALID_PRICE;
        }
        request.targetIsPostOnly = order.isPostOnly();
        request.targetsSelfTrade = order.selfTrade();
        if (state.venue.hasRules3()) {
            // The second rules could leave a total too high for good.
            order.onReduced();
        }
        boolean mayBeOpen = order.totalAfterAll() > order.filled();
        request.totalBefore = mayBeOpen ? order.totalAfterAll() : 0;
        boolean onlyLowers = request.quantity <= request.totalBefore && request.price == order.priceAfterAll();
        Outcome outcome = onlyLowers ? Outcome.ACCEPTED : asNewOrder(request, group, timeMs);
        Outcome size =
                mayBeOpen && request.quantity > order.filled() ? state.markets.judgeSize(request) : Outcome.ACCEPTED;
        if (outcome == Outcome.ACCEPTED && !(onlyLowers && size == Outcome.TOO_LARGE)) {
            outcome = size;
        }
        boolean counts = mayBeOpen && !onlyLowers;
        if (outcome == Outcome.ACCEPTED && !counts) {
            outcome = idle.admit(request, group, timeMs);
        }
        if (outcome == Outcome.ACCEPTED && mayBeOpen) {
            outcome = addVersion(request, onlyLowers);
        }
        if (outcome == Outcome.ACCEPTED && counts) {
            state.limits.countOrder(account, timeMs);
        }
        return outcome;
    }

    private Outcome asNewOrder(Incoming request, int group, long timeMs) {
        if (RequestDesk.isCancelOnly(state.venue, request.instrument, group)) {
            return Outcome.CANCEL_ONLY;
        }
        if (request.isLateAt(state.tick.batchMs())) {
            return Outcome.EXPIRED;
        }
        if (request.shed) {
            return Outcome.OVERLOADED;
        }
        if (account.isStopped()) {
            return Outcome.ACCOUNT_STOPPED;
        }
        return state.limits.isTooFast(account, timeMs) ? Outcome.RATE_LIMITED : Outcome.ACCEPTED;
    }

    private Outcome addVersion(Incoming request, boolean onlyLowers) {
        if (order.amendCount() >= Amends.MAX_FOR_ORDER) {
            return Outcome.RATE_LIMITED;
        }
        // Reports state the fills' cost against the order's price, so its price times its total must fit.
        boolean overflows = Pricing.times(request.price, request.quantity) < 0;
        if (overflows && !order.buys() && request.price != order.priceAfterAll()) {
            return Outcome.INVALID_PRICE;
        }
        if (!state.capacities.admits(Capacity.PENDING_AMENDS, account.pendingAmends(), state.amends.count())) {
            return Outcome.OVERLOADED;
        }
        long frozen = collateral.heldBy(order);
        int amend = order.addAmend(request);
        long needed = collateral.heldBy(order);
        // A buy's funds prove it only for the lots that are still open. One whose total has filled is only cancelled.
        boolean losesAverage = overflows
                && order.buys()
                && !onlyLowers
                && request.quantity > order.filled()
                && state.venue.hasRules3();
        if (needed < 0 || losesAverage || !order.freeze(needed - frozen)) {
            order.removeAmend(amend);
            boolean funded = needed >= 0 && needed - frozen <= order.available();
            return funded ? Outcome.INVALID_PRICE : Outcome.INSUFFICIENT_FUNDS;
        }
        order.setTotalAfterAll(request.quantity);
        state.holdings.raiseVersion();
        return Outcome.ACCEPTED;
    }
}
