package io.kestrel.protocol;

/** The prices within some basis points of a reference price, in ticks. If either is zero it bounds nothing. */
public final class Band {
    public static final int MOST_BPS = 10_000;

    private Band() {}

    /** The worst price for a buy or for a sell, or zero for no bound. */
    public static long edge(long reference, long bps, boolean buy) {
        if (reference == 0 || bps == 0) {
            return 0;
        }
        long width = reference / MOST_BPS * bps + reference % MOST_BPS * bps / MOST_BPS;
        return buy ? reference + Math.min(width, Long.MAX_VALUE - reference) : Math.max(1, reference - width);
    }

    public static boolean isBeyond(long price, long edge, boolean buy) {
        return edge != 0 && (buy ? price > edge : price < edge);
    }
}
