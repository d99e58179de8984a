package io.kestrel.protocol;

/** One message of a trades stream: a fill, ready to settle. Mutable so that one instance can serve a whole block. */
public final class Trade {
    /** With {@link #resultId}: the fill, in that matching group's results. */
    public int matchingGroup;

    public long resultId;
    public int instrument;
    public int buyer;
    public int seller;
    public long price;
    public long quantity;

    /** The Unix time of the matching group's log entry. In trades from 0.1.0 it is zero, as are the side and orders. */
    public long timeMs;

    /** From {@link TradeId#generationOf}. */
    public int generation;

    public boolean takerBuys;

    // The requests that entered the two orders.
    public long buyerRequest;
    public long sellerRequest;

    public TradeId id() {
        return new TradeId(generation, matchingGroup, resultId);
    }

    public void write(Writer out) {
        byte[] bytes = out.room(12 * Varints.MAX_BYTES);
        int at = Varints.putSmall(bytes, out.length(), matchingGroup);
        at = Varints.putWide(bytes, at, resultId);
        at = Varints.put(bytes, at, (long) instrument);
        at = Varints.put(bytes, at, (long) buyer);
        at = Varints.put(bytes, at, (long) seller);
        at = Varints.put(bytes, at, price);
        at = Varints.put(bytes, at, quantity);
        if (timeMs != 0) {
            at = Varints.putWide(bytes, at, timeMs);
            at = Varints.putSmall(bytes, at, generation);
            at = Varints.putSmall(bytes, at, takerBuys ? 1 : 0);
            at = Varints.put(bytes, Varints.put(bytes, at, buyerRequest), sellerRequest);
        }
        out.extendTo(at);
    }

    /** The reader must hold exactly one message. Fields that a later release has added are passed over. */
    public Trade read(Reader in) {
        matchingGroup = in.count();
        resultId = in.varint();
        instrument = in.count();
        buyer = in.count();
        seller = in.count();
        price = in.varint();
        quantity = in.varint();
        timeMs = in.addedVarint();
        generation = timeMs == 0 ? TradeId.generationOf(resultId, 0, 0) : in.count();
        takerBuys = in.addedVarint() != 0;
        buyerRequest = in.addedVarint();
        sellerRequest = in.addedVarint();
        return this;
    }
}
