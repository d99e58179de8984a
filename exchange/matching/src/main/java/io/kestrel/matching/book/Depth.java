package io.kestrel.matching.book;

import static io.kestrel.state.Fields.getLong;

import io.kestrel.state.Memory;
import io.kestrel.state.Slab;

/**
 * How many lots stand ahead of a position on a side. A node's total is worked out when it is asked for and kept until
 * the node changes, so trading pays almost nothing for it. A summed node has only summed children. Totals are only
 * ever added, and stop at {@link Long#MAX_VALUE}, which no order can exceed.
 *
 * <p>Once the {@link Effort} is spent, answers mean nothing. What was worked out is kept, so asking again makes progress.
 */
public final class Depth {
    private final Orders orders;
    private final Leaves leaves;
    private final Branches branches;
    private final Effort effort;

    private final Totals leafTotals;
    private final Totals branchTotals;

    /** Zero is unknown, since no node is empty. They are outside the digest, because a leader works some out for its queries. */
    private static final class Totals extends Slab {
        private static final int GROWTH_BYTES = 64 << 10;

        Totals(Memory memory) {
            super(memory, Long.BYTES);
        }

        long get(int node) {
            return (long) node * Long.BYTES < lengthBytes() ? getLong(base(), node) : 0;
        }

        /** Grows by a step if it lacks the node, because touching megabytes at once could stall the loop. */
        boolean reach(int node) {
            long needed = (node + 1L) * Long.BYTES;
            growBytes(Math.min(needed, lengthBytes() + GROWTH_BYTES));
            return lengthBytes() >= needed;
        }

        void set(int node, long total) {
            putCached(edit(base() + (long) node * Long.BYTES, Long.BYTES), 0, total);
        }
    }

    Depth(Memory memory, Orders orders, Leaves leaves, Branches branches, Effort effort) {
        this.effort = effort;
        this.orders = orders;
        this.leaves = leaves;
        this.branches = branches;
        leafTotals = new Totals(memory);
        branchTotals = new Totals(memory);
    }

    /** Call with any change to a leaf or to the quantity of an order in it. */
    void forget(int leaf) {
        if (leaves.isSummed(leaf)) {
            leaves.setSummed(leaf, false);
            dropTotal(leaf);
        }
    }

    /** For a leaf that is no longer marked as summed. */
    void dropTotal(int leaf) {
        leafTotals.set(leaf, 0);
        forgetBranch(leaves.parent(leaf));
    }

    /** Call it before a branch gains or loses children that stay in the tree. */
    void forgetBranch(int from) {
        for (int branch = from; branchTotals.get(branch) != 0; branch = branches.parent(branch)) {
            branchTotals.set(branch, 0);
        }
    }

    /** Whether at least {@code lots} stand before this rank of this leaf. */
    public boolean hasAhead(int leaf, int rank, long lots) {
        long found = sumOrders(leaf, rank);
        int node = -leaf;
        for (int parent = leaves.parent(leaf);
                found < lots && parent != Branches.NONE;
                parent = branches.parent(node)) {
            found = plus(found, sumChildren(parent, branches.indexOf(parent, node), lots - found));
            node = parent;
        }
        return found >= lots;
    }

    /** A node's total; or, as soon as it is known to be at least {@code enough}, any such number. */
    long total(int node, long enough) {
        Totals totals = node < 0 ? leafTotals : branchTotals;
        long sum = totals.get(Math.abs(node));
        if (sum != 0) {
            return sum;
        }
        if (!effort.isSpent() && !totals.reach(Math.abs(node))) {
            effort.pauseForCache();
        }
        if (effort.isSpent()) {
            return enough;
        }
        if (node < 0) {
            effort.spendOnCache(Leaves.SLOTS);
            sum = sumOrders(-node, leaves.count(-node));
            leaves.setSummed(-node, true);
            totals.set(-node, sum);
        } else {
            sum = sumChildren(node, branches.count(node), enough);
            totals.set(node, sum < enough ? sum : 0);
        }
        return sum;
    }

    private long sumChildren(int branch, int count, long enough) {
        long sum = 0;
        for (int index = 0; index < count && sum < enough; index++) {
            sum = plus(sum, total(branches.child(branch, index), enough - sum));
        }
        return sum;
    }

    private long sumOrders(int leaf, int count) {
        long sum = 0;
        for (int rank = 0; rank < count; rank++) {
            sum = plus(sum, orders.quantity(leaves.order(leaf, rank)));
        }
        return sum;
    }

    private static long plus(long lots, long more) {
        return lots + more < 0 ? Long.MAX_VALUE : lots + more;
    }
}
