package io.kestrel.oms.tables;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.runs.Run;
import io.kestrel.oms.runs.Worklist;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;
import java.util.List;

/**
 * The reduces and amends of open orders that matching has yet to answer. An order itself has the terms of its last
 * result, and each amend on its way is a further version that could fill. A reduce only lowers the total.
 *
 * <p>Results come in the order of their requests, and a request misses only after its order has closed. So an amend is
 * forgotten when its order is amended, oldest first, or closes. Orders are addresses from {@link OpenOrders#view}.
 */
public final class Amends {
    /** Bounds the work of each request and result for one order. */
    public static final int MAX_FOR_ORDER = 256;

    /** A maker that amends faster than it is answered has several on their way. */
    public static final int FETCHED_VERSIONS = 4;

    // What is kept for a changed order, at the row of its totals.
    private static final int TOTAL_AFTER_ALL = 0;
    private static final int DEAREST = 1;
    private static final int CHANGE_WORDS = 2;

    // An amend. An order's are linked from the highest price down.
    private static final int CHEAPER = 0;
    private static final int PRICE = 1;
    private static final int TOTAL = 2;
    private static final int REQUEST = 3;
    private static final int WORDS = 4;

    private final Accounts accounts;
    private final OpenOrders orders;
    private final LongArray changes;
    private final Pool pool;
    private final int[] fetching = new int[2 * Run.MESSAGES];

    Amends(Memory memory, Accounts accounts, OpenOrders orders) {
        this.accounts = accounts;
        this.orders = orders;
        changes = memory.array(0);
        pool = new Pool(memory, WORDS);
    }

    /** The total that an order, if it stays open, will have once matching has taken all that has been sent for it. */
    long totalAfterAll(long orderAddress) {
        return OpenOrders.has(orderAddress, OpenOrders.CHANGED)
                ? changes.get(indexOf(orderAddress) + TOTAL_AFTER_ALL)
                : orders.filled(orderAddress) + OpenOrders.open(orderAddress);
    }

    /** Likewise its price. */
    long priceAfterAll(long orderAddress) {
        int newest = Pool.NONE;
        for (int amend = dearest(orderAddress); amend != Pool.NONE; amend = cheaper(amend)) {
            newest = request(amend) > request(newest) ? amend : newest;
        }
        return newest == Pool.NONE ? OpenOrders.price(orderAddress) : price(newest);
    }

    void setTotalAfterAll(int order, long total) {
        track(order);
        changes.set(indexOf(orders.view(order)) + TOTAL_AFTER_ALL, total);
    }

    private void track(int order) {
        long orderAddress = orders.view(order);
        if (!OpenOrders.has(orderAddress, OpenOrders.CHANGED)) {
            long total = totalAfterAll(orderAddress);
            changes.grow((orders.openTotals(order) + 1) * CHANGE_WORDS);
            changes.set(indexOf(orderAddress) + TOTAL_AFTER_ALL, total);
            changes.set(indexOf(orderAddress) + DEAREST, Pool.NONE);
            orders.setFlag(order, OpenOrders.CHANGED);
        }
    }

    /** Adds a version of an order, and returns it. */
    int add(int order, Incoming request) {
        track(order);
        long orderAddress = orders.view(order);
        int dearer = Pool.NONE;
        int cheaper = dearest(orderAddress);
        for (; price(cheaper) > request.price; cheaper = cheaper(cheaper)) {
            dearer = cheaper;
        }
        int amend = pool.allocateUncleared();
        pool.set(amend, CHEAPER, cheaper);
        pool.set(amend, PRICE, request.price);
        pool.set(amend, TOTAL, request.quantity);
        pool.set(amend, REQUEST, request.number);
        link(orderAddress, dearer, amend);
        accounts.addExtra(request.slot, Accounts.PENDING_AMENDS, 1);
        return amend;
    }

    void remove(int slot, long orderAddress, int amend) {
        int dearer = Pool.NONE;
        for (int at = dearest(orderAddress); at != amend; at = cheaper(at)) {
            dearer = at;
        }
        link(orderAddress, dearer, cheaper(amend));
        pool.free(amend);
        accounts.addExtra(slot, Accounts.PENDING_AMENDS, -1);
    }

    /** Call it before lots that have filled or been cancelled are taken off an order. */
    void onTaken(int slot, long orderAddress, long lots) {
        while (dearest(orderAddress) != Pool.NONE && lots == OpenOrders.open(orderAddress)) {
            remove(slot, orderAddress, dearest(orderAddress));
        }
    }

    /** Call it after a reduction that leaves the order open. One that was sent under the first rules was not counted. */
    void onReduced(int order) {
        long orderAddress = orders.view(order);
        long total = orders.filled(orderAddress) + OpenOrders.open(orderAddress);
        if (dearest(orderAddress) == Pool.NONE && totalAfterAll(orderAddress) > total) {
            setTotalAfterAll(order, total);
        }
    }

    /**
     * An amend has left fewer lots than its total, because matching took a reduce that the second rules never counted for
     * a fill. It does the same to the amends on their way, and to no later one once the totals say so.
     */
    void onShortfall(int order, long lots) {
        long orderAddress = orders.view(order);
        for (int amend = dearest(orderAddress); amend != Pool.NONE; amend = cheaper(amend)) {
            pool.set(amend, TOTAL, Math.max(0, total(amend) - lots));
        }
        setTotalAfterAll(order, Math.max(0, totalAfterAll(orderAddress) - lots));
    }

    private void link(long orderAddress, int dearer, int amend) {
        if (dearer == Pool.NONE) {
            changes.set(indexOf(orderAddress) + DEAREST, amend);
        } else {
            pool.set(dearer, CHEAPER, amend);
        }
    }

    /** The amend that the order's next "amended" answers, or {@link Pool#NONE}, whose fields read as zero. */
    int oldest(long orderAddress) {
        int oldest = dearest(orderAddress);
        for (int amend = oldest; amend != Pool.NONE; amend = cheaper(amend)) {
            oldest = request(amend) < request(oldest) ? amend : oldest;
        }
        return oldest;
    }

    /** Lists the numbers of an order's amends that are on their way. */
    public void listRequests(long orderAddress, List<Long> requests) {
        for (int amend = dearest(orderAddress); amend != Pool.NONE; amend = cheaper(amend)) {
            requests.add(request(amend));
        }
    }

    int countFor(long orderAddress) {
        int count = 0;
        for (int amend = dearest(orderAddress); amend != Pool.NONE; amend = cheaper(amend)) {
            count++;
        }
        return count;
    }

    /** Lists the line of an order's changes, if it has one. */
    public void listChanges(long orderAddress, Prefetcher lines) {
        if (indexOf(orderAddress) < changes.length()) {
            lines.add(changes.lineOf(indexOf(orderAddress)));
        }
    }

    /** Fetches the first few amends of some orders, a step along every list at a time. */
    public void fetchVersions(long[] orderAddresses, int count, Prefetcher lines) {
        int left = count;
        for (int step = 0; step < FETCHED_VERSIONS && left > 0; step++) {
            int kept = 0;
            for (int at = 0; at < left; at++) {
                fetching[kept] = step == 0 ? dearest(orderAddresses[at]) : cheaper(fetching[at]);
                kept += Worklist.isNonZero(fetching[kept]);
            }
            left = kept;
            lines.addAll(pool, fetching, left);
            lines.fetch();
        }
    }

    int dearest(long orderAddress) {
        return OpenOrders.has(orderAddress, OpenOrders.CHANGED)
                ? (int) changes.get(indexOf(orderAddress) + DEAREST)
                : Pool.NONE;
    }

    public int cheaper(int amend) {
        return (int) pool.get(amend, CHEAPER);
    }

    public long price(int amend) {
        return pool.get(amend, PRICE);
    }

    public long total(int amend) {
        return pool.get(amend, TOTAL);
    }

    public long request(int amend) {
        return pool.get(amend, REQUEST);
    }

    public int count() {
        return pool.size();
    }

    private static int indexOf(long orderAddress) {
        return OpenOrders.totalsOf(orderAddress) * CHANGE_WORDS;
    }
}
