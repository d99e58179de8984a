package io.kestrel.kafka;

import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Named consumers. A position is an ordinary group offset, so that a stock consumer can commit it. Offsets expire, so
 * names and positions are also kept in tables that do not. A name without a position holds the trim. For one thread.
 */
final class Consumers implements AutoCloseable {
    private static final Pattern OWN_METADATA = Pattern.compile("kestrel-id=([0-9]{1,18})");

    /** One consumer's position, what the table has of it, and whether Kafka has an offset. */
    private record Place(String consumer, long id, long keptId, boolean hasOffset) {}

    private final Brokers brokers;
    private final KafkaSettings settings;
    private final Probe probe;
    private final Table names;
    private final Table positions;

    Consumers(Brokers brokers, Probe probe) {
        this.brokers = brokers;
        this.settings = brokers.settings();
        this.probe = probe;
        this.names = new Table(brokers, settings.names(), probe);
        this.positions = new Table(brokers, settings.positions(), probe);
    }

    void register(String stream, String consumer) {
        if (!names.of(stream).containsKey(consumer)) {
            names.put(stream, consumer, new byte[] {1});
        }
    }

    void retire(String stream, String consumer) {
        try {
            Brokers.await(brokers.admin()
                    .deleteConsumerGroupOffsets(settings.name(consumer), Set.of(settings.partition(stream)))
                    .all());
        } catch (GroupIdNotFoundException ignored) {
            // It never committed.
        }
        positions.put(stream, consumer, null);
        names.put(stream, consumer, null);
    }

    /** The table comes first, so that {@link #preserve} never finds an offset ahead of it to copy late. */
    void commit(String stream, String consumer, long id, long nextOffset) {
        keep(stream, consumer, id);
        commitOffset(brokers, stream, consumer, id, nextOffset);
    }

    /** Records the ID itself, which stays right even if Kafka loses its tail and the offsets shift. */
    static void commitOffset(Brokers brokers, String stream, String consumer, long id, long nextOffset) {
        Brokers.await(brokers.admin()
                .alterConsumerGroupOffsets(
                        brokers.settings().name(consumer),
                        Map.of(
                                brokers.settings().partition(stream),
                                new OffsetAndMetadata(nextOffset, "kestrel-id=" + id)))
                .all());
    }

    BusCall.Cursors describe(String stream) {
        TopicPartition partition = settings.partition(stream);
        List<BusCall.Cursor> cursors = cursors(stream);
        long endOffset = probe.end(partition).offset();
        Position tail =
                probe.last(partition, endOffset).map(Probe.Tail::position).orElse(Position.START);
        Position trimmed = probe.first(partition, probe.startOffset(partition), endOffset)
                .map(Entry::after)
                .orElse(tail);
        return new BusCall.Cursors(
                "",
                trimmed,
                tail,
                cursors.stream()
                        .map(cursor -> new BusCall.Cursor(cursor.consumer(), Math.max(trimmed.id(), cursor.id())))
                        .toList());
    }

    /** How far each named consumer has committed: 0 if it never has. */
    List<BusCall.Cursor> cursors(String stream) {
        return places(stream).stream()
                .map(place -> new BusCall.Cursor(place.consumer, place.id))
                .toList();
    }

    /** Copies offsets to the table, and gives a stock consumer back an offset that Kafka has expired or lost. */
    void preserve(String stream) {
        TopicPartition partition = settings.partition(stream);
        for (Place place : places(stream)) {
            if (place.id != place.keptId) {
                keep(stream, place.consumer, place.id);
            } else if (!place.hasOffset && place.id > 0) {
                try {
                    commitOffset(brokers, stream, place.consumer, place.id, probe.offsetOf(partition, place.id + 1));
                } catch (UnknownMemberIdException running) {
                    // Only the group's members may commit for it now.
                }
            }
        }
    }

    @Override
    public void close() {
        names.close();
        positions.close();
    }

    private List<Place> places(String stream) {
        TopicPartition partition = settings.partition(stream);
        Set<String> named = names.of(stream).keySet();
        var wanted = new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition));
        var answers = brokers.admin()
                .listConsumerGroupOffsets(named.stream().collect(Collectors.toMap(settings::name, name -> wanted)));
        Map<String, Optional<OffsetAndMetadata>> offsets = new TreeMap<>();
        for (String name : named) {
            var committed = Brokers.await(answers.partitionsToOffsetAndMetadata(settings.name(name)));
            offsets.put(name, Optional.ofNullable(committed.get(partition)));
        }
        Map<String, byte[]> kept = positions.of(stream);
        List<Place> places = new ArrayList<>();
        offsets.forEach((name, offset) -> {
            byte[] value = kept.get(name);
            long keptId = value == null || value.length != Long.BYTES
                    ? 0
                    : ByteBuffer.wrap(value).getLong();
            long id = offset.map(committed -> idBefore(partition, committed, keptId))
                    .orElse(keptId);
            places.add(new Place(name, id, keptId, offset.isPresent()));
        });
        return places;
    }

    /** A stock consumer resumes from its offset even if that has gone back, so its offset outranks the table. */
    private long idBefore(TopicPartition partition, OffsetAndMetadata committed, long keptId) {
        Matcher own = OWN_METADATA.matcher(committed.metadata());
        if (own.matches()) {
            return Math.max(keptId, Long.parseLong(own.group(1)));
        }
        long endOffset = probe.stableOffset(partition);
        if (committed.offset() > endOffset || committed.offset() < probe.startOffset(partition)) {
            // It names no place in this topic, so it proves nothing about what was consumed.
            return keptId;
        }
        // The message before the offset, since the one after it may lie beyond a repair's gap.
        return probe.last(partition, committed.offset())
                .map(tail -> tail.position().id())
                .or(() -> probe.first(partition, committed.offset(), endOffset)
                        .map(next -> next.after().id()))
                .orElse(0L);
    }

    private void keep(String stream, String consumer, long id) {
        positions.put(
                stream, consumer, ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    }
}
