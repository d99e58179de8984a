package io.kestrel.oms.tables;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;

import io.kestrel.oms.prefetch.RequestRun;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.runs.Run;
import io.kestrel.protocol.OmsReply.StopState;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SelfTrade;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;
import io.kestrel.state.Table;

/**
 * Every order that holds frozen funds, from its request until its last result. Each is half a cache line: its page knows
 * its account and number, and the few that have traded and are still open keep their totals apart.
 *
 * <p>The static methods read an order at an address from {@link #view}, which is valid until the next {@link #add}.
 */
public final class OpenOrders {
    /** More than the results of 10 ms free. */
    static final int REMEMBERED_RECORDS = 1 << 14;

    // Ints. Freeing a record overwrites the first two, and leaves no page.
    /** From the lowest bit: the side, the place in the page, the instrument, and flags. */
    private static final int BITS = 0;

    private static final int PAGE = 1;
    private static final int HOLDING = 2;
    private static final int TOTALS = 3;

    private static final int PLACE_SHIFT = 1;
    private static final int PLACE_MASK = 15;
    private static final int INSTRUMENT_SHIFT = 5;
    private static final int INSTRUMENT_MASK = (1 << 20) - 1;

    // Flags.
    /** The order has been reduced or amended, so {@link Amends} knows its total. */
    public static final int CHANGED = 1 << 30;
    /** A cancel has been let past a limit for the order's sake. */
    public static final int CANCELLING = 1 << 29;
    /** The order was counted in {@link ComingHoldings}. */
    static final int MAKES_HOLDING = 1 << 28;

    // Only under the fifth rules.
    static final int POST_ONLY = 1 << 25;

    /** The next two bits are its {@link SelfTrade}. */
    static final int SELF_TRADE_SHIFT = 26;

    /** A market buy. It has no price, and in that place is the cash that it has left, in ticks times lots. */
    static final int PAYS_CASH = 1 << 31;

    /** In {@link #HOLDING}, since no flag is free: it is a stop that has not been triggered. */
    private static final int WAITS = 1 << 31;

    /** Likewise: it has a row in {@link #stopPrices}. No capacity allows so many holdings. */
    private static final int HAS_STOP_PRICE = 1 << 30;

    // Longs.
    private static final int PRICE = 2;
    private static final int OPEN = 3;
    private static final int WORDS = 4;

    // An order's totals.
    private static final int FILLED = 0;
    private static final int IMPROVEMENT = 1;

    private final Pool pool;
    private final Pool totals;

    /** By order, from a stop's entry until it closes. */
    private final Table stopPrices;

    private final Accounts accounts;
    private final OrderPages pages;
    private final Prefetcher nextRecords = new Prefetcher(2 * Run.MESSAGES);

    OpenOrders(Memory memory, Accounts accounts, OrderPages pages) {
        pool = new Pool(memory, WORDS, REMEMBERED_RECORDS);
        totals = new Pool(memory, 2);
        stopPrices = new Table(memory.since(OmsState.LAYOUT_OF_RULES_7), 1);
        this.accounts = accounts;
        this.pages = pages;
    }

    /** Fetches the records that a run's new orders, and the pages that they start, will probably get. */
    public void expect(RequestRun run) {
        pool.listNext(run.likelyOrders, nextRecords);
        pages.listNext(run.likelyPages, nextRecords);
        nextRecords.fetch();
    }

    /** Adds the order that a request enters, whose funds are frozen in {@code holding}. */
    int add(int slot, long accountAddress, Incoming request, int holding) {
        int order = pool.allocateUncleared();
        int page = pages.add(slot, getInt(accountAddress, Accounts.NEWEST_PAGE), request.number, order);
        long orderAddress = pool.edit(order);
        int place = OrderPages.placeOf(request.number);
        pool.putInt(orderAddress, BITS, request.instrument << INSTRUMENT_SHIFT | place << PLACE_SHIFT | request.buys());
        pool.putInt(orderAddress, PAGE, page);
        pool.putInt(orderAddress, HOLDING, holding);
        pool.putInt(orderAddress, TOTALS, Pool.NONE);
        pool.putLong(orderAddress, PRICE, request.price);
        pool.putLong(orderAddress, OPEN, request.quantity);
        accounts.countOrders(accountAddress, 1);
        return order;
    }

    /** The order, or {@link Pool#NONE}, whose fields read as zero. See {@link OrderPages#find}. */
    public int find(int slot, long request, int likelyPage) {
        return pages.find(slot, request, likelyPage);
    }

    /** The account's oldest order whose request is above {@code request}, or {@link Pool#NONE}. */
    public int firstAfter(int slot, long request) {
        return pages.firstAfter(slot, request);
    }

    /** The same account's next order, or {@link Pool#NONE}. */
    public int next(int order) {
        return pages.firstAfterIn(getInt(view(order), PAGE), request(view(order)));
    }

    /** Takes lots off an order, and forgets it if none are left. */
    void take(long accountAddress, int order, long lots) {
        long orderAddress = pool.edit(order);
        long open = open(orderAddress) - lots;
        pool.putLong(orderAddress, OPEN, open);
        if (open == 0) {
            pages.remove(getInt(orderAddress, PAGE), place(orderAddress));
            accounts.countOrders(accountAddress, -1);
            if (getInt(orderAddress, TOTALS) != Pool.NONE) {
                totals.free(getInt(orderAddress, TOTALS));
            }
            if (hasStopPrice(orderAddress)) {
                stopPrices.remove(stopPrices.find(order, 0));
            }
            pool.free(order);
        }
    }

    /** Counts a fill. A sell's proceeds are bounded fill by fill but not in sum, so the improvement saturates. */
    void countFill(int order, long lots, long improvement) {
        long orderAddress = pool.edit(order);
        long filled = filled(orderAddress) + lots;
        long before = improvement(orderAddress);
        long sum = before + improvement;
        if (getInt(orderAddress, TOTALS) == Pool.NONE) {
            pool.putInt(orderAddress, TOTALS, totals.allocateUncleared());
        }
        long sums = totals.edit(getInt(orderAddress, TOTALS));
        totals.putLong(sums, FILLED, filled);
        totals.putLong(sums, IMPROVEMENT, sum < before && improvement > 0 ? Long.MAX_VALUE : sum);
    }

    /** Gives an order that has {@link #openTotals} its amended terms. Its average price stays as it was. */
    void amend(int order, long price, long open) {
        long orderAddress = pool.edit(order);
        if (filled(orderAddress) != 0 && improvement(orderAddress) != Long.MAX_VALUE) {
            long better = buys(orderAddress) ? price - price(orderAddress) : price(orderAddress) - price;
            totals.putLong(
                    totals.edit(totalsOf(orderAddress)),
                    IMPROVEMENT,
                    plus(improvement(orderAddress), better, filled(orderAddress)));
        }
        pool.putLong(orderAddress, PRICE, price);
        pool.putLong(orderAddress, OPEN, open);
    }

    private static long plus(long improvement, long ticks, long lots) {
        long product = ticks * lots;
        long sum = improvement + product;
        boolean overflows =
                Math.multiplyHigh(ticks, lots) != product >> 63 || ((improvement ^ sum) & (product ^ sum)) < 0;
        return overflows ? Long.MAX_VALUE : sum;
    }

    /** The row of an order's totals, which it is given if it has none. It keeps the row until it closes. */
    int openTotals(int order) {
        if (totalsOf(view(order)) == Pool.NONE) {
            pool.putInt(pool.edit(order), TOTALS, totals.allocateUncleared());
            long sums = totals.edit(totalsOf(view(order)));
            totals.putLong(sums, FILLED, 0);
            totals.putLong(sums, IMPROVEMENT, 0);
        }
        return totalsOf(view(order));
    }

    static int totalsOf(long orderAddress) {
        return getInt(orderAddress, TOTALS);
    }

    public static boolean has(long orderAddress, int flag) {
        return (getInt(orderAddress, BITS) & flag) != 0;
    }

    public void setFlag(int order, int flag) {
        long orderAddress = pool.edit(order);
        pool.putInt(orderAddress, BITS, getInt(orderAddress, BITS) | flag);
    }

    /** The open order that a request names on its instrument, or {@link Pool#NONE}. */
    public int targetOf(Incoming request) {
        int order = find(request.slot, request.target, request.likelyPage);
        return instrument(view(order)) == request.instrument ? order : Pool.NONE;
    }

    public long view(int order) {
        return pool.view(order);
    }

    public boolean isInUse(int order) {
        return getInt(pool.peek(order), PAGE) != Pool.NONE;
    }

    public static int instrument(long orderAddress) {
        return getInt(orderAddress, BITS) >>> INSTRUMENT_SHIFT & INSTRUMENT_MASK;
    }

    public static boolean buys(long orderAddress) {
        return (getInt(orderAddress, BITS) & 1) != 0;
    }

    private static int place(long orderAddress) {
        return getInt(orderAddress, BITS) >>> PLACE_SHIFT & PLACE_MASK;
    }

    /** Zero for a market order. */
    public static long price(long orderAddress) {
        return has(orderAddress, PAYS_CASH) ? 0 : getLong(orderAddress, PRICE);
    }

    /** Zero except for an order that {@link #PAYS_CASH}. */
    public static long cash(long orderAddress) {
        return has(orderAddress, PAYS_CASH) ? getLong(orderAddress, PRICE) : 0;
    }

    void setCash(int order, long cash) {
        pool.putLong(pool.edit(order), PRICE, cash);
    }

    static int selfTrade(long orderAddress) {
        return getInt(orderAddress, BITS) >>> SELF_TRADE_SHIFT & Request.SELF_TRADE;
    }

    public static long open(long orderAddress) {
        return getLong(orderAddress, OPEN);
    }

    public static int holding(long orderAddress) {
        return getInt(orderAddress, HOLDING) & ~(WAITS | HAS_STOP_PRICE);
    }

    static boolean waits(long orderAddress) {
        return (getInt(orderAddress, HOLDING) & WAITS) != 0;
    }

    void setWaiting(int order, boolean waits) {
        long orderAddress = pool.edit(order);
        pool.putInt(orderAddress, HOLDING, (getInt(orderAddress, HOLDING) & ~WAITS) | (waits ? WAITS : 0));
    }

    void setStopPrice(int order, long stopPrice) {
        stopPrices.set(stopPrices.insert(order, 0), 0, stopPrice);
        long orderAddress = pool.edit(order);
        pool.putInt(orderAddress, HOLDING, getInt(orderAddress, HOLDING) | HAS_STOP_PRICE);
    }

    private static boolean hasStopPrice(long orderAddress) {
        return (getInt(orderAddress, HOLDING) & HAS_STOP_PRICE) != 0;
    }

    /** Zero if it has none, or was entered before the seventh rules. */
    public long stopPrice(int order) {
        return hasStopPrice(view(order)) ? stopPrices.get(stopPrices.find(order, 0), 0) : 0;
    }

    /** A stop's fills may be settled before the notice of its trigger. */
    public StopState stopState(long orderAddress) {
        if (!waits(orderAddress)) {
            return hasStopPrice(orderAddress) ? StopState.TRIGGERED : StopState.NONE;
        }
        return filled(orderAddress) == 0 ? StopState.WAITING : StopState.TRIGGERED;
    }

    public int slot(long orderAddress) {
        return pages.slotOf(getInt(orderAddress, PAGE));
    }

    public long request(long orderAddress) {
        return pages.request(getInt(orderAddress, PAGE), place(orderAddress));
    }

    public long lineOfTotals(long orderAddress) {
        return totals.view(getInt(orderAddress, TOTALS));
    }

    public long filled(long orderAddress) {
        return totals.get(getInt(orderAddress, TOTALS), FILLED);
    }

    public long improvement(long orderAddress) {
        return totals.get(getInt(orderAddress, TOTALS), IMPROVEMENT);
    }

    public int count() {
        return pool.size();
    }

    /** One more than the highest record ever used. */
    public int limit() {
        return pool.limit();
    }
}
