package io.kestrel.ledger.record;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides a {@link Cutoff}. The rows that count end at a moment which really existed, and those after the backup are of one generation,
 * so that none which an earlier cutoff has counted is hidden while that cutoff still holds.
 */
public final class CutoffPlanner {
    private static final String TRADES = Streams.trades(1);

    /**
     * What the groups' own logs prove of the streams. The bus and the ledgers prove nothing, as they may be behind.
     *
     * @param lastIds where a stream ends. It lacks those whose group's end is not proved
     * @param atRest whether every group's end is proved, and all had settled the same results
     */
    public record Ends(Map<String, Long> lastIds, boolean atRest) {}

    private final RecordSource rows;
    private final Map<String, Position> saved;
    private final long generation;

    /** The start of the newest generation since the backup whose opening can be read, or 0. */
    private final long openedId;

    private CutoffPlanner(RecordSource rows, Map<String, Position> saved, long generation) {
        this.rows = rows;
        this.saved = new TreeMap<>(saved);
        this.generation = generation;
        openedId = newestOpening();
    }

    /**
     * For a restore that loses data. It reads the rows since the backup.
     *
     * @param rows all that the ledgers have, whether it counts or not
     * @param saved where the backup ends in each group's trades and changes
     */
    public static Cutoff ofRestore(RecordSource rows, Map<String, Position> saved, Ends ends, long generation) {
        return new CutoffPlanner(rows, saved, generation).decide(ends);
    }

    /**
     * For a promotion, which settles what was between the groups under the IDs of an interim generation.
     *
     * @param keptIds where the standby's cut ends in each group's trades and changes
     * @param interimIds where the interim generation's rows end, for the streams that have any
     */
    public static Cutoff ofPromotion(Map<String, Long> keptIds, Map<String, Long> interimIds, long generation) {
        long startId = Generations.start(generation);
        List<Cutoff.Range> ranges = new ArrayList<>();
        new TreeMap<>(keptIds).forEach((stream, keptId) -> {
            Long interimId = interimIds.get(stream);
            long lostThroughId = interimId == null ? startId : startOf(interimId);
            ranges.add(new Cutoff.Range(stream, keptId, lostThroughId, Cutoff.Kind.UNKNOWN));
            ranges.add(new Cutoff.Range(stream, keptId, lostThroughId, Cutoff.Kind.UNDONE));
            if (interimId != null) {
                ranges.add(new Cutoff.Range(stream, interimId, startId, Cutoff.Kind.EMPTY));
                ranges.add(new Cutoff.Range(stream, interimId, startId, Cutoff.Kind.UNDONE));
            }
        });
        return new Cutoff(ranges);
    }

    private Cutoff decide(Ends ends) {
        Map<String, Long> savedIds = new TreeMap<>();
        saved.forEach((stream, end) -> savedIds.put(stream, end.id()));
        Map<String, Long> lastIds = new TreeMap<>();
        ends.lastIds.forEach((stream, lastId) -> lastIds.put(stream, Math.max(lastId, openedId)));
        lastIds.keySet().retainAll(saved.keySet());
        boolean complete = saved.keySet().stream().allMatch(stream -> endsAt(stream, ends.lastIds.get(stream)));

        Map<String, Long> counted;
        if (complete && ends.atRest) {
            counted = lastIds;
        } else {
            // A group may have settled a maker's fill that the taker's group never published, and no row shows that.
            counted = saved.size() > 2 ? savedIds : throughLastProvedChange();
        }
        Cutoff.Kind rest = complete && counted.equals(lastIds) ? Cutoff.Kind.EMPTY : Cutoff.Kind.UNKNOWN;
        long startId = Generations.start(generation);
        List<Cutoff.Range> ranges = new ArrayList<>();
        savedIds.forEach((stream, savedId) -> {
            ranges.add(new Cutoff.Range(stream, requireNonNull(counted.get(stream)), startId, rest));
            ranges.add(new Cutoff.Range(stream, savedId, startId, Cutoff.Kind.UNDONE));
        });
        return new Cutoff(ranges);
    }

    /** Whether the rows go on without a hole to where a stream is said to end, and no further. */
    private boolean endsAt(String stream, @Nullable Long lastId) {
        // One that is behind the backup has lost its disk, and so does not know the end.
        if (lastId == null || lastId < savedId(stream)) {
            return false;
        }
        // It may be an old copy, and ledgers that have lost their rows cannot show that. On Kafka a jump is posted
        // late.
        if (rows.lastId(stream) < lastId && !Generations.isStart(lastId)) {
            return false;
        }
        // A group that was added after a lossless restore is in another range of IDs than the first.
        boolean isYounger = savedId(stream) == 0 && Streams.source(stream) > 1;
        long afterId = Math.max(firstId(stream), isYounger ? startOf(lastId) : 0);
        long heldId = readToAHole(stream, afterId, block -> {});
        return heldId == Math.max(lastId, openedId) && !hasRowsAfter(stream, heldId);
    }

    /** Each stream is published by itself. So a trade may follow a transfer that nobody has, unless a later change names it. */
    private Map<String, Long> throughLastProvedChange() {
        long heldTradeId = readToAHole(TRADES, firstId(TRADES), block -> {});
        Map<String, Long> counted =
                new TreeMap<>(Map.of(Cutoff.STREAM, firstId(Cutoff.STREAM), TRADES, firstId(TRADES)));
        Reader message = new Reader();
        readToAHole(Cutoff.STREAM, firstId(Cutoff.STREAM), block -> {
            Reader messages = new Reader().wrap(block.messages());
            for (long id = block.after().id() + 1; messages.nextMessage(message); id++) {
                long namedId = Change.CODEC.read(message).afterTradeId();
                if (namedId <= heldTradeId) {
                    counted.put(Cutoff.STREAM, id);
                    counted.put(TRADES, Math.max(firstId(TRADES), namedId));
                }
            }
        });
        return counted;
    }

    private long newestOpening() {
        for (long earlier = generation - 1; Generations.start(earlier) > savedId(Cutoff.STREAM); earlier--) {
            long startId = Generations.start(earlier);
            if (rows.read(Cutoff.STREAM, startId) instanceof Piece.Held held
                    && Blocks.firstChange(held.block()).event() instanceof Change.OpeningStarted started) {
                long lastLineId = startId + 1 + started.cutoffLines();
                if (rows.lastId(Cutoff.STREAM) >= lastLineId
                        && rows.forEach(Cutoff.STREAM, startId, lastLineId, block -> {})
                                .isEmpty()) {
                    return startId;
                }
            }
        }
        return 0;
    }

    /** Returns the last ID. It also stops at rows of another history, which a standby's ledger can have after a forced admission. */
    private long readToAHole(String stream, long afterId, Consumer<Block> visitor) {
        Position last = afterId == savedId(stream) && !Generations.isStart(afterId) ? saved.get(stream) : null;
        long id = afterId;
        while (rows.read(stream, id) instanceof Piece.Held held
                && (last == null || last.equals(held.block().after()))) {
            visitor.accept(held.block());
            last = held.block().last();
            id = last.id();
        }
        return id;
    }

    private boolean hasRowsAfter(String stream, long afterId) {
        Piece piece = rows.read(stream, afterId);
        while (piece instanceof Piece.Missing missing && missing.gap().isJump()) {
            piece = rows.read(stream, missing.gap().to().id());
        }
        return !(piece instanceof Piece.End);
    }

    /** Whatever comes before this has been decided, by the backup or by an earlier cutoff. */
    private long firstId(String stream) {
        return Math.max(savedId(stream), openedId);
    }

    private long savedId(String stream) {
        return requireNonNull(saved.get(stream)).id();
    }

    private static long startOf(long id) {
        return Generations.start(Generations.of(id));
    }
}
