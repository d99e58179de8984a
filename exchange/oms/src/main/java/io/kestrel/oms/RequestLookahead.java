package io.kestrel.oms;

import io.kestrel.state.Fields;
import io.kestrel.state.HashIndex;
import io.kestrel.state.Prefetcher;

/**
 * Pulls into the cache what the next requests will need. Each follows several pointers into gigabytes, so each step is
 * taken for all of them at once, with no jump on what it reads. Nothing changes here, and findings are only hints.
 */
final class RequestLookahead {
    /** For one request: a replace that starts a page. */
    static final int MOST_LINES = 14;

    private final Accounts accounts;
    private final Holdings holdings;
    private final Venue venue;
    private final OrderPages pages;
    private final OpenOrders orders;
    private final Amends amends;
    private final ResendWindows windows;

    private final Worklist entering = new Worklist();
    /** The orders that do not freeze asset 0, so that their holdings are in the index. */
    private final Worklist indexed = new Worklist();

    /** Likewise those whose proceeds are not in asset 0. */
    private final Worklist receiving = new Worklist();

    private final Worklist turning = new Worklist();
    /** Reduces and amends, which read their targets. */
    private final Worklist changing = new Worklist();

    private final long[] targets = new long[Run.MESSAGES];

    /** Of the latest batch that has been applied. */
    long recentTimeMs;

    RequestLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        venue = state.venue;
        pages = state.pages;
        orders = state.orders;
        amends = state.amends;
        windows = state.windows;
    }

    void run(RequestRun run) {
        Incoming[] requests = run.requests;
        int count = run.count;
        Prefetcher lines = run.lines;
        sort(requests, count, lines);
        lines.fetchAndKeep();

        listAccounts(requests, count, lines);
        listBuckets(requests, lines);
        listTargetsBuckets(requests, lines);
        lines.fetchAndKeep();

        listWindows(requests, count, lines);
        findFunds(requests);
        listPagesAndFunds(requests, lines);
        listProceeds(requests, lines);
        listTargetsPages(lines);
        lines.fetchAndKeep();

        listPageTurns(requests, lines);
        listTargets(requests, lines);
        lines.fetchAndKeep();

        listTargetsFunds(requests, lines);
        lines.fetchAndKeep();
    }

    private void sort(Incoming[] requests, int count, Prefetcher lines) {
        int entered = 0;
        int changes = 0;
        int others = 0;
        int receivers = 0;
        for (int at = 0; at < count; at++) {
            Incoming request = requests[at];
            lines.add(accounts.lineOfSlot(request.account));
            entering.owners[entered] = indexed.owners[others] = changing.owners[changes] = at;
            // A late order will need no funds, and a late cancel looks for its target.
            int late = request.isLateAt(recentTimeMs) ? 1 : 0;
            int enters = request.entersOrder() & ~late;
            entered += enters;
            changes += (request.hasQuantity() | (request.hasTarget() & late)) & ~request.entersOrder();
            // A jump on the side would be guessed wrong every other time.
            int base = venue.base(request.instrument);
            int both = base ^ venue.quote(request.instrument);
            request.frozenAsset = base ^ (both & -request.buys());
            others += enters & Worklist.isNonZero(request.frozenAsset);
            receiving.owners[receivers] = at;
            request.receivedAsset = request.frozenAsset ^ both;
            receivers += enters & Worklist.isNonZero(request.receivedAsset);
        }
        entering.size = entered;
        changing.size = changes;
        indexed.size = others;
        receiving.size = receivers;
    }

    private void listAccounts(Incoming[] requests, int count, Prefetcher lines) {
        for (int at = 0; at < count; at++) {
            Incoming request = requests[at];
            request.slot = accounts.slot(request.account);
            lines.add(accounts.view(request.slot));
        }
    }

    private void listBuckets(Incoming[] requests, Prefetcher lines) {
        for (int at = 0; at < indexed.size; at++) {
            Incoming request = requests[indexed.owners[at]];
            indexed.keys[at] = Holdings.hash(request.slot, request.frozenAsset);
        }
        indexed.locate(holdings.index(), lines);
        for (int at = 0; at < receiving.size; at++) {
            Incoming request = requests[receiving.owners[at]];
            receiving.keys[at] = Holdings.hash(request.slot, request.receivedAsset);
        }
        receiving.locate(holdings.index(), lines);
    }

    private void listTargetsBuckets(Incoming[] requests, Prefetcher lines) {
        for (int at = 0; at < changing.size; at++) {
            Incoming request = requests[changing.owners[at]];
            changing.keys[at] = OrderPages.hash(request.slot, request.target);
        }
        changing.locate(pages.index(), lines);
    }

    private void listTargetsPages(Prefetcher lines) {
        changing.resolve(pages.index());
        for (int at = 0; at < changing.size; at++) {
            lines.add(pages.lineOf(changing.keys[at]));
        }
    }

    private void listTargets(Incoming[] requests, Prefetcher lines) {
        for (int at = 0; at < changing.size; at++) {
            targets[at] = orders.view(pages.order(changing.keys[at], requests[changing.owners[at]].target));
            lines.add(targets[at]);
        }
    }

    private void listTargetsFunds(Incoming[] requests, Prefetcher lines) {
        for (int at = 0; at < changing.size; at++) {
            lines.add(holdings.lineOf(OpenOrders.holding(targets[at])), orders.lineOfTotals(targets[at]));
            amends.listChanges(targets[at], lines);
            accounts.listAmendCount(requests[changing.owners[at]].slot, lines);
        }
    }

    private void listWindows(Incoming[] requests, int count, Prefetcher lines) {
        for (int at = 0; at < count; at++) {
            Incoming request = requests[at];
            long accountAddress = accounts.view(request.slot);
            request.likelyFunds = Fields.getInt(accountAddress, Accounts.CASH_HOLDING);
            lines.add(windows.lineOf(accountAddress, request.number));
        }
    }

    private void findFunds(Incoming[] requests) {
        indexed.resolve(holdings.index());
        for (int at = 0; at < indexed.size; at++) {
            requests[indexed.owners[at]].likelyFunds = indexed.keys[at];
        }
    }

    private void listProceeds(Incoming[] requests, Prefetcher lines) {
        receiving.resolve(holdings.index());
        for (int at = 0; at < receiving.size; at++) {
            requests[receiving.owners[at]].likelyProceeds = receiving.keys[at];
            lines.add(holdings.lineOf(receiving.keys[at]));
        }
    }

    private void listPagesAndFunds(Incoming[] requests, Prefetcher lines) {
        for (int at = 0; at < entering.size; at++) {
            Incoming request = requests[entering.owners[at]];
            entering.keys[at] = pages.newest(request.slot);
            lines.add(pages.lineOf(entering.keys[at]));
            lines.add(holdings.lineOf(request.likelyFunds));
        }
    }

    /** For an order that starts a page: its place in the index, and what dropping the page before it would touch. */
    private void listPageTurns(Incoming[] requests, Prefetcher lines) {
        int size = 0;
        for (int at = 0; at < entering.size; at++) {
            Incoming request = requests[entering.owners[at]];
            int page = entering.keys[at];
            turning.owners[size] = entering.owners[at];
            turning.keys[size] = page;
            size += Worklist.isNonZero(pages.misfit(page, request.slot, request.number));
        }
        HashIndex index = pages.index();
        for (int at = 0; at < size; at++) {
            Incoming request = requests[turning.owners[at]];
            int page = turning.keys[at];
            lines.add(index.lineOf(index.home(OrderPages.hash(request.slot, request.number))));
            if (pages.count(page) == 0) {
                lines.add(index.lineOf(index.home(HashIndex.hash(request.slot, pages.ordinal(page)))));
                lines.add(pages.lineOf(pages.older(page)));
            }
        }
    }
}
