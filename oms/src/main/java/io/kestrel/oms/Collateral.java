package io.kestrel.oms;

import io.kestrel.protocol.Instrument;

/**
 * What orders must have frozen, in their instruments' own assets and units. A side is 1 for a buy and 0 for a sell, and
 * masks choose by it, because sides cannot be predicted.
 */
final class Collateral {
    private final Venue venue;

    Collateral(OmsState state) {
        venue = state.venue;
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

    /** What is frozen for the open order at this address. */
    long heldBy(long order) {
        return forLots(
                OpenOrders.instrument(order), OpenOrders.side(order), OpenOrders.price(order), OpenOrders.open(order));
    }

    private long unit(int instrument, int buys) {
        return (venue.quoteUnits(instrument) & -buys) | (venue.baseUnits(instrument) & ~-buys);
    }

    /** Negative if the product overflows, or if one factor is negative and the other positive. */
    private static long times(long factor, long other) {
        return Math.multiplyHigh(factor, other) == 0 ? factor * other : -1;
    }
}
