package io.kestrel.oms;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;

import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.TradingState;
import io.kestrel.state.Pool;
import java.util.List;

/** Decides on one trader's request: checks its number, refuses it or freezes its funds, and sends it to matching. */
final class RequestDesk {
    private static final int FIRST_RULES_ORDERS = 50_000_000;

    private final Accounts accounts;
    private final Venue venue;
    private final Holdings holdings;
    private final Collateral collateral;
    private final OpenOrders orders;
    private final ResendWindows windows;
    private final SentRequests sent;
    private final Limits limits;
    private final Capacities capacities;
    private final IdleRequests idle;
    private final AmendDesk amends;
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
        capacities = state.capacities;
        idle = new IdleRequests(state);
        amends = new AmendDesk(state, idle);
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
        long accountAddress = accounts.edit(request.slot);
        if (getLong(accountAddress, Accounts.SESSION) != request.session) {
            return;
        }
        if (request.number != getLong(accountAddress, Accounts.LAST_REQUEST) + 1) {
            onOtherNumber(accountAddress, request);
            return;
        }
        accounts.setLastRequest(accountAddress, request.number);
        int group = venue.matchingGroup(request.instrument);
        Outcome outcome = screen(request, group);
        if (outcome == Outcome.ACCEPTED) {
            outcome = request.isOrder()
                    ? enterOrder(accountAddress, request, group, timeMs)
                    : changeOrders(accountAddress, request, group, timeMs);
        }
        if (outcome == Outcome.ACCEPTED) {
            long place = matching.forward(group, request, batch, accountAddress);
            windows.record(accountAddress, request, ResendWindows.foreseen(group, place));
        } else if (request.cancelsEverywhere() && venue.hasRules2()) {
            cancelEverywhere(accountAddress, request, timeMs);
        } else {
            refuse(accountAddress, request, outcome, timeMs);
        }
    }

    private void refuse(long accountAddress, Incoming request, Outcome outcome, long timeMs) {
        windows.record(accountAddress, request, ResendWindows.refused(outcome));
        reporter.refused(accountAddress, request.number, outcome, timeMs);
    }

    private Outcome changeOrders(long accountAddress, Incoming request, int group, long timeMs) {
        if (!venue.hasRules2()) {
            return Outcome.ACCEPTED;
        } else if (request.action() == Incoming.CANCEL) {
            return idle.admitCancel(accountAddress, request, group, timeMs);
        } else if (request.action() == Incoming.REDUCE) {
            return amends.onReduce(request, group, timeMs);
        } else if (request.action() == Incoming.AMEND) {
            return amends.onAmend(request, group, timeMs);
        }
        return idle.admit(request, group, timeMs);
    }

    /** No one instrument's state stops it, because an answer of "accepted" must leave no order behind. */
    private void cancelEverywhere(long accountAddress, Incoming request, long timeMs) {
        List<Integer> groups = venue.matchingGroups();
        List<Integer> awaited = venue.hasRules3() ? matching.stillCancelling(request.slot, groups) : List.of();
        Outcome outcome = Outcome.ACCEPTED;
        List<Integer> anyOf = List.of();
        if (groups.isEmpty()) {
            outcome = Outcome.UNKNOWN_INSTRUMENT;
        } else if (venue.state(0) == TradingState.HALTED) {
            outcome = Outcome.HALTED;
        } else if (venue.pressure(0) == Pressure.FULL || awaited.stream().anyMatch(this::hasNoRoomToWait)) {
            outcome = Outcome.OVERLOADED;
        } else if (!matching.hasOrdersToCancel(request.slot)) {
            anyOf = awaited.isEmpty() ? groupsToAnswer(groups) : awaited;
            outcome = anyOf.isEmpty() || venue.pressure(anyOf.get(0)) == Pressure.FULL
                    ? Outcome.OVERLOADED
                    : idle.admit(request, anyOf.get(0), timeMs);
        }
        if (outcome == Outcome.ACCEPTED) {
            matching.cancelEverywhere(request, awaited, anyOf);
            windows.record(accountAddress, request, ResendWindows.PENDING);
        } else {
            refuse(accountAddress, request, outcome, timeMs);
        }
    }

    /**
     * Where a mass cancel with nothing to cancel may get its sequence. Nothing here shows which groups are lost, so the copies
     * that pile up for one leave half of its queue to others.
     */
    private List<Integer> groupsToAnswer(List<Integer> groups) {
        if (!venue.hasRules4()) {
            return groups.subList(0, 1);
        }
        return groups.stream()
                .filter(group -> venue.pressure(group) != Pressure.FULL
                        && sent.waiting(group) < capacities.of(Capacity.WAITING_REQUESTS)
                        && 2 * sent.waitingCopies(group) < capacities.of(Capacity.WAITING_REQUESTS))
                .toList();
    }

    /** Waiting for a group takes a place in its queue but cancels nothing there, so it could be repeated without end. */
    private boolean hasNoRoomToWait(int group) {
        return venue.pressure(group) == Pressure.FULL
                || sent.waiting(group) >= 2 * capacities.of(Capacity.WAITING_REQUESTS);
    }

    private void onOtherNumber(long accountAddress, Incoming request) {
        if (request.number > getLong(accountAddress, Accounts.LAST_REQUEST)) {
            reporter.misnumbered(accountAddress, request.number, Outcome.SKIPS_AHEAD);
        } else if (!ResendWindows.holds(accountAddress, request.number)) {
            reporter.misnumbered(accountAddress, request.number, Outcome.TOO_OLD);
        } else if (!windows.hasSameContent(accountAddress, request)) {
            reporter.misnumbered(accountAddress, request.number, Outcome.OTHER_CONTENT);
        } else if (windows.answer(accountAddress, request.number) != ResendWindows.PENDING) {
            reporter.resent(accountAddress, request.number, windows.answer(accountAddress, request.number));
        }
    }

    /** The checks that do not depend on the account. A target is not judged: only the book knows if it is open. */
    private Outcome screen(Incoming request, int group) {
        if (group == 0) {
            return Outcome.UNKNOWN_INSTRUMENT;
        }
        if (request.hasInvalidPrice()) {
            return Outcome.INVALID_PRICE;
        }
        if (request.hasInvalidQuantity()) {
            return Outcome.INVALID_QUANTITY;
        }
        return venue.isUnrestricted(request.instrument, group) && sent.waiting(group) < SentRequests.MAX_WAITING
                ? Outcome.ACCEPTED
                : restriction(request, group);
    }

    private Outcome restriction(Incoming request, int group) {
        if (venue.effectiveState(request.instrument) == TradingState.HALTED) {
            return Outcome.HALTED;
        }
        boolean queued =
                sent.waiting(group) >= SentRequests.MAX_WAITING && (request.hasPrice() != 0 || !venue.hasRules2());
        if (venue.effectivePressure(group) == Pressure.FULL || queued) {
            return Outcome.OVERLOADED;
        }
        return request.isOrder() && isCancelOnly(venue, request.instrument, group)
                ? Outcome.CANCEL_ONLY
                : Outcome.ACCEPTED;
    }

    static boolean isCancelOnly(Venue venue, int instrument, int group) {
        return venue.effectiveState(instrument) == TradingState.CANCEL_ONLY
                || venue.effectivePressure(group) == Pressure.CANCEL_ONLY;
    }

    private Outcome enterOrder(long accountAddress, Incoming request, int group, long timeMs) {
        int slot = request.slot;
        if (Accounts.hasAny(accountAddress, Accounts.STOPPED)) {
            return Outcome.ACCOUNT_STOPPED;
        }
        boolean limited = limits.mayApplyTo(accountAddress);
        // A replace leaves as many orders as it found.
        if (limited && request.action() == Incoming.NEW && limits.hasTooManyOrders(slot)) {
            return Outcome.TOO_MANY_ORDERS;
        }
        if (limited && limits.isTooFast(slot, timeMs)) {
            return Outcome.RATE_LIMITED;
        }
        Outcome room = findRoom(accountAddress, request);
        if (room != Outcome.ACCEPTED) {
            return room;
        }
        long amount = collateral.amountPaid(request.instrument, request.isBuy(), request.price, request.quantity);
        int holding = holdings.find(slot, request.frozenAsset, request.likelyFunds);
        if (amount < 0 || !holdings.freeze(holding, amount)) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        if (venue.hasRules4()) {
            accounts.noteOrderIn(accountAddress, group);
        }
        int order = orders.add(slot, accountAddress, request, holding);
        if (venue.hasRules4() && holdings.find(slot, request.receivedAsset) == Pool.NONE) {
            holdings.coming.addOrder(slot, request.receivedAsset);
            orders.setFlag(order, OpenOrders.MAKES_HOLDING);
        }
        if (limited) {
            limits.countOrder(slot, timeMs);
        }
        return Outcome.ACCEPTED;
    }

    /** An order's row stands for all that it may need in matching and in settlement, except for a lasting holding. */
    private Outcome findRoom(long accountAddress, Incoming request) {
        if (!venue.hasRules2()) {
            return orders.count() < FIRST_RULES_ORDERS ? Outcome.ACCEPTED : Outcome.OVERLOADED;
        }
        int open = getInt(accountAddress, Accounts.OPEN_ORDERS);
        if (!capacities.admits(Capacity.OPEN_ORDERS, open, orders.count())) {
            return open >= capacities.of(Capacity.OPEN_ORDERS) / 4 ? Outcome.TOO_MANY_ORDERS : Outcome.OVERLOADED;
        }
        long used = holdings.rows();
        // The first test reads nothing of the account's, which cannot hold more than all do.
        boolean hasRoom = capacities.admits(Capacity.HOLDINGS, used, used)
                || holdings.hasRow(request.slot, request.receivedAsset)
                || capacities.admits(Capacity.HOLDINGS, holdings.rowsOf(request.slot), used);
        return hasRoom ? Outcome.ACCEPTED : Outcome.OVERLOADED;
    }
}
