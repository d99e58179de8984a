package io.kestrel.oms.prefetch;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.runs.Run;
import io.kestrel.oms.runs.Worklist;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Amends;
import io.kestrel.oms.tables.Holdings;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OpenOrders;
import io.kestrel.oms.tables.OrderPages;
import io.kestrel.oms.tables.ResendWindows;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.state.Fields;
import io.kestrel.state.HashIndex;
import io.kestrel.state.Prefetcher;

/**
 * Pulls into the cache what the next requests will need. Each follows several pointers into gigabytes, so each step is
 * taken for all of them at once, with no jump on what it reads. Nothing changes here.
 */
public final class RequestLookahead {
    /** For one request, with some to spare. */
    static final int MOST_LINES = 14 + Amends.FETCHED_VERSIONS;

    private final Accounts accounts;
    private final Holdings holdings;
    private final VenueTable venue;
    private final OrderPages pages;
    private final OpenOrders orders;
    private final Amends amends;
    private final ResendWindows windows;

    /** New orders and replaces. Their keys lead to the holdings of their base assets, and then to their pages. */
    private final Worklist entering = new Worklist();

    /** Those that are not quoted in asset 0, so that this holding is in the index too. */
    private final Worklist quoted = new Worklist();

    private final Worklist turning = new Worklist();
    /** Reduces and amends, which read their targets. */
    private final Worklist changing = new Worklist();

    private final int[] slots = new int[Run.MESSAGES];
    private final long[] windowLines = new long[Run.MESSAGES];
    private final long[] targets = new long[Run.MESSAGES];

    /** Of the latest batch that has been applied. */
    public long recentTimeMs;

    public RequestLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        venue = state.venue;
        pages = state.pages;
        orders = state.orders;
        amends = state.amends;
        windows = state.windows;
    }

    public void run(RequestRun run) {
        Incoming[] requests = run.requests;
        int count = run.count;
        Prefetcher lines = run.lines;
        sort(requests, count);
        accounts.findAndList(slots, count, lines);
        listBuckets(requests, lines);
        listTargetsBuckets(requests, lines);
        lines.fetch();

        listWindows(requests, count, lines);
        listFunds(requests, lines);
        pages.list(entering, lines);
        changing.resolve(pages.index());
        pages.list(changing, lines);
        lines.fetch();

        run.likelyOrders = entering.size;
        run.likelyPages = listPageTurns(requests, lines);
        listTargets(requests, lines);
        lines.fetch();

        listTargetsFunds(requests, lines);
        lines.fetch();
        amends.fetchVersions(targets, changing.size, lines);
    }

    private void sort(Incoming[] requests, int count) {
        int[] enterers = entering.owners;
        int[] changers = changing.owners;
        int entered = 0;
        int changes = 0;
        for (int at = 0; at < count; at++) {
            Incoming request = requests[at];
            slots[at] = request.account;
            enterers[entered] = changers[changes] = at;
            entered += request.entersOrder();
            // A late cancel looks for its target.
            int readsTarget = request.isLateAt(recentTimeMs) ? request.hasTarget() : request.hasQuantity();
            changes += readsTarget & ~request.entersOrder();
        }
        entering.size = entered;
        changing.size = changes;
    }

    /** Finds every order's assets. Those that are late will need no funds, and leave the list. */
    private void listBuckets(Incoming[] requests, Prefetcher lines) {
        int[] owners = entering.owners;
        int[] hashes = entering.keys;
        int[] quoters = quoted.owners;
        int kept = 0;
        int quotes = 0;
        for (int at = 0, count = entering.size; at < count; at++) {
            int owner = owners[at];
            Incoming request = requests[owner];
            int base = venue.base(request.instrument);
            int quote = venue.quote(request.instrument);
            request.frozenAsset = request.ofPaid(base, quote);
            request.receivedAsset = request.frozenAsset ^ base ^ quote;
            if (!request.isLateAt(recentTimeMs)) {
                owners[kept] = quoters[quotes] = owner;
                hashes[kept++] = Holdings.hash(slots[owner], base);
                quotes += Worklist.isNonZero(quote);
            }
        }
        entering.size = kept;
        entering.locate(holdings.index(), lines);
        quoted.size = quotes;
        for (int at = 0; at < quotes; at++) {
            quoted.keys[at] = Holdings.hash(slots[quoters[at]], venue.quote(requests[quoters[at]].instrument));
        }
        quoted.locate(holdings.index(), lines);
    }

    private void listTargetsBuckets(Incoming[] requests, Prefetcher lines) {
        for (int at = 0; at < changing.size; at++) {
            int owner = changing.owners[at];
            changing.keys[at] = OrderPages.hash(slots[owner], requests[owner].target);
        }
        changing.locate(pages.index(), lines);
    }

    private void listTargets(Incoming[] requests, Prefetcher lines) {
        for (int at = 0; at < changing.size; at++) {
            Incoming request = requests[changing.owners[at]];
            request.likelyPage = changing.keys[at];
            targets[at] = orders.view(pages.order(request.likelyPage, request.target));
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
            request.slot = slots[at];
            windowLines[at] = windows.lineOf(accounts.view(request.slot), request.number);
        }
        lines.addAll(windowLines, count);
    }

    /** Leaves each order's page as its key. */
    private void listFunds(Incoming[] requests, Prefetcher lines) {
        entering.resolve(holdings.index());
        holdings.list(entering, lines);
        int[] owners = entering.owners;
        int[] keys = entering.keys;
        for (int at = 0, count = entering.size; at < count; at++) {
            Incoming request = requests[owners[at]];
            long accountAddress = accounts.view(request.slot);
            request.likelyFunds = request.ofPaid(keys[at], Fields.getInt(accountAddress, Accounts.CASH_HOLDING));
            request.likelyProceeds = keys[at];
            keys[at] = Fields.getInt(accountAddress, Accounts.NEWEST_PAGE);
            lines.add(holdings.lineOf(request.likelyFunds));
        }
        quoted.resolve(holdings.index());
        holdings.list(quoted, lines);
        for (int at = 0; at < quoted.size; at++) {
            Incoming request = requests[quoted.owners[at]];
            int ofBase = request.likelyProceeds;
            request.likelyFunds = request.ofPaid(ofBase, quoted.keys[at]);
            request.likelyProceeds = request.likelyFunds ^ ofBase ^ quoted.keys[at];
        }
    }

    /**
     * For an order that starts a page: its place in the index, and what dropping the page before it would touch. Returns how
     * many do.
     */
    private int listPageTurns(Incoming[] requests, Prefetcher lines) {
        int size = 0;
        for (int at = 0; at < entering.size; at++) {
            int owner = entering.owners[at];
            int page = entering.keys[at];
            turning.owners[size] = owner;
            turning.keys[size] = page;
            size += Worklist.isNonZero(pages.misfit(page, requests[owner].slot, requests[owner].number));
        }
        HashIndex index = pages.index();
        for (int at = 0; at < size; at++) {
            Incoming request = requests[turning.owners[at]];
            int page = turning.keys[at];
            lines.add(index.lineOf(OrderPages.hash(request.slot, request.number)));
            if (pages.count(page) == 0) {
                lines.add(index.lineOf(HashIndex.hash(request.slot, pages.ordinal(page))));
                lines.add(pages.lineOf(pages.older(page)));
            }
        }
        return size;
    }
}
