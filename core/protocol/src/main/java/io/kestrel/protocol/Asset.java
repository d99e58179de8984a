package io.kestrel.protocol;

import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Something that accounts hold. Balances, deposits and withdrawals count whole units of it.
 *
 * @param symbol empty until the asset is named
 * @param unit how much of the asset one unit is, as a plain decimal: {@code 0.01} for two decimals. An asset that was
 *     never named has the lot, or the tick times the lot, of the first listing that used it
 */
public record Asset(int id, String symbol, String unit) {
    public static final int MAX_ID = Instrument.MAX_ID;
    public static final int MAX_DECIMALS = 18;

    public static Asset named(int id, String symbol, int decimals) {
        return new Asset(id, symbol, BigDecimal.ONE.movePointLeft(decimals).toPlainString());
    }

    /** The digits after the point that every amount needs. */
    public int decimals() {
        return new BigDecimal(unit).scale();
    }

    /** A count of units as people read it: {@code 3000.00} for 300,000 cents. */
    public String amount(long units) {
        return new BigDecimal(unit).multiply(BigDecimal.valueOf(units)).toPlainString();
    }

    /** The same for a sum, which may be above 2^63 - 1. */
    public String amount(BigInteger units) {
        return units.bitLength() < Long.SIZE
                ? amount(units.longValue())
                : new BigDecimal(unit).multiply(new BigDecimal(units)).toPlainString();
    }
}
