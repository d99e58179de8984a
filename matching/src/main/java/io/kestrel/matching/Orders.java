package io.kestrel.matching;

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

    int create(int account, long request, long quantity) {
        int order = records.allocate();
        records.setInt(order, ACCOUNT, account);
        if ((request | quantity) >>> 31 == 0) {
            records.setInt(order, REQUEST, (int) request);
            records.setInt(order, QUANTITY, (int) quantity);
        } else {
            int extra = wide.allocate();
            wide.set(extra, WIDE_REQUEST, request);
            wide.set(extra, WIDE_QUANTITY, quantity);
            records.setInt(order, QUANTITY, -extra);
        }
        return order;
    }

    void free(int order) {
        int quantity = records.getInt(order, QUANTITY);
        if (quantity < 0) {
            wide.free(-quantity);
        }
        records.free(order);
    }

    int size() {
        return records.size();
    }

    int account(int order) {
        return records.getInt(order, ACCOUNT);
    }

    long request(int order) {
        int quantity = records.getInt(order, QUANTITY);
        return quantity < 0 ? wide.get(-quantity, WIDE_REQUEST) : records.getInt(order, REQUEST);
    }

    long quantity(int order) {
        int quantity = records.getInt(order, QUANTITY);
        return quantity < 0 ? wide.get(-quantity, WIDE_QUANTITY) : quantity;
    }

    void reduce(int order, long lots) {
        int quantity = records.getInt(order, QUANTITY);
        if (quantity < 0) {
            wide.add(-quantity, WIDE_QUANTITY, -lots);
        } else {
            records.setInt(order, QUANTITY, quantity - (int) lots);
        }
    }

    /** Where the order stands in {@link Leaves}. Zero once it is closed, and still zero while its record is free. */
    int place(int order) {
        return records.getInt(order, PLACE);
    }

    void setPlace(int order, int place) {
        records.setInt(order, PLACE, place);
    }

    boolean isOpen(int order) {
        return place(order) != 0;
    }

    /** The neighbour in the owner's ring: see {@link OrderIndex}. */
    int older(int order) {
        return records.getInt(order, OLDER);
    }

    int newer(int order) {
        return records.getInt(order, NEWER);
    }

    void link(int older, int newer) {
        records.setInt(older, NEWER, newer);
        records.setInt(newer, OLDER, older);
    }

    /** Reads both ends of a record, which may lie in two cache lines. */
    int touch(int order) {
        return account(order) + newer(order);
    }
}
