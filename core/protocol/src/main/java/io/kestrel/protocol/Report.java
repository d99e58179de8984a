package io.kestrel.protocol;

import java.util.Locale;

/**
 * One message of a reports stream. It starts with its account as a varint, so a gateway can skip the rest. Mutable so
 * that one instance can serve a whole block.
 */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public final class Report {
    /** A resend of one of an account's latest this many requests gets its original answer. */
    public static final int RESEND_WINDOW = 64;

    /** What is reported. The first six kinds and {@link #AMENDED} are numbered. */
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
        /** Has request and instrument. */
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
        AMENDED;

        /** Whether a report of this kind has a number, and is sent again to a trader who missed it. */
        public boolean isNumbered() {
            return ordinal() <= MISSED.ordinal() || this == AMENDED;
        }
    }

    private static final Kind[] KINDS = Kind.values();
    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final int MAX_BYTES = 20 * Varints.MAX_BYTES;
    private static final int ACCEPTED = Kind.ACCEPTED.ordinal();
    private static final int KIND_MASK = 15;
    private static final int BUY = 16;
    private static final int MAKER = 32;
    private static final int TRADED = 64;

    public int account;
    public Kind kind = Kind.ACCEPTED;
    /** Consecutive from 1 for each account. Zero in the kinds that are not numbered. */
    public long number;
    /** The request that is answered or missed, or that entered the order. */
    public long request;
    /** {@link Outcome#ACCEPTED} in the kinds that have none. */
    public Outcome outcome = Outcome.ACCEPTED;

    public int group;
    /** An answered request's place in its group's input. A cancel or reduce has its cause's, if it has lost the cause. */
    public long sequence;

    public int instrument;
    public boolean buy;
    public long orderPrice;
    /** The order's lots that are open after this report. */
    public long open;
    /** The order's lots that have traded, this report included. */
    public long filled;
    /**
     * Ticks times lots by which those fills beat {@link #orderPrice}. A buy's average price is
     * {@code orderPrice - improvement / filled}; a sell's has a plus. It is negative if the order has since been amended
     * to a price that they do not meet. Once it has overflowed it stays {@link Long#MAX_VALUE}.
     */
    public long improvement;

    /** The price of a fill. */
    public long price;
    /** The lots filled, cancelled or taken off. */
    public long quantity;
    /** Whether the filled order was resting. */
    public boolean maker;
    /** The request that cancelled or reduced the order, which may be its own. Zero if unknown, or a disconnect. */
    public long cause;

    /** Unnumbered answers are for the session that asked; every unnumbered kind has a session or a token. */
    public long session;

    public long token;
    public long lastRequest;
    public long lastReport;

    /**
     * Numbered kinds only: the Unix time of the log entry that decided it. It is zero in reports from 0.1.0, and a report
     * with zero is written as 0.1.0 wrote it.
     */
    public long timeMs;

    // With the group, the ID of a fill that has a time.
    public int generation;
    public long resultId;

    public TradeId tradeId() {
        return new TradeId(generation, group, resultId);
    }

    /** Writes the fields of its kind, and ignores the others. */
    public void write(Writer out) {
        if (kind == Kind.ACCEPTED) {
            writeAccepted(out);
        } else if (kind == Kind.FILL || kind == Kind.CANCELLED || kind == Kind.REDUCED || kind == Kind.AMENDED) {
            writeExecution(out);
        } else if (kind.isNumbered()) {
            out.extendTo(writeStart(out.room(MAX_BYTES), out.length(), kind.ordinal()));
            writeRareKind(out);
            out.extendTo(writeTime(out.room(Varints.MAX_BYTES), out.length()));
        } else {
            writeRareKind(out.varint(account).u8(kind.ordinal()));
        }
    }

    private void writeAccepted(Writer out) {
        byte[] bytes = out.room(MAX_BYTES);
        int at = Varints.putSmall(bytes, writeStart(bytes, out.length(), ACCEPTED), group);
        out.extendTo(writeTime(bytes, Varints.putWide(bytes, at, sequence)));
    }

    private void writeExecution(Writer out) {
        boolean isFill = kind == Kind.FILL;
        int flags = (buy ? 1 : 0) * BUY | (filled != 0 ? TRADED : 0) | (isFill && maker ? MAKER : 0);
        byte[] bytes = out.room(MAX_BYTES);
        int at = writeOrder(bytes, writeStart(bytes, out.length(), kind.ordinal() | flags));
        out.extendTo(isFill ? writeFill(bytes, at) : writeCause(bytes, at));
    }

    /** Of a numbered report. These methods return where they end. */
    private int writeStart(byte[] bytes, int start, int head) {
        int at = Varints.put(bytes, start, (long) account);
        bytes[at] = (byte) head;
        return Varints.put(bytes, Varints.put(bytes, at + 1, number), request);
    }

    private int writeOrder(byte[] bytes, int start) {
        int at = Varints.put(bytes, start, (long) instrument);
        at = Varints.put(bytes, at, orderPrice);
        at = Varints.put(bytes, at, quantity);
        if (kind != Kind.CANCELLED) {
            at = Varints.put(bytes, at, open);
        }
        return filled == 0 ? at : Varints.put(bytes, Varints.put(bytes, at, filled), improvement);
    }

    private int writeFill(byte[] bytes, int start) {
        int at = maker ? start : Varints.put(bytes, start, buy ? orderPrice - price : price - orderPrice);
        if (timeMs == 0) {
            return at;
        }
        at = Varints.putSmall(bytes, writeTime(bytes, at), generation);
        return Varints.putWide(bytes, Varints.putSmall(bytes, at, group), resultId);
    }

    private int writeCause(byte[] bytes, int at) {
        // A cause follows its order, mostly closely.
        int end = writeTime(bytes, Varints.put(bytes, at, cause == 0 ? 0 : cause - request + 1));
        return timeMs == 0 || sequence == 0 ? end : Varints.putWide(bytes, end, sequence);
    }

    private int writeTime(byte[] bytes, int at) {
        return timeMs == 0 ? at : Varints.putWide(bytes, at, timeMs);
    }

    private void writeRareKind(Writer out) {
        switch (kind) {
            case REFUSED -> out.u8(outcome.ordinal());
            case MISSED -> out.varint(instrument);
            case RESENT ->
                out.varint(session)
                        .varint(request)
                        .u8(outcome.ordinal())
                        .varint(group)
                        .varint(sequence);
            case MISNUMBERED ->
                out.varint(session).varint(request).u8(outcome.ordinal()).varint(lastRequest);
            case LOGGED_IN ->
                out.varint(token).varint(session).varint(lastRequest).varint(lastReport);
            default -> out.varint(token).u8(outcome.ordinal());
        }
    }

    /** Fields that the kind does not use become zero. */
    public Report read(Reader in) {
        account = in.count();
        int head = in.u8();
        kind = Reader.choice(KINDS, head & KIND_MASK);
        buy = (head & BUY) != 0;
        maker = (head & MAKER) != 0;

        outcome = Outcome.ACCEPTED;
        group = instrument = 0;
        sequence = orderPrice = open = filled = improvement = price = quantity = cause = 0;
        session = token = lastRequest = lastReport = 0;
        number = kind.isNumbered() ? in.varint() : 0;
        request = kind.isNumbered() ? in.varint() : 0;
        switch (kind) {
            case ACCEPTED -> {
                group = in.count();
                sequence = in.varint();
            }
            case FILL, CANCELLED, REDUCED, AMENDED -> readExecution(in, (head & TRADED) != 0);
            default -> readRareKind(in);
        }
        timeMs = kind.isNumbered() ? in.addedVarint() : 0;
        generation = 0;
        resultId = 0;
        if (timeMs != 0 && kind == Kind.FILL) {
            generation = in.count();
            group = in.count();
            resultId = in.varint();
        } else if (kind == Kind.CANCELLED || kind == Kind.REDUCED) {
            sequence = in.addedVarint();
        }

        return this;
    }

    private void readExecution(Reader in, boolean traded) {
        instrument = in.count();
        orderPrice = in.varint();
        quantity = in.varint();
        open = kind == Kind.CANCELLED ? 0 : in.varint();
        if (traded) {
            filled = in.varint();
            improvement = in.varint();
        }
        if (kind == Kind.FILL) {
            long better = maker ? 0 : in.varint();
            price = buy ? orderPrice - better : orderPrice + better;
        } else {
            long distance = in.varint();
            cause = distance == 0 ? 0 : request + distance - 1;
        }
    }

    private void readRareKind(Reader in) {
        switch (kind) {
            case REFUSED -> outcome = in.choice(OUTCOMES);
            case MISSED -> instrument = in.count();
            case RESENT, MISNUMBERED -> {
                session = in.varint();
                request = in.varint();
                outcome = in.choice(OUTCOMES);
                if (kind == Kind.RESENT) {
                    group = in.count();
                    sequence = in.varint();
                } else {
                    lastRequest = in.varint();
                }
            }
            case LOGGED_IN -> {
                token = in.varint();
                session = in.varint();
                lastRequest = in.varint();
                lastReport = in.varint();
            }
            default -> {
                token = in.varint();
                outcome = in.choice(OUTCOMES);
            }
        }
    }

    /** The kind and its fields, for logs and for tailing a stream. */
    @Override
    public String toString() {
        String order = " instrument=" + instrument + (buy ? " buy" : " sell") + " order_price=" + orderPrice
                + " quantity=" + quantity + " filled=" + filled + " open=" + open;
        String answer = " outcome=" + outcome.label();
        String position = " group=" + group + " sequence=" + sequence;
        return kind.name().toLowerCase(Locale.ROOT) + " account=" + account
                + (kind.isNumbered() ? " number=" + number + " request=" + request : "")
                + switch (kind) {
                    case ACCEPTED -> position;
                    case REFUSED, LOGIN_REFUSED, SESSION_ENDED -> answer;
                    case FILL -> order + " price=" + price + (maker ? " maker" : " taker");
                    case CANCELLED, REDUCED, AMENDED -> order + " cause=" + cause;
                    case MISSED -> " instrument=" + instrument;
                    case RESENT -> " request=" + request + answer + position;
                    case MISNUMBERED -> " request=" + request + answer + " last_request=" + lastRequest;
                    case LOGGED_IN ->
                        " session=" + session + " last_request=" + lastRequest + " last_report=" + lastReport;
                }
                + (timeMs == 0 ? "" : " time_ms=" + timeMs + (kind == Kind.FILL ? " trade_id=" + tradeId() : ""));
    }
}
