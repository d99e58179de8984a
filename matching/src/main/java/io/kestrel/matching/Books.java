package io.kestrel.matching;

import io.kestrel.state.Memory;
import io.kestrel.state.Table;

/**
 * Each instrument's book, made when it is first named. A book has two sides, each known by one number. On a side,
 * prices become keys: negative numbers that are lower for a better price, so buys and sells share all their code.
 */
final class Books {
    /** Above every key. */
    static final long NO_KEY = 0;

    private static final int ROOT = 0;
    private static final int BEST_BOUND = 2;

    private final Table books;

    Books(Memory memory) {
        books = new Table(memory, 4);
    }

    int book(int instrument) {
        return books.findOrInsert(instrument, 0);
    }

    static int side(int book, boolean buy) {
        return book << 1 | (buy ? 1 : 0);
    }

    static int opposite(int side) {
        return side ^ 1;
    }

    static int bookOf(int side) {
        return side >>> 1;
    }

    /** Minus the price for a buy, and the price with the sign bit set for a sell. */
    static long key(int side, long price) {
        long buy = -(side & 1);
        return ((price ^ buy) - buy) | Long.MIN_VALUE;
    }

    static long price(int side, long key) {
        return (side & 1) == 1 ? -key : key & Long.MAX_VALUE;
    }

    int root(int side) {
        return (int) books.get(bookOf(side), ROOT + (side & 1));
    }

    void setRoot(int side, int node) {
        books.set(bookOf(side), ROOT + (side & 1), node);
    }

    /** No order on the side has a lower key. Cancels leave it behind, and the next taker to reach it corrects it. */
    long bestBound(int side) {
        return books.get(bookOf(side), BEST_BOUND + (side & 1));
    }

    void setBestBound(int side, long key) {
        books.set(bookOf(side), BEST_BOUND + (side & 1), key);
    }
}
