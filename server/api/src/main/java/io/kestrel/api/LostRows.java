package io.kestrel.api;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Streams;
import java.util.Locale;

/** Rows that count and that no ledger has: those of a stream after one ID, through another. Lost changes may have been busts. */
record LostRows(String stream, long afterId, long lastId) {
    /** Whether a gap may have rows that count. It has none if a restore gave them up, or if it leads to a new group's first IDs. */
    static boolean areIn(Gap gap, String stream, RecordSource record) {
        if (!gap.isJump()) {
            return true;
        }
        boolean leadsToFounding = gap.from().id() == 0
                && record.read(Streams.changes(Streams.source(stream)), gap.to().id()) instanceof Piece.Held first
                && Blocks.firstChange(first.block()).event().equals(new Change.OpeningStarted(Change.Cause.START));
        return !gap.cause().isRestore() && !leadsToFounding;
    }

    /** False once a ledger has any of them, or it turns out that they do not count. */
    boolean areStillLostIn(RecordSource record) {
        Piece piece = record.read(stream, afterId);
        return piece instanceof Piece.Missing missing
                ? missing.gap().to().id() >= lastId && areIn(missing.gap(), stream, record)
                : piece instanceof Piece.End;
    }

    boolean areTrades() {
        return Streams.kind(stream).equals("trades");
    }

    /** Whether their group wrote a change, which has this ID, after all of them. */
    boolean precede(long changeId, Change change) {
        return areTrades() ? change.afterTradeId() >= lastId : changeId > lastId;
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "IDs %,d to %,d of %s", afterId + 1, lastId, stream);
    }
}
