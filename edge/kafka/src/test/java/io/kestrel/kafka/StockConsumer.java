package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads a topic as docs/kafka.md says, with none of Kestrel's code. */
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

    /** Checks every record's ID, previous ID and checksums, and returns the last ID and checksum. */
    public static Position readAll(String bootstrap, String topic) {
        var partition = new TopicPartition(topic, 0);
        var crc = new CRC32C();
        long id = 0;
        try (var consumer = open(bootstrap, Map.of())) {
            consumer.assign(List.of(partition));
            long end = requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
            while (consumer.position(partition) < end) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    ByteBuffer value = ByteBuffer.wrap(record.value());
                    if (value.get() != 1) {
                        continue;
                    }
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
