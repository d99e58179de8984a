package io.kestrel.oms.tables;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;

import io.kestrel.oms.runs.Worklist;
import io.kestrel.state.HashIndex;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;

/**
 * Finds an account's open orders by request number, and lists them in that order. Numbers are consecutive, so one cache
 * line, a page, serves ten of them, and most new orders touch no index. Pages are found by hash and linked from the
 * account's oldest to its newest. An empty page is dropped unless it is the newest, which the next order will want.
 */
public final class OrderPages {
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

    private final PageGaps gaps;

    /** Its one word says whether the gaps are filed, which they are from the second rules on. */
    private final LongArray filesGaps;

    OrderPages(Memory memory, Accounts accounts) {
        this.accounts = accounts;
        pool = new Pool(memory, WORDS, OpenOrders.REMEMBERED_RECORDS);
        index = new HashIndex(memory);
        gaps = new PageGaps(memory.since(OmsState.LAYOUT_OF_RULES_2));
        filesGaps = memory.since(OmsState.LAYOUT_OF_RULES_2).array(1);
    }

    void startRules2() {
        filesGaps.set(0, 1);
        for (int page = 1; page < pool.limit(); page++) {
            int slot = getInt(pool.peek(page), SLOT);
            if (slot != Pool.NONE) {
                gaps.add(slot, gapKey(page, newer(page)), page);
            }
        }
    }

    private long gapKey(int older, int newer) {
        long key = PageGaps.key(ordinal(older), ordinal(newer));
        return key == 0 || older == Pool.NONE || filesGaps.get(0) == 0 ? 0 : key;
    }

    /** Enters an order whose request is above all of the account's others, and returns its page. */
    int add(int slot, int newest, long request, int order) {
        int page = covers(newest, slot, request) ? newest : append(slot, newest, request);
        long pageAddress = pool.edit(page);
        pool.putInt(pageAddress, ORDERS + placeOf(request), order);
        pool.putInt(pageAddress, COUNT, getInt(pageAddress, COUNT) + 1);
        return page;
    }

    private int append(int slot, int newest, long request) {
        int page = pool.allocate();
        long pageAddress = pool.edit(page);
        pool.putLong(pageAddress, ORDINAL, ordinalOf(request));
        pool.putInt(pageAddress, SLOT, slot);
        link(slot, newest, page);
        accounts.setInt(slot, Accounts.NEWEST_PAGE, page);
        index.add(hash(slot, request), page);
        gaps.add(slot, gapKey(newest, page), newest);
        if (newest != Pool.NONE && count(newest) == 0) {
            drop(newest);
        }
        return page;
    }

    void remove(int page, int place) {
        long pageAddress = pool.edit(page);
        int count = getInt(pageAddress, COUNT) - 1;
        pool.putInt(pageAddress, ORDERS + place, Pool.NONE);
        pool.putInt(pageAddress, COUNT, count);
        // One branch for "empty and not the newest", because neither half can be predicted.
        if (((count - 1) & -getInt(pageAddress, NEWER)) < 0) {
            drop(page);
        }
    }

    private void drop(int page) {
        long pageAddress = pool.edit(page);
        int slot = getInt(pageAddress, SLOT);
        joinGaps(slot, getInt(pageAddress, OLDER), page, getInt(pageAddress, NEWER));
        link(slot, getInt(pageAddress, OLDER), getInt(pageAddress, NEWER));
        index.remove(HashIndex.hash(slot, getLong(pageAddress, ORDINAL)), page);
        pool.putInt(pageAddress, SLOT, Pool.NONE);
        pool.free(page);
    }

    private void joinGaps(int slot, int older, int dropped, int newer) {
        gaps.remove(slot, gapKey(dropped, newer));
        long before = gapKey(older, dropped);
        long joined = gapKey(older, newer);
        if (joined != before) {
            gaps.remove(slot, before);
            gaps.add(slot, joined, older);
        }
    }

    /** The order, or {@link Pool#NONE}. Any page will do as {@code likelyPage}, but the right one saves the search. */
    int find(int slot, long request, int likelyPage) {
        return order(covers(likelyPage, slot, request) ? likelyPage : findPage(slot, request), request);
    }

    /** Whether a number is past all of an account's pages. It reads no index, where a search would miss the cache. */
    public boolean isPastAll(long accountAddress, long request) {
        return request >= firstPastAll(accountAddress);
    }

    /** The lowest such number. */
    public long firstPastAll(long accountAddress) {
        return (ordinal(getInt(accountAddress, Accounts.NEWEST_PAGE)) + 1) * NUMBERS;
    }

    /** The order that a page has in the place of this number, whether or not the page covers it. */
    public int order(int page, long request) {
        return getInt(pool.view(page), ORDERS + placeOf(request));
    }

    /** The account's oldest order whose request is above {@code request}, or {@link Pool#NONE}. */
    int firstAfter(int slot, long request) {
        long after = Math.max(request, 0);
        return firstAfterIn(firstPageFrom(slot, after), after);
    }

    /** The same, starting from the first page that is not wholly below {@code request}. */
    int firstAfterIn(int firstPage, long request) {
        for (int page = firstPage; page != Pool.NONE; page = newer(page)) {
            for (int place = 0; place < NUMBERS; place++) {
                long number = request(page, place);
                if (number > request && order(page, number) != Pool.NONE) {
                    return order(page, number);
                }
            }
        }
        return Pool.NONE;
    }

    /**
     * An account may have millions of pages, or of numbers between two, so this tries the next numbers and both ends of
     * the list in step. That ends within a short gap's length, unless the gap is one that is filed.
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
            if (found == Pool.NONE && number == request) {
                found = newer(gaps.pageBefore(slot, wanted, this));
            }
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
        for (int at = index.first(hash); at != HashIndex.END; at = index.next(at, hash)) {
            if (covers(index.record(at), slot, request)) {
                return index.record(at);
            }
        }
        return Pool.NONE;
    }

    private boolean covers(int page, int slot, long request) {
        return misfit(page, slot, request) == 0;
    }

    /** Zero if the page covers the request. */
    public long misfit(int page, int slot, long request) {
        long pageAddress = pool.peek(page);
        return (getLong(pageAddress, ORDINAL) ^ ordinalOf(request)) | (getInt(pageAddress, SLOT) ^ slot);
    }

    private void link(int slot, int older, int newer) {
        if (older == Pool.NONE) {
            accounts.setInt(slot, Accounts.OLDEST_PAGE, newer);
        } else {
            pool.putInt(pool.edit(older), NEWER, newer);
        }
        pool.putInt(pool.edit(newer), OLDER, older);
    }

    public static int hash(int slot, long request) {
        return HashIndex.hash(slot, ordinalOf(request));
    }

    /** Negative for a negative number, so no page covers one. */
    private static long ordinalOf(long request) {
        return request / NUMBERS + (request >> 63);
    }

    /** Where in its page a number lies, from 0 to 9. */
    static int placeOf(long request) {
        return (int) ((request & Long.MAX_VALUE) % NUMBERS);
    }

    int slotOf(int page) {
        return getInt(pool.view(page), SLOT);
    }

    long request(int page, int place) {
        return ordinal(page) * NUMBERS + place;
    }

    public HashIndex index() {
        return index;
    }

    int newest(int slot) {
        return accounts.getInt(slot, Accounts.NEWEST_PAGE);
    }

    public void list(Worklist pages, Prefetcher lines) {
        lines.addAll(pool, pages.keys, pages.size);
    }

    /** See {@link Pool#listNext}. */
    void listNext(int count, Prefetcher lines) {
        pool.listNext(count, lines);
    }

    public long lineOf(int page) {
        return pool.view(page);
    }

    public long ordinal(int page) {
        return pool.get(page, ORDINAL);
    }

    public int count(int page) {
        return getInt(pool.view(page), COUNT);
    }

    public int older(int page) {
        return getInt(pool.view(page), OLDER);
    }

    public int newer(int page) {
        return getInt(pool.view(page), NEWER);
    }
}
