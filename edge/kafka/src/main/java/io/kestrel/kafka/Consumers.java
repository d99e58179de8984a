package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Registry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Named consumers. A position is an ordinary group offset, so that a stock consumer can commit it. Offsets expire, so
 * names and positions are also kept in tables that do not. A name's row has the ID after which it was registered, and only
 * a commit takes it further. For one thread.
 */
final class Consumers implements AutoCloseable {
    /** The row of a name that holds everything until its start is settled. */
    private static final byte[] JOINING = {2};

    /** No consumer's name has a dot. This row has the ID through which the topic is about to be deleted. */
    private static final String DELETING = ".deleting" + Table.RISING;

    private static final String SIGHTING = ".sighting";

    private static final String MARKER = ".marker";

    /** In place of a stream's name, since earlier releases take each of a stream's rows for a consumer. */
    private static final String REGISTRY = ".registry";

    /** After a stream's name. The names whose rows lie before the offset in this one need no further copy. */
    private static final String COPIED = ".copied" + Table.RISING;

    /** One consumer's start and position, what the tables have of that, its group's offset, and a sighting that the table lacks. */
    private record Place(
            String consumer,
            long startId,
            long id,
            OptionalLong keptId,
            Optional<OffsetAndMetadata> committed,
            Optional<Sighting> unrecorded,
            LossMarker marker,
            boolean wentBack) {}

    private final GroupOffsets groups;
    private final KafkaSettings settings;
    private final Probe probe;
    private final Table names;
    private final Table positions;

    /** The offsets that are in doubt and could not be moved, by stream and consumer. */
    private final Map<String, Optional<OffsetAndMetadata>> unmoved = new HashMap<>();

    Consumers(Brokers brokers, Probe probe) {
        this.groups = new GroupOffsets(brokers);
        this.settings = brokers.settings();
        this.probe = probe;
        this.names = new Table(brokers, settings.names(), probe);
        this.positions = new Table(brokers, settings.positions(), probe);
    }

    /** A stream that has no consumer is never trimmed. */
    static long lowest(List<BusCall.Cursor> cursors) {
        return cursors.stream().mapToLong(BusCall.Cursor::id).min().orElse(0);
    }

    /**
     * It writes the name and then reads what is being deleted, and {@link #announceDeletion} does the reverse. So one sees the other.
     *
     * @param requireWanted throws if the caller has given up, since a turn from after that could end a later call's
     */
    void register(String stream, String consumer, Runnable requireWanted) {
        Table.Turn name;
        try {
            name = names.takeTurn(stream, consumer);
        } catch (TopicAuthorizationException mayOnlyRead) {
            if (isRegistered(stream, consumer)) {
                return;
            }
            throw mayOnlyRead;
        }
        if (isRegistered(stream, consumer)) {
            return;
        }
        Table.Turn position = positions.takeTurn(stream, consumer);
        requireWanted.run();
        TopicPartition partition = settings.partition(stream);
        Probe.End end = probe.end(partition);
        GroupOffsets.Held held = heldFor(stream, consumer);
        LossMarker marker = markerOf(consumer, held, positions.of(stream));
        boolean settled = true;
        if (held.offset()
                .filter(offset -> GroupOffsets.ownIdIn(offset).isPresent())
                .isPresent()) {
            // A commit that crossed the name's retirement may have left it.
            settled = groups.delete(stream, consumer);
        } else if (held.offset().isPresent() && marker.isLost()) {
            settled = moveOffset(stream, consumer, probe.startOffset(partition));
        }
        if (settled) {
            mark(stream, consumer, marker, position);
        }
        position.put(consumer, null);
        position.put(consumer + SIGHTING, Sighting.ofNoOffset(end.leaderEpoch()).bytes());
        name.put(consumer, JOINING);
        long deletingId = Table.idIn(positions.of(stream).get(DELETING)).orElse(0);
        name.put(consumer, Table.rowOf(Math.max(deletingId, trimmed(partition).id())));
    }

    /** Comes before a deletion up to that offset. Returns how far all have committed who were not told of it. */
    long announceDeletion(String stream, long keptOffset) {
        TopicPartition partition = settings.partition(stream);
        Optional<Entry> kept = probe.first(partition, keptOffset, probe.stableOffset(partition));
        if (kept.isEmpty()) {
            return 0;
        }
        positions.put(stream, DELETING, Table.rowOf(kept.get().after().id()));
        // This changes nothing, but a broker that is out of date cannot then pass off its names as the latest.
        names.put(stream, DELETING, null);
        return lowest(cursors(stream));
    }

    /** See {@link #register}. */
    void retire(String stream, String consumer, Runnable requireWanted) {
        Table.Turn name = names.takeTurn(stream, consumer);
        Table.Turn position = positions.takeTurn(stream, consumer);
        requireWanted.run();
        name.put(consumer, null);
        position.put(consumer, null);
        position.put(consumer + SIGHTING, null);
        if (groups.delete(stream, consumer)) {
            mark(stream, consumer, position);
        }
    }

    /** The table comes first, so that {@link #preserve} never finds an offset ahead of it to copy late. */
    void commit(String stream, String consumer, long id, long nextOffset) {
        positions.put(stream, consumer, Table.rowOf(id));
        try {
            groups.commit(stream, consumer, id, nextOffset);
        } catch (UnknownMemberIdException running) {
            throw new KestrelException(
                    "Kafka's group " + settings.name(consumer)
                            + " has running members, so nobody else may move its offset. Stop them first",
                    running);
        }
    }

    /** A cursor is before the trim point if Kafka has lost what came between. Its reader then gets an error. */
    BusCall.Cursors describe(String stream) {
        TopicPartition partition = settings.partition(stream);
        List<BusCall.Cursor> cursors = cursorsOf(places(stream));
        Position trimmed = trimmed(partition);
        Position tail = probe.last(partition, probe.end(partition).offset())
                .map(Probe.Tail::position)
                .orElse(Position.START);
        return new BusCall.Cursors("", trimmed, tail, cursors);
    }

    /** How far each named consumer has committed, for one who will trim by it. So what an offset stood for is recorded first. */
    List<Registry.Name> named(String stream) {
        return recordedPlaces(stream, false).stream()
                .map(place -> new Registry.Name(place.consumer, place.startId, place.id, 0))
                .toList();
    }

    /** The same. */
    List<BusCall.Cursor> cursors(String stream) {
        return cursorsOf(recordedPlaces(stream, false));
    }

    /** See {@link Registrar}. */
    long registryVersion(String stream) {
        return Table.idIn(names.of(REGISTRY).get(stream + Table.RISING)).orElse(0);
    }

    void setRegistryVersion(String stream, long version) {
        names.put(REGISTRY, stream + Table.RISING, Table.rowOf(version));
    }

    /** Where in their table the names' rows lie. */
    Map<String, Long> rowOffsets(String stream) {
        return names.offsetsOf(stream);
    }

    /** Empty until the stream has had a leader that copies names. */
    OptionalLong copiedOffset(String stream) {
        return Table.idIn(names.of(REGISTRY).get(stream + COPIED));
    }

    void setCopiedOffset(String stream, long offset) {
        names.put(REGISTRY, stream + COPIED, Table.rowOf(offset));
    }

    /** Puts back the names that have come or gone back since the table's version. */
    void recall(Registry registry) {
        String stream = registry.stream();
        for (Registry.Name lost : registry.names()) {
            Table.Turn name = names.takeTurn(stream, lost.consumer());
            // The first look may have been at a broker that is out of date.
            if (registryVersion(stream) < lost.version()) {
                recall(stream, lost, name);
            }
        }
        setRegistryVersion(stream, registry.version());
    }

    /** Copies positions to the table, and mends a stock consumer's offset that has expired, or no longer leads to its place. */
    void preserve(String stream) {
        recordedPlaces(stream, true);
    }

    @Override
    public void close() {
        names.close();
        positions.close();
    }

    private boolean isRegistered(String stream, String consumer) {
        byte[] row = names.of(stream).get(consumer);
        return row != null && !Arrays.equals(row, JOINING);
    }

    private void recall(String stream, Registry.Name lost, Table.Turn name) {
        String consumer = lost.consumer();
        Optional<Place> held = places(stream).stream()
                .filter(place -> place.consumer.equals(consumer))
                .findFirst();
        boolean ahead = held.filter(place -> place.id > lost.id()).isPresent();
        if (ahead || !isRegistered(stream, consumer)) {
            Table.Turn position = positions.takeTurn(stream, consumer);
            position.put(consumer, Table.rowOf(lost.id()));
            if (ahead) {
                position.put(consumer + SIGHTING, null);
                if (moveOffset(stream, consumer, probe.offsetOf(settings.partition(stream), lost.id() + 1))) {
                    mark(stream, consumer, position);
                }
            }
            name.put(consumer, Table.rowOf(lost.startId()));
        }
    }

    /** False if the offset needs a move that Kafka refuses. */
    private boolean mendOffset(String stream, Place place) {
        TopicPartition partition = settings.partition(stream);
        long offset = place.committed.map(OffsetAndMetadata::offset).orElse(-1L);
        long nextOffset = probe.offsetOf(partition, place.id + 1);
        // One whose next message is gone keeps its bad offset, which is how it learns of that.
        boolean lost = (place.committed.isPresent() || place.id > place.startId)
                && offset < probe.startOffset(partition)
                && trimmed(partition).id() <= place.id;
        long ownId = place.committed
                .map(held -> GroupOffsets.ownIdIn(held).orElse(0))
                .orElse(0L);
        if (offset > nextOffset || ownId > place.id || lost) {
            return moveOffset(stream, place.consumer, nextOffset);
        }
        return true;
    }

    /** It names no ID, which the table has. It could land after the name has gone to another, whose cursor it must not raise. */
    private boolean moveOffset(String stream, String consumer, long nextOffset) {
        try {
            groups.commit(stream, consumer, 0, nextOffset);
            return true;
        } catch (UnknownMemberIdException running) {
            // Only the group's members may commit for it now.
            return false;
        }
    }

    private Position trimmed(TopicPartition partition) {
        return probe.first(
                        partition,
                        probe.startOffset(partition),
                        probe.end(partition).offset())
                .map(Entry::after)
                .orElse(Position.START);
    }

    private List<Place> recordedPlaces(String stream, boolean sweep) {
        // The turns are from before the names are read, so no row lands after its name has been retired.
        Function<String, Table.Turn> turns = positions.joinTurns(stream);
        List<Place> places = places(stream);
        places.forEach(place -> record(stream, place, turns.apply(place.consumer), sweep || place.marker.isLost()));
        return places;
    }

    private void record(String stream, Place place, Table.Turn turn, boolean mend) {
        if (place.wentBack) {
            mark(stream, place.consumer, place.marker, turn);
        }
        place.unrecorded.ifPresent(seen -> turn.put(place.consumer + SIGHTING, seen.bytes()));
        if ((mend || place.wentBack) && !place.keptId.equals(OptionalLong.of(place.id))) {
            turn.put(place.consumer, Table.rowOf(place.id));
        }
        if (mend && !BusCall.isReserved(place.consumer)) {
            String key = stream + "/" + place.consumer;
            // The loss may have brought back a member that had left. Only a commit shows that one is running.
            if (!mendOffset(stream, place)
                    && place.marker.isLost()
                    && unmoved.computeIfAbsent(key, absent -> place.committed).equals(place.committed)) {
                return;
            }
            unmoved.remove(key);
            if (!place.wentBack && place.marker.recorded() > 0) {
                // This ends a doubt, and keeps the marker from expiring.
                groups.commitMarker(stream, place.consumer, place.marker.recorded());
            }
        }
    }

    private void mark(String stream, String consumer, Table.Turn position) {
        mark(stream, consumer, markerOf(consumer, heldFor(stream, consumer), positions.of(stream)), position);
    }

    /** Follows whatever has taken an offset back. */
    private void mark(String stream, String consumer, LossMarker last, Table.Turn position) {
        if (!BusCall.isReserved(consumer)) {
            groups.commitMarker(stream, consumer, last.next());
            position.put(consumer + MARKER, Table.rowOf(last.next()));
        }
    }

    private List<Place> places(String stream) {
        TopicPartition partition = settings.partition(stream);
        Map<String, byte[]> named = names.of(stream);
        int leaderEpoch = probe.end(partition).leaderEpoch();
        Map<String, GroupOffsets.Held> offsets = groups.of(stream, named.keySet());
        Map<String, byte[]> kept = positions.of(stream);
        List<Place> places = new ArrayList<>();
        offsets.forEach((name, held) -> {
            Optional<OffsetAndMetadata> committed = held.offset();
            LossMarker marker = markerOf(name, held, kept);
            OptionalLong keptId = Table.idIn(kept.getOrDefault(name, named.get(name)));
            Optional<Sighting> recorded = Sighting.read(kept.get(name + SIGHTING));
            Sighting before = recorded.orElse(Sighting.ofNoOffset(leaderEpoch));
            Sighting seen = before.again(leaderEpoch);
            long id = keptId.orElse(0);
            if (committed.isPresent()) {
                // Once the marker is lost, an offset can take its consumer back but no further.
                long mostId = marker.isLost() ? Math.max(id, before.id()) : Long.MAX_VALUE;
                OptionalLong ownId = GroupOffsets.ownIdIn(committed.get());
                if (ownId.isPresent()) {
                    id = Math.max(id, Math.min(mostId, ownId.getAsLong()));
                } else {
                    Sighting next = before.next(probe, partition, committed.get(), leaderEpoch, id);
                    seen = next.id() > mostId ? seen : next;
                    id = Math.min(mostId, next.id());
                }
            } else if (Table.idIn(named.get(name)).isPresent()) {
                // Kafka has dropped the offset, or a late copy of a retirement has.
                id = Math.max(id, before.id());
            } else {
                // An earlier release registered it, and would have left the sighting of the name's last holder.
                seen = Sighting.ofNoOffset(leaderEpoch);
            }
            // Up to release 0.3.0 a name had no start. Until it commits it has held the topic where that begins.
            boolean startless = id == 0 && keptId.isEmpty() && !Arrays.equals(named.get(name), JOINING);
            long startId = startless
                    ? trimmed(partition).id()
                    : Table.idIn(named.get(name)).orElse(0);
            Optional<Sighting> unrecorded =
                    Optional.of(seen).filter(now -> !BusCall.isReserved(name) && !recorded.equals(Optional.of(now)));
            id = Math.max(startId, id);
            boolean wentBack = seen.offset() < before.offset() || id < keptId.orElse(0);
            places.add(new Place(name, startId, id, keptId, committed, unrecorded, marker, wentBack));
        });
        return places;
    }

    private GroupOffsets.Held heldFor(String stream, String consumer) {
        return requireNonNull(groups.of(stream, Set.of(consumer)).get(consumer));
    }

    private static LossMarker markerOf(String consumer, GroupOffsets.Held held, Map<String, byte[]> kept) {
        return new LossMarker(Table.idIn(kept.get(consumer + MARKER)).orElse(0), held.marker());
    }

    private static List<BusCall.Cursor> cursorsOf(List<Place> places) {
        return places.stream()
                .map(place -> new BusCall.Cursor(place.consumer, place.id))
                .toList();
    }
}
