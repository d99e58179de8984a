package io.kestrel.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The loop in docs/operating/kafka.md. */
final class ManualConsumer implements AutoCloseable {
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final long patienceNs;
    private final List<Long> handled = new ArrayList<>();
    private long lastId;
    private boolean inGap;
    private long gapNs;

    ManualConsumer(String bootstrap, String topic, String group, long lastId, Duration patience) {
        this.consumer = StockConsumer.open(bootstrap, Map.of("group.id", group));
        this.patienceNs = patience.toNanos();
        this.lastId = lastId;
        consumer.assign(List.of(new TopicPartition(topic, 0)));
    }

    /** The IDs that it has handled. */
    List<Long> readThrough(long id) {
        for (Instant end = Instant.now().plus(KafkaScenario.TIMEOUT);
                lastId < id && Instant.now().isBefore(end); ) {
            poll();
        }
        return handled;
    }

    void poll() {
        var done = new HashMap<TopicPartition, OffsetAndMetadata>();
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
            ByteBuffer value = ByteBuffer.wrap(record.value());
            long prevId = value.getLong(1);
            long id = value.getLong(13);
            if (prevId == lastId) {
                handled.add(id);
                lastId = id;
                inGap = false;
                done.put(new TopicPartition(record.topic(), 0), new OffsetAndMetadata(record.offset() + 1));
            } else if (prevId == -1) {
                throw new IllegalStateException(record.topic() + " is closed");
            } else if (id > lastId && !inGap) {
                inGap = true;
                gapNs = System.nanoTime();
            }
        }
        consumer.commitSync(done);
        if (inGap && System.nanoTime() - gapNs > patienceNs) {
            throw new IllegalStateException("missing IDs after " + lastId);
        }
    }

    @Override
    public void close() {
        consumer.close();
    }
}
