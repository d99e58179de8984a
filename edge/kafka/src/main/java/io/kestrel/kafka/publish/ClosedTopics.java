package io.kestrel.kafka.publish;

import io.kestrel.kafka.broker.BrokerLink;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.consumers.Consumers;
import io.kestrel.kafka.topic.BatchHeaders;
import io.kestrel.kafka.topic.LeaderLog;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.kafka.topic.TopicRecord;
import io.kestrel.kafka.topic.TopicSeries;
import io.kestrel.stream.Registry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Sees to it that a stock consumer in a topic that its stream has left meets a closing record, whatever Kafka loses. Such a topic gets
 * no more messages, so this needs no fence.
 */
record ClosedTopics(Brokers brokers, String stream, Probe shared, Consumers consumers) {
    /** A running consumer's offset from a lost tail may lie just past the first. Kafka resets one that lies further on. */
    private static final int CLOSINGS = 2;

    /** Adds at most one record to each topic. Returns alarms: a transaction hides that record, or messages before it are lost. */
    List<String> mend(List<Registry.Name> names, Fence.Producer clock) {
        List<String> alarms = new ArrayList<>();
        List<TopicPartition> series = brokers.listing().lastKnown().series(stream);
        for (int next = 1; next < series.size(); next++) {
            TopicPartition closed = series.get(next - 1);
            try (var log = new LeaderLog(brokers, new Topics(brokers).find(closed.topic()))) {
                TopicName sequel = TopicName.of(series.get(next).topic());
                var lost = new LostProducers(brokers, log);
                if (!lost.retire(lost.hanging())) {
                    alarms.add("a transaction hangs in " + closed.topic()
                            + ", so a stock consumer is not told that the stream goes on in " + sequel
                            + ". Grant the right to Alter the cluster until this alarm ends");
                    continue;
                }
                long endOffset = log.end().offset();
                if (!endsWithClosings(log, endOffset) || consumers.anyResumesAt(names, closed, endOffset)) {
                    close(log, endOffset, sequel, clock.brokerTimeMs());
                }
            }
        }
        TopicSeries.of(shared, series).faultBetween().ifPresent(alarms::add);
        return alarms;
    }

    private boolean endsWithClosings(LeaderLog log, long endOffset) {
        TopicPartition closed = log.topic().partition();
        var probe = new Probe(brokers, log);
        var found = new AtomicInteger();
        probe.scan(
                closed,
                Math.max(probe.startOffset(closed), endOffset - CLOSINGS),
                endOffset,
                record -> BatchHeaders.isClosing(record) && found.incrementAndGet() < CLOSINGS);
        return found.get() == CLOSINGS;
    }

    private static void close(LeaderLog log, long endOffset, TopicName sequel, long timeMs) {
        Header[] headers = {BatchHeaders.at(endOffset), BatchHeaders.movedTo(sequel)};
        var batch = MemoryRecords.withRecords(
                Compression.NONE, new SimpleRecord(timeMs, null, TopicRecord.ofClosing(), headers));
        BrokerLink.offsetOf(log.link().call(BrokerLink.append(log.topic(), batch), ProduceResponse.class));
    }
}
