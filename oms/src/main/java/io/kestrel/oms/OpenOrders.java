package io.kestrel.oms;

import io.kestrel.protocol.Request;
import io.kestrel.state.HashIndex;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/**
 * Every order that holds frozen funds, from its request until its last result. Each is 64 bytes, found by hash and
 * linked to its account's others in request order.
 */
final class OpenOrders {
    static final int MAX_ORDERS = 50_000_000;

    /** The account's slot (high half), then the instrument and the side. A freed record has no high half. */
    private static final int OWNER = 0;

    private static final int REQUEST = 1;
    private static final int PRICE = 2;
    private static final int OPEN = 3;
    /** The older order (high half) and the newer one. */
    private static final int LINKS = 4;

    private static final int HOLDING = 5;
    private static final int FILLED = 6;
    private static final int IMPROVEMENT = 7;
    private static final int FIELDS = 8;

    private final Accounts accounts;
    private final Pool pool;
    private final HashIndex index;

    OpenOrders(Memory memory, Accounts accounts) {
        this.accounts = accounts;
        pool = new Pool(memory, FIELDS);
        index = new HashIndex(memory);
    }

    /** Adds the order that a request enters, whose funds are frozen in {@code holding}. */
    void add(int slot, Request request, int holding) {
        int order = pool.allocate();
        int older = newest(slot);
        pool.set(order, OWNER, (long) slot << Integer.SIZE | (long) request.instrument << 1 | (request.buy ? 1 : 0));
        pool.set(order, REQUEST, request.number);
        pool.set(order, PRICE, request.price);
        pool.set(order, OPEN, request.quantity);
        pool.set(order, HOLDING, holding);
        link(order, older, Pool.NONE);
        setNewer(slot, older, order);
        accounts.set(slot, Accounts.NEWEST_ORDER, order);
        accounts.add(slot, Accounts.OPEN_ORDERS, 1);
        index.add(HashIndex.hash(slot, request.number), order);
    }

    /** The order, or {@link Pool#NONE}, whose fields read as zero. */
    int find(int slot, long request) {
        int hash = HashIndex.hash(slot, request);
        for (int at = index.first(hash); at != HashIndex.END; at = index.next(at, hash)) {
            int order = index.record(at);
            if (request(order) == request && slot(order) == slot) {
                return order;
            }
        }
        return Pool.NONE;
    }

    long touch(int slot, long request) {
        return index.touch(HashIndex.hash(slot, request));
    }

    /** Takes lots off an order, and forgets it if none are left. */
    void take(int order, long lots) {
        if (pool.add(order, OPEN, -lots) > 0) {
            return;
        }
        int slot = slot(order);
        int older = older(order);
        int newer = newer(order);
        setNewer(slot, older, newer);
        if (newer == Pool.NONE) {
            accounts.set(slot, Accounts.NEWEST_ORDER, older);
        } else {
            link(newer, older, newer(newer));
        }
        accounts.add(slot, Accounts.OPEN_ORDERS, -1);
        index.remove(HashIndex.hash(slot, request(order)), order);
        pool.free(order);
    }

    /** Counts a fill. A sell's proceeds are bounded fill by fill but not in sum, so the improvement saturates. */
    void countFill(int order, long lots, long improvement) {
        pool.add(order, FILLED, lots);
        long sum = improvement(order) + improvement;
        pool.set(order, IMPROVEMENT, sum < 0 ? Long.MAX_VALUE : sum);
    }

    /**
     * The account's oldest order whose request is above {@code request}, or {@link Pool#NONE}. An account may have
     * millions of orders or of numbers between two, so this tries the next numbers and both ends of the list in step.
     */
    int firstAfter(int slot, long request) {
        int fromOldest = oldest(slot);
        int fromNewest = newest(slot);
        if (fromNewest == Pool.NONE || request(fromNewest) <= request) {
            return Pool.NONE;
        }
        for (long number = request; request(fromOldest) <= request; number++) {
            int found = find(slot, number);
            if (found != Pool.NONE) {
                return number == request ? newer(found) : found;
            }
            if (request(older(fromNewest)) <= request) {
                return fromNewest;
            }
            fromOldest = newer(fromOldest);
            fromNewest = older(fromNewest);
        }
        return fromOldest;
    }

    private void setNewer(int slot, int order, int newer) {
        if (order == Pool.NONE) {
            accounts.setDetail(slot, Accounts.OLDEST_ORDER, newer);
        } else {
            link(order, older(order), newer);
        }
    }

    private void link(int order, int older, int newer) {
        pool.set(order, LINKS, (long) older << Integer.SIZE | newer);
    }

    int oldest(int slot) {
        return (int) accounts.detail(slot, Accounts.OLDEST_ORDER);
    }

    int newest(int slot) {
        return (int) accounts.get(slot, Accounts.NEWEST_ORDER);
    }

    int older(int order) {
        return (int) (pool.get(order, LINKS) >>> Integer.SIZE);
    }

    int newer(int order) {
        return (int) pool.get(order, LINKS);
    }

    /** {@link Pool#NONE} for a record that is not in use. */
    int slot(int order) {
        return (int) (pool.get(order, OWNER) >>> Integer.SIZE);
    }

    int instrument(int order) {
        return (int) pool.get(order, OWNER) >>> 1;
    }

    boolean buys(int order) {
        return (pool.get(order, OWNER) & 1) != 0;
    }

    long request(int order) {
        return pool.get(order, REQUEST);
    }

    long price(int order) {
        return pool.get(order, PRICE);
    }

    long open(int order) {
        return pool.get(order, OPEN);
    }

    long filled(int order) {
        return pool.get(order, FILLED);
    }

    long improvement(int order) {
        return pool.get(order, IMPROVEMENT);
    }

    int holding(int order) {
        return (int) pool.get(order, HOLDING);
    }

    /** What this many of the order's open lots have frozen. It fits, because all of them did. */
    long frozenFor(int order, long lots) {
        return buys(order) ? price(order) * lots : lots;
    }

    int count() {
        return pool.size();
    }

    /** One more than the highest record ever used. */
    int limit() {
        return pool.limit();
    }
}
