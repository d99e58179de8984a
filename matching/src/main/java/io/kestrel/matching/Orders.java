package io.kestrel.matching;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;
import static io.kestrel.state.Fields.putInt;
import static io.kestrel.state.Fields.putLong;

import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/** The records of resting orders, two to a cache line. An order's price is kept by its leaf. */
final class Orders {
    static final int NONE = Pool.NONE;

    // Ints. The first two together are the order's short name.
    private static final int ACCOUNT = 0;
    private static final int REQUEST = 1;

    /** The open lots; or, if they or the request number need over 31 bits, minus the record that holds both. */
    private static final int QUANTITY = 2;

    /** With the sign bit set once the order is in a ring. */
    private static final int SIDE = 3;

    private static final int PLACE = 4;
    private static final int NEXT_IN_BUCKET = 5;
    private static final int OLDER = 6;
    private static final int NEWER = 7;

    private static final int WIDE_REQUEST = 0;
    private static final int WIDE_QUANTITY = 1;

    private final Pool records;
    private final Pool wide;

    Orders(Memory memory) {
        records = new Pool(memory, 4);
        wide = new Pool(memory, 2);
    }

    /** The account and the low half of the request number: enough to hash an order and nearly to identify it. */
    static long shortName(int account, long request) {
        return request << Integer.SIZE | account;
    }

    long shortName(int order) {
        return getLong(records.view(order), ACCOUNT / 2);
    }

    /** The caller then places and links it. */
    int create(int account, long request, int side, long quantity) {
        long name = shortName(account, request);
        long narrow = (request | quantity) >>> 31 == 0 ? quantity : widen(request, quantity);
        long sideAndQuantity = (long) side << Integer.SIZE | narrow;
        int order = records.allocateUncleared();
        long record = records.edit(order);
        putLong(record, ACCOUNT / 2, name);
        putLong(record, QUANTITY / 2, sideAndQuantity);
        records.addToDigest(name * 31 + sideAndQuantity);
        return order;
    }

    private long widen(long request, long quantity) {
        int extra = wide.allocate();
        wide.set(extra, WIDE_REQUEST, request);
        wide.set(extra, WIDE_QUANTITY, quantity);
        return Integer.toUnsignedLong(-extra);
    }

    void free(int order) {
        int quantity = getInt(records.view(order), QUANTITY);
        if (quantity < 0) {
            wide.free(-quantity);
        }
        records.free(order);
    }

    int size() {
        return records.size();
    }

    int account(int order) {
        return getInt(records.view(order), ACCOUNT);
    }

    long request(int order) {
        return requestAt(records.view(order));
    }

    private long requestAt(long record) {
        int quantity = getInt(record, QUANTITY);
        return quantity < 0 ? wide.get(-quantity, WIDE_REQUEST) : getInt(record, REQUEST);
    }

    int side(int order) {
        return getInt(records.view(order), SIDE) & Integer.MAX_VALUE;
    }

    int book(int order) {
        return Books.bookOf(side(order));
    }

    long quantity(int order) {
        int quantity = getInt(records.view(order), QUANTITY);
        return quantity < 0 ? wide.get(-quantity, WIDE_QUANTITY) : quantity;
    }

    void reduce(int order, long lots) {
        int quantity = getInt(records.view(order), QUANTITY);
        if (quantity < 0) {
            wide.add(-quantity, WIDE_QUANTITY, -lots);
        } else {
            records.add(order, QUANTITY / 2, -lots);
        }
    }

    /** Where the order stands in {@link Leaves}. Zero once it is closed, and still zero while its record is free. */
    int place(int order) {
        return getInt(records.view(order), PLACE);
    }

    void setPlace(int order, int place) {
        putInt(records.edit(order), PLACE, place);
    }

    boolean isOpen(int order) {
        return place(order) != 0;
    }

    boolean isOpenAs(int order, int account, long request) {
        long record = records.view(order);
        return getInt(record, PLACE) != 0 && getInt(record, ACCOUNT) == account && requestAt(record) == request;
    }

    /** See {@link OrderIndex}. */
    int nextInBucket(int order) {
        return getInt(records.view(order), NEXT_IN_BUCKET);
    }

    void setNextInBucket(int order, int next) {
        putInt(records.edit(order), NEXT_IN_BUCKET, next);
    }

    /** The order itself if it has this name, and otherwise the next in its bucket, with no jump to mispredict. */
    int selfOrNextInBucket(int order, long shortName) {
        long record = records.view(order);
        long difference = getLong(record, ACCOUNT / 2) ^ shortName;
        int differs = (int) ((difference | -difference) >> 63);
        return (order & ~differs) | (getInt(record, NEXT_IN_BUCKET) & differs);
    }

    /** See {@link Owners}. */
    int older(int order) {
        return getInt(records.view(order), OLDER);
    }

    int newer(int order) {
        return getInt(records.view(order), NEWER);
    }

    void setOlder(int order, int older) {
        putInt(records.edit(order), OLDER, older);
    }

    void setNewer(int order, int newer) {
        putInt(records.edit(order), NEWER, newer);
    }

    boolean isInRing(int order) {
        return getInt(records.view(order), SIDE) < 0;
    }

    void setInRing(int order) {
        putInt(records.edit(order), SIDE, side(order) | Integer.MIN_VALUE);
    }
}
