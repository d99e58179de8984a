package io.kestrel.oms;

import io.kestrel.protocol.FlatResult;
import io.kestrel.state.Prefetcher;

/** Pulls into the cache what the next results will need, as {@link RequestLookahead} does. */
final class ResultLookahead {
    /** For one result: a fill of two amended orders that empties two pages. */
    static final int MOST_LINES = 27;

    private final Accounts accounts;
    private final Holdings holdings;
    private final Venue venue;
    private final OpenOrders orders;
    private final Amends amends;
    private final OrderPages pages;

    private final long[] requests = new long[2 * Run.MESSAGES];
    private final long[] records = new long[requests.length];
    private final int[] emptying = new int[requests.length];
    /** The order that each fill names first. */
    private final int[] takers = new int[Run.MESSAGES];

    private final Worklist named = new Worklist();
    private final int[] sellers = new int[Run.MESSAGES];
    private final Worklist buying = new Worklist();
    /** The fills whose sellers are not paid in asset 0, which the account itself points to. */
    private final Worklist selling = new Worklist();

    ResultLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        venue = state.venue;
        orders = state.orders;
        amends = state.amends;
        pages = state.pages;
    }

    void run(ResultRun run) {
        FlatResult[] results = run.results;
        int count = run.count;
        Prefetcher lines = run.lines;
        name(results, count, run.slots, lines);
        lines.fetchAndKeep();

        listAccounts(run.slots, lines);
        named.locate(pages.index(), lines);
        listBuckets(results, run.slots, lines);
        lines.fetchAndKeep();

        listPages(lines);
        System.arraycopy(named.keys, 0, run.likelyPages, 0, named.size);
        listProceeds(lines);
        lines.fetchAndKeep();

        listOrders(lines);
        lines.fetchAndKeep();

        listFunds(run.slots, lines);
        lines.fetchAndKeep();
    }

    /** Leaves each account where its slot will be. A maker is written for every result, and kept only for a fill. */
    private void name(FlatResult[] results, int count, int[] slots, Prefetcher lines) {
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

    private void listAccounts(int[] slots, Prefetcher lines) {
        for (int at = 0; at < named.size; at++) {
            int slot = accounts.slot(slots[at]);
            slots[at] = slot;
            lines.add(accounts.view(slot));
            named.keys[at] = OrderPages.hash(slot, requests[at]);
        }
    }

    private void listBuckets(FlatResult[] results, int[] slots, Prefetcher lines) {
        int size = 0;
        for (int at = 0; at < buying.size; at++) {
            FlatResult fill = results[buying.owners[at]];
            buying.keys[at] = Holdings.hash(slots[takers[at] + 1 - fill.takerBuys], venue.base(fill.instrument));
            sellers[at] = slots[takers[at] + fill.takerBuys];
            int quote = venue.quote(fill.instrument);
            selling.keys[size] = Holdings.hash(sellers[at], quote);
            size += Worklist.isNonZero(quote);
        }
        selling.size = size;
        selling.locate(holdings.index(), lines);
        buying.locate(holdings.index(), lines);
    }

    private void listPages(Prefetcher lines) {
        named.resolve(pages.index());
        for (int at = 0; at < named.size; at++) {
            lines.add(pages.lineOf(named.keys[at]));
        }
    }

    private void listProceeds(Prefetcher lines) {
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
    private void listOrders(Prefetcher lines) {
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
