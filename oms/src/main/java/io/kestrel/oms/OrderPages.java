package io.kestrel.oms;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;
import static io.kestrel.state.Fields.putInt;
import static io.kestrel.state.Fields.putLong;

import io.kestrel.state.HashIndex;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/**
 * Finds an account's open orders by request number, and lists them in that order. Numbers are consecutive, so one cache
 * line, a page, serves ten of them, and most new orders touch no index. Pages that hold an order are found by hash and
 * linked from the account's oldest to its newest.
 */
final class OrderPages {
    private static final int NUMBERS = 10;

    /** A long: the page's request numbers, divided by {@link #NUMBERS}. */
    private static final int ORDINAL = 0;

    // Ints.
    private static final int SLOT = 2;
    private static final int COUNT = 3;
    private static final int OLDER = 4;
    private static final int NEWER = 5;
    private static final int ORDERS = 6;
    private static final int WORDS = 8;

    private final Accounts accounts;
    private final Pool pool;
    private final HashIndex index;

    OrderPages(Memory memory, Accounts accounts) {
        this.accounts = accounts;
        pool = new Pool(memory, WORDS);
        index = new HashIndex(memory);
    }

    /** Enters an order whose request is above all of the account's others, and returns its page. */
    int add(int slot, long request, int order) {
        int page = newest(slot);
        if (!covers(page, slot, request)) {
            page = append(slot, request);
        }
        long record = pool.edit(page);
        putInt(record, ORDERS + request % NUMBERS, order);
        putInt(record, COUNT, getInt(record, COUNT) + 1);
        return page;
    }

    private int append(int slot, long request) {
        int page = pool.allocate();
        long record = pool.edit(page);
        putLong(record, ORDINAL, request / NUMBERS);
        putInt(record, SLOT, slot);
        link(slot, newest(slot), page);
        link(slot, page, Pool.NONE);
        index.add(hash(slot, request), page);
        return page;
    }

    void remove(int page, long request) {
        long record = pool.edit(page);
        int count = getInt(record, COUNT) - 1;
        putInt(record, ORDERS + request % NUMBERS, Pool.NONE);
        putInt(record, COUNT, count);
        if (count == 0) {
            int slot = getInt(record, SLOT);
            link(slot, getInt(record, OLDER), getInt(record, NEWER));
            index.remove(hash(slot, request), page);
            pool.free(page);
        }
    }

    /** The order, or {@link Pool#NONE}. */
    int find(int slot, long request) {
        return order(findPage(slot, request), request);
    }

    /** The order that a page has in the place of this number, whether or not the page covers it. */
    int order(int page, long request) {
        return getInt(pool.view(page), ORDERS + (request & Long.MAX_VALUE) % NUMBERS);
    }

    /** The account's oldest order whose request is above {@code request}, or {@link Pool#NONE}. */
    int firstAfter(int slot, long request) {
        long after = Math.max(request, 0);
        return firstAfterIn(firstPageFrom(slot, after), after);
    }

    /** The same, starting from the first page that is not wholly below {@code request}. */
    int firstAfterIn(int firstPage, long request) {
        for (int page = firstPage; page != Pool.NONE; page = newer(page)) {
            long first = ordinal(page) * NUMBERS;
            for (long number = first; number < first + NUMBERS; number++) {
                if (number > request && order(page, number) != Pool.NONE) {
                    return order(page, number);
                }
            }
        }
        return Pool.NONE;
    }

    /**
     * An account may have millions of pages, or of numbers between two, so this tries the next numbers and both ends of
     * the list in step.
     */
    private int firstPageFrom(int slot, long request) {
        long wanted = request / NUMBERS;
        int fromOldest = accounts.getInt(slot, Accounts.OLDEST_PAGE);
        int fromNewest = newest(slot);
        if (fromNewest == Pool.NONE || ordinal(fromNewest) < wanted) {
            return Pool.NONE;
        }
        for (long number = request; ordinal(fromOldest) < wanted; number += NUMBERS) {
            int found = findPage(slot, number);
            if (found != Pool.NONE) {
                return found;
            }
            if (ordinal(older(fromNewest)) < wanted) {
                return fromNewest;
            }
            fromOldest = newer(fromOldest);
            fromNewest = older(fromNewest);
        }
        return fromOldest;
    }

    private int findPage(int slot, long request) {
        int hash = hash(slot, request);
        int likely = index.firstRecord(hash);
        if (likely == Pool.NONE || covers(likely, slot, request)) {
            return likely;
        }
        for (int at = index.first(hash); at != HashIndex.END; at = index.next(at, hash)) {
            if (covers(index.record(at), slot, request)) {
                return index.record(at);
            }
        }
        return Pool.NONE;
    }

    private boolean covers(int page, int slot, long request) {
        long record = pool.view(page);
        return getLong(record, ORDINAL) == ordinalOf(request) && getInt(record, SLOT) == slot;
    }

    private void link(int slot, int older, int newer) {
        if (older == Pool.NONE) {
            accounts.setInt(slot, Accounts.OLDEST_PAGE, newer);
        } else {
            putInt(pool.edit(older), NEWER, newer);
        }
        if (newer == Pool.NONE) {
            accounts.setInt(slot, Accounts.NEWEST_PAGE, older);
        } else {
            putInt(pool.edit(newer), OLDER, older);
        }
    }

    static int hash(int slot, long request) {
        return HashIndex.hash(slot, ordinalOf(request));
    }

    /** Negative for a negative number, so no page covers one. */
    static long ordinalOf(long request) {
        return request / NUMBERS + (request >> 63);
    }

    HashIndex index() {
        return index;
    }

    int newest(int slot) {
        return accounts.getInt(slot, Accounts.NEWEST_PAGE);
    }

    long ordinal(int page) {
        return pool.get(page, ORDINAL);
    }

    int count(int page) {
        return getInt(pool.view(page), COUNT);
    }

    int older(int page) {
        return getInt(pool.view(page), OLDER);
    }

    int newer(int page) {
        return getInt(pool.view(page), NEWER);
    }
}
