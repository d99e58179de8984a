package io.kestrel.oms;

import static io.kestrel.state.Fields.getLong;
import static io.kestrel.state.Fields.putLong;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.TradingState;

/** Decides on one trader's request: checks its number, refuses it or freezes its funds, and sends it to matching. */
final class RequestDesk {
    private final Accounts accounts;
    private final Venue venue;
    private final Holdings holdings;
    private final Collateral collateral;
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
        collateral = new Collateral(state);
        orders = state.orders;
        windows = state.windows;
        sent = state.sent;
        limits = state.limits;
        this.matching = matching;
        this.reporter = reporter;
    }

    /** {@code batch} has the bytes that they were read from. */
    void onRequests(Incoming[] requests, int count, byte[] batch, long timeMs) {
        for (int at = 0; at < count; at++) {
            onRequest(requests[at], batch, timeMs);
        }
    }

    private void onRequest(Incoming request, byte[] batch, long timeMs) {
        long account = accounts.edit(request.slot);
        if (getLong(account, Accounts.SESSION) != request.session) {
            return;
        }
        if (request.number != getLong(account, Accounts.LAST_REQUEST) + 1) {
            onOtherNumber(account, request);
            return;
        }
        putLong(account, Accounts.LAST_REQUEST, request.number);
        int group = venue.matchingGroup(request.instrument);
        Outcome outcome = screen(request, group);
        if (outcome == Outcome.ACCEPTED && request.entersOrder() != 0) {
            outcome = enterOrder(account, request, timeMs);
        }
        if (outcome == Outcome.ACCEPTED) {
            long place = matching.forward(group, request, batch);
            windows.record(account, request, ResendWindows.foreseen(group, place));
        } else {
            windows.record(account, request, ResendWindows.refused(outcome));
            reporter.refused(account, request.number, outcome, timeMs);
        }
    }

    private void onOtherNumber(long account, Incoming request) {
        if (request.number > getLong(account, Accounts.LAST_REQUEST)) {
            reporter.misnumbered(account, request.number, Outcome.SKIPS_AHEAD);
        } else if (!ResendWindows.holds(account, request.number)) {
            reporter.misnumbered(account, request.number, Outcome.TOO_OLD);
        } else if (!windows.hasSameContent(account, request)) {
            reporter.misnumbered(account, request.number, Outcome.OTHER_CONTENT);
        } else if (windows.answer(account, request.number) != ResendWindows.PENDING) {
            reporter.resent(account, request.number, windows.answer(account, request.number));
        }
    }

    /** The checks that do not depend on the account. A target is not judged: only the book knows if it is open. */
    private Outcome screen(Incoming request, int group) {
        if (group == 0) {
            return Outcome.UNKNOWN_INSTRUMENT;
        }
        // What an action does not use is zero, and what it uses must be at least one.
        if (request.price < request.entersOrder()) {
            return Outcome.INVALID_PRICE;
        }
        if (request.quantity < request.hasQuantity()) {
            return Outcome.INVALID_QUANTITY;
        }
        return venue.isUnrestricted(request.instrument, group) && sent.waiting(group) < SentRequests.MAX_WAITING
                ? Outcome.ACCEPTED
                : restriction(request, group);
    }

    private Outcome restriction(Incoming request, int group) {
        TradingState state = venue.effectiveState(request.instrument);
        Pressure pressure = venue.effectivePressure(group);
        if (state == TradingState.HALTED) {
            return Outcome.HALTED;
        }
        if (pressure == Pressure.FULL || sent.waiting(group) >= SentRequests.MAX_WAITING) {
            return Outcome.OVERLOADED;
        }
        boolean cancelOnly = state == TradingState.CANCEL_ONLY || pressure == Pressure.CANCEL_ONLY;
        return request.entersOrder() != 0 && cancelOnly ? Outcome.CANCEL_ONLY : Outcome.ACCEPTED;
    }

    private Outcome enterOrder(long account, Incoming request, long timeMs) {
        int slot = request.slot;
        if (Accounts.hasAny(account, Accounts.STOPPED)) {
            return Outcome.ACCOUNT_STOPPED;
        }
        boolean limited = limits.mayApplyTo(account);
        // A replace leaves as many orders as it found.
        if (limited && request.action() == Incoming.NEW && limits.hasTooManyOrders(slot)) {
            return Outcome.TOO_MANY_ORDERS;
        }
        if (limited && limits.isTooFast(slot, timeMs)) {
            return Outcome.RATE_LIMITED;
        }
        if (orders.count() >= 50_000_000) {
            return Outcome.OVERLOADED;
        }
        long amount = collateral.forLots(request.instrument, request.buys(), request.price, request.quantity);
        int holding = holdings.find(slot, request.frozenAsset, request.likelyFunds);
        if (amount < 0 || !holdings.freeze(holding, amount)) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        orders.add(slot, account, request, holding);
        if (limited) {
            limits.countOrder(slot, timeMs);
        }
        return Outcome.ACCEPTED;
    }
}
