package io.kestrel.matching.book;

import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/**
 * The extra rows of orders that have an expiry, wait for a stop price, or have no fee class. A row starts as a wide order's does.
 * Those with an expiry are also in a binary heap, by that time, account and request.
 */
public final class Extras {
    static final int REQUEST = 0;
    static final int QUANTITY = 1;
    /** The maker's in the high half. */
    private static final int RATES = 2;

    private static final int EXPIRY = 3;
    /** From 1, or zero. */
    private static final int PLACE_IN_HEAP = 4;
    /** The account in the high half, and the order in the low. */
    private static final int OWNER = 5;

    // Of a waiting stop: its limit or cash, and its options above its time in force.
    private static final int PRICE = 6;
    private static final int TERMS = 7;
    private static final int WORDS = 8;

    final Pool rows;

    /** Rows, after their count. */
    private final LongArray heap;

    Extras(Memory memory) {
        rows = new Pool(memory, WORDS);
        heap = memory.array(1);
    }

    int add(Item item, int order) {
        int row = rows.allocate();
        rows.set(row, REQUEST, item.number);
        rows.set(row, QUANTITY, item.quantity);
        rows.set(row, RATES, (long) item.makerRate << Integer.SIZE | Integer.toUnsignedLong(item.takerRate));
        rows.set(row, EXPIRY, item.expiryMs);
        rows.set(row, OWNER, (long) item.account << Integer.SIZE | order);
        rows.set(row, PRICE, item.price);
        rows.set(row, TERMS, (long) item.options << Byte.SIZE | item.tif());
        if (item.expiryMs != 0) {
            int place = (int) heap.add(0, 1);
            heap.grow(place + 1);
            settle(row, place);
        }
        return row;
    }

    void free(int row) {
        forgetExpiry(row);
        rows.free(row);
    }

    int makerRate(int row) {
        return (int) (rows.get(row, RATES) >> Integer.SIZE);
    }

    int takerRate(int row) {
        return (int) rows.get(row, RATES);
    }

    long expiryMs(int row) {
        return rows.get(row, EXPIRY);
    }

    public long price(int row) {
        return rows.get(row, PRICE);
    }

    public int tif(int row) {
        return (int) rows.get(row, TERMS) & 0xFF;
    }

    public void setTif(int row, int tif) {
        rows.set(row, TERMS, ((long) options(row) << Byte.SIZE) | tif);
    }

    public int options(int row) {
        return (int) (rows.get(row, TERMS) >> Byte.SIZE);
    }

    public boolean hasExpiries() {
        return heap.get(0) != 0;
    }

    public boolean hasExpired(long timeMs) {
        return hasExpiries() && expiryMs(rowAt(1)) <= timeMs;
    }

    /** Takes the first order to expire out of the heap. */
    public int takeFirst() {
        int row = rowAt(1);
        forgetExpiry(row);
        return (int) rows.get(row, OWNER);
    }

    private void forgetExpiry(int row) {
        int place = (int) rows.get(row, PLACE_IN_HEAP);
        if (place != 0) {
            rows.set(row, PLACE_IN_HEAP, 0);
            int last = rowAt((int) heap.add(0, -1) + 1);
            if (last != row) {
                settle(last, place);
            }
        }
    }

    /** Puts a row where it belongs, starting from a free place. */
    private void settle(int row, int free) {
        int place = free;
        for (; place > 1 && precedes(row, rowAt(place / 2)); place /= 2) {
            put(rowAt(place / 2), place);
        }
        for (int child = 2 * place, size = (int) heap.get(0); child <= size; child = 2 * place) {
            child += child < size && precedes(rowAt(child + 1), rowAt(child)) ? 1 : 0;
            if (!precedes(rowAt(child), row)) {
                break;
            }
            put(rowAt(child), place);
            place = child;
        }
        put(row, place);
    }

    private boolean precedes(int row, int other) {
        if (expiryMs(row) != expiryMs(other)) {
            return expiryMs(row) < expiryMs(other);
        }
        long accounts = (rows.get(row, OWNER) >> Integer.SIZE) - (rows.get(other, OWNER) >> Integer.SIZE);
        return accounts != 0 ? accounts < 0 : rows.get(row, REQUEST) < rows.get(other, REQUEST);
    }

    private int rowAt(int place) {
        return (int) heap.get(place);
    }

    private void put(int row, int place) {
        heap.set(place, row);
        rows.set(row, PLACE_IN_HEAP, place);
    }
}
