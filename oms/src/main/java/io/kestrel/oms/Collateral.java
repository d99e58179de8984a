package io.kestrel.oms;

import io.kestrel.protocol.Instrument;
import io.kestrel.state.Pool;

/**
 * What orders must have frozen, in their instruments' own assets and units. A side is 1 for a buy and 0 for a sell, and
 * masks choose by it, because sides cannot be predicted.
 */
final class Collateral {
    private final Venue venue;
    private final OpenOrders orders;
    private final Amends amends;

    Collateral(OmsState state) {
        venue = state.venue;
        orders = state.orders;
        amends = state.amends;
    }

    /** The asset that an order of this side pays with. The instrument need not be listed. */
    int asset(int instrument, int buys) {
        int id = Math.min(instrument, Instrument.MAX_ID);
        return (venue.quote(id) & -buys) | (venue.base(id) & ~-buys);
    }

    /** What lots at one price cost in that asset, or a negative number if it does not fit in 64 bits. */
    long forLots(int instrument, int buys, long price, long lots) {
        return times(times(1 + ((price - 1) & -buys), lots), unit(instrument, buys));
    }

    /** What the open order at this address must have frozen, or a negative number if that does not fit in 64 bits. */
    long heldBy(long order) {
        return held(order, orders.filled(order), OpenOrders.open(order));
    }

    /** What the order no longer needs once lots have left it, of which {@code filled} have traded. */
    long freedBy(long order, long lots, long filled) {
        if (amends.dearest(order) == Pool.NONE) {
            return forLots(OpenOrders.instrument(order), OpenOrders.side(order), OpenOrders.price(order), lots);
        }
        long open = OpenOrders.open(order) - lots;
        return heldBy(order) - (open == 0 ? 0 : held(order, orders.filled(order) + filled, open));
    }

    /**
     * The order's nth lot can trade under any version whose total is at least n, and is held at the highest price among
     * those. So the versions take turns from the dearest down, each paying for the lots beyond the totals before it.
     */
    private long held(long order, long filled, long open) {
        long covered = filled;
        long sum = 0;
        boolean ownIsLeft = true;
        for (int amend = amends.dearest(order); ownIsLeft || amend != Pool.NONE; ) {
            boolean own = ownIsLeft && OpenOrders.price(order) >= amends.price(amend);
            long price = own ? OpenOrders.price(order) : amends.price(amend);
            long total = own ? filled + open : amends.total(amend);
            if (total > covered) {
                long cost = forLots(OpenOrders.instrument(order), OpenOrders.side(order), price, total - covered);
                sum += cost;
                if ((cost | sum) < 0) {
                    return -1;
                }
                covered = total;
            }
            ownIsLeft &= !own;
            amend = own ? amend : amends.cheaper(amend);
        }
        return sum;
    }

    private long unit(int instrument, int buys) {
        return (venue.quoteUnits(instrument) & -buys) | (venue.baseUnits(instrument) & ~-buys);
    }

    /** Negative if the product overflows, or if one factor is negative and the other positive. */
    static long times(long factor, long other) {
        return Math.multiplyHigh(factor, other) == 0 ? factor * other : -1;
    }
}
