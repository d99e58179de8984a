package io.kestrel.oms.prefetch;

import io.kestrel.oms.runs.Run;
import io.kestrel.oms.runs.Worklist;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Amends;
import io.kestrel.oms.tables.Holdings;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.OrderPages;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.machine.FlatResult;
import io.kestrel.state.Prefetcher;

/** Pulls into the cache what the next results will need, as {@link RequestLookahead} does. */
final class ResultLookahead {
    /** For one result: a fill of two amended orders that empties two pages. */
    static final int MOST_LINES = 27 + 2 * Amends.FETCHED_VERSIONS;

    private final Accounts accounts;
    private final Holdings holdings;
    private final VenueTable venue;
    private final OpenOrders orders;
    private final Amends amends;
    private final OrderPages pages;

    private final long[] requests = new long[2 * Run.MESSAGES];
    private final long[] records = new long[requests.length];
    private final int[] emptying = new int[requests.length];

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
        name(results, count, run.slots);
        accounts.findAndList(run.slots, named.size, lines);
        hashPages(run.slots);
        named.locate(pages.index(), lines);
        listBuckets(results, run.slots, lines);
        lines.fetch();

        named.resolve(pages.index());
        pages.list(named, lines);
        System.arraycopy(named.keys, 0, run.likelyPages, 0, named.size);
        listProceeds(lines);
        lines.fetch();

        listOrders(lines);
        lines.fetch();

        int changed = listFunds(run.slots, lines);
        lines.fetch();
        amends.fetchVersions(records, changed, lines);
    }

    /** Leaves each account where its slot will be. A maker is written for every result, and kept only for a fill. */
    private void name(FlatResult[] results, int count, int[] slots) {
        long[] numbers = requests;
        int[] fillers = buying.owners;
        int size = 0;
        for (int at = 0; at < count; at++) {
            FlatResult result = results[at];
            slots[size] = result.account;
            numbers[size] = result.request;
            slots[size + 1] = result.makerAccount;
            numbers[size + 1] = result.makerRequest;
            fillers[size - at] = at;
            size += 2 - Worklist.isNonZero(result.kind - FlatResult.FILL);
        }
        named.size = size;
        buying.size = size - count;
    }

    private void hashPages(int[] slots) {
        int[] hashes = named.keys;
        for (int at = 0, count = named.size; at < count; at++) {
            hashes[at] = OrderPages.hash(slots[at], requests[at]);
        }
    }

    private void listBuckets(FlatResult[] results, int[] slots, Prefetcher lines) {
        int size = 0;
        for (int at = 0; at < buying.size; at++) {
            FlatResult fill = results[buying.owners[at]];
            // Each earlier fill has named one order more.
            int taker = buying.owners[at] + at;
            buying.keys[at] = Holdings.hash(slots[taker + 1 - fill.takerBuys], venue.base(fill.instrument));
            sellers[at] = slots[taker + fill.takerBuys];
            int quote = venue.quote(fill.instrument);
            selling.keys[size] = Holdings.hash(sellers[at], quote);
            size += Worklist.isNonZero(quote);
        }
        selling.size = size;
        selling.locate(holdings.index(), lines);
        buying.locate(holdings.index(), lines);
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
            emptying[dropped] = page;
            dropped += (1 - Worklist.isNonZero(pages.count(page) - 1)) & Worklist.isNonZero(pages.newer(page));
        }
        lines.addAll(records, named.size);
        for (int at = 0; at < dropped; at++) {
            lines.add(pages.lineOf(pages.older(emptying[at])));
            lines.add(pages.lineOf(pages.newer(emptying[at])));
        }
    }

    /** Keeps only the records of changed orders, and returns how many. */
    private int listFunds(int[] slots, Prefetcher lines) {
        int changed = 0;
        for (int at = 0; at < named.size; at++) {
            lines.add(holdings.lineOf(OpenOrders.holding(records[at])), orders.lineOfTotals(records[at]));
            if (OpenOrders.has(records[at], OpenOrders.CHANGED)) {
                amends.listChanges(records[at], lines);
                accounts.listAmendCount(slots[at], lines);
                records[changed++] = records[at];
            }
        }
        return changed;
    }
}
