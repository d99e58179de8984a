package io.kestrel.protocol;

import static io.kestrel.codegen.Wire.Presence.ADDED;
import static io.kestrel.codegen.Wire.Presence.ENDS_IF_ZERO;
import static io.kestrel.codegen.Wire.Size.SMALL;
import static io.kestrel.codegen.Wire.Size.WIDE;

import io.kestrel.codegen.Wire;
import io.kestrel.codegen.WireMessage;

/** One message of a trades stream: a fill, ready to settle. Mutable so that one instance can serve a whole block. */
@WireMessage
public final class Trade {
    /** With {@link #resultId}: the fill, in that matching group's results. */
    @Wire(at = 1, size = SMALL)
    public int matchingGroup;

    @Wire(at = 2, size = WIDE)
    public long resultId;

    @Wire(at = 3)
    public int instrument;

    @Wire(at = 4)
    public int buyer;

    @Wire(at = 5)
    public int seller;

    @Wire(at = 6)
    public long price;

    @Wire(at = 7)
    public long quantity;

    /** The Unix time of the matching group's log entry. In trades from 0.1.0 it is zero, as are the side and orders. */
    @Wire(at = 8, presence = ENDS_IF_ZERO, size = WIDE)
    public long timeMs;

    /** From {@link TradeId#generationOf}. */
    @Wire(at = 9, size = SMALL)
    public int generation;

    @Wire(at = 10)
    public boolean takerBuys;

    // The requests that entered the two orders.
    @Wire(at = 11)
    public long buyerRequest;

    @Wire(at = 12)
    public long sellerRequest;

    /** In units of the asset that the maker receives. A negative one is a rebate, in the asset that the maker pays. */
    @Wire(at = 13, presence = ADDED, converted = true)
    public long makerFee;

    /** In units of the asset that the taker receives. */
    @Wire(at = 14, presence = ADDED)
    public long takerFee;

    /** The buyer then stands in the taker's place and the seller in the maker's, but both pay as takers. From the sixth rules on. */
    @Wire(at = 15, presence = ADDED)
    public boolean auction;

    public TradeId id() {
        return new TradeId(generation, matchingGroup, resultId);
    }

    public void write(Writer out) {
        TradeWire.write(this, out);
    }

    /** The reader must hold exactly one message. Fields that a later release has added are passed over. */
    public Trade read(Reader in) {
        TradeWire.read(this, in);
        if (timeMs == 0) {
            generation = TradeId.generationOf(resultId, 0, 0);
        }
        return this;
    }

    long makerFeeToWire() {
        return Varints.zigzag(makerFee);
    }

    void makerFeeFromWire(long sent) {
        makerFee = Varints.unzigzag(sent);
    }
}
