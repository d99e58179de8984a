package io.kestrel.ledger.record;

import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Cutoff.Kind;
import io.kestrel.protocol.Cutoff.Range;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of a record that count. Ledgers store whatever rows they are offered, and only this decides which of them a restore has
 * left out. It reads the {@link Cutoff}s once, from the newest back, and passes over any that a newer one hides. For one thread.
 *
 * <p>A hidden range reads as a gap that {@linkplain Gap.Cause#isRestore a restore has made}, whichever ledgers answer and whatever they
 * hold. So does the stored gap of a restore by a release up to 0.6.0, which wrote no cutoff. Every other gap may yet be filled.
 */
public final class CountedRecord implements RecordSource {
    private static final Set<Kind> NOT_IN_STATEMENTS = EnumSet.of(Kind.UNKNOWN, Kind.EMPTY);

    private final RecordSource rows;
    private final Set<Kind> kinds;

    /** Newest first. */
    private final List<RecordedCutoff> cutoffs = new ArrayList<>();

    /** Every stream ends here at the latest. */
    private final long endId;

    private CountedRecord(RecordSource rows, Set<Kind> kinds, int newestGeneration, long endId) {
        this.rows = rows;
        this.kinds = kinds;
        this.endId = endId;
        for (int generation = newestGeneration; generation > 1; generation--) {
            RecordedCutoff.read(this, generation).ifPresent(cutoffs::add);
        }
    }

    /** What statements are made of: without the unknown and the empty ranges. */
    public static CountedRecord forStatements(RecordSource rows) {
        return new CountedRecord(rows, NOT_IN_STATEMENTS, newestGeneration(rows), Long.MAX_VALUE);
    }

    /** The same, as it stood before a generation began. */
    public static CountedRecord forStatementsBefore(int generation, RecordSource rows) {
        return new CountedRecord(rows, NOT_IN_STATEMENTS, generation - 1, Generations.start(generation));
    }

    /** What led to today's balances: without the undone ranges. */
    public static CountedRecord withoutUndone(RecordSource rows) {
        return new CountedRecord(rows, EnumSet.of(Kind.UNDONE), newestGeneration(rows), Long.MAX_VALUE);
    }

    /** The highest whose IDs the stream with the cutoffs has reached. */
    public static int newestGeneration(RecordSource rows) {
        return Generations.of(rows.lastId(Cutoff.STREAM));
    }

    /** The ranges that it hides of the first so many groups. Those of one group are enough to tell two views apart. */
    public List<Range> hidden(int omsGroups) {
        return IntStream.rangeClosed(1, omsGroups)
                .boxed()
                .flatMap(group -> Stream.concat(rangesOf(Streams.changes(group)), rangesOf(Streams.trades(group))))
                .toList();
    }

    /** Whether it hides all the IDs after one, through another. */
    public boolean hides(String stream, long afterId, long lastId) {
        return afterId >= lastId
                || rangeWith(stream, afterId + 1)
                        .filter(range -> hides(stream, range.lastId(), lastId))
                        .isPresent();
    }

    @Override
    public Piece read(String stream, long afterId) {
        if (afterId >= endId) {
            return end(stream, (Piece.End) rows.read(stream, Long.MAX_VALUE));
        }
        Optional<Range> range = rangeWith(stream, afterId + 1);
        if (range.isPresent()) {
            Gap.Cause cause = range.get().kind() == Kind.UNKNOWN ? Gap.Cause.UNPROVED : Gap.Cause.RESTORE;
            return new Piece.Missing(
                    new Gap(at(range.get().afterId()), at(range.get().lastId()), cause));
        }

        long lastCountedId = rangesOf(stream)
                .mapToLong(Range::afterId)
                .filter(id -> id > afterId)
                .reduce(endId, Math::min);
        Piece piece = rows.read(stream, afterId);
        if (piece instanceof Piece.Held held) {
            return held.block().last().id() > lastCountedId ? held.through(lastCountedId) : held;
        }
        if (piece instanceof Piece.Missing missing) {
            return new Piece.Missing(within(stream, afterId, lastCountedId, missing.gap()), piece.unanswered());
        }
        // A cutoff says that the stream went on, so these rows are lacking, even if they are only on their way.
        return lastCountedId < Long.MAX_VALUE
                ? new Piece.Missing(new Gap(at(afterId), at(lastCountedId), Gap.Cause.LOST), piece.unanswered())
                : end(stream, (Piece.End) piece);
    }

    /** The part of a stored gap that lies between two hidden ranges. */
    private Gap within(String stream, long afterId, long lastCountedId, Gap gap) {
        // The restore did not know of rows that some ledger has inside its gap, so that gap no longer says where the
        // record ended.
        if (gap.cause().isRestore()
                && gap.from().id() < afterId
                && rows.read(stream, gap.from().id()) instanceof Piece.Held) {
            return within(stream, afterId, lastCountedId, fillable(at(afterId), gap.to()));
        }
        long lastHiddenId = lastHiddenId(stream, afterId);
        Position from = gap.from().id() < lastHiddenId ? at(lastHiddenId) : gap.from();
        if (gap.to().id() <= lastCountedId) {
            return new Gap(from, gap.to(), gap.cause());
        }
        return gap.cause() == Gap.Cause.DAMAGED
                ? new Gap(from, at(lastCountedId), gap.cause())
                : fillable(from, at(lastCountedId));
    }

    private static Gap fillable(Position from, Position to) {
        return new Gap(from, to, Generations.isStart(to.id()) ? Gap.Cause.JUMP : Gap.Cause.LOST);
    }

    private Piece.End end(String stream, Piece.End posted) {
        long lastId = Math.max(posted.lastId(), lastHiddenId(stream, endId));
        return new Piece.End(Math.min(lastId, endId), posted.unanswered());
    }

    private long lastHiddenId(String stream, long throughId) {
        return rangesOf(stream)
                .mapToLong(Range::lastId)
                .filter(id -> id <= throughId)
                .reduce(0, Math::max);
    }

    private Optional<Range> rangeWith(String stream, long id) {
        return rangesOf(stream)
                .filter(range -> range.afterId() < id && id <= range.lastId())
                .findFirst();
    }

    private Stream<Range> rangesOf(String stream) {
        return cutoffs.stream()
                .flatMap(cutoff -> cutoff.rangesOf(stream))
                .filter(range -> kinds.contains(range.kind()) && range.afterId() < range.lastId());
    }

    /** No row confirms a checksum there. */
    private static Position at(long id) {
        return new Position(id, 0);
    }
}
