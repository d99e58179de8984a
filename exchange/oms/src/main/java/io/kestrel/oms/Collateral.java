package io.kestrel.oms;

import io.kestrel.state.Pool;

/** What orders must have frozen, in their instruments' own assets and units. */
final class Collateral {
    private final Venue venue;
    private final OpenOrders orders;
    private final Amends amends;

    Collateral(OmsState state) {
        venue = state.venue;
        orders = state.orders;
        amends = state.amends;
    }

    /** A buyer pays in the quote, and a seller in the base. The instrument need not be listed. */
    int assetPaid(int instrument, boolean buys) {
        return buys ? venue.quote(instrument) : venue.base(instrument);
    }

    int assetReceived(int instrument, boolean buys) {
        return assetPaid(instrument, !buys);
    }

    /** What an order pays for lots at a price, and so must freeze. Negative if that does not fit in 64 bits. */
    long amountPaid(int instrument, boolean buys, long price, long lots) {
        return buys
                ? times(times(price, lots), venue.quoteUnits(instrument))
                : times(lots, venue.baseUnits(instrument));
    }

    long amountReceived(int instrument, boolean buys, long price, long lots) {
        return amountPaid(instrument, !buys, price, lots);
    }

    /** What the open order at this address must have frozen, or a negative number if that does not fit in 64 bits. */
    long heldBy(long orderAddress) {
        return held(orderAddress, orders.filled(orderAddress), OpenOrders.open(orderAddress));
    }

    /** What the order no longer needs once lots have left it, of which {@code filled} have traded. */
    long freedBy(long orderAddress, long lots, long filled) {
        if (amends.dearest(orderAddress) == Pool.NONE) {
            return amountPaid(
                    OpenOrders.instrument(orderAddress),
                    OpenOrders.buys(orderAddress),
                    OpenOrders.price(orderAddress),
                    lots);
        }
        long open = OpenOrders.open(orderAddress) - lots;
        return heldBy(orderAddress) - (open == 0 ? 0 : held(orderAddress, orders.filled(orderAddress) + filled, open));
    }

    /**
     * The order's nth lot can trade under any version whose total is at least n, and is held at the highest price among
     * those. So the versions take turns from the dearest down, each paying for the lots beyond the totals before it.
     */
    private long held(long orderAddress, long filled, long open) {
        long covered = filled;
        long sum = 0;
        boolean ownIsLeft = true;
        for (int amend = amends.dearest(orderAddress); ownIsLeft || amend != Pool.NONE; ) {
            boolean own = ownIsLeft && OpenOrders.price(orderAddress) >= amends.price(amend);
            long price = own ? OpenOrders.price(orderAddress) : amends.price(amend);
            long total = own ? filled + open : amends.total(amend);
            if (total > covered) {
                long cost = amountPaid(
                        OpenOrders.instrument(orderAddress), OpenOrders.buys(orderAddress), price, total - covered);
                sum += cost;
                if (cost < 0 || sum < 0) {
                    return -1;
                }
                covered = total;
            }
            ownIsLeft &= !own;
            amend = own ? amend : amends.cheaper(amend);
        }
        return sum;
    }

    /** Negative if the product overflows, or if one factor is negative and the other positive. */
    static long times(long factor, long other) {
        return Math.multiplyHigh(factor, other) == 0 ? factor * other : -1;
    }
}
