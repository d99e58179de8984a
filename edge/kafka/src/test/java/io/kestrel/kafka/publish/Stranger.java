package io.kestrel.kafka.publish;

import io.kestrel.kafka.KafkaSettings;
import io.kestrel.kafka.StockConsumer;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.topic.BatchHeaders;
import io.kestrel.kafka.topic.TopicRecord;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;

/** Writes to a topic past every fence, which leaves what a misplaced batch would. */
public final class Stranger {
    private Stranger() {}

    /** Writes the topic's first record again. */
    public static void repeatFirst(String bootstrap, String topic) {
        try (var consumer = StockConsumer.open(bootstrap, Map.of());
                var producer = open(bootstrap)) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            byte[] first =
                    consumer.poll(Duration.ofMinutes(1)).iterator().next().value();
            Brokers.await(producer.send(new ProducerRecord<>(topic, first)));
        }
    }

    /** Writes the topic's first records again, with their headers. */
    public static void replay(String bootstrap, String topic, int count) {
        try (var consumer = StockConsumer.open(bootstrap, Map.of());
                var producer = open(bootstrap)) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            for (int left = count; left > 0; ) {
                for (var record : consumer.poll(Duration.ofMinutes(1))) {
                    if (left-- > 0) {
                        var unused = producer.send(
                                new ProducerRecord<byte[], byte[]>(topic, 0, null, record.value(), record.headers()));
                    }
                }
            }
        }
    }

    /** Fences as a deposed leader would, and writes nothing. */
    public static void fence(KafkaSettings settings, String stream) {
        try (var brokers = new Brokers(settings);
                var fence = new Fence(brokers, new Topics(brokers).find(settings.name(stream)))) {
            fence.mark(() -> false, offsets -> {});
        } catch (KafkaException overtaken) {
            // The leader has fenced again meanwhile, which takes as many offsets.
        }
    }

    /** Writes a block that starts beyond the topic's tail, as a repair by release 0.4.0 did. */
    public static void skipTo(KafkaSettings settings, String stream, Block block) {
        try (var brokers = new Brokers(settings);
                var fence = new Fence(brokers, new Topics(brokers).find(settings.name(stream)))) {
            Fence.Producer producer = fence.mark(() -> false, offsets -> {});
            List<Header> headers = List.of(BatchHeaders.of(new Epoch(settings.cluster(), 1, 1)), BatchHeaders.SKIP);
            var appender = new Appender(
                    settings,
                    fence.log(),
                    producer,
                    headers,
                    fence.seal(producer).end().offset(),
                    (held, offset, bytes) -> {});
            appender.add(block);
            while (!appender.isIdle()) {
                appender.poll();
            }
        }
    }

    /** Writes what a publisher meant for another offset. */
    public static void writeDelayed(String bootstrap, String topic, Block block, long generation) {
        write(
                bootstrap,
                topic,
                block,
                List.of(BatchHeaders.at(Long.MAX_VALUE), BatchHeaders.of(new Epoch("", generation, 1))));
    }

    public static void write(String bootstrap, String topic, Block block) {
        write(bootstrap, topic, block, List.of());
    }

    private static void write(String bootstrap, String topic, Block block, List<Header> headers) {
        var entries = new TopicRecord.Encoder();
        entries.add(block);
        try (var producer = open(bootstrap)) {
            while (entries.hasNext()) {
                Brokers.await(producer.send(
                        new ProducerRecord<byte[], byte[]>(topic, 0, null, Utils.toArray(entries.next()), headers)));
            }
        }
    }

    private static KafkaProducer<byte[], byte[]> open(String bootstrap) {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", bootstrap, "linger.ms", 0),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }
}
