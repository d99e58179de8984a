package io.kestrel.protocol;

/**
 * What a fill does to the balances of one of its two sides. Settlement applies these and statements list them, so the two
 * cannot differ. Mutable so that one instance can serve every fill.
 */
public final class Postings {
    /** The first posting, which comes out of what the order froze. The others change what is available, in their order. */
    public static final int PAYMENT = 0;

    /** The last posting, unless it would be zero: a fee out of the proceeds, or a rebate in the asset that was paid. */
    public static final int FEE = 2;

    private int paidAsset;
    private long paid;
    private int receivedAsset;
    private long received;
    private long takerFee;
    private long makerFee;
    private long fee;
    private long forHouse;

    /** Returns whether both amounts are positive and fit in 64 bits. Otherwise the fill must move nothing. */
    public boolean setToFill(Pricing pricing, int instrument, boolean buys, long price, long lots) {
        paidAsset = pricing.assetPaid(instrument, buys);
        paid = pricing.amountPaid(instrument, buys, price, lots);
        receivedAsset = pricing.assetReceived(instrument, buys);
        received = pricing.amountPaid(instrument, !buys, price, lots);
        charge(false, 0, 0);
        return paid > 0 && received > 0;
    }

    /** Adds the fees at two valid {@link FeeRates}. A rebate comes out of the taker's fee, and is never more than that. */
    public void chargeRates(boolean maker, long makerRate, long takerRate) {
        long takersProceeds = maker ? paid : received;
        long ofTaker = FeeRates.share(takersProceeds, takerRate);
        long ofMaker = makerRate >= 0
                ? FeeRates.share(maker ? received : paid, makerRate)
                : -Math.min(ofTaker, FeeRates.share(takersProceeds, -makerRate));
        charge(maker, ofMaker, ofTaker);
    }

    /** Adds the fees that a {@link Trade} states. The rebate is taken off where the taker is, so no house is ever debited. */
    public void charge(boolean maker, long ofMaker, long ofTaker) {
        makerFee = ofMaker;
        takerFee = ofTaker;
        fee = maker ? ofMaker : ofTaker;
        forHouse = maker ? Math.max(0, ofMaker) : ofTaker + Math.min(0, ofMaker);
    }

    public int count() {
        return fee == 0 ? FEE : FEE + 1;
    }

    public int asset(int posting) {
        return posting == PAYMENT || (posting == FEE && fee < 0) ? paidAsset : receivedAsset;
    }

    /** Negative for what leaves the account. */
    public long units(int posting) {
        return posting == PAYMENT ? -paid : posting == FEE ? -fee : received;
    }

    /** What the house account of this side's group gains, in {@link #houseAsset}. */
    public long houseUnits() {
        return forHouse;
    }

    public int houseAsset() {
        return receivedAsset;
    }

    public long makerFee() {
        return makerFee;
    }

    public long takerFee() {
        return takerFee;
    }
}
