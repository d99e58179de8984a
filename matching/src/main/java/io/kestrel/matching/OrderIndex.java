package io.kestrel.matching;

import io.kestrel.state.IntArray;
import io.kestrel.state.Memory;

/**
 * Finds an order by its account and request number. It is a hash table chained through the orders, newest first, so
 * adding one is two stores and a recent one is found at once. It grows a few buckets at a time (linear hashing).
 */
final class OrderIndex {
    private static final int GROWTH_STEP = 32;

    private final Orders orders;
    private final IntArray heads;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private int touched;

    OrderIndex(Memory memory, Orders orders) {
        this.orders = orders;
        heads = new IntArray(memory, GROWTH_STEP);
    }

    /** Valid until {@link #grow}. */
    int bucket(long shortName) {
        int count = heads.length();
        int half = Integer.highestOneBit(count);
        int hash = (int) ((shortName * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
        int bucket = hash & (2 * half - 1);
        return bucket - (half & (~(bucket - count) >> 31));
    }

    int first(int bucket) {
        return heads.get(bucket);
    }

    /** The open order with this number, or none. */
    int find(int bucket, int account, long request) {
        int order = heads.get(bucket);
        while (order != Orders.NONE && !orders.isOpenAs(order, account, request)) {
            order = orders.nextInBucket(order);
        }
        return order;
    }

    void add(int bucket, int order) {
        orders.setNextInBucket(order, heads.get(bucket));
        heads.set(bucket, order);
    }

    void remove(int bucket, int order) {
        int previous = heads.get(bucket);
        if (previous == order) {
            heads.set(bucket, orders.nextInBucket(order));
            return;
        }
        for (int next; (next = orders.nextInBucket(previous)) != order; previous = next) {
            if (next == Orders.NONE) {
                throw new IllegalStateException("order " + order + " is not in its bucket, " + bucket);
            }
        }
        orders.setNextInBucket(previous, orders.nextInBucket(order));
    }

    /** Keeps five buckets for every four orders. */
    void grow() {
        while (heads.length() < orders.size() + orders.size() / 4) {
            int count = heads.length();
            int from = count - Integer.highestOneBit(count);
            heads.grow(count + GROWTH_STEP);
            touchChains(from);
            for (int bucket = from; bucket < from + GROWTH_STEP; bucket++) {
                split(bucket);
            }
        }
    }

    private void touchChains(int from) {
        int sum = 0;
        for (int bucket = from; bucket < from + GROWTH_STEP; bucket++) {
            sum += orders.account(heads.get(bucket));
        }
        for (int bucket = from; bucket < from + GROWTH_STEP; bucket++) {
            sum += orders.account(orders.nextInBucket(heads.get(bucket)));
        }
        touched = sum;
    }

    private void split(int bucket) {
        int next = heads.get(bucket);
        heads.set(bucket, Orders.NONE);
        while (next != Orders.NONE) {
            int order = next;
            next = orders.nextInBucket(order);
            add(bucket(orders.shortName(order)), order);
        }
    }
}
