package io.kestrel.matching;

/**
 * Orders that have left their queues but are still indexed. Releasing many at once lets their cache misses overlap. None
 * is left between entries of the log.
 */
final class ClosedOrders {
    private static final int CAPACITY = 128;

    private final Orders orders;
    private final OrderIndex index;
    private final Owners owners;
    private final int[] closed = new int[CAPACITY];
    private final int[] buckets = new int[CAPACITY];
    private int count;

    ClosedOrders(Orders orders, OrderIndex index, Owners owners) {
        this.orders = orders;
        this.index = index;
        this.owners = owners;
    }

    void add(int order, int bucket) {
        closed[count] = order;
        buckets[count] = bucket;
        if (++count == CAPACITY) {
            release();
        }
    }

    void release() {
        for (int at = 0; at < count; at++) {
            int order = closed[at];
            index.remove(buckets[at], order);
            owners.remove(order);
            orders.free(order);
        }
        count = 0;
    }
}
