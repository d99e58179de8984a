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
    static final int CAPACITY = 64;

    private static final int MAKERS_TOUCHED = 3;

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

        /** Where the order would rest. */
        int leaf;
    }

    private final Item[] items = new Item[CAPACITY];
    private final Queues queues;
    private final OrderIndex index;
    private int size;

    // The searches down the trees: for which item (or -1 for a side's front), for which key, and how far they have got.
    private final int[] searchItems = new int[CAPACITY];
    private final long[] searchKeys = new long[CAPACITY];
    private final int[] searchNodes = new int[CAPACITY];
    private final int[] unfinished = new int[CAPACITY];
    private int searches;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    Batch(Queues queues, OrderIndex index) {
        this.queues = queues;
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
        searches = 0;
    }

    /** Adds nothing if the message is malformed. */
    void add(long sequence, Reader message) {
        Item item = items[size];
        Request request = item.request.read(message);
        item.sequence = sequence;
        item.book = queues.books.book(request.instrument);
        item.ownerHash = OrderIndex.ownerHash(request.account, request.instrument);
        item.requestHash =
                OrderIndex.requestHash(request.account, request.hasTarget() ? request.target : request.number);
        item.leaf = Queues.NO_LEAF;
        if (request.entersOrder()) {
            int side = Books.side(item.book, request.buy);
            int makers = Books.opposite(side);
            boolean mayTake = queues.books.bestBound(makers) <= Books.key(makers, request.price);
            searchItems[searches] = mayTake ? -1 : size;
            searchKeys[searches] = mayTake ? Queues.FRONT : Books.key(side, request.price);
            searchNodes[searches++] = queues.books.root(mayTake ? makers : side);
        }
        size++;
    }

    void lookAhead() {
        touched = touchIndex() + descend() + findOrders() + touchLeaves() + touchNeighbours();
    }

    private long touchIndex() {
        long sum = 0;
        for (int at = 0; at < size; at++) {
            sum += index.touch(items[at].ownerHash, items[at].requestHash);
        }
        return sum;
    }

    private long descend() {
        Branches branches = queues.branches;
        long sum = 0;
        int count = 0;
        for (int search = 0; search < searches; search++) {
            unfinished[count] = search;
            count += -searchNodes[search] >>> 31;
        }
        while (count > 0) {
            for (int at = 0; at < count; at++) {
                sum += branches.touch(searchNodes[unfinished[at]]);
            }
            int left = 0;
            for (int at = 0; at < count; at++) {
                int search = unfinished[at];
                searchNodes[search] = branches.childFor(searchNodes[search], searchKeys[search]);
                unfinished[left] = search;
                left += -searchNodes[search] >>> 31;
            }
            count = left;
        }
        return sum;
    }

    private long findOrders() {
        for (int at = 0; at < size; at++) {
            Item item = items[at];
            item.order = item.request.hasTarget()
                    ? index.guess(item.ownerHash, item.requestHash)
                    : index.oldest(item.ownerHash);
        }
        long sum = 0;
        for (int at = 0; at < size; at++) {
            sum += queues.orders.touch(items[at].order);
        }
        return sum;
    }

    private long touchLeaves() {
        long sum = 0;
        for (int search = 0; search < searches; search++) {
            sum += queues.leaves.touch(-searchNodes[search]);
        }
        return sum;
    }

    private long touchNeighbours() {
        Orders orders = queues.orders;
        long sum = 0;
        for (int at = 0; at < size; at++) {
            Item item = items[at];
            int isTarget = item.request.hasTarget() ? -1 : 0;
            sum += queues.leaves.touch(Leaves.leafAt(orders.place(item.order)) & isTarget);
            sum += orders.newer(orders.older(item.order));
        }
        for (int search = 0; search < searches; search++) {
            int leaf = -searchNodes[search];
            if (searchItems[search] >= 0) {
                items[searchItems[search]].leaf = leaf;
            } else {
                for (int rank = 0; rank < MAKERS_TOUCHED; rank++) {
                    sum += orders.touch(queues.leaves.order(leaf, rank));
                }
            }
        }
        return sum;
    }
}
