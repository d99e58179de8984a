package io.kestrel.matching;

import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import java.util.Arrays;

/**
 * The next requests of a block, with what they will need already found and in the cache. Each step of the lookups is
 * taken for all of them in one tight loop, so their cache misses overlap instead of following one another. Earlier
 * requests can make a finding stale, so the matcher treats each as a hint.
 */
final class Batch {
    static final int CAPACITY = 128;

    private static final int MAKERS_TOUCHED = 4;

    /** A request and its findings. */
    static final class Item {
        final Request request = new Request();
        long sequence;
        int book;
        int ownerHash;

        /** Of the target if there is one, and otherwise of the request itself. */
        int requestHash;

        /** The likely target, or for a new order the start of its owner's ring. */
        int order;

        /** The key that is sought in a tree, and the node that the search has reached. */
        long key;

        int node;

        /** Where the order would rest, if that was sought. */
        int leaf() {
            return key == Queues.FRONT ? Queues.NO_LEAF : -node;
        }
    }

    /** Some of the items, so that a loop over them has no need to ask what each one is. */
    private static final class Selection {
        final int[] items = new int[CAPACITY];
        int size;

        void add(int item) {
            items[size++] = item;
        }
    }

    private final Item[] items = new Item[CAPACITY];
    private final Selection amending = new Selection();
    private final Selection resting = new Selection();
    private final Selection taking = new Selection();
    private final int[] searching = new int[CAPACITY];
    private final Books books;
    private final Orders orders;
    private final Leaves leaves;
    private final Branches branches;
    private final OrderIndex index;
    private int size;
    private int searches;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    Batch(Queues queues, OrderIndex index) {
        books = queues.books;
        orders = queues.orders;
        leaves = queues.leaves;
        branches = queues.branches;
        this.index = index;
        Arrays.setAll(items, at -> new Item());
    }

    int size() {
        return size;
    }

    Item item(int at) {
        return items[at];
    }

    void clear() {
        size = 0;
        amending.size = 0;
        resting.size = 0;
        taking.size = 0;
    }

    /** Adds nothing if the message is malformed. */
    void add(long sequence, Reader message) {
        Item item = items[size];
        Request request = item.request.read(message);
        item.sequence = sequence;
        item.book = books.book(request.instrument);
        item.ownerHash = OrderIndex.ownerHash(request.account, request.instrument);
        if (request.hasTarget()) {
            item.requestHash = OrderIndex.requestHash(request.account, request.target);
            amending.add(size);
        } else {
            item.requestHash = OrderIndex.requestHash(request.account, request.number);
        }
        if (request.entersOrder()) {
            beginSearch(item, request);
        }
        size++;
    }

    private void beginSearch(Item item, Request request) {
        int side = Books.side(item.book, request.buy);
        int makers = Books.opposite(side);
        if (books.bestBound(makers) <= Books.key(makers, request.price)) {
            item.key = Queues.FRONT;
            item.node = books.root(makers);
            taking.add(size);
        } else {
            item.key = Books.key(side, request.price);
            item.node = books.root(side);
            resting.add(size);
        }
        searching[searches] = size;
        searches += isBranch(item.node);
    }

    void lookAhead() {
        touchIndex();
        while (searches > 0) {
            touchBranches();
            descendOneLevel();
        }
        findRings();
        findTargets();
        touchOrders();
        touchRestingPlaces();
        touchTargetLeaves();
        touchMakers();
    }

    private void touchIndex() {
        long sum = 0;
        for (int at = 0; at < size; at++) {
            Item item = items[at];
            sum += index.touch(item.ownerHash, item.requestHash);
        }
        touched = sum;
    }

    private void touchBranches() {
        long sum = 0;
        for (int at = 0; at < searches; at++) {
            sum += branches.touch(items[searching[at]].node);
        }
        touched = sum;
    }

    private void descendOneLevel() {
        int left = 0;
        for (int at = 0; at < searches; at++) {
            int search = searching[at];
            Item item = items[search];
            int node = branches.childFor(item.node, item.key);
            item.node = node;
            searching[left] = search;
            left += isBranch(node);
        }
        searches = left;
    }

    private void findRings() {
        for (int at = 0; at < resting.size; at++) {
            Item item = items[resting.items[at]];
            item.order = index.oldest(item.ownerHash);
        }
    }

    private void findTargets() {
        for (int at = 0; at < amending.size; at++) {
            Item item = items[amending.items[at]];
            item.order = index.guess(item.ownerHash, item.requestHash);
        }
    }

    private void touchOrders() {
        long sum = 0;
        for (int at = 0; at < size; at++) {
            sum += orders.touch(items[at].order);
        }
        for (int at = 0; at < taking.size; at++) {
            sum += leaves.touch(-items[taking.items[at]].node);
        }
        touched = sum;
    }

    private void touchRestingPlaces() {
        long sum = 0;
        for (int at = 0; at < resting.size; at++) {
            Item item = items[resting.items[at]];
            sum += leaves.touch(-item.node) + orders.newer(orders.older(item.order));
        }
        touched = sum;
    }

    private void touchTargetLeaves() {
        long sum = 0;
        for (int at = 0; at < amending.size; at++) {
            sum += leaves.touch(Leaves.leafAt(orders.place(items[amending.items[at]].order)));
        }
        touched = sum;
    }

    private void touchMakers() {
        long sum = 0;
        for (int at = 0; at < taking.size; at++) {
            int leaf = -items[taking.items[at]].node;
            for (int rank = 0; rank < MAKERS_TOUCHED; rank++) {
                sum += orders.touch(leaves.order(leaf, rank));
            }
        }
        touched = sum;
    }

    /** One or zero, to be added without a jump. */
    private static int isBranch(int node) {
        return -node >>> 31;
    }
}
