package io.kestrel.oms;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;
import static io.kestrel.state.Fields.putInt;
import static io.kestrel.state.Fields.putLong;

import io.kestrel.protocol.Report;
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

    // Ints. Freeing a record overwrites the first two, and leaves no slot.
    private static final int INSTRUMENT_AND_SIDE = 0;
    private static final int SLOT = 1;
    private static final int OLDER = 2;
    private static final int NEWER = 3;
    private static final int HOLDING = 4;

    // Longs.
    private static final int REQUEST = 3;
    private static final int PRICE = 4;
    private static final int OPEN = 5;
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
        int order = pool.allocateUncleared();
        long account = accounts.edit(slot);
        int older = getInt(account, Accounts.NEWEST_ORDER);
        long record = pool.edit(order);
        putInt(record, INSTRUMENT_AND_SIDE, request.instrument << 1 | (request.buy ? 1 : 0));
        putInt(record, SLOT, slot);
        putInt(record, OLDER, older);
        putInt(record, NEWER, Pool.NONE);
        putInt(record, HOLDING, holding);
        putLong(record, REQUEST, request.number);
        putLong(record, PRICE, request.price);
        putLong(record, OPEN, request.quantity);
        putLong(record, FILLED, 0);
        putLong(record, IMPROVEMENT, 0);
        pool.addToDigest(request.price * 31 + request.quantity);
        setNewer(account, older, order);
        putInt(account, Accounts.NEWEST_ORDER, order);
        putInt(account, Accounts.OPEN_ORDERS, getInt(account, Accounts.OPEN_ORDERS) + 1);
        index.add(hash(slot, request.number), order);
    }

    /** The order, or {@link Pool#NONE}, whose fields read as zero. */
    int find(int slot, long request) {
        int hash = hash(slot, request);
        int likely = index.firstRecord(hash);
        if (likely == Pool.NONE || isFor(likely, slot, request)) {
            return likely;
        }
        for (int at = index.first(hash); at != HashIndex.END; at = index.next(at, hash)) {
            int order = index.record(at);
            if (isFor(order, slot, request)) {
                return order;
            }
        }
        return Pool.NONE;
    }

    private boolean isFor(int order, int slot, long request) {
        long record = pool.view(order);
        return getLong(record, REQUEST) == request && getInt(record, SLOT) == slot;
    }

    HashIndex index() {
        return index;
    }

    static int hash(int slot, long request) {
        return HashIndex.hash(slot, request);
    }

    /** Takes lots off an order, and forgets it if none are left. */
    void take(int order, long lots) {
        if (pool.add(order, OPEN, -lots) > 0) {
            return;
        }
        long record = pool.view(order);
        int slot = getInt(record, SLOT);
        int older = getInt(record, OLDER);
        int newer = getInt(record, NEWER);
        long account = accounts.edit(slot);
        setNewer(account, older, newer);
        if (newer == Pool.NONE) {
            putInt(account, Accounts.NEWEST_ORDER, older);
        } else {
            putInt(pool.edit(newer), OLDER, older);
        }
        putInt(account, Accounts.OPEN_ORDERS, getInt(account, Accounts.OPEN_ORDERS) - 1);
        index.remove(hash(slot, getLong(record, REQUEST)), order);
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

    private void setNewer(long account, int order, int newer) {
        if (order == Pool.NONE) {
            putInt(account, Accounts.OLDEST_ORDER, newer);
        } else {
            putInt(pool.edit(order), NEWER, newer);
        }
    }

    int oldest(int slot) {
        return accounts.getInt(slot, Accounts.OLDEST_ORDER);
    }

    int newest(int slot) {
        return accounts.getInt(slot, Accounts.NEWEST_ORDER);
    }

    int older(int order) {
        return getInt(pool.view(order), OLDER);
    }

    int newer(int order) {
        return getInt(pool.view(order), NEWER);
    }

    /** {@link Pool#NONE} for a record that is not in use. */
    int slot(int order) {
        return getInt(pool.view(order), SLOT);
    }

    int instrument(int order) {
        return getInt(pool.view(order), INSTRUMENT_AND_SIDE) >>> 1;
    }

    boolean buys(int order) {
        return (getInt(pool.view(order), INSTRUMENT_AND_SIDE) & 1) != 0;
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
        return getInt(pool.view(order), HOLDING);
    }

    /** Sets a report's fields that describe the order. */
    void describe(int order, Report into) {
        long record = pool.view(order);
        into.request = getLong(record, REQUEST);
        into.instrument = getInt(record, INSTRUMENT_AND_SIDE) >>> 1;
        into.buy = (getInt(record, INSTRUMENT_AND_SIDE) & 1) != 0;
        into.orderPrice = getLong(record, PRICE);
        into.open = getLong(record, OPEN);
        into.filled = getLong(record, FILLED);
        into.improvement = getLong(record, IMPROVEMENT);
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
