package io.kestrel.protocol;

/**
 * What a fill does to the balances of one of its two sides. Settlement applies these and statements list them, so the two
 * cannot differ. Mutable so that one instance can serve every fill.
 */
public final class Postings {
    /** The first posting, which comes out of what the order froze. The others change what is available, in their order. */
    public static final int PAYMENT = 0;

    private int paidAsset;
    private long paid;
    private int receivedAsset;
    private long received;

    /** Returns whether both amounts are positive and fit in 64 bits. Otherwise the fill must move nothing. */
    public boolean setToFill(Pricing pricing, int instrument, boolean buys, long price, long lots) {
        paidAsset = pricing.assetPaid(instrument, buys);
        paid = pricing.amountPaid(instrument, buys, price, lots);
        receivedAsset = pricing.assetReceived(instrument, buys);
        received = pricing.amountPaid(instrument, !buys, price, lots);
        return paid > 0 && received > 0;
    }

    public int count() {
        return 2;
    }

    public int asset(int posting) {
        return posting == PAYMENT ? paidAsset : receivedAsset;
    }

    /** Negative for what leaves the account. */
    public long units(int posting) {
        return posting == PAYMENT ? -paid : received;
    }
}
