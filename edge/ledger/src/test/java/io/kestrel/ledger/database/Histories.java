package io.kestrel.ledger.database;

import static java.util.Objects.requireNonNull;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.util.List;
import java.util.Map;

/** Streams that a test writes out in full. */
public final class Histories {
    private Histories() {}

    public static Block changes(List<Change> changes) {
        return changes(Position.START, changes);
    }

    public static Block changes(Position after, List<Change> changes) {
        var out = new Writer();
        changes.forEach(change -> Change.CODEC.write(change, out.beginMessage()).endMessage());
        return Block.of(after, changes.size(), out.view());
    }

    public static Block trades(List<Trade> trades) {
        return trades(Position.START, trades);
    }

    public static Block trades(Position after, List<Trade> trades) {
        var out = new Writer();
        for (Trade trade : trades) {
            trade.write(out.beginMessage());
            out.endMessage();
        }
        return Block.of(after, trades.size(), out.view());
    }

    /** A ledger that holds one block of each stream. */
    public static RecordSource sourceOf(Map<String, Block> streams) {
        return (stream, afterId) -> {
            Block all = requireNonNull(streams.get(stream));
            return afterId >= all.last().id()
                    ? new Piece.End(all.last().id(), "")
                    : new Piece.Held(Blocks.slice(all, afterId, Marks.next(afterId)));
        };
    }
}
