package io.kestrel.oms;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Submission;
import io.kestrel.state.HashIndex;
import io.kestrel.state.Pool;

/**
 * Pulls into the cache what the next few dozen messages will need. One request follows about ten pointers into gigabytes,
 * and a miss takes some 200 ns alone but under 10 ns among many. So each step is taken for all the messages in one tight
 * loop, with no branch on what it reads. It only reads, and its findings are thrown away, so it cannot change an outcome.
 */
final class Lookahead {
    /** The most messages at a time. */
    static final int MESSAGES = 128;

    /** What to read next, each with the request that it is for. A fill concerns two. */
    private static final class Worklist {
        final int[] keys = new int[2 * MESSAGES + 1];
        final long[] requests = new long[keys.length];
        int size;

        void add(int key, long request) {
            addIf(true, key, request);
        }

        void addIf(boolean wanted, int key, long request) {
            keys[size] = key;
            requests[size] = request;
            size += wanted ? 1 : 0;
        }
    }

    private final Accounts accounts;
    private final Holdings holdings;
    private final OpenOrders orders;
    private final OrderPages pages;
    private final ResendWindows windows;

    /** Account numbers, and then their slots. */
    private final Worklist owners = new Worklist();

    private final Worklist entering = new Worklist();
    private final Worklist cashUsers = new Worklist();
    /** Hashes, and then the pages and orders that they lead to. */
    private final Worklist wantedOrders = new Worklist();

    private final Worklist emptyingPages = new Worklist();
    /** Hashes, and then holdings. */
    private final Worklist wantedHoldings = new Worklist();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    Lookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        orders = state.orders;
        pages = state.pages;
        windows = state.windows;
    }

    void beforeRequests(Submission[] items, int count) {
        for (int at = 0; at < count; at++) {
            owners.add(items[at].request.account, items[at].request.number);
        }
        long sum = touchAccounts();
        for (int at = 0; at < count; at++) {
            Request request = items[at].request;
            int slot = owners.keys[at];
            boolean enters = request.price != 0;
            entering.addIf(enters, slot, request.number);
            cashUsers.addIf(request.buy, slot, 0);
            wantedHoldings.addIf(enters != request.buy, Holdings.hash(slot, request.instrument), 0);
        }
        sum += touchWindows() + touchIndex(holdings.index(), wantedHoldings) + touchCash() + touchNewestPages();
        finish(sum + touchIndex(pages.index(), wantedOrders) + touchHoldings());
    }

    /** {@code entries} are of {@link SentRequests}. */
    void beforeAnswers(SentRequests sent, int[] entries, int count) {
        for (int at = 0; at < count; at++) {
            owners.add(sent.account(entries[at]), sent.number(entries[at]));
        }
        finish(touchAccounts() + touchWindows());
    }

    void beforeResults(Result[] results, int count) {
        for (int at = 0; at < count; at++) {
            Result result = results[at];
            owners.add(result.account, result.request);
            if (result.kind == Result.Kind.FILL) {
                owners.add(result.makerAccount, result.makerRequest);
                int buyer = accounts.slot(result.takerBuys ? result.account : result.makerAccount);
                wantedHoldings.addIf(buyer != Pool.NONE, Holdings.hash(buyer, result.instrument), 0);
                cashUsers.add(accounts.slot(result.takerBuys ? result.makerAccount : result.account), 0);
            }
        }
        long sum = touchAccounts();
        for (int at = 0; at < owners.size; at++) {
            int slot = owners.keys[at];
            wantedOrders.addIf(slot != Pool.NONE, OrderPages.hash(slot, owners.requests[at]), owners.requests[at]);
        }
        sum += touchIndex(pages.index(), wantedOrders) + touchIndex(holdings.index(), wantedHoldings);
        finish(sum + touchCash() + touchOrders() + touchHoldings() + touchFundsAndNeighbours());
    }

    private void finish(long sum) {
        touched = sum;
        owners.size = entering.size = cashUsers.size = wantedOrders.size = emptyingPages.size = wantedHoldings.size = 0;
    }

    private long touchAccounts() {
        int[] keys = owners.keys;
        int size = owners.size;
        for (int at = 0; at < size; at++) {
            keys[at] = accounts.slot(keys[at]);
        }
        long sum = 0;
        for (int at = 0; at < size; at++) {
            sum += accounts.get(keys[at], Accounts.SESSION);
        }
        return sum;
    }

    private static long touchIndex(HashIndex index, Worklist hashes) {
        long sum = 0;
        for (int at = 0; at < hashes.size; at++) {
            sum += index.touch(hashes.keys[at]);
        }
        return sum;
    }

    private long touchWindows() {
        long sum = 0;
        for (int at = 0; at < owners.size; at++) {
            sum += windows.answer(owners.keys[at], owners.requests[at]);
        }
        return sum;
    }

    private long touchCash() {
        long sum = 0;
        for (int at = 0; at < cashUsers.size; at++) {
            sum += holdings.available(holdings.cash(cashUsers.keys[at]));
        }
        return sum;
    }

    /** Also lists the hashes of the pages that will be new. */
    private long touchNewestPages() {
        long sum = 0;
        for (int at = 0; at < entering.size; at++) {
            sum += pages.ordinal(pages.newest(entering.keys[at]));
        }
        for (int at = 0; at < entering.size; at++) {
            int slot = entering.keys[at];
            long request = entering.requests[at];
            wantedOrders.addIf(
                    pages.ordinal(pages.newest(slot)) != OrderPages.ordinalOf(request),
                    OrderPages.hash(slot, request),
                    0);
        }
        return sum;
    }

    private long touchHoldings() {
        resolve(holdings.index(), wantedHoldings);
        long sum = 0;
        for (int at = 0; at < wantedHoldings.size; at++) {
            sum += holdings.available(wantedHoldings.keys[at]);
        }
        return sum;
    }

    private long touchOrders() {
        resolve(pages.index(), wantedOrders);
        int[] keys = wantedOrders.keys;
        int size = wantedOrders.size;
        long sum = 0;
        for (int at = 0; at < size; at++) {
            sum += pages.ordinal(keys[at]);
        }
        for (int at = 0; at < size; at++) {
            emptyingPages.addIf(pages.count(keys[at]) == 1, keys[at], 0);
            keys[at] = pages.order(keys[at], wantedOrders.requests[at]);
        }
        for (int at = 0; at < size; at++) {
            sum += orders.open(keys[at]);
        }
        return sum;
    }

    private long touchFundsAndNeighbours() {
        long sum = 0;
        for (int at = 0; at < wantedOrders.size; at++) {
            sum += holdings.available(orders.holding(wantedOrders.keys[at]));
        }
        for (int at = 0; at < emptyingPages.size; at++) {
            int page = emptyingPages.keys[at];
            sum += pages.ordinal(pages.older(page)) + pages.ordinal(pages.newer(page));
        }
        return sum;
    }

    /** Turns each hash into its likely record. */
    private static void resolve(HashIndex index, Worklist hashes) {
        for (int at = 0; at < hashes.size; at++) {
            hashes.keys[at] = index.firstRecord(hashes.keys[at]);
        }
    }
}
