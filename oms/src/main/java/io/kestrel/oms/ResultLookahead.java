package io.kestrel.oms;

import io.kestrel.protocol.FlatResult;
import io.kestrel.state.Prefetcher;

/**
 * Pulls into the cache what the next results will need, as {@link RequestLookahead} does. The orders that they name
 * are counted from 0: each result's own, and after it a fill's maker.
 */
final class ResultLookahead {
    private final Accounts accounts;
    private final Holdings holdings;
    private final Collateral collateral;
    private final OpenOrders orders;
    private final OrderPages pages;

    private final int[] slots = new int[2 * Worklist.MESSAGES];
    private final long[] requests = new long[slots.length];
    private final long[] records = new long[slots.length];
    private final int[] emptying = new int[slots.length];
    /** The order that each fill names first. */
    private final int[] takers = new int[Worklist.MESSAGES];

    private final Worklist named = new Worklist();
    private final int[] sellers = new int[Worklist.MESSAGES];
    private final Worklist buying = new Worklist();
    /** The fills whose sellers are not paid in asset 0, which the account itself points to. */
    private final Worklist selling = new Worklist();

    private final Prefetcher lines = new Prefetcher(6 * Worklist.MESSAGES);

    ResultLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        collateral = new Collateral(state);
        orders = state.orders;
        pages = state.pages;
    }

    void run(FlatResult[] results, int count) {
        name(results, count);
        lines.fetch();

        listAccounts();
        named.locate(pages.index(), lines);
        listBuckets(results);
        lines.fetch();

        listPages();
        listProceeds();
        lines.fetch();

        listOrders();
        lines.fetch();

        listFunds();
        lines.fetch();
    }

    /** Exact, because results open no accounts. */
    int slot(int order) {
        return slots[order];
    }

    int likelyPage(int order) {
        return named.keys[order];
    }

    /** Leaves each account where its slot will be. A maker is written for every result, and kept only for a fill. */
    private void name(FlatResult[] results, int count) {
        int size = 0;
        int fills = 0;
        for (int at = 0; at < count; at++) {
            FlatResult result = results[at];
            slots[size] = result.account;
            requests[size] = result.request;
            slots[size + 1] = result.makerAccount;
            requests[size + 1] = result.makerRequest;
            takers[fills] = size;
            buying.owners[fills] = at;
            int isFill = 1 - Worklist.isNonZero(result.kind - FlatResult.FILL);
            fills += isFill;
            size += 1 + isFill;
        }
        named.size = size;
        buying.size = fills;
        for (int at = 0; at < size; at++) {
            lines.add(accounts.lineOfSlot(slots[at]));
        }
    }

    private void listAccounts() {
        for (int at = 0; at < named.size; at++) {
            int slot = accounts.slot(slots[at]);
            slots[at] = slot;
            lines.add(accounts.view(slot));
            named.keys[at] = OrderPages.hash(slot, requests[at]);
        }
    }

    private void listBuckets(FlatResult[] results) {
        int size = 0;
        for (int at = 0; at < buying.size; at++) {
            FlatResult fill = results[buying.owners[at]];
            buying.keys[at] =
                    Holdings.hash(slots[takers[at] + 1 - fill.takerBuys], collateral.asset(fill.instrument, 0));
            sellers[at] = slots[takers[at] + fill.takerBuys];
            int quote = collateral.asset(fill.instrument, 1);
            selling.keys[size] = Holdings.hash(sellers[at], quote);
            size += Worklist.isNonZero(quote);
        }
        selling.size = size;
        selling.locate(holdings.index(), lines);
        buying.locate(holdings.index(), lines);
    }

    private void listPages() {
        named.resolve(pages.index());
        for (int at = 0; at < named.size; at++) {
            lines.add(pages.lineOf(named.keys[at]));
        }
    }

    private void listProceeds() {
        buying.resolve(holdings.index());
        for (int at = 0; at < buying.size; at++) {
            lines.add(holdings.lineOf(buying.keys[at]));
            lines.add(holdings.lineOf(holdings.cash(sellers[at])));
        }
        selling.resolve(holdings.index());
        for (int at = 0; at < selling.size; at++) {
            lines.add(holdings.lineOf(selling.keys[at]));
        }
    }

    /** Also the neighbours of the pages that will be dropped. */
    private void listOrders() {
        int dropped = 0;
        for (int at = 0; at < named.size; at++) {
            int page = named.keys[at];
            records[at] = orders.view(pages.order(page, requests[at]));
            lines.add(records[at]);
            emptying[dropped] = page;
            dropped += (1 - Worklist.isNonZero(pages.count(page) - 1)) & Worklist.isNonZero(pages.newer(page));
        }
        for (int at = 0; at < dropped; at++) {
            lines.add(pages.lineOf(pages.older(emptying[at])));
            lines.add(pages.lineOf(pages.newer(emptying[at])));
        }
    }

    private void listFunds() {
        for (int at = 0; at < named.size; at++) {
            lines.add(holdings.lineOf(OpenOrders.holding(records[at])));
            lines.add(orders.lineOfTotals(records[at]));
        }
    }
}
