package io.kestrel.matching;

import io.kestrel.state.HashIndex;
import io.kestrel.state.IntArray;
import io.kestrel.state.Memory;

/**
 * Finds the orders that one account has on one instrument, oldest first. Few are ever asked for, so the work waits for
 * the question. A new order only joins the end of a pile, which it shares with other owners. When an owner is asked for,
 * its pile is sorted into a ring for each owner in it. No order is sorted twice.
 *
 * <p>Owners whose hashes are equal share a ring, so whoever walks one checks each order.
 */
final class Owners {
    private static final int PILES = 1 << 15;

    /** Odd, so that one account's orders on different books go to different piles. */
    private static final int BOOK_STRIDE = 509;

    private final Orders orders;

    /** Each pile's oldest and newest order. Those link to the complement of their index here, and not to an order. */
    private final IntArray pileEnds;

    /** An owner's hash to the oldest order of its ring. */
    private final HashIndex rings;

    Owners(Memory memory, Orders orders) {
        this.orders = orders;
        pileEnds = new IntArray(memory, 0);
        rings = new HashIndex(memory);
    }

    static int hash(int account, int book) {
        return HashIndex.hash(account, book);
    }

    int pile(int account, int book) {
        int pile = ((account + book * BOOK_STRIDE) & (PILES - 1)) * 2;
        if (pile >= pileEnds.length()) {
            pileEnds.grow(pile + 2);
        }
        return pile;
    }

    /** The newest order of a pile, or none. */
    int top(int pile) {
        int top = pileEnds.get(pile + 1);
        return top & ~(top >> 31);
    }

    void add(int pile, int order) {
        int top = top(pile);
        link(top == Orders.NONE ? ~pile : top, order);
        link(order, ~(pile + 1));
    }

    void remove(int order) {
        int newer = orders.newer(order);
        link(orders.older(order), newer);
        if (orders.isInRing(order)) {
            int hash = hash(orders.account(order), orders.book(order));
            if (newer == order) {
                rings.remove(hash, order);
            } else {
                rings.replace(hash, order, newer);
            }
        }
    }

    /** The start of a ring that holds all the owner's orders, or none. */
    int oldest(int account, int book) {
        int pile = pile(account, book);
        for (int next = pileEnds.get(pile); next > 0; ) {
            int order = next;
            next = orders.newer(order);
            addToRing(order);
        }
        link(~pile, ~(pile + 1));
        return rings.firstRecord(hash(account, book));
    }

    private void addToRing(int order) {
        orders.setInRing(order);
        int hash = hash(orders.account(order), orders.book(order));
        int oldest = rings.firstRecord(hash);
        if (oldest == Orders.NONE) {
            rings.add(hash, order);
            link(order, order);
        } else {
            link(orders.older(oldest), order);
            link(order, oldest);
        }
    }

    private void link(int older, int newer) {
        if (older < 0) {
            pileEnds.set(~older, newer);
        } else {
            orders.setNewer(older, newer);
        }
        if (newer < 0) {
            pileEnds.set(~newer, older);
        } else {
            orders.setOlder(newer, older);
        }
    }
}
