package io.kestrel.oms;

import static io.kestrel.state.Fields.getLong;
import static io.kestrel.state.Fields.putLong;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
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

    /** {@code batch} has the bytes that the item was read from. See {@link RequestLookahead#likelyFunds}. */
    void onRequest(Submission item, Reader batch, int likelyFunds, long timeMs) {
        Request request = item.request;
        int slot = accounts.slot(request.account);
        long account = accounts.edit(slot);
        if (getLong(account, Accounts.SESSION) != item.session) {
            return;
        }
        if (request.number != getLong(account, Accounts.LAST_REQUEST) + 1) {
            onOtherNumber(account, request);
            return;
        }
        putLong(account, Accounts.LAST_REQUEST, request.number);
        int group = venue.matchingGroup(request.instrument);
        Outcome outcome = screen(request, group);
        if (outcome == Outcome.ACCEPTED && request.entersOrder()) {
            outcome = enterOrder(slot, account, request, likelyFunds, timeMs);
        }
        if (outcome == Outcome.ACCEPTED) {
            long place = matching.forward(group, slot, item, batch);
            windows.record(account, request, ResendWindows.foreseen(group, place));
        } else {
            windows.record(account, request, ResendWindows.refused(outcome));
            reporter.refused(account, request, outcome);
        }
    }

    private void onOtherNumber(long account, Request request) {
        if (request.number > getLong(account, Accounts.LAST_REQUEST)) {
            reporter.misnumbered(account, request, Outcome.SKIPS_AHEAD);
        } else if (!ResendWindows.holds(account, request.number)) {
            reporter.misnumbered(account, request, Outcome.TOO_OLD);
        } else if (!windows.hasSameContent(account, request)) {
            reporter.misnumbered(account, request, Outcome.OTHER_CONTENT);
        } else if (windows.answer(account, request.number) != ResendWindows.PENDING) {
            reporter.resent(account, request, windows.answer(account, request.number));
        }
    }

    /** The checks that do not depend on the account. A target is not judged: only the book knows if it is open. */
    private Outcome screen(Request request, int group) {
        if (group == 0) {
            return Outcome.UNKNOWN_INSTRUMENT;
        }
        boolean enters = request.entersOrder();
        if (enters && request.price <= 0) {
            return Outcome.INVALID_PRICE;
        }
        if ((enters || request.action == Action.REDUCE) && request.quantity <= 0) {
            return Outcome.INVALID_QUANTITY;
        }
        return venue.isUnrestricted(request.instrument, group) && sent.waiting(group) < SentRequests.MAX_WAITING
                ? Outcome.ACCEPTED
                : restriction(request, group);
    }

    private Outcome restriction(Request request, int group) {
        TradingState state = venue.effectiveState(request.instrument);
        Pressure pressure = venue.effectivePressure(group);
        if (state == TradingState.HALTED) {
            return Outcome.HALTED;
        }
        if (pressure == Pressure.FULL || sent.waiting(group) >= SentRequests.MAX_WAITING) {
            return Outcome.OVERLOADED;
        }
        boolean cancelOnly = state == TradingState.CANCEL_ONLY || pressure == Pressure.CANCEL_ONLY;
        return request.entersOrder() && cancelOnly ? Outcome.CANCEL_ONLY : Outcome.ACCEPTED;
    }

    private Outcome enterOrder(int slot, long account, Request request, int likelyFunds, long timeMs) {
        if (Accounts.hasAny(account, Accounts.STOPPED)) {
            return Outcome.ACCOUNT_STOPPED;
        }
        boolean limited = limits.mayApplyTo(account);
        // A replace leaves as many orders as it found.
        if (limited && request.action == Action.NEW && limits.hasTooManyOrders(slot)) {
            return Outcome.TOO_MANY_ORDERS;
        }
        if (limited && limits.isTooFast(slot, timeMs)) {
            return Outcome.RATE_LIMITED;
        }
        if (orders.count() >= OpenOrders.MAX_ORDERS) {
            return Outcome.OVERLOADED;
        }
        // A buy freezes its price a lot in cash, asset 0. A mask chooses, because sides cannot be predicted.
        int ifBuy = -(request.buy ? 1 : 0);
        long amount = cost(1 + ((request.price - 1) & ifBuy), request.quantity);
        int holding = holdings.find(slot, request.instrument & ~ifBuy, likelyFunds);
        if (amount < 0 || !holdings.freeze(holding, amount)) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        orders.add(slot, account, request, holding);
        if (limited) {
            limits.countOrder(slot, timeMs);
        }
        return Outcome.ACCEPTED;
    }

    /** The product of two positive numbers, or a negative number if it overflows. */
    static long cost(long price, long quantity) {
        return Math.multiplyHigh(price, quantity) == 0 ? price * quantity : -1;
    }
}
