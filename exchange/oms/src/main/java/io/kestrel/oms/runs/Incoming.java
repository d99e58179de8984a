package io.kestrel.oms.runs;

import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SelfTrade;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Varints;
import io.kestrel.protocol.machine.FlatRequest;

/** A request of a gateway's batch, and what {@link io.kestrel.oms.prefetch.RequestLookahead} found for it. */
public final class Incoming extends FlatRequest {
    /** Never zero. */
    public long session;

    /** With {@link #end}: where the request's own bytes, which follow any prefix, lie in the batch. */
    public int start;

    public int end;

    /** With {@link #itemEnd}, unless that is zero: where its whole item lies, which has an {@link Addendum}. */
    public int itemStart;

    public int itemEnd;

    /** Where its prefix starts, or would. */
    public int prefixStart;

    /** Whether its gateway has {@linkplain io.kestrel.protocol.Submission#shed shed} it. */
    public boolean shed;

    // The key of a request that a broker has sent.
    public int brokerFirst;
    public int brokerLast;
    public int brokerSerial;

    /** Exact for an account with a session. A broker's request may open one, so {@link io.kestrel.oms.sessions.BrokerLogins#admit} finds it again. */
    public int slot;

    /** The asset that an order would freeze. */
    public int frozenAsset;

    /** The asset that its fills would bring. */
    public int receivedAsset;

    /** The holding that an order will probably freeze. */
    public int likelyFunds;

    /** The one that its fills will probably credit, unless that is cash. */
    public int likelyProceeds;

    /** The page that its target is probably in. It may be left from another request. */
    public int likelyPage;

    // What the desks decide. These are apart from the request's own fields, by which a resend is recognised.
    /** Of a market order: the ticks times lots that it may spend, or zero for a sell. */
    public long cash;

    /** The lots to which matching is to reduce a market buy, or zero. */
    public long cappedLots;

    // Of an amend: what its order keeps.
    public boolean targetIsPostOnly;
    public int targetsSelfTrade;

    /** Whether it is a new order or a replace. */
    public boolean isOrder() {
        return entersOrder() != 0;
    }

    public boolean isBuy() {
        return buys() != 0;
    }

    /** Of two values, the one for the asset that it pays in. A jump on the side would be guessed wrong every other time. */
    public int ofPaid(int forBase, int forQuote) {
        return forBase ^ ((forBase ^ forQuote) & -buys());
    }

    // What an action does not use is zero, and what it uses must be at least one.

    public boolean hasInvalidPrice() {
        return price < hasPrice() && !(price == 0 && isMarket());
    }

    public boolean hasInvalidQuantity() {
        return quantity < hasQuantity();
    }

    /** For one that {@link #hasTerms}. A market order is immediate, and only an order that can rest or wait has an expiry. */
    @SuppressWarnings("EnumOrdinal") // As on the wire.
    public boolean hasInvalidTerms() {
        boolean immediate = tif() == TimeInForce.IOC.ordinal() || tif() == TimeInForce.FOK.ordinal();
        return !isOrder()
                || (options & ~Request.MARKET) > SelfTrade.CANCEL_BOTH.ordinal()
                || (expiryMs | stopPrice) < 0
                || (expiryMs != 0 && immediate && stopPrice == 0)
                || (isMarket()
                        && (tif() != TimeInForce.IOC.ordinal()
                                || (isBuy() ? price == 0 && stopPrice != 0 : price != 0)));
    }

    public boolean hasAddendum() {
        return itemEnd != 0;
    }

    /** Where its client order ID starts. */
    public int idStart() {
        return end + 1;
    }

    public int idLength(byte[] batch) {
        return hasAddendum() ? Math.min(batch[end] & 0xFF, Math.min(itemEnd - idStart(), Addendum.MAX_ID_BYTES)) : 0;
    }

    /** Where its memo starts, if that is before {@link #itemEnd}. */
    public int memoStart(byte[] batch) {
        return idStart() + idLength(batch);
    }

    /** Of a market buy: whether it names no quantity. */
    public boolean isByCashAlone(byte[] batch) {
        return quantity == price && !(hasAddendum() && Addendum.marksNamedLots(batch, memoStart(batch), itemEnd));
    }

    /** What {@link #contentHash} would be with these in place of its own. */
    public long hashWith(int otherInstrument, long otherPrice, long otherQuantity, long otherStopPrice) {
        int ownInstrument = instrument;
        long ownPrice = price;
        long ownQuantity = quantity;
        long ownStopPrice = stopPrice;
        setCounts(otherInstrument, otherPrice, otherQuantity, otherStopPrice);
        long hash = contentHash();
        setCounts(ownInstrument, ownPrice, ownQuantity, ownStopPrice);
        return hash;
    }

    private void setCounts(int instrument, long price, long quantity, long stopPrice) {
        this.instrument = instrument;
        this.price = price;
        this.quantity = quantity;
        this.stopPrice = stopPrice;
    }

    public boolean cancelsEverywhere() {
        return action() == CANCEL_ALL && instrument == 0;
    }

    /** Reads an item of a batch, or returns false if it is no request or {@link #read} cannot. */
    public boolean readItem(byte[] batch, int itemStart, int itemEnd, int prefixBits) {
        int word = Varints.wordAt(batch, itemStart);
        int length = Varints.bytes(word);
        session = Varints.decode(word);
        prefixStart = itemStart + length;
        start = readPrefix(batch, prefixStart, prefixBits);
        end = itemEnd;
        this.itemEnd = 0;
        return session != 0 && length <= Integer.BYTES && read(batch, start, end);
    }
}
