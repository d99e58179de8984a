package io.kestrel.protocol;

/** One message of a book stream. It names no account or order. Mutable so that one instance can serve a whole block. */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public final class BookChange {
    /** What happened to the level. */
    public enum Kind {
        ADDED,
        REMOVED,
        TRADED,
        /** The watch has run out, and the instrument's later changes are not written. It has no level. */
        LAPSED
    }

    private static final Kind[] KINDS = Kind.values();

    public Kind kind = Kind.ADDED;
    public int instrument;
    /** The level's side, so in a trade the maker's. */
    public boolean buy;

    public long price;
    public long lots;

    // Trades only, and zero in those from 0.1.0: the log's time, and two parts of the trade's ID.
    public long timeMs;
    public int generation;
    public long resultId;

    /** For a trade in this matching group's stream. */
    public TradeId tradeId(int matchingGroup) {
        return new TradeId(generation, matchingGroup, resultId);
    }

    /** What the level gains. */
    public long signedLots() {
        return kind == Kind.ADDED ? lots : -lots;
    }

    public void write(Writer out) {
        out.u8(kind.ordinal() | (buy ? 4 : 0)).varint(instrument).varint(price).varint(lots);
        if (kind == Kind.TRADED && timeMs != 0) {
            out.varint(timeMs).varint(generation).varint(resultId);
        }
    }

    public BookChange read(Reader in) {
        int head = in.u8();
        kind = KINDS[head & 3];
        buy = (head & 4) != 0;
        instrument = in.count();
        price = in.varint();
        lots = in.varint();
        timeMs = kind == Kind.TRADED ? in.addedVarint() : 0;
        generation = timeMs == 0 ? 0 : in.count();
        resultId = timeMs == 0 ? 0 : in.varint();
        return this;
    }
}
