package io.kestrel.matching;

import static io.kestrel.state.Fields.evenIfFree;
import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;

import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.RecordSlab;

/**
 * The records of resting orders, two to a cache line. An order's price is kept by its leaf. A {@code record} is an address
 * from {@link #edit}, valid until the next order is created.
 */
final class Orders extends RecordSlab {
    /** No order. It is closed and in no book. Its links take the stores that would otherwise need a jump to avoid. */
    static final int NONE = Pool.NONE;

    /** Beside an order's side: it is pulled if its order-management group falls silent. */
    static final int PROTECTED = 1 << 30;

    private static final int RECORD_BYTES = 32;

    // Ints. The first two together are the order's short name.
    private static final int ACCOUNT = 0;
    private static final int REQUEST = 1;

    /** The open lots; or, if they or the request number need over 31 bits, minus the record that holds both. */
    private static final int QUANTITY = 2;

    /** With {@link #PROTECTED}, and with the sign bit set once the order is in a ring. */
    private static final int SIDE = 3;

    private static final int PLACE = 4;
    private static final int NEXT_IN_BUCKET = 5;
    private static final int OLDER = 6;
    private static final int NEWER = 7;

    private static final int WIDE_REQUEST = 0;
    private static final int WIDE_QUANTITY = 1;

    private final Pool wide;

    Orders(Memory memory) {
        super(memory, RECORD_BYTES);
        wide = new Pool(memory, 2);
    }

    long view(int order) {
        return base() + (long) order * RECORD_BYTES;
    }

    /** For a hint, which may have been freed. A free order has no place, and no next in its bucket. */
    long peek(int order) {
        return evenIfFree(view(order));
    }

    long edit(int order) {
        return edit(view(order), RECORD_BYTES);
    }

    /** The account and the low half of the request number: enough to hash an order and nearly to identify it. */
    static long shortName(int account, long request) {
        return request << Integer.SIZE | account;
    }

    long shortName(int order) {
        return getLong(view(order), ACCOUNT / 2);
    }

    /** The caller then places and links it. The side may come with {@link #PROTECTED}. The key is only for the digest. */
    int create(int account, long request, int side, long quantity, long key) {
        long name = shortName(account, request);
        long narrow = (request | quantity) >>> 31 == 0 ? quantity : widen(request, quantity);
        long sideAndQuantity = (long) side << Integer.SIZE | narrow;
        int order = allocate(RECORD_BYTES);
        long record = edit(order);
        putLong(record, ACCOUNT / 2, name);
        putLong(record, QUANTITY / 2, sideAndQuantity);
        addToDigest((name * 1_000_003 + sideAndQuantity) * 1_000_003 + key);
        return order;
    }

    private long widen(long request, long quantity) {
        int extra = wide.allocate();
        wide.set(extra, WIDE_REQUEST, request);
        wide.set(extra, WIDE_QUANTITY, quantity);
        return Integer.toUnsignedLong(-extra);
    }

    void release(int order, long record) {
        setNextInBucketAt(record, NONE);
        int quantity = getInt(record, QUANTITY);
        if (quantity < 0) {
            wide.free(-quantity);
        }
        free(order, record);
    }

    int account(int order) {
        return getInt(view(order), ACCOUNT);
    }

    long request(int order) {
        return requestAt(view(order));
    }

    private long requestAt(long record) {
        int quantity = getInt(record, QUANTITY);
        return quantity < 0 ? wide.get(-quantity, WIDE_REQUEST) : getInt(record, REQUEST);
    }

    int side(int order) {
        return getInt(view(order), SIDE) & (PROTECTED - 1);
    }

    /** {@link #PROTECTED} or zero. */
    int protection(int order) {
        return getInt(view(order), SIDE) & PROTECTED;
    }

    int book(int order) {
        return Books.bookOf(side(order));
    }

    long quantity(int order) {
        return quantityAt(view(order));
    }

    long quantityAt(long record) {
        int quantity = getInt(record, QUANTITY);
        return quantity < 0 ? wide.get(-quantity, WIDE_QUANTITY) : quantity;
    }

    void reduce(int order, long lots) {
        long record = edit(order);
        int quantity = getInt(record, QUANTITY);
        if (quantity < 0) {
            wide.add(-quantity, WIDE_QUANTITY, -lots);
        } else {
            putInt(record, QUANTITY, quantity - (int) lots);
            addToDigest(lots + ((long) order << Integer.SIZE));
        }
    }

    /** Where the order stands in {@link Leaves}. Zero once it is closed, and still zero while its record is free. */
    int place(int order) {
        return placeAt(view(order));
    }

    static int placeAt(long record) {
        return getInt(record, PLACE);
    }

    void setPlaceAt(long record, int place) {
        putInt(record, PLACE, place);
    }

    boolean isOpen(int order) {
        return placeAt(peek(order)) != 0;
    }

    boolean isOpenAs(int order, int account, long request) {
        long record = view(order);
        return getLong(record, ACCOUNT / 2) == shortName(account, request)
                && placeAt(record) != 0
                && requestAt(record) == request;
    }

    /** See {@link OrderIndex}. */
    int nextInBucket(int order) {
        return getInt(view(order), NEXT_IN_BUCKET);
    }

    static int nextInBucketAt(long record) {
        return getInt(record, NEXT_IN_BUCKET);
    }

    void setNextInBucketAt(long record, int next) {
        putInt(record, NEXT_IN_BUCKET, next);
    }

    /** See {@link Owners}. */
    int older(int order) {
        return olderAt(view(order));
    }

    int newer(int order) {
        return newerAt(view(order));
    }

    static int olderAt(long record) {
        return getInt(record, OLDER);
    }

    static int newerAt(long record) {
        return getInt(record, NEWER);
    }

    void setOlderAt(long record, int older) {
        putInt(record, OLDER, older);
    }

    void setNewerAt(long record, int newer) {
        putInt(record, NEWER, newer);
    }

    void setLinksAt(long record, int older, int newer) {
        putLong(record, OLDER / 2, (long) newer << Integer.SIZE | older);
    }

    static boolean isInRingAt(long record) {
        return getInt(record, SIDE) < 0;
    }

    void setInRingAt(long record) {
        putInt(record, SIDE, getInt(record, SIDE) | Integer.MIN_VALUE);
    }
}
