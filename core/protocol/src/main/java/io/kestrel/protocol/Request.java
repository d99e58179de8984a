package io.kestrel.protocol;

import io.kestrel.codegen.Head;
import io.kestrel.codegen.Prefix;
import io.kestrel.codegen.Wire;
import io.kestrel.codegen.WireMessage;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A trader's request, the same from client to book. Mutable so that one instance can serve a whole batch. */
@WireMessage(
        framed = false,
        reservedBits = 1 << 7,
        prefixCode = Request.PREFIX,
        hashedWords = 4,
        notContent = {"account", "number", "totalBefore", "makerRate", "takerRate"},
        notHashed = "deadlineMs")
public final class Request {
    /** In the place of the action: a prefix begins. Before their fifth rules, the machines take that for malformed. */
    public static final int PREFIX = 6;

    /** How long an order lasts on its way, in the Java client and over FIX, unless the session says otherwise. */
    public static final int DEFAULT_DEADLINE_MS = 5_000;

    /** Later deadlines count as this one, to which differences between clocks can be added without overflow. */
    public static final long LATEST_MS = 1L << 53;

    // The bits of a prefix's first byte.
    public static final int HAS_DEADLINE = 1 << 3;
    public static final int HAS_RATES = 1 << 7;

    /** The options, the expiry and the stop price. */
    public static final int HAS_TERMS = 7 << 4;

    /** In {@link #options}: the code of a {@link SelfTrade}. */
    public static final int SELF_TRADE = 3;

    /** In {@link #options}: the order trades at any price within the band. A buy's {@link #price} is then its cash. */
    public static final int MARKET = 4;

    /**
     * In {@link #options}, and set only by order management: a market buy has as many lots as cash, and is at once reduced to its
     * {@link #quantity}.
     */
    public static final int CAPPED = 8;

    /** The number of a mass cancel that order management sends for an operator. That of cancel-on-disconnect is 0. */
    public static final long BY_OPERATOR = -1;

    /** With {@link #takerRate}: the order's fees, in millionths. Only order management may set them. */
    @Prefix(at = 1, bit = 7, signed = true)
    public int makerRate;

    @Prefix(at = 2, bit = 7)
    public int takerRate;

    /** The last time at which it may be carried out, or zero for any. Beyond the gateway it is the Unix time of the log that it enters. */
    @Prefix(at = 3, bit = 3)
    public long deadlineMs;

    @Prefix(at = 4, bit = 4)
    public int options;

    /** The Unix time from which the order no longer trades, and is cancelled. Zero for never. */
    @Prefix(at = 5, bit = 5)
    public long expiryMs;

    /** Unless it is zero, the order waits out of sight until the last trade is at this price, or above for a buy and below for a sell. */
    @Prefix(at = 6, bit = 6)
    public long stopPrice;

    @Wire(at = 1)
    public int account;

    @Wire(at = 2)
    public long number;

    @Head(bit = 0, width = 3)
    public Action action = Action.NEW;

    @Wire(at = 3)
    public int instrument;

    @Head(
            bit = 5,
            in = {"NEW", "REPLACE"})
    public boolean buy;

    @Head(
            bit = 3,
            width = 2,
            in = {"NEW", "REPLACE", "AMEND"})
    public TimeInForce tif = TimeInForce.GTC;

    @Wire(
            at = 4,
            in = {"NEW", "REPLACE", "AMEND"})
    public long price;

    @Wire(
            at = 5,
            in = {"NEW", "REDUCE", "REPLACE", "AMEND"})
    public long quantity;

    @Wire(
            at = 6,
            in = {"CANCEL", "REDUCE", "REPLACE", "AMEND"})
    public long target;

    /**
     * Only in an amend that order management has forwarded: the order's total after its earlier reduces and amends, or 0
     * if it is known not to be open. An order that is still open has had all of those in full, so the total less the open
     * lots is what has filled.
     */
    @Wire(at = 7, in = "AMEND", ifBit = 6)
    public long totalBefore;

    /** With {@link #memo}: its {@link Addendum}, which only a gateway sends. */
    public transient String clientOrderId = "";

    public transient @Nullable DirectBuffer memo;

    /** Whether this request enters an order, and so has a side, time in force, price and quantity. */
    public boolean entersOrder() {
        return action == Action.NEW || action == Action.REPLACE;
    }

    /** Whether it has a price, a quantity and a time in force. An amend's is {@code POST} if it must not take. */
    public boolean hasPrice() {
        return entersOrder() || action == Action.AMEND;
    }

    public boolean isMarket() {
        return (options & MARKET) != 0;
    }

    /** A market buy by cash alone is sent with as many lots as cash. */
    public boolean looksLikeCashAlone() {
        return isMarket() && quantity == price;
    }

    public boolean hasTarget() {
        return action != Action.NEW && action != Action.CANCEL_ALL;
    }

    /** Which fields of the prefix it has, as {@link #HAS_DEADLINE} and the like. */
    public int prefixBits() {
        return RequestWire.prefixBits(this);
    }

    /** Reads only the prefix, if there is one, and so leaves the reader at the request's own head. */
    public void readPrefix(Reader in) {
        RequestWire.readPrefix(this, in);
    }

    public void write(Writer out) {
        RequestWire.write(this, out);
    }

    /** Fields that the action does not use become zero. Values are not judged here: a price may be negative. */
    public Request read(Reader in) {
        RequestWire.read(this, in);
        return this;
    }
}
