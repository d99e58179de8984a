package io.kestrel.protocol;

import java.math.BigDecimal;

/**
 * What an order pays, in millionths of each fill's proceeds. A hundred millionths are a basis point.
 *
 * @param maker for a fill of the order as it rests. A negative rate is a rebate
 * @param taker for any other fill
 */
public record FeeRates(int maker, int taker) {
    public static final FeeRates NONE = new FeeRates(0, 0);

    /** A tenth. */
    public static final int MOST = 100_000;

    private static final int WHOLE = 1_000_000;

    public static boolean areValid(long maker, long taker) {
        return maker >= -MOST && maker <= MOST && taker >= 0 && taker <= MOST;
    }

    /** Rounds down, so that nobody pays more than the rate however the other side cuts up the fills. Neither may be negative. */
    public static long share(long units, long rate) {
        return units / WHOLE * rate + units % WHOLE * rate / WHOLE;
    }

    /** A rate in basis points, such as {@code -2.5}. */
    public static String bps(int rate) {
        return BigDecimal.valueOf(rate, 2).stripTrailingZeros().toPlainString();
    }

    @Override
    public String toString() {
        return bps(maker) + " bps for a maker and " + bps(taker) + " bps for a taker";
    }
}
