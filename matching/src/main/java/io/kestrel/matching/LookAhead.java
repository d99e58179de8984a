package io.kestrel.matching;

/**
 * Finds what a batch will need and brings it into the cache. Each step is taken for all the requests in one tight loop,
 * so their cache misses overlap instead of following one another. Memory that will only be written is left alone, since
 * a store that misses holds nothing up.
 */
final class LookAhead {
    private static final int MAKERS_TOUCHED = 3;

    private final Item[] items;
    private final Books books;
    private final Orders orders;
    private final Leaves leaves;
    private final Branches branches;
    private final OrderIndex index;
    private final Owners owners;

    // Selections of the items, so that a loop over one has no need to ask what each item is.
    private final int[] amending = new int[Batch.CAPACITY];
    private final int[] entering = new int[Batch.CAPACITY];
    private final int[] searching = new int[Batch.CAPACITY];
    private int amends;
    private int entries;
    private int searches;

    /** By place in {@link #amending}: the order that is probably meant, and the name that it should have. */
    private final int[] targets = new int[Batch.CAPACITY];

    private final long[] names = new long[Batch.CAPACITY];

    /** The first leaves of the sides that will probably trade. */
    private final int[] fronts = new int[Batch.CAPACITY];

    private int takers;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that only fill the cache.
    private long touched;

    LookAhead(Batch batch, Queues queues, OrderIndex index, Owners owners) {
        items = batch.items;
        books = queues.books;
        orders = queues.orders;
        leaves = queues.leaves;
        branches = queues.branches;
        this.index = index;
        this.owners = owners;
    }

    /** Earlier requests can make an item's leaf stale, so it is only a hint. Its other findings are exact. */
    void run(int size) {
        select(size);
        aim();
        route();
        touchTargets();
        touchFronts();
        while (searches > 0) {
            descend();
            touchBranches();
        }
        passOverStrangers();
        touchLeaves();
        touchMakers();
        touchTargetLeaves();
    }

    private void select(int size) {
        int amend = 0;
        int enter = 0;
        for (int at = 0; at < size; at++) {
            Item item = items[at];
            item.side |= Books.side(books.book(item.instrument), false);
            amending[amend] = at;
            amend += Item.hasTarget(item.action);
            entering[enter] = at;
            enter += Item.entersOrder(item.action);
        }
        amends = amend;
        entries = enter;
    }

    private void aim() {
        OrderIndex heads = index;
        int buckets = heads.buckets();
        for (int at = 0, count = amends; at < count; at++) {
            Item item = items[amending[at]];
            long name = Orders.shortName(item.account, item.target);
            int bucket = OrderIndex.bucket(name, buckets);
            item.targetBucket = bucket;
            names[at] = name;
            targets[at] = heads.first(bucket);
        }
    }

    private void route() {
        int buckets = index.buckets();
        int piles = owners.piles();
        int search = 0;
        int take = 0;
        for (int at = 0, count = entries; at < count; at++) {
            int entry = entering[at];
            Item item = items[entry];
            int side = item.side;
            long price = item.price;
            item.bucket = OrderIndex.bucket(Orders.shortName(item.account, item.number), buckets);
            item.pile = Owners.pile(item.account, Books.bookOf(side), piles);
            item.key = Books.key(side, price);
            int makers = Books.opposite(side);
            fronts[take] = books.front(makers);
            take += (int) (~(Books.key(makers, price) - books.bestBound(makers)) >>> 63);
            int root = books.root(side) & -Item.mayRest(item.tif);
            item.node = root;
            searching[search] = entry;
            search += isBranch(root);
        }
        searches = search;
        takers = take;
    }

    private void touchTargets() {
        Orders records = orders;
        int[] found = targets;
        int sum = 0;
        for (int at = 0, count = amends; at < count; at++) {
            sum += records.account(found[at]);
        }
        touched = sum;
    }

    private void touchFronts() {
        int sum = 0;
        for (int at = 0, count = takers; at < count; at++) {
            sum += leaves.touchKeys(fronts[at]) + leaves.side(fronts[at]);
        }
        touched = sum;
    }

    private void descend() {
        Branches tree = branches;
        int left = 0;
        for (int at = 0, count = searches; at < count; at++) {
            int search = searching[at];
            Item item = items[search];
            int node = tree.childFor(item.node, item.key);
            item.node = node;
            searching[left] = search;
            left += isBranch(node);
        }
        searches = left;
    }

    private void touchBranches() {
        Branches tree = branches;
        int sum = 0;
        for (int at = 0, count = searches; at < count; at++) {
            sum += tree.touch(items[searching[at]].node);
        }
        touched = sum;
    }

    private void passOverStrangers() {
        Orders records = orders;
        int sum = 0;
        for (int at = 0, count = amends; at < count; at++) {
            int order = records.selfOrNextInBucket(targets[at], names[at]);
            targets[at] = order;
            sum += records.account(order);
        }
        touched = sum;
    }

    private void touchLeaves() {
        int sum = 0;
        for (int at = 0, count = entries; at < count; at++) {
            Item item = items[entering[at]];
            sum += leaves.touchKeys(-item.node) + index.first(item.bucket) + owners.newest(item.pile);
        }
        touched = sum;
    }

    private void touchMakers() {
        int sum = 0;
        for (int at = 0, count = takers; at < count; at++) {
            for (int rank = 0; rank < MAKERS_TOUCHED; rank++) {
                sum += orders.account(leaves.order(fronts[at], rank));
            }
        }
        touched = sum;
    }

    private void touchTargetLeaves() {
        Orders records = orders;
        Leaves tree = leaves;
        int[] found = targets;
        int sum = 0;
        for (int at = 0, count = amends; at < count; at++) {
            sum += tree.touchKeys(Leaves.leafAt(records.place(found[at])));
        }
        touched = sum;
    }

    /** One or zero, to be added without a jump. */
    private static int isBranch(int node) {
        return -node >>> 31;
    }
}
