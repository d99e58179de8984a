package io.kestrel.ledger.record;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Somewhere to read the record from: the trades and changes streams, from their starts. Calls block. */
@FunctionalInterface
public interface RecordSource {
    /** Throws a {@link KestrelException} if the source cannot be read. */
    Piece read(String stream, long afterId);

    /** The last ID that has been posted. */
    default long lastId(String stream) {
        return ((Piece.End) read(stream, Long.MAX_VALUE)).lastId();
    }

    /**
     * The stream's position at an ID. Within a gap it has the checksum of the gap's end. Empty if the ID has not been posted, or its
     * rows are damaged.
     */
    default Optional<Position> positionAt(String stream, long id) {
        if (id == 0) {
            return Optional.of(Position.START);
        }
        Piece piece = read(stream, id - 1);
        if (piece instanceof Piece.Held held) {
            return Optional.of(held.through(id).block().last());
        }
        return piece instanceof Piece.Missing missing && missing.gap().cause() != Gap.Cause.DAMAGED
                ? Optional.of(new Position(id, missing.gap().to().checksum()))
                : Optional.empty();
    }

    /** Whether it has any row after one ID, through another. */
    default boolean hasAnyRow(String stream, long afterId, long lastId) {
        for (long id = afterId; id < lastId; ) {
            Piece piece = read(stream, id);
            if (!(piece instanceof Piece.Missing missing)) {
                return piece instanceof Piece.Held;
            }
            id = missing.gap().to().id();
        }
        return false;
    }

    /** Visits the messages after one ID, through another or to the end. Returns the gaps that it passed over. */
    default List<Gap> forEach(String stream, long afterId, long lastId, Consumer<Block> visitor) {
        List<Gap> gaps = new ArrayList<>();
        for (long id = afterId; id < lastId; ) {
            Piece piece = read(stream, id);
            if (piece instanceof Piece.Held held) {
                visitor.accept(Blocks.slice(held.block(), id, lastId));
                id = held.block().last().id();
            } else if (piece instanceof Piece.Missing missing) {
                gaps.add(missing.gap());
                id = missing.gap().to().id();
            } else {
                break;
            }
        }
        return gaps;
    }
}
