package io.kestrel.matching;

/** For requests that close many orders: reads the next ones together, so that their cache misses overlap. */
final class ReadAhead {
    /** How many orders to close between calls. */
    static final int STRIDE = 64;

    private final Queues queues;
    private final Orders orders;
    private final Leaves leaves;
    private final int[] found = new int[STRIDE + Leaves.SLOTS];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private int touched;

    ReadAhead(Queues queues) {
        this.queues = queues;
        orders = queues.orders;
        leaves = queues.leaves;
    }

    void front(int side) {
        int count = 0;
        for (int leaf = queues.books.front(side);
                leaf != Queues.NO_LEAF && count < STRIDE;
                leaf = queues.nextLeaf(leaf)) {
            for (int rank = 0; rank < leaves.count(leaf); rank++) {
                found[count++] = leaves.order(leaf, rank);
            }
        }
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += orders.account(found[at]);
        }
        touched = sum;
    }

    void ring(int from, int newest) {
        int count = 0;
        for (int order = from; order != newest && count < STRIDE; order = orders.newer(order)) {
            found[count++] = Leaves.leafAt(orders.place(order));
        }
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += leaves.touchKeys(found[at]);
        }
        touched = sum;
    }
}
