package io.kestrel.oms;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Submission;
import io.kestrel.state.HashIndex;
import io.kestrel.state.Pool;

/**
 * Pulls into the cache what the next few dozen messages will need. One request follows about ten pointers into gigabytes,
 * and a miss takes some 200 ns alone but under 10 ns among many. So each step is taken for all the messages in one tight
 * loop. It only reads, and what it finds is thrown away, so it cannot change an outcome.
 */
final class Lookahead {
    /** The most messages at a time. */
    static final int MESSAGES = 64;

    /** A fill concerns two orders. */
    private static final int CAPACITY = 2 * MESSAGES;

    private final Accounts accounts;
    private final Holdings holdings;
    private final OpenOrders orders;
    private final ResendWindows windows;

    // The requests that the messages concern.
    private final int[] slots = new int[CAPACITY];
    private final long[] numbers = new long[CAPACITY];
    private int requestCount;

    // The orders that they will add or look up, and the holdings other than cash that they will look up.
    private final int[] orderKeys = new int[CAPACITY];
    private int orderCount;
    private final int[] holdingKeys = new int[CAPACITY];
    private int holdingCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    Lookahead(OmsState state) {
        accounts = state.accounts;
        holdings = state.holdings;
        orders = state.orders;
        windows = state.windows;
    }

    void beforeRequests(Submission[] items, int count) {
        for (int at = 0; at < count; at++) {
            Request request = items[at].request;
            int slot = accounts.slot(request.account);
            slots[at] = slot;
            numbers[at] = request.number;
            orderKeys[orderCount] = OpenOrders.hash(slot, request.number);
            orderCount += request.price != 0 ? 1 : 0;
            holdingKeys[holdingCount] = Holdings.hash(slot, request.instrument);
            holdingCount += request.price != 0 && !request.buy ? 1 : 0;
        }
        requestCount = count;
        finish(touchAccounts() + touchIndexes() + touchWindows() + touchCash() + touchNewestOrders() + touchHoldings());
    }

    /** {@code entries} are of {@link SentRequests}. */
    void beforeAnswers(SentRequests sent, int[] entries, int count) {
        for (int at = 0; at < count; at++) {
            slots[at] = accounts.slot(sent.account(entries[at]));
            numbers[at] = sent.number(entries[at]);
        }
        requestCount = count;
        finish(touchAccounts() + touchWindows());
    }

    void beforeResults(Result[] results, int count) {
        for (int at = 0; at < count; at++) {
            Result result = results[at];
            int slot = expectOrder(result.account, result.request);
            if (result.kind == Result.Kind.FILL) {
                int makerSlot = expectOrder(result.makerAccount, result.makerRequest);
                holdingKeys[holdingCount++] = Holdings.hash(result.takerBuys ? slot : makerSlot, result.instrument);
            }
        }
        finish(touchAccounts() + touchIndexes() + touchOrders() + touchHoldings() + touchCash() + touchOrdersLinks());
    }

    private int expectOrder(int account, long request) {
        int slot = accounts.slot(account);
        if (slot != Pool.NONE) {
            slots[requestCount++] = slot;
            orderKeys[orderCount++] = OpenOrders.hash(slot, request);
        }
        return slot;
    }

    private void finish(long sum) {
        touched = sum;
        requestCount = orderCount = holdingCount = 0;
    }

    private long touchAccounts() {
        long sum = 0;
        for (int at = 0; at < requestCount; at++) {
            sum += accounts.get(slots[at], Accounts.SESSION);
        }
        return sum;
    }

    private long touchIndexes() {
        long sum = 0;
        for (int at = 0; at < orderCount; at++) {
            sum += orders.index().touch(orderKeys[at]);
        }
        for (int at = 0; at < holdingCount; at++) {
            sum += holdings.index().touch(holdingKeys[at]);
        }
        return sum;
    }

    private long touchWindows() {
        long sum = 0;
        for (int at = 0; at < requestCount; at++) {
            sum += windows.answer(slots[at], numbers[at]);
        }
        return sum;
    }

    private long touchCash() {
        long sum = 0;
        for (int at = 0; at < requestCount; at++) {
            sum += holdings.available(holdings.cash(slots[at]));
        }
        return sum;
    }

    private long touchNewestOrders() {
        long sum = 0;
        for (int at = 0; at < requestCount; at++) {
            sum += orders.open(orders.newest(slots[at]));
        }
        return sum;
    }

    private long touchHoldings() {
        resolve(holdings.index(), holdingKeys, holdingCount);
        long sum = 0;
        for (int at = 0; at < holdingCount; at++) {
            sum += holdings.available(holdingKeys[at]);
        }
        return sum;
    }

    private long touchOrders() {
        resolve(orders.index(), orderKeys, orderCount);
        long sum = 0;
        for (int at = 0; at < orderCount; at++) {
            sum += orders.open(orderKeys[at]);
        }
        return sum;
    }

    private long touchOrdersLinks() {
        long sum = 0;
        for (int at = 0; at < orderCount; at++) {
            int order = orderKeys[at];
            sum += orders.open(orders.older(order)) + orders.open(orders.newer(order));
            sum += holdings.available(orders.holding(order));
        }
        return sum;
    }

    /** Turns each hash into its likely record. Probing branches unpredictably, so it is kept out of the loops that miss. */
    private static void resolve(HashIndex index, int[] keys, int count) {
        for (int at = 0; at < count; at++) {
            keys[at] = index.firstRecord(keys[at]);
        }
    }
}
