package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads a topic as docs/operating/kafka.md says, with none of Kestrel's code. */
public final class StockConsumer {
    private StockConsumer() {}

    public static KafkaConsumer<byte[], byte[]> open(String bootstrap, Map<String, Object> more) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers",
                bootstrap,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false));
        settings.putAll(more);
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** The first record that a group finds from its offset on, and does not pass over as a repeat. */
    public static ConsumerRecord<byte[], byte[]> firstAfter(long lastId, String bootstrap, String topic, String group) {
        try (var consumer = open(bootstrap, Map.of("group.id", group))) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            for (long endNs = System.nanoTime() + KafkaScenario.TIMEOUT.toNanos(); System.nanoTime() - endNs < 0; ) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    if (ByteBuffer.wrap(record.value()).getLong(13) > lastId) {
                        return record;
                    }
                }
            }
        }
        throw new AssertionError(topic + " has nothing after ID " + lastId);
    }

    /** Where the last message is. */
    public static long lastOffset(String bootstrap, TopicPartition partition) {
        long last = -1;
        try (var consumer = open(bootstrap, Map.of())) {
            consumer.assign(List.of(partition));
            long end = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
            while (consumer.position(partition) < end) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    last = record.offset();
                }
            }
        }
        return last;
    }

    /**
     * Checks every record's ID, previous ID and checksums, and returns the last ID and checksum. It goes where a closing record says, and
     * allows only exact repeats, at the start of that topic.
     */
    public static Position readAll(String bootstrap, String topic) {
        return readOn(bootstrap, topic, new ArrayList<>(), new CRC32C());
    }

    private static Position readOn(String bootstrap, String topic, List<byte[]> seen, CRC32C crc) {
        long afterId = seen.size();
        var partition = new TopicPartition(topic, 0);
        long id = afterId;
        try (var consumer = open(bootstrap, Map.of())) {
            consumer.assign(List.of(partition));
            long end = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
            while (consumer.position(partition) < end) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    Header moved = record.headers().lastHeader("kestrel-moved");
                    if (moved != null) {
                        return readOn(bootstrap, new String(moved.value(), StandardCharsets.UTF_8), seen, crc);
                    }
                    ByteBuffer value = ByteBuffer.wrap(record.value());
                    if (value.get() != 1) {
                        continue;
                    }
                    if (id == afterId && value.getLong(13) <= id) {
                        assertThat(record.value()).as("a repeat").isEqualTo(seen.get((int) value.getLong(13) - 1));
                        continue;
                    }
                    seen.add(record.value());
                    assertThat(value.getLong()).as("previous ID").isEqualTo(id);
                    assertThat(value.getInt()).as("previous checksum").isEqualTo((int) crc.getValue());
                    assertThat(value.getLong()).as("ID").isEqualTo(++id);
                    int checksum = value.getInt();
                    crc.update(value);
                    assertThat(checksum).as("checksum").isEqualTo((int) crc.getValue());
                }
            }
        }
        return new Position(id, (int) crc.getValue());
    }
}
