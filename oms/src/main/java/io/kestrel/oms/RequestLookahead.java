package io.kestrel.oms;

import io.kestrel.state.Fields;
import io.kestrel.state.HashIndex;
import io.kestrel.state.Prefetcher;

/**
 * Pulls into the cache what the next requests will need. Each follows several pointers into gigabytes, so each step is
 * taken for all of them at once, with no jump on what it reads. Nothing changes here, and findings are only hints.
 */
final class RequestLookahead {
    private final Accounts accounts;
    private final Holdings holdings;
    private final OrderPages pages;
    private final ResendWindows windows;

    private final Prefetcher lines = new Prefetcher(3 * Worklist.MESSAGES);
    private final Worklist entering = new Worklist();
    private final Worklist selling = new Worklist();
    private final Worklist turning = new Worklist();

    RequestLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        pages = state.pages;
        windows = state.windows;
    }

    void run(Incoming[] requests, int count) {
        sort(requests, count);
        lines.fetch();

        listAccounts(requests, count);
        listSellersBuckets(requests);
        lines.fetch();

        listWindows(requests, count);
        findFunds(requests);
        listPagesAndFunds(requests);
        lines.fetch();

        listPageTurns(requests);
        lines.fetch();
    }

    private void sort(Incoming[] requests, int count) {
        int orders = 0;
        int sells = 0;
        for (int at = 0; at < count; at++) {
            Incoming request = requests[at];
            lines.add(accounts.lineOfSlot(request.account));
            entering.owners[orders] = selling.owners[sells] = at;
            orders += request.entersOrder();
            sells += request.entersOrder() - request.buys();
        }
        entering.size = orders;
        selling.size = sells;
    }

    private void listAccounts(Incoming[] requests, int count) {
        for (int at = 0; at < count; at++) {
            Incoming request = requests[at];
            request.slot = accounts.slot(request.account);
            lines.add(accounts.view(request.slot));
        }
    }

    private void listSellersBuckets(Incoming[] requests) {
        for (int at = 0; at < selling.size; at++) {
            Incoming request = requests[selling.owners[at]];
            selling.keys[at] = Holdings.hash(request.slot, request.instrument);
        }
        selling.locate(holdings.index(), lines);
    }

    private void listWindows(Incoming[] requests, int count) {
        for (int at = 0; at < count; at++) {
            Incoming request = requests[at];
            long account = accounts.view(request.slot);
            request.likelyFunds = Fields.getInt(account, Accounts.CASH_HOLDING);
            lines.add(windows.lineOf(account, request.number));
        }
    }

    /** Of the sellers, who do not freeze cash. */
    private void findFunds(Incoming[] requests) {
        selling.resolve(holdings.index());
        for (int at = 0; at < selling.size; at++) {
            requests[selling.owners[at]].likelyFunds = selling.keys[at];
        }
    }

    private void listPagesAndFunds(Incoming[] requests) {
        for (int at = 0; at < entering.size; at++) {
            Incoming request = requests[entering.owners[at]];
            entering.keys[at] = pages.newest(request.slot);
            lines.add(pages.lineOf(entering.keys[at]));
            lines.add(holdings.lineOf(request.likelyFunds));
        }
    }

    /** For an order that starts a page: its place in the index, and what dropping the page before it would touch. */
    private void listPageTurns(Incoming[] requests) {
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
