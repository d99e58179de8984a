package io.kestrel.oms;

import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.state.Pool;

/** Requests that have been dealt out. An item's detail is where it starts in the batch. */
final class RequestWork implements Work {
    final RequestDesk desk;
    final RequestLookahead lookahead;

    private final OmsState state;
    private final Capacities capacities;
    private final RequestRun run;
    private final PaddedCopy batch = new PaddedCopy();
    private long timeMs;

    // Each request adds at most one order, amend or holding. So the true counts lie between these and as many more as
    // the deal has items.
    private int leastOrders;
    private int leastAmends;
    private int dealSize;

    /** Whether no account can be refused for want of a row. */
    private boolean roomy;

    RequestWork(OmsState state, RequestDesk desk) {
        this.state = state;
        this.desk = desk;
        capacities = state.capacities;
        lookahead = new RequestLookahead(state);
        run = new RequestRun(state.venue);
    }

    @Override
    public void begin(Deal deal) {
        batch.show(deal.entry);
        timeMs = deal.timeMs;
        lookahead.recentTimeMs = timeMs;
        dealSize = deal.size;
        leastOrders = state.orders.count();
        leastAmends = state.amends.count();
        roomy = admitsAll(Capacity.OPEN_ORDERS, leastOrders)
                && admitsAll(Capacity.PENDING_AMENDS, leastAmends)
                && admitsAll(Capacity.HOLDINGS, state.holdings.rows());
    }

    private boolean admitsAll(Capacity table, long leastUsed) {
        return capacities.admits(table, leastUsed + dealSize, leastUsed + dealSize);
    }

    @Override
    public void prepare(Items items, int first, int count) {
        run.decode(batch, items, first, count);
        run.lines.clear();
        lookahead.run(run);
    }

    @Override
    public boolean isLocal(int at) {
        Incoming request = run.requests[at];
        return request.session != RequestRun.UNREADABLE
                && state.hasSpareRows(request.slot)
                && (roomy || isJudgedAlike(request));
    }

    /** Whether the capacities give the same verdict whatever other partitions have added before it. */
    private boolean isJudgedAlike(Incoming request) {
        Accounts accounts = state.accounts;
        if (request.action() == Incoming.AMEND) {
            return isSettled(
                    Capacity.PENDING_AMENDS, accounts.extra(request.slot, Accounts.PENDING_AMENDS), leastAmends);
        }
        return !request.isOrder()
                || (isSettled(Capacity.OPEN_ORDERS, accounts.getInt(request.slot, Accounts.OPEN_ORDERS), leastOrders)
                        && (admitsAll(Capacity.HOLDINGS, state.holdings.rows())
                                || state.holdings.find(request.slot, request.receivedAsset) != Pool.NONE));
    }

    private boolean isSettled(Capacity table, long held, long leastUsed) {
        return capacities.admits(table, held, leastUsed) == capacities.admits(table, held, leastUsed + dealSize);
    }

    @Override
    public void apply(int at) {
        if (run.requests[at].session == RequestRun.UNREADABLE) {
            state.venue.count(Venue.SKIPPED_ITEMS);
        } else {
            desk.onRequest(run.requests[at], batch.bytes(), timeMs);
        }
    }
}
