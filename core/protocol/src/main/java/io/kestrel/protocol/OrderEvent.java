package io.kestrel.protocol;

import static io.kestrel.codegen.Wire.Presence.ADDED;

import io.kestrel.codegen.Head;
import io.kestrel.codegen.Wire;
import io.kestrel.codegen.WireMessage;

/**
 * In a requests stream: something that has happened to one order, and the order's whole state afterwards. Mutable so that one instance
 * can serve a whole block.
 */
@WireMessage
public final class OrderEvent {
    /** What has happened. The first five are a {@link Result}'s. */
    public enum Kind {
        FILL,
        CANCELLED,
        REDUCED,
        MISSED,
        AMENDED,
        /** Matching has committed a request whose sequence no {@link Recorded#RECEIPT} of its part gives. */
        ACCEPTED,
        /** A stop no longer waits. */
        TRIGGERED,
        /** A census has found the order. */
        OPEN,
        /** The same for a stop that waits. */
        WAITING
    }

    @Head(bit = 0, width = 4)
    public Kind kind = Kind.FILL;

    @Head(bit = 4)
    public boolean buy;

    @Head(bit = 5, in = "FILL")
    public boolean maker;

    @Head(bit = 6, in = "FILL")
    public boolean auction;

    @Wire(at = 1)
    public int account;

    /** Zero in the acceptance of a request that enters no order. */
    @Wire(at = 2)
    public int instrument;

    @Wire(at = 3)
    public long request;

    @Wire(at = 4, size = Wire.Size.SMALL)
    public int matchingGroup;

    /** Matching's, except in a census. */
    @Wire(at = 5, size = Wire.Size.WIDE)
    public long timeMs;

    @Wire(
            at = 6,
            in = {"FILL", "CANCELLED", "REDUCED", "MISSED", "AMENDED", "ACCEPTED"},
            size = Wire.Size.WIDE)
    public long sequence;

    @Wire(
            at = 7,
            in = {"FILL", "CANCELLED", "REDUCED", "MISSED", "AMENDED"},
            size = Wire.Size.WIDE)
    public long resultId;

    @Wire(at = 8)
    public long orderPrice;

    @Wire(at = 9)
    public long open;

    @Wire(at = 10)
    public long filled;

    /** As in the result. A replace that has missed has the lots of the order that it did not enter. */
    @Wire(
            at = 11,
            in = {"FILL", "CANCELLED", "REDUCED", "MISSED", "AMENDED"})
    public long quantity;

    @Wire(at = 12, in = "FILL")
    public long price;

    /** This side's, as in {@link FeeRates}. */
    @Wire(at = 13, in = "FILL", converted = true)
    public long feeRate;

    /** The code of a {@link CancelReason}. */
    @Wire(at = 14, in = "CANCELLED", size = Wire.Size.SMALL)
    public int reason;

    /**
     * With the next four, only in the last result of a shared account's order: its {@link io.kestrel.protocol.shared.RequestId}, its
     * improvement as in a {@link Report}, and its {@link io.kestrel.protocol.shared.OrderFees}.
     */
    @Wire(
            at = 15,
            in = {"FILL", "CANCELLED", "MISSED"},
            presence = ADDED,
            size = Wire.Size.WIDE)
    public long idHigh;

    @Wire(
            at = 16,
            in = {"FILL", "CANCELLED", "MISSED"},
            presence = ADDED,
            size = Wire.Size.WIDE)
    public long idLow;

    @Wire(
            at = 17,
            in = {"FILL", "CANCELLED", "MISSED"},
            presence = ADDED,
            size = Wire.Size.WIDE)
    public long improvement;

    @Wire(
            at = 18,
            in = {"FILL", "CANCELLED", "MISSED"},
            presence = ADDED,
            size = Wire.Size.WIDE)
    public long fee;

    @Wire(
            at = 19,
            in = {"FILL", "CANCELLED", "MISSED"},
            presence = ADDED,
            size = Wire.Size.WIDE)
    public long rebate;

    public void write(Writer out) {
        OrderEventWire.write(this, out);
    }

    public OrderEvent read(Reader in) {
        OrderEventWire.read(this, in);
        return this;
    }

    long feeRateToWire() {
        return Varints.zigzag(feeRate);
    }

    void feeRateFromWire(long sent) {
        feeRate = Varints.unzigzag(sent);
    }
}
