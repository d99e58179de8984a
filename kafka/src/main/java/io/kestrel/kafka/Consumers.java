package io.kestrel.kafka;

import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.jspecify.annotations.Nullable;

/**
 * Named consumers. A position is an ordinary group offset, so that a stock consumer can commit it. Offsets expire, so
 * the names are kept apart, in a compacted topic: a name without an offset holds the trim.
 */
final class Consumers {
    private static final Pattern OWN_METADATA = Pattern.compile("kestrel-id=([0-9]{1,18})");

    private final Brokers brokers;
    private final KafkaSettings settings;
    private final Probe probe;

    Consumers(Brokers brokers, Probe probe) {
        this.brokers = brokers;
        this.settings = brokers.settings();
        this.probe = probe;
    }

    void register(String stream, String consumer) {
        if (!names(stream).contains(consumer)) {
            write(stream, consumer, new byte[] {1});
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
        write(stream, consumer, null);
    }

    /** Records the ID itself, which stays right even if Kafka loses its tail and the offsets shift. */
    static void commit(Brokers brokers, String stream, String consumer, long id, long nextOffset) {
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
        // A commit is acknowledged before readers can see it, so the stable offset may not yet cover it.
        long endOffset = probe.highWatermark(partition);
        Position tail = probe.tail(partition, endOffset).position();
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

    /** How far each named consumer has committed: 0 if it has no offset. */
    List<BusCall.Cursor> cursors(String stream) {
        TopicPartition partition = settings.partition(stream);
        Set<String> names = names(stream);
        var wanted = new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition));
        var answers = brokers.admin()
                .listConsumerGroupOffsets(names.stream().collect(Collectors.toMap(settings::name, name -> wanted)));
        List<BusCall.Cursor> cursors = new ArrayList<>();
        for (String name : names) {
            OffsetAndMetadata committed = Brokers.await(answers.partitionsToOffsetAndMetadata(settings.name(name)))
                    .get(partition);
            cursors.add(new BusCall.Cursor(name, committed == null ? 0 : idBefore(partition, committed)));
        }
        return cursors;
    }

    private long idBefore(TopicPartition partition, OffsetAndMetadata committed) {
        Matcher own = OWN_METADATA.matcher(committed.metadata());
        if (own.matches()) {
            return Long.parseLong(own.group(1));
        }
        long endOffset = probe.stableOffset(partition);
        if (committed.offset() > endOffset || committed.offset() < probe.startOffset(partition)) {
            // It names no place in this topic, so it proves nothing about what was consumed.
            return 0;
        }
        return probe.first(partition, committed.offset(), endOffset)
                .map(Entry::after)
                .orElseGet(() -> probe.tail(partition, endOffset).position())
                .id();
    }

    private Set<String> names(String stream) {
        TopicPartition registry = settings.registry();
        Set<String> names = new TreeSet<>();
        probe.scan(registry, probe.startOffset(registry), probe.stableOffset(registry), record -> {
            String key = StandardCharsets.UTF_8.decode(record.key()).toString();
            if (key.startsWith(stream + "/")) {
                String name = key.substring(stream.length() + 1);
                if (record.value() == null) {
                    names.remove(name);
                } else {
                    names.add(name);
                }
            }
            return true;
        });
        return names;
    }

    private void write(String stream, String consumer, byte @Nullable [] value) {
        byte[] key = (stream + "/" + consumer).getBytes(StandardCharsets.UTF_8);
        // A producer would have a broker create a missing topic, with the wrong settings. This fails instead.
        probe.startOffset(settings.registry());
        var producer = Brokers.producer(settings.forProducer());
        try {
            Brokers.await(producer.send(new ProducerRecord<>(settings.registry().topic(), 0, key, value)));
        } finally {
            producer.close(Duration.ZERO);
        }
    }
}
