package io.kestrel.protocol;

import static io.kestrel.codegen.Wire.Presence.ADDED;
import static io.kestrel.codegen.Wire.Presence.ENDS_IF_ZERO;
import static io.kestrel.codegen.Wire.Size.SMALL;
import static io.kestrel.codegen.Wire.Size.WIDE;

import io.kestrel.codegen.Head;
import io.kestrel.codegen.Wire;
import io.kestrel.codegen.WireMessage;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/**
 * One message of a reports stream. It starts with its account as a varint, so a gateway can skip the rest. Mutable so
 * that one instance can serve a whole block.
 */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
@WireMessage(headAt = 2)
public final class Report {
    /** A resend of one of an account's latest this many requests gets its original answer. */
    public static final int RESEND_WINDOW = 64;

    private static final byte[] NO_ID = {};

    /** What is reported. The first six kinds, {@link #AMENDED}, {@link #TRANSFERRED} and {@link #BUSTED} are numbered. */
    public enum Kind {
        /** Has request, group and sequence. */
        ACCEPTED,
        /** Has request and outcome. */
        REFUSED,
        /** Has the order's fields, price, quantity and maker. */
        FILL,
        /** Has the order's fields, quantity and cause. */
        CANCELLED,
        /** Has the order's fields, quantity and cause. */
        REDUCED,
        /** Has request and instrument. That of a replace may have the order that it would have entered. */
        MISSED,
        /** The original answer again: request, outcome, and group and sequence if it was accepted. */
        RESENT,
        /** A numbering error: request, outcome and lastRequest. */
        MISNUMBERED,
        /** Has token, session, lastRequest and lastReport. The account's other connections are to be closed. */
        LOGGED_IN,
        /** Has token and outcome. */
        LOGIN_REFUSED,
        /** Order management has ended the session of this token: token and outcome. */
        SESSION_ENDED,
        /** Has the order's fields as amended, the quantity taken off or else 0, and cause. */
        AMENDED,
        /** A deposit or a withdrawal: asset and units. */
        TRANSFERRED,
        /** For account 0, which stands for all: an instrument's own state and its phase, or for instrument 0 the venue's state. */
        MARKET,
        /**
         * A fill has been undone. Has order, and the fill's instrument, buy, price, quantity, fee and trade ID. The order is unchanged, and
         * its fields are zero unless it is open. A reader of 0.4.0 sees a miss of request 0, which nobody has sent.
         */
        @Head.SentAs("MISSED")
        BUSTED;

        /** Whether a report of this kind has a number, and is sent again to a trader who missed it. */
        public boolean isNumbered() {
            return ordinal() <= MISSED.ordinal() || this == AMENDED || this == TRANSFERRED || this == BUSTED;
        }

        public boolean isAnswer() {
            return this == ACCEPTED || this == REFUSED || this == RESENT || this == MISNUMBERED;
        }
    }

    @Wire(at = 1)
    public int account;

    @Head(bit = 0, width = 4)
    public Kind kind = Kind.ACCEPTED;
    /** Consecutive from 1 for each account. Zero in the kinds that are not numbered. */
    @Wire(
            at = 5,
            in = {"ACCEPTED", "REFUSED", "FILL", "CANCELLED", "REDUCED", "MISSED", "AMENDED", "TRANSFERRED", "BUSTED"})
    public long number;
    /** The request that is answered or missed, or that entered the order. */
    @Wire(
            at = 6,
            in = {
                "ACCEPTED",
                "REFUSED",
                "FILL",
                "CANCELLED",
                "REDUCED",
                "MISSED",
                "AMENDED",
                "RESENT",
                "MISNUMBERED",
                "BUSTED"
            })
    public long request;
    /** {@link Outcome#ACCEPTED} in the kinds that have none. */
    @Wire(
            at = 7,
            in = {"REFUSED", "RESENT", "MISNUMBERED", "LOGIN_REFUSED", "SESSION_ENDED"})
    public Outcome outcome = Outcome.ACCEPTED;

    @Wire(
            at = 8,
            in = {"ACCEPTED", "RESENT"},
            size = SMALL)
    @Wire(at = 22, in = "FILL", size = SMALL)
    @Wire(at = 45, in = "BUSTED", size = SMALL)
    public int group;
    /** An answered request's place in its group's input. A cancel or reduce has its cause's, if it has lost the cause. */
    @Wire(
            at = 9,
            in = {"ACCEPTED", "RESENT"},
            size = WIDE)
    @Wire(
            at = 24,
            in = {"CANCELLED", "REDUCED"},
            presence = ADDED,
            size = WIDE)
    public long sequence;

    @Wire(
            at = 12,
            in = {"FILL", "CANCELLED", "REDUCED", "AMENDED", "MISSED", "MARKET", "BUSTED"})
    public int instrument;

    @Head(
            bit = 4,
            in = {"FILL", "CANCELLED", "REDUCED", "AMENDED"})
    @Wire(at = 41, in = "BUSTED")
    public boolean buy;

    @Wire(
            at = 13,
            in = {"FILL", "CANCELLED", "REDUCED", "AMENDED"})
    @Wire(at = 49, in = "BUSTED")
    public long orderPrice;
    /** The order's lots that are open after this report. */
    @Wire(
            at = 15,
            in = {"FILL", "REDUCED", "AMENDED"})
    @Wire(at = 50, in = "BUSTED")
    public long open;
    /** The order's lots that have traded, this report included. */
    @Wire(
            at = 16,
            in = {"FILL", "CANCELLED", "REDUCED", "AMENDED"},
            ifBit = 6)
    @Wire(at = 51, in = "BUSTED")
    public long filled;
    /**
     * Ticks times lots by which those fills beat {@link #orderPrice}. A buy's average price is
     * {@code orderPrice - improvement / filled}; a sell's has a plus. It is negative if the order has since been amended
     * to a price that they do not meet. Once it has overflowed it stays {@link Long#MAX_VALUE}.
     */
    @Wire(
            at = 17,
            in = {"FILL", "CANCELLED", "REDUCED", "AMENDED"},
            ifBit = 6)
    @Wire(at = 52, in = "BUSTED")
    public long improvement;

    /** The price of a fill. */
    @Wire(at = 18, in = "FILL", unless = "maker", converted = true)
    @Wire(at = 42, in = "BUSTED")
    public long price;
    /** The lots filled, cancelled or taken off. */
    @Wire(
            at = 14,
            in = {"FILL", "CANCELLED", "REDUCED", "AMENDED"})
    @Wire(at = 43, in = "BUSTED")
    public long quantity;
    /** Whether the filled order was resting. */
    @Head(bit = 5, in = "FILL")
    public boolean maker;

    /** An amend has lowered the order's total to what has filled. From the sixth rules on, where answers describe their orders. */
    @Head(bit = 5, in = "CANCELLED")
    public boolean amendedToFilled;
    /** The request that cancelled or reduced the order, which may be its own. Zero if unknown, or a disconnect. */
    @Wire(
            at = 19,
            in = {"CANCELLED", "REDUCED", "AMENDED"},
            converted = true)
    public long cause;

    /** Unnumbered answers are for the session that asked; every unnumbered kind has a session or a token. */
    @Wire(
            at = 4,
            in = {"RESENT", "MISNUMBERED", "LOGGED_IN"})
    public long session;

    @Wire(
            at = 3,
            in = {"LOGGED_IN", "LOGIN_REFUSED", "SESSION_ENDED"})
    public long token;

    @Wire(
            at = 10,
            in = {"MISNUMBERED", "LOGGED_IN"})
    public long lastRequest;

    @Wire(at = 11, in = "LOGGED_IN")
    public long lastReport;

    /** That of the login, from the eighth rules on. Two connections may give the same token, but not through one gateway loop. */
    @Wire(
            at = 32,
            in = {"LOGGED_IN", "LOGIN_REFUSED"},
            presence = ADDED)
    public long gateway;

    /** The session did not ask for cancel-on-disconnect, but its end cancels the orders of one that did. From the sixth rules on. */
    @Head(bit = 4, in = "LOGGED_IN")
    public boolean inheritsProtection;

    /** No login with a trade key will do until a broker's key is revoked. From the sixth rules on. */
    @Head(bit = 4, in = "LOGIN_REFUSED")
    public boolean heldByBroker;

    /**
     * Numbered kinds only: the Unix time of the log entry that decided it. It is zero in reports from 0.1.0, and a report
     * with zero is written as 0.1.0 wrote it.
     */
    @Wire(
            at = 20,
            in = {
                "ACCEPTED",
                "REFUSED",
                "FILL",
                "CANCELLED",
                "REDUCED",
                "MISSED",
                "AMENDED",
                "TRANSFERRED",
                "MARKET",
                "BUSTED"
            },
            presence = ENDS_IF_ZERO,
            size = WIDE)
    public long timeMs;

    // With the group, the ID of a fill that has a time.
    @Wire(at = 21, in = "FILL", size = SMALL)
    @Wire(at = 44, in = "BUSTED", size = SMALL)
    public int generation;

    @Wire(at = 23, in = "FILL", size = WIDE)
    @Wire(at = 46, in = "BUSTED", size = WIDE)
    public long resultId;

    /** What a fill has cost, in units of {@link #feeAsset}. A negative fee is a rebate. */
    @Wire(at = 25, in = "FILL", presence = ADDED, converted = true)
    @Wire(at = 47, in = "BUSTED", converted = true)
    public long fee;

    /** The asset that the fill brought, or for a rebate the one that it paid. Zero if there is no fee. */
    @Wire(at = 26, in = "FILL", presence = ADDED)
    @Wire(at = 48, in = "BUSTED")
    public int feeAsset;

    @Wire(at = 27, in = "CANCELLED", presence = ADDED)
    public CancelReason reason = CancelReason.REQUESTED;

    @Wire(at = 28, in = "TRANSFERRED")
    public int asset;

    /** Negative for a withdrawal. */
    @Wire(at = 29, in = "TRANSFERRED", converted = true)
    public long units;

    @Wire(at = 30, in = "MARKET")
    public TradingState state = TradingState.OPEN;

    @Wire(at = 31, in = "MARKET")
    public Phase phase = Phase.CONTINUOUS;

    /** The request that entered the order whose fill is busted. */
    @Wire(at = 40, in = "BUSTED")
    public long order;

    /** A trader of any release can get a refusal for size, so that is sent as an invalid quantity, with the exact outcome here. */
    @Wire(
            at = 60,
            in = {"REFUSED", "RESENT"},
            presence = ADDED)
    Outcome exactOutcome = Outcome.ACCEPTED;

    /** With the next three: the order that an answered request enters, once its account has used a client order ID or been watched. */
    @Wire(
            at = 61,
            in = {"ACCEPTED", "REFUSED", "MISSED"},
            presence = ADDED)
    public int enteredInstrument;

    @Head(
            bit = 4,
            in = {"ACCEPTED", "REFUSED", "MISSED"})
    public boolean enteredBuy;

    /** The refused request was an order, but for no instrument that is listed. */
    @Head(bit = 5, in = "REFUSED")
    public boolean enteredUnlisted;

    @Wire(
            at = 62,
            in = {"ACCEPTED", "REFUSED", "MISSED"},
            presence = ADDED)
    public long enteredPrice;

    @Wire(
            at = 63,
            in = {"ACCEPTED", "REFUSED", "MISSED"},
            presence = ADDED)
    public long enteredLots;

    /** The length of the {@link #clientOrderId}, whose bytes follow it. So a later field of these kinds has to follow those. */
    @Wire(
            at = 99,
            in = {"ACCEPTED", "REFUSED", "FILL", "CANCELLED", "REDUCED", "AMENDED", "MISSED", "BUSTED"},
            presence = ADDED,
            size = SMALL)
    int idLength;

    private transient byte[] id = NO_ID;

    /** Of an accepted order that has {@link #enteredLots}, from the seventh rules on. It follows the ID's bytes. */
    public transient long enteredStopPrice;

    /** The trader's own ID of the order, or empty. */
    public String clientOrderId() {
        return idLength == 0 ? "" : new String(id, 0, idLength, StandardCharsets.ISO_8859_1);
    }

    /** Gives it an ID of this length, and returns where to put that. Unless the length is zero, there is room for the longest. */
    public byte[] roomForClientOrderId(int length) {
        idLength = length;
        if (length > id.length) {
            id = new byte[Math.max(length, Addendum.MAX_ID_BYTES)];
        }
        return id;
    }

    /** For a report that has an {@link #enteredInstrument}. */
    public OmsReply.Order enteredOrder() {
        return new OmsReply.Order(
                request,
                enteredInstrument,
                enteredBuy,
                enteredPrice,
                enteredLots,
                0,
                0,
                clientOrderId(),
                OmsReply.StopState.UNKNOWN,
                enteredStopPrice,
                0);
    }

    public TradeId tradeId() {
        return new TradeId(generation, group, resultId);
    }

    /** Writes the fields of its kind, and ignores the others. */
    public void write(Writer out) {
        if (outcome == Outcome.TOO_SMALL || outcome == Outcome.TOO_LARGE) {
            writeSizeRefusal(out);
        } else {
            ReportWire.write(this, out);
        }
        if (idLength != 0) {
            System.arraycopy(id, 0, out.room(idLength), out.length(), idLength);
            out.extendTo(out.length() + idLength);
        }
        if (enteredStopPrice != 0 && kind == Kind.ACCEPTED) {
            // The length of an empty ID has been left out.
            (idLength == 0 ? out.varint(0) : out).varint(enteredStopPrice);
        }
    }

    private void writeSizeRefusal(Writer out) {
        exactOutcome = outcome;
        outcome = Outcome.INVALID_QUANTITY;
        ReportWire.write(this, out);
        takeExactOutcome();
    }

    private void takeExactOutcome() {
        outcome = exactOutcome;
        exactOutcome = Outcome.ACCEPTED;
    }

    /** Fields that the kind does not use become zero. */
    public Report read(Reader in) {
        ReportWire.read(this, in);
        if (exactOutcome != Outcome.ACCEPTED) {
            takeExactOutcome();
        }
        if (idLength != 0) {
            in.buffer().getBytes(in.skip(idLength), roomForClientOrderId(idLength), 0, idLength);
        }
        enteredStopPrice = kind == Kind.ACCEPTED && in.remaining() > 0 ? in.varint() : 0;
        return this;
    }

    /** A taker's price is sent as the ticks by which it beat the order's. A maker's is the order's. */
    long priceToWire() {
        return buy ? orderPrice - price : price - orderPrice;
    }

    void priceFromWire(long better) {
        price = buy ? orderPrice - better : orderPrice + better;
    }

    long unitsToWire() {
        return Varints.zigzag(units);
    }

    void unitsFromWire(long sent) {
        units = Varints.unzigzag(sent);
    }

    long feeToWire() {
        return Varints.zigzag(fee);
    }

    void feeFromWire(long sent) {
        fee = Varints.unzigzag(sent);
    }

    /** A cause follows its order, mostly closely. */
    long causeToWire() {
        return cause == 0 ? 0 : cause - request + 1;
    }

    void causeFromWire(long distance) {
        cause = distance == 0 ? 0 : request + distance - 1;
    }

    /** The kind and its fields, for logs and for tailing a stream. */
    @Override
    public String toString() {
        String terms = " instrument=" + instrument + (buy ? " buy" : " sell") + " order_price=" + orderPrice
                + " quantity=" + quantity + " filled=" + filled + " open=" + open;
        String answer = " outcome=" + outcome.label();
        String position = " group=" + group + " sequence=" + sequence;
        return kind.name().toLowerCase(Locale.ROOT) + " account=" + account
                + (kind.isNumbered() ? " number=" + number + " request=" + request : "")
                + switch (kind) {
                    case ACCEPTED -> position + (enteredStopPrice == 0 ? "" : " stop_price=" + enteredStopPrice);
                    case REFUSED, LOGIN_REFUSED, SESSION_ENDED -> answer;
                    case BUSTED -> " order=" + order + terms + " price=" + price + " trade_id=" + tradeId();
                    case FILL -> terms + " price=" + price + (maker ? " maker" : " taker");
                    case CANCELLED, REDUCED, AMENDED -> terms + " cause=" + cause;
                    case TRANSFERRED -> " asset=" + asset + " units=" + units;
                    case MARKET ->
                        (" instrument=" + instrument + " state=" + state + " phase=" + phase).toLowerCase(Locale.ROOT);
                    case MISSED -> " instrument=" + instrument;
                    case RESENT -> " request=" + request + answer + position;
                    case MISNUMBERED -> " request=" + request + answer + " last_request=" + lastRequest;
                    case LOGGED_IN ->
                        " session=" + session + " last_request=" + lastRequest + " last_report=" + lastReport;
                }
                + (timeMs == 0 ? "" : " time_ms=" + timeMs + (kind == Kind.FILL ? " trade_id=" + tradeId() : ""))
                + (fee == 0 ? "" : " fee=" + fee + " fee_asset=" + feeAsset)
                + (reason == CancelReason.REQUESTED ? "" : " reason=" + reason.label())
                + (idLength == 0
                        ? ""
                        : " client_order_id=" + URLEncoder.encode(clientOrderId(), StandardCharsets.ISO_8859_1));
    }
}
