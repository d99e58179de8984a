package io.kestrel.oms;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TradingState;

/** Decides on one trader's request: checks its number, refuses it or freezes its funds, and sends it to matching. */
final class RequestDesk {
    private final Accounts accounts;
    private final Venue venue;
    private final Holdings holdings;
    private final OpenOrders orders;
    private final ResendWindows windows;
    private final SentRequests sent;
    private final Limits limits;
    private final MatchingLink matching;
    private final Reporter reporter;

    RequestDesk(OmsState state, MatchingLink matching, Reporter reporter) {
        accounts = state.accounts;
        venue = state.venue;
        holdings = state.holdings;
        orders = state.orders;
        windows = state.windows;
        sent = state.sent;
        limits = state.limits;
        this.matching = matching;
        this.reporter = reporter;
    }

    void onRequest(long session, Request request, long timeMs) {
        int slot = accounts.slot(request.account);
        if (session == 0 || accounts.get(slot, Accounts.SESSION) != session) {
            return;
        }
        if (request.number != accounts.get(slot, Accounts.LAST_REQUEST) + 1) {
            onOtherNumber(slot, request);
            return;
        }
        accounts.set(slot, Accounts.LAST_REQUEST, request.number);
        Outcome outcome = screen(request);
        if (outcome == Outcome.ACCEPTED && request.entersOrder()) {
            outcome = enterOrder(slot, request, timeMs);
        }
        if (outcome == Outcome.ACCEPTED) {
            windows.record(slot, request, ResendWindows.PENDING);
            matching.send(request);
        } else {
            windows.record(slot, request, ResendWindows.refused(outcome));
            reporter.refused(slot, request, outcome);
        }
    }

    private void onOtherNumber(int slot, Request request) {
        if (request.number > accounts.get(slot, Accounts.LAST_REQUEST)) {
            reporter.misnumbered(slot, request, Outcome.SKIPS_AHEAD);
        } else if (!windows.holds(slot, request.number)) {
            reporter.misnumbered(slot, request, Outcome.TOO_OLD);
        } else if (!windows.hasSameContent(slot, request)) {
            reporter.misnumbered(slot, request, Outcome.OTHER_CONTENT);
        } else if (windows.answer(slot, request.number) != ResendWindows.PENDING) {
            reporter.resent(slot, request, windows.answer(slot, request.number));
        }
    }

    /** The checks that do not depend on the account. A target is not judged: only the book knows if it is open. */
    private Outcome screen(Request request) {
        int group = venue.matchingGroup(request.instrument);
        boolean enters = request.entersOrder();
        if (group == 0) {
            return Outcome.UNKNOWN_INSTRUMENT;
        }
        if (enters && request.price <= 0) {
            return Outcome.INVALID_PRICE;
        }
        if ((enters || request.action == Action.REDUCE) && request.quantity <= 0) {
            return Outcome.INVALID_QUANTITY;
        }
        TradingState state = venue.effectiveState(request.instrument);
        Pressure pressure = venue.effectivePressure(group);
        if (state == TradingState.HALTED) {
            return Outcome.HALTED;
        }
        if (pressure == Pressure.FULL || sent.waiting(group) >= SentRequests.MAX_WAITING) {
            return Outcome.OVERLOADED;
        }
        boolean cancelOnly = state == TradingState.CANCEL_ONLY || pressure == Pressure.CANCEL_ONLY;
        return enters && cancelOnly ? Outcome.CANCEL_ONLY : Outcome.ACCEPTED;
    }

    private Outcome enterOrder(int slot, Request request, long timeMs) {
        if (accounts.has(slot, Accounts.STOPPED)) {
            return Outcome.ACCOUNT_STOPPED;
        }
        // A replace leaves as many orders as it found.
        if (request.action == Action.NEW && limits.hasTooManyOrders(slot)) {
            return Outcome.TOO_MANY_ORDERS;
        }
        if (limits.isTooFast(slot, timeMs)) {
            return Outcome.RATE_LIMITED;
        }
        if (orders.count() >= OpenOrders.MAX_ORDERS) {
            return Outcome.OVERLOADED;
        }
        long amount = request.buy ? cost(request.price, request.quantity) : request.quantity;
        int holding = holdings.find(slot, request.buy ? Holdings.CASH : request.instrument);
        if (amount < 0 || !holdings.freeze(holding, amount)) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        orders.add(slot, request, holding);
        limits.countOrder(slot, timeMs);
        return Outcome.ACCEPTED;
    }

    /** The product of two positive numbers, or a negative number if it overflows. */
    static long cost(long price, long quantity) {
        return Math.multiplyHigh(price, quantity) == 0 ? price * quantity : -1;
    }
}
