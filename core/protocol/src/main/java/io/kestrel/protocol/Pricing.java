package io.kestrel.protocol;

/** Turns an instrument's lots and ticks into units of its two assets, by its {@link Terms}. */
public interface Pricing {
    /** The asset that the instrument's sellers deliver. */
    int base(int instrument);

    /** The asset that its buyers pay in. */
    int quote(int instrument);

    /** The units of the base in one lot: at least 1, and fixed for good. */
    long baseUnits(int instrument);

    /** The units of the quote that one lot costs for each tick of its price: at least 1, and fixed for good. */
    long quoteUnits(int instrument);

    default int assetPaid(int instrument, boolean buys) {
        return buys ? quote(instrument) : base(instrument);
    }

    default int assetReceived(int instrument, boolean buys) {
        return assetPaid(instrument, !buys);
    }

    /** What one side pays for lots at a price, and so must freeze. Negative if that does not fit in 64 bits. */
    default long amountPaid(int instrument, boolean buys, long price, long lots) {
        return buys ? times(times(price, lots), quoteUnits(instrument)) : times(lots, baseUnits(instrument));
    }

    /** Negative if the product overflows, or if one factor is negative and the other positive. */
    static long times(long factor, long other) {
        return Math.multiplyHigh(factor, other) == 0 ? factor * other : -1;
    }
}
