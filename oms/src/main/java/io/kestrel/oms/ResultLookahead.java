package io.kestrel.oms;

import io.kestrel.protocol.Result;

/**
 * Pulls into the cache what the next results will need: see {@link Worklist}. It only reads. The orders that they name
 * are counted from 0: each result's own, and after it a fill's maker.
 */
final class ResultLookahead {
    private final Accounts accounts;
    private final Holdings holdings;
    private final OpenOrders orders;
    private final OrderPages pages;

    private final int[] slots = new int[2 * Worklist.MESSAGES];
    private final long[] requests = new long[slots.length];
    private final int[] records = new int[slots.length];
    private final Worklist named = new Worklist();
    private final Worklist buying = new Worklist();
    private final Worklist selling = new Worklist();
    private final Worklist emptying = new Worklist();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    ResultLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        orders = state.orders;
        pages = state.pages;
    }

    void run(Result[] results, int count) {
        list(results, count);
        long sum = named.touch(pages.index()) + accounts.touch(slots, named.size) + buying.touch(holdings.index());
        named.resolve(pages.index());
        buying.resolve(holdings.index());
        sum += touchPages() + touchProceeds();
        sum += touchOrders() + touchNeighbours();
        touched = sum + touchFunds();
    }

    /** Exact, because results open no accounts. */
    int slot(int order) {
        return slots[order];
    }

    int likelyPage(int order) {
        return named.keys[order];
    }

    private void list(Result[] results, int count) {
        named.size = buying.size = selling.size = emptying.size = 0;
        for (int at = 0; at < count; at++) {
            Result result = results[at];
            int slot = name(result.account, result.request);
            if (result.kind == Result.Kind.FILL) {
                int maker = name(result.makerAccount, result.makerRequest);
                int buyer = maker ^ ((slot ^ maker) & -(result.takerBuys ? 1 : 0));
                buying.addIf(1, Holdings.hash(buyer, result.instrument), at);
                selling.addIf(1, slot ^ maker ^ buyer, at);
            }
        }
    }

    private int name(int account, long request) {
        int slot = accounts.slot(account);
        slots[named.size] = slot;
        requests[named.size] = request;
        named.keys[named.size++] = OrderPages.hash(slot, request);
        return slot;
    }

    private long touchPages() {
        long sum = 0;
        for (int at = 0; at < named.size; at++) {
            sum += pages.count(named.keys[at]);
        }
        return sum;
    }

    private long touchProceeds() {
        long sum = 0;
        for (int at = 0; at < buying.size; at++) {
            sum += holdings.available(buying.keys[at]) + holdings.available(holdings.cash(selling.keys[at]));
        }
        return sum;
    }

    private long touchOrders() {
        for (int at = 0; at < named.size; at++) {
            int page = named.keys[at];
            records[at] = pages.order(page, requests[at]);
            emptying.addIf(1 - Worklist.isNonZero(pages.count(page) - 1), page, at);
        }
        long sum = 0;
        for (int at = 0; at < named.size; at++) {
            sum += OpenOrders.open(orders.view(records[at]));
        }
        return sum;
    }

    private long touchNeighbours() {
        long sum = 0;
        for (int at = 0; at < emptying.size; at++) {
            int page = emptying.keys[at];
            sum += pages.count(pages.older(page)) + pages.count(pages.newer(page));
        }
        return sum;
    }

    private long touchFunds() {
        long sum = 0;
        for (int at = 0; at < named.size; at++) {
            long record = orders.view(records[at]);
            sum += holdings.available(OpenOrders.holding(record)) + orders.filled(record);
        }
        return sum;
    }
}
