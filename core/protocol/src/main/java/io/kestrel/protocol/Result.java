package io.kestrel.protocol;

import static io.kestrel.codegen.Wire.Presence.ADDED;
import static io.kestrel.codegen.Wire.Presence.ENDS_IF_ZERO;
import static io.kestrel.codegen.Wire.Size.WIDE;

import io.kestrel.codegen.Head;
import io.kestrel.codegen.Wire;
import io.kestrel.codegen.WireMessage;

/** One message of a results stream. Mutable so that one instance can serve a whole block. */
@WireMessage(reservedBits = Addressees.HEAD_BITS)
public final class Result {
    /** What happened. */
    public enum Kind {
        FILL,
        CANCELLED,
        REDUCED,
        MISSED,
        /** Has the new {@link #price} and {@link #open}. It is written as a reduction with those added. */
        @Head.SentAs("REDUCED")
        AMENDED
    }

    @Head.Extension
    public final Addressees to = new Addressees();

    @Head(bit = 0, width = 2)
    public Kind kind = Kind.FILL;

    /** The causing request's position in its matching group's input. */
    @Wire(at = 1, size = WIDE)
    public long sequence;

    @Wire(at = 2)
    public int instrument;

    /** With {@link #request}: the taker of a fill, the order cancelled or reduced, or the request that missed. */
    @Wire(at = 3)
    public int account;

    @Wire(at = 4)
    public long request;

    /** Fills only: the taker's side. */
    @Head(bit = 2, in = "FILL")
    public boolean takerBuys;

    /** Fills only: both orders were resting, and the price may be neither's. The buyer stands in the taker's place. */
    @Head(bit = 7, in = "FILL")
    public boolean auction;

    @Wire(at = 5, in = "FILL")
    public int makerAccount;

    @Wire(at = 6, in = "FILL")
    public long makerRequest;

    @Wire(at = 7, in = "FILL")
    @Wire(at = 11, in = "AMENDED")
    public long price;

    /** The lots filled, cancelled or taken off. An amend that adds lots takes off none. */
    @Wire(
            at = 8,
            in = {"FILL", "CANCELLED", "REDUCED", "AMENDED"})
    public long quantity;

    /** Amends only: the lots that are open afterwards, before any fills that the amend causes. */
    @Wire(at = 12, in = "AMENDED")
    public long open;

    /** The Unix time of the log entry that caused it. Zero in results from 0.1.0. */
    @Wire(
            at = 9,
            in = {"FILL", "CANCELLED", "REDUCED", "MISSED"},
            presence = ENDS_IF_ZERO,
            size = WIDE)
    @Wire(at = 10, in = "AMENDED", size = WIDE)
    public long timeMs;

    // Fills only: the two orders' rates, as in FeeRates.
    @Wire(at = 13, in = "FILL", presence = ADDED, converted = true)
    public long makerRate;

    @Wire(at = 14, in = "FILL", presence = ADDED)
    public long takerRate;

    @Wire(at = 15, in = "CANCELLED", presence = ADDED)
    public CancelReason reason = CancelReason.REQUESTED;

    /** Only in an indirect result: as {@link Addressees#makerLag}, for the group of {@link #account}. */
    @Wire(
            at = 16,
            in = {"FILL", "CANCELLED"},
            presence = ADDED,
            size = WIDE)
    public long lag;

    /** Only if a triggered stop of the same account has caused this cancel: that stop's request. */
    @Wire(at = 17, in = "CANCELLED", presence = ADDED, size = WIDE)
    public long stop;

    /** The last sequence that one of its addressees had been given when it arose. */
    public long sequenceFor(int omsGroup) {
        return Math.max(0, sequence - (to.makerGroup == omsGroup ? to.makerLag : lag));
    }

    public void write(Writer out) {
        ResultWire.write(this, out);
    }

    /** The reader must hold exactly one message. Fields that a later release has added are passed over. */
    public Result read(Reader in) {
        ResultWire.read(this, in);
        return this;
    }

    long makerRateToWire() {
        return Varints.zigzag(makerRate);
    }

    void makerRateFromWire(long sent) {
        makerRate = Varints.unzigzag(sent);
    }
}
