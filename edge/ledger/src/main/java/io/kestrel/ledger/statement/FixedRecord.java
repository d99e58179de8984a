package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.Piece;
import io.kestrel.ledger.RecordSource;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The record as it was first seen, for several readers that each go through a stream from its start. Ledgers post, mend,
 * fail and return meanwhile, and what one reader proves must hold for the rows that another was given.
 */
final class FixedRecord implements RecordSource {
    private final RecordSource live;
    private final Map<String, Seen> streams = new HashMap<>();

    private static final class Seen {
        long throughId;

        /** The gaps and the end, by the ID after which each was met. */
        final TreeMap<Long, Piece> absences = new TreeMap<>();
    }

    FixedRecord(RecordSource live) {
        this.live = live;
    }

    /** How far the ledgers are now, which fixes nothing. */
    @Override
    public long lastId(String stream) {
        return live.lastId(stream);
    }

    @Override
    public Piece read(String stream, long afterId) {
        Seen seen = streams.computeIfAbsent(stream, name -> new Seen());
        Piece absence = seen.absences.get(afterId);
        if (absence != null) {
            return absence;
        }
        Piece piece = live.read(stream, afterId);
        if (piece instanceof Piece.Held held) {
            Long limitId = seen.absences.higherKey(afterId);
            Piece.Held part = limitId == null ? held : held.through(limitId);
            seen.throughId = Math.max(seen.throughId, part.block().last().id());
            return part;
        }
        if (afterId < seen.throughId) {
            throw new KestrelException("a ledger supplied ID " + (afterId + 1) + " of " + stream
                    + " a moment ago, but now none does; run this again");
        }
        seen.absences.put(afterId, piece);
        return piece;
    }
}
