package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;

/** Any selection of a {@link ModelVenue}'s rows, as a ledger or a backup holds them. It takes whatever it is offered. */
final class ModelLedger implements RecordSource, Daybook {
    private static final int VOLUME_EVENTS = 6;

    boolean silent;

    private final ModelVenue venue;
    private final Path folder;
    private final Map<String, NavigableSet<Long>> held = new HashMap<>();
    private final Map<String, Long> cursors = new HashMap<>();

    /** Those that a restore by 0.6.0 has stored. */
    private final Map<String, Gap> oldGaps = new HashMap<>();

    private final List<Bookkeeper> keepers = new ArrayList<>();

    ModelLedger(ModelVenue venue, Path folder) {
        this.venue = venue;
        this.folder = folder;
    }

    /** It may first pass over some IDs. */
    void post(String stream, int skipped, long lastId) {
        skipTo(stream, Generations.start(venue.generation()));
        long afterId = lastId(stream) + skipped;
        if (afterId < lastId) {
            add(stream, venue.rows(stream).subMap(afterId, false, lastId, true).keySet());
        }
    }

    void postAll() {
        venue.streams.forEach(stream -> post(stream, 0, venue.lastId(stream)));
    }

    void add(String stream, Collection<Long> ids) {
        idsOf(stream).addAll(ids);
        ids.forEach(id -> skipTo(stream, id));
    }

    void addOldGap(String stream, Gap gap) {
        oldGaps.put(stream, gap);
        skipTo(stream, gap.to().id());
    }

    void copy(ModelLedger other) {
        venue.streams.forEach(stream -> add(stream, List.copyOf(other.idsOf(stream))));
        Map.copyOf(other.oldGaps).forEach(this::addOldGap);
    }

    /** Its daybook stays. */
    void empty() {
        held.clear();
        cursors.clear();
        oldGaps.clear();
    }

    void restart() {
        keepers.clear();
    }

    void deleteDaybook() {
        restart();
        IoUtil.delete(folder.toFile(), false);
    }

    void keepDaybook(boolean checksGaps) throws IOException {
        IoUtil.ensureDirectoryExists(folder.toFile(), "ledger");
        while (keepers.size() < venue.groups) {
            keepers.add(new Bookkeeper(List.of(folder), keepers.size() + 1, VOLUME_EVENTS, this));
        }
        for (Bookkeeper keeper : keepers) {
            try {
                if (checksGaps) {
                    keeper.checkGaps();
                }
                keeper.step(venue.groups);
                keeper.step(venue.groups);
            } catch (KestrelException unreadable) {
                // A ledger tries again at its next step.
            }
        }
    }

    /** As a reader finds it. */
    Piece answer(String stream, long afterId) {
        if (silent) {
            throw new KestrelException("it does not answer");
        }
        return read(stream, afterId);
    }

    @Override
    public DirectBuffer ask(int omsGroup, Question question) {
        return (keepers.isEmpty()
                        ? DaybookVolumes.stored(List.of(folder), omsGroup)
                        : keepers.get(omsGroup - 1).shelf())
                .answer(question);
    }

    @Override
    public Piece read(String stream, long afterId) {
        long cursor = cursors.getOrDefault(stream, 0L);
        NavigableSet<Long> ids = idsOf(stream);
        if (afterId >= cursor) {
            return new Piece.End(cursor, "");
        }
        if (ids.contains(afterId + 1)) {
            return new Piece.Held(requireNonNull(venue.rows(stream).get(afterId + 1)));
        }
        long fromId = ids.headSet(afterId, true).isEmpty() ? 0 : ids.floor(afterId);
        long toId = ids.tailSet(afterId, false).isEmpty() ? cursor : ids.higher(afterId) - 1;
        Gap old = oldGaps.get(stream);
        if (old != null && afterId < old.to().id()) {
            toId = Math.min(toId, old.to().id());
            if (fromId == old.from().id() && toId == old.to().id()) {
                return new Piece.Missing(old);
            }
        } else if (old != null) {
            fromId = Math.max(fromId, old.to().id());
        }
        Gap.Cause cause = Generations.isStart(toId) ? Gap.Cause.JUMP : Gap.Cause.LOST;
        return new Piece.Missing(new Gap(positionOf(stream, fromId), positionOf(stream, toId), cause));
    }

    private Position positionOf(String stream, long id) {
        return venue.rows(stream).containsKey(id)
                ? requireNonNull(venue.rows(stream).get(id)).last()
                : new Position(id, 0);
    }

    void skipTo(String stream, long id) {
        cursors.merge(stream, id, Math::max);
    }

    private NavigableSet<Long> idsOf(String stream) {
        return held.computeIfAbsent(stream, unused -> new TreeSet<>());
    }
}
