package io.kestrel.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;

/** What Kafka's groups hold for the named consumers. */
final class GroupOffsets {
    private static final Pattern OWN_METADATA = Pattern.compile("kestrel-id=([0-9]{1,18})");

    /** A consumer's offset, and the number of its {@link LossMarker}, or 0. */
    record Held(Optional<OffsetAndMetadata> offset, long marker) {}

    private final Brokers brokers;
    private final KafkaSettings settings;

    GroupOffsets(Brokers brokers) {
        this.brokers = brokers;
        this.settings = brokers.settings();
    }

    /** Empty for a stock consumer's commit. */
    static OptionalLong ownIdIn(OffsetAndMetadata committed) {
        Matcher own = OWN_METADATA.matcher(committed.metadata());
        return own.matches() ? OptionalLong.of(Long.parseLong(own.group(1))) : OptionalLong.empty();
    }

    /** In the order of the names. */
    Map<String, Held> of(String stream, Set<String> consumers) {
        TopicPartition partition = settings.partition(stream);
        Map<String, ListConsumerGroupOffsetsSpec> wanted = new HashMap<>();
        for (String name : consumers) {
            wanted.put(settings.name(name), only(partition));
            wanted.put(markerGroup(stream, name), only(settings.names()));
        }
        var answers = brokers.admin().listConsumerGroupOffsets(wanted);
        Map<String, Held> held = new TreeMap<>();
        for (String name : consumers) {
            var offset = Brokers.await(answers.partitionsToOffsetAndMetadata(settings.name(name)))
                    .get(partition);
            var marker = Brokers.await(answers.partitionsToOffsetAndMetadata(markerGroup(stream, name)))
                    .get(settings.names());
            held.put(name, new Held(Optional.ofNullable(offset), marker == null ? 0 : marker.offset()));
        }
        return held;
    }

    /** Records the ID itself, which stays right even if Kafka loses its tail and the offsets shift. */
    void commit(String stream, String consumer, long id, long nextOffset) {
        alter(
                settings.name(consumer),
                settings.partition(stream),
                new OffsetAndMetadata(nextOffset, "kestrel-id=" + id));
    }

    /** As an offset of the table of names, which hardly grows, so that Kafka's tools show little lag. */
    void commitMarker(String stream, String consumer, long number) {
        alter(markerGroup(stream, consumer), settings.names(), new OffsetAndMetadata(number));
    }

    /** False if Kafka refuses because the group has members. An offset without a name holds nothing. */
    boolean delete(String stream, String consumer) {
        try {
            Brokers.await(brokers.admin()
                    .deleteConsumerGroupOffsets(settings.name(consumer), Set.of(settings.partition(stream)))
                    .all());
            return true;
        } catch (GroupIdNotFoundException neverCommitted) {
            return true;
        } catch (GroupSubscribedToTopicException | GroupNotEmptyException running) {
            return false;
        }
    }

    private void alter(String group, TopicPartition partition, OffsetAndMetadata offset) {
        Brokers.await(brokers.admin()
                .alterConsumerGroupOffsets(group, Map.of(partition, offset))
                .all());
    }

    private String markerGroup(String stream, String consumer) {
        return LossMarker.groupBeside(settings.name(consumer), stream);
    }

    private static ListConsumerGroupOffsetsSpec only(TopicPartition partition) {
        return new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition));
    }
}
