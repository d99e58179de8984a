package io.kestrel.matching;

/**
 * Orders that have left the books but are still indexed, because nothing has looked up their buckets. Releasing many at
 * once lets those cache misses overlap. None is left between batches.
 */
final class ClosedOrders {
    private static final int CAPACITY = 128;

    private final Orders orders;
    private final OrderIndex index;
    private final int[] closed = new int[CAPACITY];
    private final int[] buckets = new int[CAPACITY];
    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private int touched;

    ClosedOrders(Orders orders, OrderIndex index) {
        this.orders = orders;
        this.index = index;
    }

    void add(int order) {
        closed[count] = order;
        if (++count == CAPACITY) {
            release();
        }
    }

    void release() {
        int sum = 0;
        int size = index.buckets();
        for (int at = 0; at < count; at++) {
            buckets[at] = OrderIndex.bucket(orders.shortName(closed[at]), size);
            sum += orders.account(index.first(buckets[at]));
        }
        touched = sum;
        for (int at = 0; at < count; at++) {
            index.remove(buckets[at], closed[at]);
            orders.free(closed[at]);
        }
        count = 0;
    }
}
