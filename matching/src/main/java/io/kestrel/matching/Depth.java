package io.kestrel.matching;

import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/**
 * How many lots stand ahead of a position on a side. A node's total is worked out when it is asked for and kept until
 * the node changes, so trading pays almost nothing for it. A summed node has only summed children. Totals are only
 * ever added, and stop at {@link Long#MAX_VALUE}, which no order can exceed.
 */
final class Depth {
    private final Orders orders;
    private final Leaves leaves;
    private final Branches branches;
    private final LongArray leafTotals;
    private final LongArray branchTotals;

    Depth(Memory memory, Orders orders, Leaves leaves, Branches branches) {
        this.orders = orders;
        this.leaves = leaves;
        this.branches = branches;
        leafTotals = memory.array(0);
        branchTotals = memory.array(0);
    }

    /** Call before any change to a leaf or to the quantity of an order in it. */
    void forget(int leaf) {
        if (leaves.isSummed(leaf)) {
            leaves.setSummed(leaf, false);
            for (int branch = leaves.parent(leaf); branches.isSummed(branch); branch = branches.parent(branch)) {
                branches.setSummed(branch, false);
            }
        }
    }

    /** Whether at least {@code lots} stand before this rank of this leaf. */
    boolean hasAhead(int leaf, int rank, long lots) {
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
    private long total(int node, long enough) {
        if (node < 0) {
            if (!leaves.isSummed(-node)) {
                keep(leafTotals, -node, sumOrders(-node, leaves.count(-node)));
                leaves.setSummed(-node, true);
            }
            return leafTotals.get(-node);
        }
        if (branches.isSummed(node)) {
            return branchTotals.get(node);
        }
        long sum = sumChildren(node, branches.count(node), enough);
        if (sum < enough) {
            keep(branchTotals, node, sum);
            branches.setSummed(node, true);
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

    private static void keep(LongArray totals, int node, long total) {
        totals.grow(node + 1);
        totals.set(node, total);
    }

    private static long plus(long lots, long more) {
        return lots + more < 0 ? Long.MAX_VALUE : lots + more;
    }
}
