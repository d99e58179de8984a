package io.kestrel.protocol;

import static io.kestrel.codegen.Wire.Presence.ENDS_IF_ZERO;
import static io.kestrel.codegen.Wire.Size.SMALL;
import static io.kestrel.codegen.Wire.Size.WIDE;

import io.kestrel.codegen.Head;
import io.kestrel.codegen.Wire;
import io.kestrel.codegen.WireMessage;

/** One message of a book stream. It names no account or order. Mutable so that one instance can serve a whole block. */
@WireMessage
public final class BookChange {
    /** What happened to the level. */
    public enum Kind {
        ADDED,
        REMOVED,
        TRADED,
        /** The watch has run out, and the instrument's later changes are not written. It has no level. */
        LAPSED,
        /** An earlier trade has been undone. It has that trade's fields but changes no level, so it is sent as the removal of no lots. */
        @Head.SentAs("REMOVED")
        BUSTED,
        /** A watch has begun, and the instrument's changes just before it were not written. It is sent as the addition of no lots. */
        @Head.SentAs("ADDED")
        WATCHED
    }

    @Head(bit = 0, width = 2)
    public Kind kind = Kind.ADDED;

    @Wire(at = 1)
    public int instrument;
    /** The level's side, so in a trade the maker's. */
    @Head(bit = 2)
    public boolean buy;

    @Wire(at = 2)
    public long price;

    @Wire(at = 3)
    public long lots;

    // The log's time, and two parts of a trade's ID. They are zero in trades from 0.1.0.
    @Wire(at = 4, in = "TRADED", presence = ENDS_IF_ZERO, size = WIDE)
    @Wire(at = 8, in = "BUSTED", size = WIDE)
    @Wire(at = 11, in = "WATCHED", size = WIDE)
    public long timeMs;

    @Wire(at = 5, in = "TRADED", size = SMALL)
    @Wire(at = 9, in = "BUSTED", size = SMALL)
    public int generation;

    @Wire(at = 6, in = "TRADED", size = WIDE)
    @Wire(at = 10, in = "BUSTED", size = WIDE)
    public long resultId;

    @Wire(at = 7, in = "BUSTED")
    public long bustedLots;

    /** For a trade in this matching group's stream. */
    public TradeId tradeId(int matchingGroup) {
        return new TradeId(generation, matchingGroup, resultId);
    }

    /** What the level gains. */
    public long signedLots() {
        return kind == Kind.ADDED ? lots : -lots;
    }

    public void write(Writer out) {
        BookChangeWire.write(this, out);
    }

    /** The reader must hold exactly one message. Fields that a later release has added are passed over. */
    public BookChange read(Reader in) {
        BookChangeWire.read(this, in);
        return this;
    }
}
