package io.kestrel.matching.rules;

import io.kestrel.matching.book.Books;
import io.kestrel.matching.book.Item;
import io.kestrel.matching.book.Leaves;
import io.kestrel.matching.book.Orders;
import io.kestrel.matching.book.Owners;
import io.kestrel.matching.book.Queues;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/**
 * Decides whether an order can fill in full before it meets its own account. Walking the book would do, but an order
 * that just misses changes nothing, so it could be sent again and again to make the whole walk each time.
 */
final class FillOrKill {
    /** Most orders are decided within this many leaves, without any totals. */
    private static final int SHORT_WALK_LEAVES = 2;

    private static final int REMEMBERED_BLOCKERS = 64;

    /** A search that lasts longer goes to {@link io.kestrel.matching.book.OwnQueues}. */
    private static final int SEARCH_TURNS = 16;

    enum Verdict {
        FILL,
        KILL,
        /** The effort is spent. Ask again before anything changes. */
        PAUSED
    }

    private final Queues queues;
    private final Orders orders;
    private final Leaves leaves;
    private final Owners owners;
    private final RulesVersion ruleBook;

    /** By owner's hash, the own order that last stood in the way. Only a hint: it is checked before use. */
    private final LongArray blockers;

    private int side;
    private int account;
    private long limit;
    private long quantity;
    private int leaf;
    private long lotsMissing;

    /** The next of the account's orders to check, while a search is paused. */
    private int own;

    private int turnsLeft;

    FillOrKill(Memory memory, Queues queues, Owners owners, RulesVersion ruleBook) {
        this.ruleBook = ruleBook;
        this.queues = queues;
        this.owners = owners;
        orders = queues.orders;
        leaves = queues.leaves;
        blockers = memory.array(REMEMBERED_BLOCKERS);
    }

    /** {@code limit} is the worst key that the request accepts on the makers' {@code side}. */
    Verdict judge(int side, long limit, Item taker) {
        int book = Books.bookOf(side);
        int hint = Math.floorMod(Owners.hash(taker.account, book), REMEMBERED_BLOCKERS);
        if (own == Orders.NONE) {
            walkFront(side, limit, taker);
            if (leaf == Queues.NO_LEAF) {
                return lotsMissing <= 0 ? Verdict.FILL : Verdict.KILL;
            }
            int last = queues.leafFor(side, limit);
            boolean killed = !queues.depth.hasAhead(last, leaves.rankFor(last, limit), quantity)
                    || blocks((int) blockers.get(hint));
            if (queues.effort.isSpent() || (!killed && !owners.sort(account, book))) {
                return Verdict.PAUSED;
            }
            if (killed) {
                return Verdict.KILL;
            }
            own = owners.newestInRing(owners.oldest(account, book));
            // Which blocker is remembered is part of the digest, so the first rules search to the end.
            turnsLeft = ruleBook.isFirst() ? Integer.MAX_VALUE : SEARCH_TURNS;
        }
        int blocker = findBlocker(owners.oldest(account, book));
        if (blocker == Orders.NONE && own != Orders.NONE) {
            return Verdict.PAUSED;
        }
        own = Orders.NONE;
        blockers.set(hint, blocker);
        return blocker == Orders.NONE ? Verdict.FILL : Verdict.KILL;
    }

    private void walkFront(int side, long limit, Item taker) {
        this.side = side;
        this.limit = limit;
        account = taker.account;
        quantity = taker.quantity;
        lotsMissing = quantity;
        leaf = queues.books.front(side);
        for (int walked = 0; walked < SHORT_WALK_LEAVES && leaf != Queues.NO_LEAF; walked++) {
            walkLeaf();
        }
    }

    /** Searches the account's orders and the book by turns, so the shorter of the two sets the cost. */
    private int findBlocker(int oldest) {
        while (own != Orders.NONE) {
            if (turnsLeft == 0) {
                return lookUpBlocker(oldest);
            }
            boolean blocked = blocks(own);
            if (queues.effort.isSpent()) {
                break;
            }
            queues.effort.spend(Leaves.SLOTS);
            turnsLeft--;
            int met = blocked ? own : own == oldest ? Orders.NONE : walkLeaf();
            if (met != Orders.NONE) {
                return met;
            }
            own = own == oldest || leaf == Queues.NO_LEAF ? Orders.NONE : orders.older(own);
        }
        return Orders.NONE;
    }

    private int lookUpBlocker(int oldest) {
        if (!owners.ownQueues.addRing(oldest)) {
            return Orders.NONE;
        }
        int first = owners.ownQueues.first(account, side);
        boolean blocked = blocks(first);
        if (queues.effort.isSpent()) {
            return Orders.NONE;
        }
        own = Orders.NONE;
        return blocked ? first : Orders.NONE;
    }

    private boolean blocks(int order) {
        if (!orders.isOpen(order) || orders.account(order) != account || orders.side(order) != side) {
            return false;
        }
        int place = orders.place(order);
        int at = Leaves.leafAt(place);
        int rank = leaves.rankAt(place);
        return leaves.key(at, rank) <= limit && !queues.depth.hasAhead(at, rank, quantity);
    }

    /** Counts one leaf's lots and moves on, to no leaf if the answer is known. Returns any own order that it met. */
    private int walkLeaf() {
        int current = leaf;
        leaf = Queues.NO_LEAF;
        for (int rank = 0; rank < leaves.count(current); rank++) {
            int maker = leaves.order(current, rank);
            if (leaves.key(current, rank) > limit) {
                return Orders.NONE;
            }
            if (orders.account(maker) == account) {
                return maker;
            }
            lotsMissing -= orders.quantity(maker);
            if (lotsMissing <= 0) {
                return Orders.NONE;
            }
        }
        leaf = queues.nextLeaf(current);
        return Orders.NONE;
    }
}
