package io.kestrel.protocol;

/**
 * What an instrument's fills move. The two factors never change once it is listed.
 *
 * @param baseUnits the units of the base asset in one lot
 * @param quoteUnits the units of the quote asset that one lot costs for each tick of its price
 * @param retired whether the factors contradict an asset's unit, as those of a listing from 0.1.0 can. It then takes no
 *     new orders
 */
public record Terms(long baseUnits, long quoteUnits, boolean retired) {
    /** Those of a tape's instruments, and the factors of every listing from 0.1.0. */
    public static final Terms PLAIN = new Terms(1, 1, false);
}
