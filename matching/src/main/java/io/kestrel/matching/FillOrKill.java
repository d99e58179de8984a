package io.kestrel.matching;

import io.kestrel.protocol.Request;

/** Decides whether an order can fill in full before it meets its own account, by walking the book. */
final class FillOrKill {
    private FillOrKill() {}

    static boolean canFill(Queues queues, int side, long limit, Request request) {
        long missing = request.quantity;
        for (int leaf = queues.firstLeaf(side); leaf != Queues.NO_LEAF; leaf = queues.nextLeaf(leaf)) {
            for (int rank = 0; rank < queues.leaves.count(leaf); rank++) {
                int maker = queues.levels.first(queues.leaves.order(leaf, rank));
                for (; maker != Orders.NONE; maker = queues.orders.behind(maker)) {
                    if (queues.leaves.key(leaf, rank) > limit || queues.orders.account(maker) == request.account) {
                        return false;
                    }
                    missing -= queues.orders.quantity(maker);
                    if (missing <= 0) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
