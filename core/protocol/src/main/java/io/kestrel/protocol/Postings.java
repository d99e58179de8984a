package io.kestrel.protocol;

/**
 * What a fill does to the balances of one of its two sides. Settlement applies these and statements list them, so the two
 * cannot differ. Mutable so that one instance can serve every fill.
 */
public final class Postings {
    /** The first posting, which comes out of what the order froze. The others change what is available, in their order. */
    public static final int PAYMENT = 0;

    private static final int MOST = 2;

    private final int[] assets = new int[MOST];
    private final long[] units = new long[MOST];
    private int count;

    /** Returns false, and leaves no posting, unless both amounts are positive and fit in 64 bits. */
    public boolean setToFill(Pricing pricing, int instrument, boolean buys, long price, long lots) {
        long paid = pricing.amountPaid(instrument, buys, price, lots);
        long proceeds = pricing.amountPaid(instrument, !buys, price, lots);
        count = 0;
        if (paid <= 0 || proceeds <= 0) {
            return false;
        }
        add(pricing.assetPaid(instrument, buys), -paid);
        add(pricing.assetReceived(instrument, buys), proceeds);
        return true;
    }

    private void add(int asset, long change) {
        assets[count] = asset;
        units[count++] = change;
    }

    public int count() {
        return count;
    }

    public int asset(int posting) {
        return assets[posting];
    }

    /** Negative for what leaves the account. */
    public long units(int posting) {
        return units[posting];
    }
}
