package io.kestrel.oms;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.state.Fields;

/** Pulls into the cache what the next requests will need: see {@link Worklist}. It only reads. */
final class RequestLookahead {
    private final Accounts accounts;
    private final Holdings holdings;
    private final OrderPages pages;
    private final ResendWindows windows;

    private final int[] slots = new int[Worklist.MESSAGES];
    private final long[] numbers = new long[Worklist.MESSAGES];
    private final int[] funds = new int[Worklist.MESSAGES];
    private final int[] newestPages = new int[Worklist.MESSAGES];
    private final Worklist entering = new Worklist();
    private final Worklist selling = new Worklist();
    private final Worklist newPages = new Worklist();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    RequestLookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        pages = state.pages;
        windows = state.windows;
    }

    /** Items that are no requests have a stale one, which costs a few needless reads. */
    void run(Submission[] items, int count) {
        list(items, count);
        long sum = accounts.touch(slots, count) + selling.touch(holdings.index());
        sum += touchWindows(count) + touchNewestPages();
        findSellersFunds();
        listNewPages();
        touched = sum + touchFunds() + newPages.touch(pages.index());
    }

    /** The holding that an item's order will probably freeze. */
    int likelyFunds(int item) {
        return funds[item];
    }

    private void list(Submission[] items, int count) {
        entering.size = selling.size = newPages.size = 0;
        for (int at = 0; at < count; at++) {
            Request request = items[at].request;
            int slot = accounts.slot(request.account);
            int enters = Worklist.isNonZero(request.price);
            slots[at] = slot;
            numbers[at] = request.number;
            entering.addIf(enters, slot, at);
            selling.addIf(enters & (request.buy ? 0 : 1), Holdings.hash(slot, request.instrument), at);
        }
    }

    private long touchWindows(int count) {
        long sum = 0;
        for (int at = 0; at < count; at++) {
            sum += windows.touch(accounts.view(slots[at]), numbers[at]);
        }
        return sum;
    }

    private long touchNewestPages() {
        long sum = 0;
        for (int at = 0; at < entering.size; at++) {
            long account = accounts.view(entering.keys[at]);
            int page = Fields.getInt(account, Accounts.NEWEST_PAGE);
            funds[entering.owners[at]] = Fields.getInt(account, Accounts.CASH_HOLDING);
            newestPages[at] = page;
            sum += pages.count(page);
        }
        return sum;
    }

    private void findSellersFunds() {
        selling.resolve(holdings.index());
        for (int at = 0; at < selling.size; at++) {
            funds[selling.owners[at]] = selling.keys[at];
        }
    }

    private void listNewPages() {
        for (int at = 0; at < entering.size; at++) {
            int slot = entering.keys[at];
            int item = entering.owners[at];
            newPages.addIf(Worklist.isNonZero(pages.misfit(newestPages[at], slot, numbers[item])), slot, item);
        }
        for (int at = 0; at < newPages.size; at++) {
            newPages.keys[at] = OrderPages.hash(newPages.keys[at], numbers[newPages.owners[at]]);
        }
    }

    private long touchFunds() {
        long sum = 0;
        for (int at = 0; at < entering.size; at++) {
            sum += holdings.available(funds[entering.owners[at]]);
        }
        return sum;
    }
}
