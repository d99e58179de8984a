package io.kestrel.matching.book;

import io.kestrel.state.HashIndex;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds an account's first order on a side, however many it has there. Only the rings of accounts that ask are indexed,
 * and no order twice. The answers are exact, so the index is no part of the replicated state and a restart may lose it.
 *
 * <p>It is one treap, ordered by owner, price and age.
 */
public final class OwnQueues {
    private static final int OWNER = 0;
    private static final int KEY = 1;
    private static final int AGE = 2;
    private static final int LEFT = 3;
    private static final int RIGHT = 4;

    /** Indexing an order costs about as much as visiting this many. */
    private static final int EFFORT = 16;

    private final Memory memory;
    private final Table nodes;
    private final Queues queues;
    private final Orders orders;
    private final long salt = ThreadLocalRandom.current().nextLong();
    private int root;

    private long age;

    // Where a pass has paused: on its way back to the orders of the last pass, or forward again.
    private int next;
    private boolean rising;

    OwnQueues(Memory cache, Queues queues) {
        this.memory = cache;
        this.nodes = new Table(cache, 5);
        this.queues = queues;
        orders = queues.orders;
    }

    /** Indexes the ring that starts with this order. After false, for a pause, call it again before anything changes. */
    public boolean addRing(int oldest) {
        int newest = orders.older(oldest);
        if (next == Orders.NONE) {
            next = newest;
        }
        while (!isIndexed(newest)) {
            if (queues.effort.isSpent()) {
                return false;
            }
            queues.effort.spendOnCache(rising ? EFFORT : 1);
            if (rising) {
                add(next);
                next = orders.newer(next);
            } else if (next == oldest || isIndexed(orders.older(next))) {
                rising = true;
            } else {
                next = orders.older(next);
            }
        }
        next = Orders.NONE;
        rising = false;
        return true;
    }

    private boolean isIndexed(int order) {
        return nodes.find(order, 0) != Pool.NONE;
    }

    private void add(int order) {
        int node = nodes.insert(order, 0);
        nodes.set(node, OWNER, owner(orders.account(order), orders.side(order)));
        nodes.set(node, KEY, queues.keyOf(order));
        nodes.set(node, AGE, age++);
        root = insert(root, node);
    }

    /** The first of the account's indexed orders on the side, or none. */
    public int first(int account, int side) {
        long owner = owner(account, side);
        int found = Orders.NONE;
        for (int node = root; node != Pool.NONE; ) {
            long other = nodes.get(node, OWNER);
            found = other == owner ? (int) nodes.key1(node) : found;
            node = child(node, other < owner ? RIGHT : LEFT);
        }
        return found;
    }

    /** Call it for each order that leaves a ring. */
    void remove(int order) {
        int node = root == Pool.NONE ? Pool.NONE : nodes.find(order, 0);
        if (node != Pool.NONE) {
            root = remove(root, node);
            nodes.remove(node);
        }
    }

    public long bytes() {
        return memory.bytes();
    }

    // These return the subtree's new root.

    private int insert(int tree, int node) {
        if (tree == Pool.NONE) {
            return node;
        }
        int way = wayTo(node, tree);
        int below = insert(child(tree, way), node);
        if (priority(below) <= priority(tree)) {
            return link(tree, way, below);
        }
        int back = LEFT + RIGHT - way;
        return link(below, back, link(tree, way, child(below, back)));
    }

    private int remove(int tree, int node) {
        if (tree == node) {
            return join(child(node, LEFT), child(node, RIGHT));
        }
        int way = wayTo(node, tree);
        return link(tree, way, remove(child(tree, way), node));
    }

    private int join(int left, int right) {
        if (left == Pool.NONE || right == Pool.NONE) {
            return left == Pool.NONE ? right : left;
        }
        return priority(left) > priority(right)
                ? link(left, RIGHT, join(child(left, RIGHT), right))
                : link(right, LEFT, join(left, child(right, LEFT)));
    }

    private int link(int parent, int way, int child) {
        nodes.set(parent, way, child);
        return parent;
    }

    private int wayTo(int node, int from) {
        int field = OWNER;
        while (field < AGE && nodes.get(node, field) == nodes.get(from, field)) {
            field++;
        }
        return nodes.get(node, field) < nodes.get(from, field) ? LEFT : RIGHT;
    }

    private int child(int node, int way) {
        return (int) nodes.get(node, way);
    }

    /** Salted differently in each process, so that no trader can choose prices that make the tree a list. */
    private int priority(int node) {
        return HashIndex.hash(salt, node);
    }

    private static long owner(int account, int side) {
        return (long) account << Integer.SIZE | side;
    }
}
