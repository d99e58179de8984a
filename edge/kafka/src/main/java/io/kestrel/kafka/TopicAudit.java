package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Position;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * What a stock {@code read_committed} consumer finds in a topic. Kestrel's own readers pass over repeats, so they cannot tell.
 *
 * @param fault the first repeat, gap or foreign record, and how many there are
 * @param runStart what the first message follows, or the first after IDs were last skipped
 */
public record TopicAudit(Optional<String> fault, Optional<Position> runStart) {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int FETCH_BYTES = 4 << 20;

    static TopicAudit of(Brokers brokers, String stream, Duration timeout) {
        TopicPartition partition = brokers.listing().now().partition(stream);
        List<TopicPartition> topic = List.of(partition);
        var consumer = brokers.consumer(brokers.edition(), (int) POLL.toMillis(), FETCH_BYTES);
        try {
            consumer.assign(topic);
            consumer.seekToBeginning(topic);
            long position = consumer.position(partition, timeout);
            long endOffset = requireNonNull(consumer.endOffsets(topic, timeout).get(partition));
            Continuity chain = Continuity.from(partition, position);
            Optional<String> first = Optional.empty();
            long faults = 0;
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
            String more = faults > 1 ? "; " + faults + " records are out of place" : "";
            return new TopicAudit(first.map(fault -> fault + more), chain.runStart());
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
