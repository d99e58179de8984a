package io.kestrel.kafka.topic;

import static java.util.Objects.requireNonNull;

import io.kestrel.kafka.broker.Brokers;
import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * What a stock {@code read_committed} consumer finds in a stream's topics. Kestrel's own readers pass over repeats, so they cannot tell.
 *
 * @param fault the first repeat, gap or foreign record, and how many there are
 * @param runStart what the first message follows, or the first after IDs were last skipped
 */
public record TopicAudit(Optional<String> fault, Optional<Position> runStart) {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int FETCH_BYTES = 4 << 20;

    public static TopicAudit of(Brokers brokers, String stream, Duration timeout) {
        List<TopicPartition> series = brokers.listing().now().series(stream);
        var consumer = brokers.consumer(brokers.edition(), (int) POLL.toMillis(), FETCH_BYTES);
        try (var probe = new Probe(brokers)) {
            var reading = new Reading(consumer, timeout);
            TopicSeries.of(probe, series).topics().forEach(reading::readToEnd);
            String more = reading.faults > 1 ? "; " + reading.faults + " records are out of place" : "";
            return new TopicAudit(reading.first.map(fault -> fault + more), reading.chain.runStart());
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** One chain of IDs, through one topic after another. */
    private static final class Reading {
        private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
        private final Duration timeout;
        private Continuity chain = new Continuity(null);
        private Optional<String> first = Optional.empty();
        private long faults;

        Reading(KafkaConsumer<ByteBuffer, ByteBuffer> consumer, Duration timeout) {
            this.consumer = consumer;
            this.timeout = timeout;
        }

        void readToEnd(TopicPartition partition) {
            List<TopicPartition> topic = List.of(partition);
            consumer.assign(topic);
            consumer.seekToBeginning(topic);
            long position = consumer.position(partition, timeout);
            long endOffset = requireNonNull(consumer.endOffsets(topic, timeout).get(partition));
            if (chain.runStart().isEmpty() || position > 0) {
                chain = Continuity.from(partition, position);
            } else {
                chain.onSequel();
            }
            for (long movedNs = System.nanoTime(); position < endOffset; ) {
                try {
                    for (var record : consumer.poll(POLL)) {
                        Optional<String> fault = chain.add(record);
                        if (fault.isPresent() && faults++ == 0) {
                            first = fault;
                        }
                    }
                } catch (OffsetOutOfRangeException trimmed) {
                    consumer.seekToBeginning(topic);
                    chain = Continuity.from(partition, consumer.position(partition, timeout));
                }
                long reached = consumer.position(partition, timeout);
                if (reached > position) {
                    position = reached;
                    movedNs = System.nanoTime();
                } else if (System.nanoTime() - movedNs > timeout.toNanos()) {
                    throw new TimeoutException(partition.topic() + " cannot be read past offset " + position);
                }
            }
        }
    }
}
