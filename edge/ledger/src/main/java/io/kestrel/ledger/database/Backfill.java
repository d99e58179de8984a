package io.kestrel.ledger.database;

import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.record.Blocks;
import io.kestrel.ledger.record.Export;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;

/** Writes one stream straight to a stopped ledger's database, for a restore. It never takes a sound row away. */
public final class Backfill implements AutoCloseable {
    private final Tables tables;
    private final String stream;

    public Backfill(NodeConfig ledger, String cluster, String stream) {
        this(Database.of(ledger), cluster, stream);
    }

    /** All threads that use a database must share one {@link Database}. */
    public Backfill(Database database, String cluster, String stream) {
        this.tables = new Tables(database, cluster);
        this.stream = stream;
    }

    public Position cursor() throws SQLException {
        return tables.in(stream, PostedStream::cursor);
    }

    /** The highest order-management group of which the database has posted this kind of stream, or 0. */
    public int lastOmsGroup() throws SQLException {
        return tables.in(stream, PostedStream::lastOmsGroup);
    }

    /** Adds whatever the database lacks of an {@link Export}, through a position. */
    public void load(InputStream export, Position last) throws IOException, SQLException {
        Export.read(export, last, piece -> {
            if (piece instanceof Piece.Held held) {
                post(held.block());
            } else if (piece instanceof Piece.Missing missing) {
                passOver(missing);
            }
        });
    }

    /** Adds what another copy has of a range and the database lacks. It stops where that copy is of another history. */
    public void copy(RecordSource other, long afterId, long lastId) throws SQLException {
        for (long id = afterId; id < lastId; ) {
            long fromId = id;
            Piece own = tables.in(stream, posted -> posted.read(fromId));
            Piece next = own instanceof Piece.Held ? own : other.read(stream, fromId);
            if (next instanceof Piece.Missing missing) {
                passOver(missing);
                id = missing.gap().to().id();
            } else if (next instanceof Piece.Held held
                    && !(own instanceof Piece.End && !held.block().after().equals(cursor()))) {
                if (!(own instanceof Piece.Held)) {
                    post(held.block());
                }
                id = held.block().last().id();
            } else {
                return;
            }
        }
    }

    /** Moves the cursor beyond another copy's gap. */
    public void passOver(Piece.Missing answer) throws SQLException {
        Gap theirs = tables.in(stream, posted -> posted.asItHoldsHere(answer));
        skip(cursor -> Gaps.between(cursor, theirs.to(), theirs));
        if (theirs.cause().isRestore()) {
            tables.in(stream, posted -> posted.adoptCause(answer));
        }
    }

    /** Records a gap up to this position, unless the cursor is there already. */
    public void skipTo(Position position) throws SQLException {
        skip(cursor -> Gaps.between(cursor, position));
    }

    /** The same for rows from before a backup that has no record, which the operator has agreed to do without. */
    public void giveUpThrough(Position position) throws SQLException {
        skip(cursor -> Generations.isStart(position.id())
                ? Gaps.between(cursor, position)
                : new Gap(cursor, position, Gap.Cause.RESTORE));
    }

    private void skip(Function<Position, Gap> fromCursor) throws SQLException {
        Gap gap = fromCursor.apply(cursor());
        if (gap.from().id() < gap.to().id()) {
            require(tables.in(stream, posted -> posted.skip(gap)), gap.from());
        }
    }

    /** Posts whatever the database lacks of a block, which must not start beyond the cursor. */
    public void post(Block block) throws SQLException {
        long id = block.after().id();
        while (id < block.last().id()) {
            long afterId = id;
            Block rest = Blocks.slice(block, afterId, Long.MAX_VALUE);
            Piece stored = tables.in(stream, posted -> posted.read(afterId));
            if (stored instanceof Piece.Held held) {
                require(held.block().after().equals(rest.after()), rest.after());
                id = held.block().last().id();
            } else if (stored instanceof Piece.Missing missing) {
                // It stands in for a cutoff, and statements have been given without those rows.
                id = missing.gap().cause().isRestore()
                        ? missing.gap().to().id()
                        : tables.in(stream, posted -> posted.replace(missing.gap(), rest));
            } else {
                require(tables.in(stream, posted -> posted.post(List.of(rest))), rest.after());
                return;
            }
        }
    }

    @Override
    public void close() {
        tables.close();
    }

    private void require(boolean agrees, Position at) throws SQLException {
        if (!agrees) {
            throw new SQLException(
                    stream + " through ID " + at.id() + " is not the backup's, or another ledger is posting");
        }
    }
}
