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

        // For a request with a target: its name, its bucket in the index, and probably the order itself.
        long targetName;
        int targetBucket;
        int target;

        // For a request that enters an order: where it would be indexed, and a search down a tree.
        int bucket;
        int pile;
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
    private final Owners owners;
    private int size;
    private int searches;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    Batch(Queues queues, OrderIndex index, Owners owners) {
        books = queues.books;
        orders = queues.orders;
        leaves = queues.leaves;
        branches = queues.branches;
        this.index = index;
        this.owners = owners;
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
        if (request.hasTarget()) {
            item.targetName = Orders.shortName(request.account, request.target);
            item.targetBucket = index.bucket(item.targetName);
            amending.add(size);
        }
        if (request.entersOrder()) {
            item.bucket = index.bucket(Orders.shortName(request.account, request.number));
            item.pile = owners.pile(request.account, item.book);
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
        while (searches > 0) {
            descendOneLevel();
            touchBranches();
        }
        findTargets();
        touchTargets();
        passOverStrangers();
        touchTargetLeaves();
        touchRestingLeaves();
        touchPiles();
        touchFrontLeaves();
        touchMakers();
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

    private void findTargets() {
        for (int at = 0; at < amending.size; at++) {
            Item item = items[amending.items[at]];
            item.target = index.first(item.targetBucket);
        }
    }

    private void touchTargets() {
        long sum = 0;
        for (int at = 0; at < amending.size; at++) {
            Item item = items[amending.items[at]];
            sum += orders.account(item.target);
        }
        touched = sum;
    }

    private void passOverStrangers() {
        long sum = 0;
        for (int at = 0; at < amending.size; at++) {
            Item item = items[amending.items[at]];
            item.target = orders.selfOrNextInBucket(item.target, item.targetName);
            sum += orders.account(item.target);
        }
        touched = sum;
    }

    private void touchTargetLeaves() {
        long sum = 0;
        for (int at = 0; at < amending.size; at++) {
            Item item = items[amending.items[at]];
            sum += leaves.touch(Leaves.leafAt(orders.place(item.target)));
        }
        touched = sum;
    }

    private void touchRestingLeaves() {
        long sum = 0;
        for (int at = 0; at < resting.size; at++) {
            Item item = items[resting.items[at]];
            sum += leaves.touch(-item.node) + index.first(item.bucket);
        }
        touched = sum;
    }

    private void touchPiles() {
        long sum = 0;
        for (int at = 0; at < resting.size; at++) {
            Item item = items[resting.items[at]];
            sum += orders.account(owners.top(item.pile));
        }
        touched = sum;
    }

    private void touchFrontLeaves() {
        long sum = 0;
        for (int at = 0; at < taking.size; at++) {
            Item item = items[taking.items[at]];
            sum += leaves.touch(-item.node);
        }
        touched = sum;
    }

    private void touchMakers() {
        long sum = 0;
        for (int at = 0; at < taking.size; at++) {
            int leaf = -items[taking.items[at]].node;
            for (int rank = 0; rank < MAKERS_TOUCHED; rank++) {
                sum += orders.account(leaves.order(leaf, rank));
            }
        }
        touched = sum;
    }

    /** One or zero, to be added without a jump. */
    private static int isBranch(int node) {
        return -node >>> 31;
    }
}
