package io.kestrel.matching;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.putInt;

import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/** The records of resting orders, 24 bytes each. An order's price and instrument are kept by its leaf. */
final class Orders {
    static final int NONE = Pool.NONE;

    private static final int ACCOUNT = 0;
    private static final int REQUEST = 1;

    /** The open lots; or, if they or the request number need over 31 bits, minus the record that holds both. */
    private static final int QUANTITY = 2;

    private static final int PLACE = 3;
    private static final int OLDER = 4;
    private static final int NEWER = 5;
    private static final int WIDE_REQUEST = 0;
    private static final int WIDE_QUANTITY = 1;

    private final Pool records;
    private final Pool wide;

    Orders(Memory memory) {
        records = new Pool(memory, 3);
        wide = new Pool(memory, 2);
    }

    /** The caller then places and links it. */
    int create(int account, long request, long quantity) {
        int order = records.allocateUncleared();
        records.set(order, ACCOUNT / 2, request << Integer.SIZE | account);
        records.set(order, QUANTITY / 2, (request | quantity) >>> 31 == 0 ? quantity : widen(request, quantity));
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

    /** The neighbour in the owner's ring: see {@link OrderIndex}. */
    int older(int order) {
        return getInt(records.view(order), OLDER);
    }

    int newer(int order) {
        return getInt(records.view(order), NEWER);
    }

    void link(int older, int newer) {
        putInt(records.edit(older), NEWER, newer);
        putInt(records.edit(newer), OLDER, older);
    }

    /** Reads both ends of a record, which may lie in two cache lines. */
    int touch(int order) {
        long record = records.view(order);
        return getInt(record, ACCOUNT) + getInt(record, NEWER);
    }
}
