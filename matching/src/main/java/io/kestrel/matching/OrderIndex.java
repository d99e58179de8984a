package io.kestrel.matching;

import io.kestrel.state.Memory;

/**
 * Finds an order by its account and request number. It is a hash table chained through the orders, newest first, so
 * adding one is two stores and a recent one is found at once. It grows a few buckets at a time (linear hashing).
 */
final class OrderIndex extends Heads {
    private static final int GROWTH_STEP = 64;

    private final Orders orders;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private int touched;

    OrderIndex(Memory memory, Orders orders) {
        super(memory, GROWTH_STEP);
        this.orders = orders;
    }

    /** Changes only in {@link #grow}. */
    int buckets() {
        return length();
    }

    static int bucket(long shortName, int buckets) {
        int half = Integer.highestOneBit(buckets);
        int hash = (int) ((shortName * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
        int bucket = hash & (2 * half - 1);
        return bucket - (half & ((buckets - 1 - bucket) >> 31));
    }

    /** The open order with this number, or none. */
    int find(int bucket, int account, long request) {
        int order = first(bucket);
        while (order != Orders.NONE && !orders.isOpenAs(order, account, request)) {
            order = orders.nextInBucket(order);
        }
        return order;
    }

    void add(int bucket, int order, long record) {
        Orders.setNextInBucketAt(record, first(bucket));
        setFirst(bucket, order);
    }

    void remove(int bucket, int order) {
        int previous = first(bucket);
        if (previous == order) {
            setFirst(bucket, orders.nextInBucket(order));
            return;
        }
        for (int next; (next = orders.nextInBucket(previous)) != order; previous = next) {
            if (next == Orders.NONE) {
                throw new IllegalStateException("order " + order + " is not in its bucket, " + bucket);
            }
        }
        Orders.setNextInBucketAt(orders.edit(previous), orders.nextInBucket(order));
    }

    /** Keeps five buckets for every four orders. */
    void grow() {
        while (buckets() < orders.size() + orders.size() / 4) {
            int count = buckets();
            int from = count - Integer.highestOneBit(count);
            lengthen(count + GROWTH_STEP);
            touchChains(from);
            for (int bucket = from; bucket < from + GROWTH_STEP; bucket++) {
                split(bucket);
            }
        }
    }

    private void touchChains(int from) {
        int sum = 0;
        for (int bucket = from; bucket < from + GROWTH_STEP; bucket++) {
            sum += orders.account(first(bucket));
        }
        for (int bucket = from; bucket < from + GROWTH_STEP; bucket++) {
            sum += orders.account(orders.nextInBucket(first(bucket)));
        }
        touched = sum;
    }

    private void split(int bucket) {
        int next = first(bucket);
        setFirst(bucket, Orders.NONE);
        while (next != Orders.NONE) {
            int order = next;
            next = orders.nextInBucket(order);
            add(bucket(orders.shortName(order), buckets()), order, orders.edit(order));
        }
    }
}
