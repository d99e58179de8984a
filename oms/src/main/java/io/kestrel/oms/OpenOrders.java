package io.kestrel.oms;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;
import static io.kestrel.state.Fields.putInt;
import static io.kestrel.state.Fields.putLong;

import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/** Every order that holds frozen funds, from its request until its last result. Each is one cache line. */
final class OpenOrders {
    static final int MAX_ORDERS = 50_000_000;

    // Ints. Freeing a record overwrites the first two, and leaves no slot.
    private static final int INSTRUMENT_AND_SIDE = 0;
    private static final int SLOT = 1;
    private static final int PAGE = 2;
    private static final int HOLDING = 3;

    // Longs.
    private static final int REQUEST = 3;
    private static final int PRICE = 4;
    private static final int OPEN = 5;
    private static final int FILLED = 6;
    private static final int IMPROVEMENT = 7;
    private static final int FIELDS = 8;

    private final Accounts accounts;
    private final Pool pool;
    private final OrderPages pages;

    OpenOrders(Memory memory, Accounts accounts, OrderPages pages) {
        this.accounts = accounts;
        pool = new Pool(memory, FIELDS);
        this.pages = pages;
    }

    /** Adds the order that a request enters, whose funds are frozen in {@code holding}. */
    void add(int slot, Request request, int holding) {
        int order = pool.allocateUncleared();
        int page = pages.add(slot, request.number, order);
        long record = pool.edit(order);
        putInt(record, INSTRUMENT_AND_SIDE, request.instrument << 1 | (request.buy ? 1 : 0));
        putInt(record, SLOT, slot);
        putInt(record, PAGE, page);
        putInt(record, HOLDING, holding);
        putLong(record, REQUEST, request.number);
        putLong(record, PRICE, request.price);
        putLong(record, OPEN, request.quantity);
        putLong(record, FILLED, 0);
        putLong(record, IMPROVEMENT, 0);
        pool.addToDigest(request.price * 31 + request.quantity);
        count(slot, 1);
    }

    /** The order, or {@link Pool#NONE}, whose fields read as zero. */
    int find(int slot, long request) {
        return pages.find(slot, request);
    }

    /** The account's oldest order whose request is above {@code request}, or {@link Pool#NONE}. */
    int firstAfter(int slot, long request) {
        return pages.firstAfter(slot, request);
    }

    /** The same account's next order, or {@link Pool#NONE}. */
    int next(int order) {
        return pages.firstAfterIn(getInt(pool.view(order), PAGE), request(order));
    }

    /** Takes lots off an order, and forgets it if none are left. */
    void take(int order, long lots) {
        if (pool.add(order, OPEN, -lots) > 0) {
            return;
        }
        long record = pool.view(order);
        pages.remove(getInt(record, PAGE), getLong(record, REQUEST));
        count(getInt(record, SLOT), -1);
        pool.free(order);
    }

    private void count(int slot, int change) {
        long account = accounts.edit(slot);
        putInt(account, Accounts.OPEN_ORDERS, getInt(account, Accounts.OPEN_ORDERS) + change);
    }

    /** Counts a fill. A sell's proceeds are bounded fill by fill but not in sum, so the improvement saturates. */
    void countFill(int order, long lots, long improvement) {
        pool.add(order, FILLED, lots);
        long sum = improvement(order) + improvement;
        pool.set(order, IMPROVEMENT, sum < 0 ? Long.MAX_VALUE : sum);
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
