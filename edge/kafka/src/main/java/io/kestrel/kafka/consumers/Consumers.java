package io.kestrel.kafka.consumers;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.topic.CompactedTable;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.kafka.topic.TopicSeries;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Registry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * How far the named consumers have come. A position is an ordinary group offset, so that a stock consumer can commit it. Offsets
 * expire, so it is also a row of a table. Each registration has a group and a row of its own, so nothing that arrives late, or that
 * a loss brings back, can move a later one.
 *
 * <p>Kestrel's own commits go to a second row, which only rises, so none that comes late moves the position back. The leader copies that
 * to the first, where compaction cannot lose it. For one thread.
 */
public final class Consumers {
    /** A name as it stands now, what its rows say, and its group's offset. */
    private record Place(
            Registry.Name name, OptionalLong keptId, OptionalLong highestId, Optional<OffsetAndMetadata> committed) {}

    private final Brokers brokers;
    private final GroupOffsets groups;
    private final Probe probe;
    private final CompactedTable positions;
    private volatile boolean followsStockConsumer;

    Consumers(Brokers brokers, Probe probe, CompactedTable positions) {
        this.brokers = brokers;
        this.groups = new GroupOffsets(brokers);
        this.probe = probe;
        this.positions = positions;
    }

    /** A registration's row, and the end of its group's name. No consumer's name has a dot. */
    public static String keyOf(String consumer, long number) {
        return number == 0 ? consumer : consumer + "." + number;
    }

    public static List<BusCall.Cursor> cursorsOf(List<Registry.Name> names) {
        return names.stream()
                .map(name -> new BusCall.Cursor(name.consumer(), name.id()))
                .toList();
    }

    /** The names, each with the ID that it has committed by now. */
    List<Registry.Name> look(Registry registry) {
        return places(registry, partitionOf(registry.stream())).stream()
                .map(Place::name)
                .toList();
    }

    /**
     * The same, for the leader, who records a step back at once.
     *
     * @param sweep whether to record the other positions too, and to mend offsets that have expired or no longer lead to their place
     */
    public List<Registry.Name> follow(Registry registry, boolean sweep) {
        TopicPartition partition = partitionOf(registry.stream());
        List<Place> places = places(registry, partition);
        followsStockConsumer = places.stream()
                .anyMatch(place -> place.committed.filter(Consumers::isStock).isPresent());
        for (Place place : places) {
            long id = place.name.id();
            if (place.highestId.isPresent()
                    && place.committed.filter(Consumers::isStock).isPresent()) {
                // A stock consumer has taken the name over, and may go back.
                positions.put(registry.stream(), highestOf(keyOf(place.name)), null);
            }
            if (id < place.keptId.orElse(0) || (sweep && !place.keptId.equals(OptionalLong.of(id)))) {
                positions.put(registry.stream(), keyOf(place.name), CompactedTable.rowOf(id));
            }
            if (sweep && !BusCall.isReserved(place.name.consumer())) {
                mendOffset(partition, place);
            }
        }
        return places.stream().map(Place::name).toList();
    }

    /** Whether the group of any of these names has this offset in the topic. */
    public boolean anyResumesAt(List<Registry.Name> names, TopicPartition partition, long offset) {
        return groups.of(partition, names.stream().map(Consumers::keyOf).toList()).values().stream()
                .anyMatch(committed -> committed.offset() == offset);
    }

    /** As of the last {@link #follow}. For any thread. */
    public boolean followsStockConsumer() {
        return followsStockConsumer;
    }

    /** A cursor is before the trim point if Kafka has lost what came between. Its reader then gets an error. */
    BusCall.Cursors describe(Registry registry) {
        TopicSeries series = seriesOf(registry.stream());
        List<BusCall.Cursor> cursors = cursorsOf(look(registry));
        Position trimmed = series.trimmed();
        Position tail = series.last().map(Probe.Tail::position).orElse(Position.START);
        List<BusCall.Holder> holders = registry.names().stream()
                .filter(name -> name.number() != 0)
                .map(name -> new BusCall.Holder(name.consumer(), name.number()))
                .toList();
        return new BusCall.Cursors("", trimmed, tail, cursors, 0, holders);
    }

    /** The row comes first, so that no reader sees an offset which a late commit could take back. */
    void commit(String stream, Registry.Name name, long id, long nextOffset) {
        positions.put(stream, highestOf(keyOf(name)), CompactedTable.rowOf(id));
        setOffset(partitionOf(stream), name, id, nextOffset);
    }

    /**
     * For one who moves another, which may be a stock consumer. That goes by its offset, in whichever topic has its next message. The
     * row comes last, since Kafka refuses the offsets while such a consumer runs.
     */
    void move(String stream, Registry.Name name, long id) {
        Stream.of(seriesOf(stream).holderAfter(id), partitionOf(stream))
                .distinct()
                .forEach(topic -> setOffset(topic, name, id, probe.offsetOf(topic, id + 1)));
        positions.put(stream, highestOf(keyOf(name)), CompactedTable.rowOf(id));
    }

    private void setOffset(TopicPartition partition, Registry.Name name, long id, long nextOffset) {
        try {
            groups.commit(partition, keyOf(name), id, nextOffset);
        } catch (UnknownMemberIdException running) {
            throw new KestrelException(
                    "Kafka's group " + brokers.settings().name(keyOf(name))
                            + " has running members, so nobody else may move its offset. Stop them first",
                    running);
        }
    }

    /** Only tidies up after a registration that has ended. */
    void forget(String stream, Registry.Name name) {
        positions.put(stream, keyOf(name), null);
        positions.put(stream, highestOf(keyOf(name)), null);
        groups.delete(partitionOf(stream), keyOf(name));
    }

    /** Whether a name that the log does not know has been used all the same. Release 0.4.0 left a marker's row for each. */
    boolean hasTraceOf(String stream, String consumer) {
        Map<String, byte[]> rows = positions.of(stream);
        return Stream.of(consumer, highestOf(consumer), consumer + ".marker").anyMatch(rows::containsKey);
    }

    /** What the first message of the stream's topics follows, or will. */
    long idBeforeTopic(String stream) {
        TopicSeries series = seriesOf(stream);
        return Math.max(
                TopicName.of(series.oldest().topic()).firstId() - 1,
                series.trimmed().id());
    }

    private void mendOffset(TopicPartition partition, Place place) {
        Registry.Name name = place.name;
        long offset = place.committed.map(OffsetAndMetadata::offset).orElse(-1L);
        long nextOffset = probe.offsetOf(partition, name.id() + 1);
        long trimmedId = TopicSeries.of(probe, List.of(partition)).trimmed().id();
        // One whose next message is gone keeps its bad offset, which is how it learns of that.
        boolean lost = offset < probe.startOffset(partition)
                && (trimmedId < name.id() || (trimmedId == name.id() && (offset >= 0 || name.id() > name.startId())));
        if (offset > nextOffset || lost || isStoppedByADelayedBatch(partition, name.id(), offset, nextOffset)) {
            try {
                groups.commit(partition, keyOf(name), 0, nextOffset);
            } catch (UnknownMemberIdException running) {
                // Only the group's members may commit for it now.
            }
        }
    }

    /** Whether a stock consumer at that offset would meet a gap, although the message after its own lies at {@code nextOffset}. */
    private boolean isStoppedByADelayedBatch(TopicPartition partition, long id, long offset, long nextOffset) {
        return offset >= probe.startOffset(partition)
                && probe.first(partition, offset, nextOffset)
                        .filter(met -> met.after().id() > id)
                        .isPresent()
                && probe.first(partition, nextOffset, probe.stableOffset(partition))
                        .filter(next -> next.after().id() == id)
                        .isPresent();
    }

    private List<Place> places(Registry registry, TopicPartition partition) {
        Map<String, OffsetAndMetadata> offsets = groups.of(
                partition, registry.names().stream().map(Consumers::keyOf).toList());
        Map<String, byte[]> rows = positions.of(registry.stream());
        List<Place> places = new ArrayList<>();
        for (Registry.Name name : registry.names()) {
            OptionalLong keptId = CompactedTable.idIn(rows.get(keyOf(name)));
            Optional<OffsetAndMetadata> committed = Optional.ofNullable(offsets.get(keyOf(name)))
                    .filter(offset -> !(name.javaClientOnly() && isStock(offset)));
            OptionalLong highestId = CompactedTable.idIn(rows.get(highestOf(keyOf(name))));
            long knownId = Math.max(keptId.orElse(name.id()), highestId.orElse(0));
            long id = Math.max(
                    name.startId(),
                    committed.map(offset -> idOf(partition, offset, knownId)).orElse(knownId));
            places.add(new Place(name.at(id), keptId, highestId, committed));
        }
        return places;
    }

    /**
     * No offset ever comes to have a later ID than it had. So a stock consumer has read the message before its offset, whenever and
     * in whichever leader epoch it committed. It resumes from that offset even if it has gone back.
     */
    private long idOf(TopicPartition partition, OffsetAndMetadata committed, long knownId) {
        OptionalLong ownId = GroupOffsets.ownIdIn(committed);
        if (ownId.isPresent()) {
            return Math.max(knownId, ownId.getAsLong());
        }
        long endOffset = probe.stableOffset(partition);
        long offset = Math.max(probe.startOffset(partition), Math.min(committed.offset(), endOffset));
        Optional<Long> lastId =
                probe.last(partition, offset).map(tail -> tail.position().id());
        if (lastId.orElse(-1L) >= knownId) {
            return lastId.orElseThrow();
        }
        // With no message after the offset, it is the topic that has gone back.
        return probe.first(partition, offset, endOffset)
                .map(next -> lastId.orElse(Math.min(knownId, next.after().id())))
                .orElse(knownId);
    }

    private TopicSeries seriesOf(String stream) {
        return TopicSeries.of(probe, brokers.listing().recent().series(stream));
    }

    private TopicPartition partitionOf(String stream) {
        return brokers.listing().recent().partition(stream);
    }

    private static String keyOf(Registry.Name name) {
        return keyOf(name.consumer(), name.number());
    }

    private static String highestOf(String key) {
        return key + CompactedTable.RISING;
    }

    private static boolean isStock(OffsetAndMetadata committed) {
        return GroupOffsets.ownIdIn(committed).isEmpty();
    }
}
