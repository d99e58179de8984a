package io.kestrel.oms.orders;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.AccountCursor;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Limits;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Outcome;
import io.kestrel.state.Pool;

/**
 * Limits the requests that cost an account nothing: those that freeze no funds and take no order's row. An account that
 * is stopped, has no funds or has a rate limit gets a small allowance of them, and so do shed requests, which take no turns.
 * Nobody gets any while too many requests wait for matching. The first cancel of an open order is exempt.
 */
final class IdleRequests {
    static final int PER_SECOND = 100;

    private final OmsState state;
    private final Accounts accounts;
    private final OpenOrders orders;
    private final AccountCursor account;

    IdleRequests(OmsState state, AccountCursor account) {
        this.state = state;
        accounts = state.accounts;
        orders = state.orders;
        this.account = account;
    }

    /** Whether it is a cancel or reduce that matching could only miss. In an overload, most are for orders that have expired. */
    boolean wouldMiss(Incoming request) {
        return (request.action() == Incoming.CANCEL || request.action() == Incoming.REDUCE)
                && (state.pages.isPastAll(account.address(), request.target) || orders.targetOf(request) == Pool.NONE);
    }

    Outcome admitCancel(Incoming request, int group, long timeMs) {
        boolean usual = account.openOrders() != 0
                && !request.shed
                && !account.isStopped()
                && !state.limits.mayApplyTo(account)
                && state.sent.waiting(group) < state.capacities.of(Capacity.WAITING_REQUESTS);
        if (usual) {
            return Outcome.ACCEPTED;
        }
        int order = orders.targetOf(request);
        if (order == Pool.NONE || OpenOrders.has(orders.view(order), OpenOrders.CANCELLING)) {
            return admit(request, group, timeMs);
        }
        orders.setFlag(order, OpenOrders.CANCELLING);
        return Outcome.ACCEPTED;
    }

    /** Whether a mass cancel finds an order on its instrument is not known here, so open orders give it more room. */
    Outcome admit(Incoming request, int group, long timeMs) {
        int slot = request.slot;
        int mayCancel = request.action() == Incoming.CANCEL_ALL && request.instrument != 0 ? account.openOrders() : 0;
        if (state.sent.waiting(group) >= state.capacities.of(Capacity.WAITING_REQUESTS) * (mayCancel > 0 ? 2 : 1)) {
            return Outcome.OVERLOADED;
        }
        int rate = state.limits.ordersPerSecond(slot);
        if (rate == 0 && !request.shed && !account.isStopped() && !state.holdings.areEmpty(slot)) {
            return Outcome.ACCEPTED;
        }
        long second = timeMs / Limits.SECOND_MS;
        long count =
                accounts.extra(slot, Accounts.IDLE_SECOND) == second ? accounts.extra(slot, Accounts.IDLE_COUNT) : 0;
        if (count >= Math.max(PER_SECOND, rate) + (long) mayCancel) {
            return request.shed ? Outcome.OVERLOADED : Outcome.RATE_LIMITED;
        }
        accounts.setExtra(slot, Accounts.IDLE_SECOND, second);
        accounts.setExtra(slot, Accounts.IDLE_COUNT, count + 1);
        return Outcome.ACCEPTED;
    }
}
