package io.kestrel.protocol;

/**
 * Finds an auction's price. It pairs off bids and asks, best first, for as long as they cross, which trades the most that any price
 * can. Of the prices that do so, it keeps those that leave no order with a better limit unfilled, and takes the nearest to the reference price.
 */
public final class Uncrossing {
    private static final long NO_BID = 0;
    private static final long NO_ASK = Long.MAX_VALUE;

    private final long reference;
    private final long lowest;
    private final long highest;

    // The best of what has not been paired, and then the last that have been.
    private long bid;
    private long ask;
    private long bidLots;
    private long askLots;
    private long pairedBid;
    private long pairedAsk;

    private boolean bidsEnded;
    private boolean asksEnded;
    private long lots;

    /** Either may be zero. See {@link Band}. */
    public Uncrossing(long reference, long bandBps) {
        this.reference = reference;
        long high = Band.edge(reference, bandBps, true);
        lowest = Math.max(1, Band.edge(reference, bandBps, false));
        highest = high == 0 ? Long.MAX_VALUE : high;
    }

    public boolean isDone() {
        return !wantsBid() && (askLots > 0 || asksEnded);
    }

    /** Unless it {@link #isDone}: whether {@link #add} takes the next bid, or else the next ask. */
    public boolean wantsBid() {
        return bidLots == 0 && !bidsEnded;
    }

    /** Takes the next order or level of the side that it wants, or no lots for that side's end. */
    public void add(long price, long moreLots) {
        if (wantsBid()) {
            bidsEnded = moreLots == 0 || price < lowest;
            bid = bidsEnded ? NO_BID : price;
            bidLots = bidsEnded ? 0 : moreLots;
        } else {
            asksEnded = moreLots == 0 || price > highest;
            ask = asksEnded ? NO_ASK : price;
            askLots = asksEnded ? 0 : moreLots;
        }
        long paired = bid >= ask ? Math.min(bidLots, askLots) : 0;
        if (paired > 0) {
            pairedBid = bid;
            pairedAsk = ask;
            bidLots -= paired;
            askLots -= paired;
            lots += Math.min(paired, Long.MAX_VALUE - lots);
        }
    }

    /** What would trade, or {@link Long#MAX_VALUE} if that is more. */
    public long lots() {
        return lots;
    }

    /** Zero if nothing would trade. With no reference, it is the middle of the prices that are left, rounded down. */
    public long price() {
        if (lots == 0) {
            return 0;
        }
        long low = Math.max(pairedAsk, bid);
        long high = Math.min(pairedBid, ask);
        long price = reference == 0 ? low + (high - low) / 2 : Math.max(low, Math.min(high, reference));
        return Math.max(lowest, Math.min(highest, price));
    }
}
