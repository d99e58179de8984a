package io.kestrel.oms;

import io.kestrel.protocol.FlatResult;
import io.kestrel.state.Prefetcher;

/** Pulls into the cache what the next results will need, as {@link RequestLookahead} does. */
final class ResultLookahead {
    /** For one result: a fill of two amended orders that empties two pages. */
    static final int MOST_LINES = 28;

    private final Accounts accounts;
    private final Holdings holdings;
    private final Venue venue;
    private final OpenOrders orders;
    private final Amends amends;
    private final OrderPages pages;

    private final long[] requests = new long[2 * Run.MESSAGES];
    private final long[] records = new long[requests.length];
    private final int[] emptying = new int[requests.length];
    private final Worklist named = new Worklist();
    /** The orders that fills name. */
    private final int[] filled = new int[requests.length + 1];

    private int fills;
    /** Those whose proceeds are not in asset 0, which the account itself points to. */
    private final Worklist receiving = new Worklist();

    ResultLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        venue = state.venue;
        orders = state.orders;
        amends = state.amends;
        pages = state.pages;
    }

    void run(ResultRun run) {
        Prefetcher lines = run.lines;
        name(run, lines);
        lines.fetchAndKeep();

        listAccounts(run.slots, lines);
        named.locate(pages.index(), lines);
        listBuckets(run, lines);
        lines.fetchAndKeep();

        listPages(lines);
        System.arraycopy(named.keys, 0, run.likelyPages, 0, named.size);
        listProceeds(run.slots, lines);
        lines.fetchAndKeep();

        listOrders(lines);
        lines.fetchAndKeep();

        listFunds(run.slots, lines);
        lines.fetchAndKeep();
    }

    /** Leaves each account where its slot will be. */
    private void name(ResultRun run, Prefetcher lines) {
        int size = 0;
        for (int at = 0; at < run.named; at++) {
            run.slots[at] = run.account(at);
            requests[at] = run.request(at);
            lines.add(accounts.lineOfSlot(run.slots[at]));
            filled[size] = at;
            size += 1 - Worklist.isNonZero(run.result(at).kind - FlatResult.FILL);
        }
        named.size = run.named;
        fills = size;
    }

    private void listAccounts(int[] slots, Prefetcher lines) {
        for (int at = 0; at < named.size; at++) {
            int slot = accounts.slot(slots[at]);
            slots[at] = slot;
            lines.add(accounts.view(slot));
            named.keys[at] = OrderPages.hash(slot, requests[at]);
        }
    }

    private void listBuckets(ResultRun run, Prefetcher lines) {
        int size = 0;
        for (int at = 0; at < fills; at++) {
            int order = filled[at];
            int asset = venue.assetReceived(run.result(order).instrument, run.buys(order));
            receiving.keys[size] = Holdings.hash(run.slots[order], asset);
            size += Worklist.isNonZero(asset);
        }
        receiving.size = size;
        receiving.locate(holdings.index(), lines);
    }

    private void listPages(Prefetcher lines) {
        named.resolve(pages.index());
        for (int at = 0; at < named.size; at++) {
            lines.add(pages.lineOf(named.keys[at]));
        }
    }

    private void listProceeds(int[] slots, Prefetcher lines) {
        for (int at = 0; at < fills; at++) {
            lines.add(holdings.lineOf(holdings.cash(slots[filled[at]])));
        }
        receiving.resolve(holdings.index());
        for (int at = 0; at < receiving.size; at++) {
            lines.add(holdings.lineOf(receiving.keys[at]));
        }
    }

    /** Also the neighbours of the pages that will be dropped. */
    private void listOrders(Prefetcher lines) {
        int dropped = 0;
        for (int at = 0; at < named.size; at++) {
            int page = named.keys[at];
            records[at] = orders.view(pages.order(page, requests[at]));
            lines.add(records[at]);
            emptying[dropped] = page;
            dropped += pages.isNearlyDropped(page);
        }
        for (int at = 0; at < dropped; at++) {
            lines.add(pages.lineOf(pages.older(emptying[at])));
            lines.add(pages.lineOf(pages.newer(emptying[at])));
        }
    }

    private void listFunds(int[] slots, Prefetcher lines) {
        for (int at = 0; at < named.size; at++) {
            lines.add(holdings.lineOf(OpenOrders.holding(records[at])));
            lines.add(orders.lineOfTotals(records[at]));
            if (OpenOrders.has(records[at], OpenOrders.CHANGED)) {
                amends.listChanges(records[at], lines);
                accounts.listAmendCount(slots[at], lines);
            }
        }
    }
}
