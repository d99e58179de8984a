package io.kestrel.matching;

import io.kestrel.state.HashIndex;
import io.kestrel.state.Memory;

/**
 * Finds orders by their owner and request number. The orders of one account on one instrument form a ring in order of
 * age. The oldest is indexed by the owner and the others by their request, so each order costs one entry. Owners whose
 * hashes are equal share a ring, so whoever walks one checks each order.
 *
 * <p>Closed orders stay here until {@link #releaseClosed}, which unlinks many at once so that their cache misses
 * overlap. None is left between entries of the log.
 */
final class OrderIndex {
    private static final int MAX_CLOSED = 256;

    private final Orders orders;
    private final HashIndex byOwner;
    private final HashIndex byRequest;

    private final int[] closed = new int[MAX_CLOSED];
    private final int[] closedOwnerHashes = new int[MAX_CLOSED];
    private final int[] closedRequestHashes = new int[MAX_CLOSED];
    private int closedCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    OrderIndex(Memory memory, Orders orders) {
        this.orders = orders;
        byOwner = new HashIndex(memory);
        byRequest = new HashIndex(memory);
    }

    static int ownerHash(int account, int instrument) {
        return HashIndex.hash(account, instrument);
    }

    static int requestHash(int account, long request) {
        return HashIndex.hash(account, request);
    }

    /** The start of an owner's ring, or none. */
    int oldest(int ownerHash) {
        return byOwner.firstRecord(ownerHash);
    }

    /** Nearly always what {@link #find} would return for an open order, without reading any order. */
    int guess(int ownerHash, int requestHash) {
        int order = byRequest.firstRecord(requestHash);
        return order | (oldest(ownerHash) & (order - 1) >> 31);
    }

    /** The open order with this number, or none. It may be on another instrument. */
    int find(int ownerHash, int account, long request) {
        int hash = requestHash(account, request);
        for (int slot = byRequest.first(hash); slot != HashIndex.END; slot = byRequest.next(slot, hash)) {
            if (orders.isOpenAs(byRequest.record(slot), account, request)) {
                return byRequest.record(slot);
            }
        }
        int oldest = oldest(ownerHash);
        return orders.isOpenAs(oldest, account, request) ? oldest : Orders.NONE;
    }

    long touch(int ownerHash, int requestHash) {
        return byOwner.touch(ownerHash) + byRequest.touch(requestHash);
    }

    void add(int order, int ownerHash, int requestHash) {
        int oldest = oldest(ownerHash);
        if (oldest == Orders.NONE) {
            byOwner.add(ownerHash, order);
            orders.link(order, order);
        } else {
            orders.link(orders.older(oldest), order);
            orders.link(order, oldest);
            byRequest.add(requestHash, order);
        }
    }

    /** Takes an order that has left its queue. */
    void onClosed(int order, int instrument) {
        int account = orders.account(order);
        closed[closedCount] = order;
        closedOwnerHashes[closedCount] = ownerHash(account, instrument);
        closedRequestHashes[closedCount] = requestHash(account, orders.request(order));
        if (++closedCount == MAX_CLOSED) {
            releaseClosed();
        }
    }

    void releaseClosed() {
        long sum = 0;
        for (int at = 0; at < closedCount; at++) {
            sum += touch(closedOwnerHashes[at], closedRequestHashes[at]);
            sum += orders.older(orders.newer(closed[at])) + orders.touch(orders.older(closed[at]));
        }
        touched = sum;
        // Newest first, so that a mass cancel changes its ring's oldest order once and not every time.
        while (closedCount > 0) {
            closedCount--;
            release(closed[closedCount], closedOwnerHashes[closedCount], closedRequestHashes[closedCount]);
        }
    }

    private void release(int order, int ownerHash, int requestHash) {
        int newer = orders.newer(order);
        if (newer == order) {
            byOwner.remove(ownerHash, order);
        } else {
            orders.link(orders.older(order), newer);
            if (byOwner.replace(ownerHash, order, newer)) {
                byRequest.remove(requestHash(orders.account(newer), orders.request(newer)), newer);
            } else {
                byRequest.remove(requestHash, order);
            }
        }
        orders.free(order);
    }
}
