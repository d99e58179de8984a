package io.kestrel.kafka.topic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Chain;
import io.kestrel.kafka.FirstRelease;
import io.kestrel.kafka.History;
import io.kestrel.kafka.KafkaScenario;
import io.kestrel.kafka.KafkaSettings;
import io.kestrel.kafka.Leader;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.publish.Stranger;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Only the stream's own messages lead a search by ID, whatever else its topic has. */
@ExtendWith(KafkaScenario.SharedBrokers.class)
class KafkaSearchTest extends KafkaScenario {
    private final TopicPartition partition = settings.partition(STREAM);

    KafkaSearchTest() {
        super(SharedBrokers.kafka);
    }

    @Test
    void copiesAtTheTailMisleadNoCursorReaderOrPublisher() {
        try (Leader leader = leader(1)) {
            publish(leader, 200);
            publish(leader, 800);
        }
        List.of("expired", "eager").forEach(name -> bus.call(new BusCall.Register(STREAM, name), TIMEOUT));
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers)) {
            long offset = probe.offsetOf(partition, 251);
            commitOffset("expired", offset);
            followConsumers(true);

            Stranger.replay(kafka.bootstrap(), topic, 200);
            commitOffset("eager", probe.stableOffset(partition));
            expireOffsetOf("expired");
            followConsumers(true);

            assertThat(offsetOf("expired")).isEqualTo(offset);
            assertThat(cursors()).containsExactly(new BusCall.Cursor("eager", 800), new BusCall.Cursor("expired", 250));
        }
        Leader next = leader(2);
        publish(next, 1_000);
        assertThat(next.fencedAt).containsOnly(800L);
        for (long afterId : new long[] {0, 100, 199, 200, 700, 800, 999}) {
            assertThat(bus.idBeforeNext(STREAM, afterId, TIMEOUT)).isEqualTo(afterId);
            readThrough(bus.read(STREAM, Chain.after(HISTORY.at(afterId))), afterId, 1_000);
        }
    }

    @Test
    void aFetchOfCompressedBatchesIsUnpackedAFewAtATime() {
        var compressing =
                new KafkaSettings(kafka.bootstrap(), settings.cluster(), Map.of("compression.type", "zstd"), 0);
        try (Leader leader = new Leader(compressing, STREAM, HISTORY, 1, 1, log).fence()) {
            for (int id = 1_000; id <= 20_000; id += 1_000) {
                publish(leader, id);
            }
        }

        try (var brokers = new Brokers(settings);
                var followed = new LeaderLog(brokers, new Topics(brokers).find(topic))) {
            for (long offset = 0; offset < 20_000; ) {
                LeaderLog.Page page = followed.follow(offset, 100);
                if (page != null) {
                    assertThat(page.nextOffset() - offset).isLessThan(LeaderLog.PAGE_RECORDS + 1_100);
                    offset = page.nextOffset();
                }
            }
        }
        readThrough(bus.read(STREAM, Chain.after(0)), 0, 20_000);
    }

    @Test
    void everyIdIsFoundAtItsFirstPlaceAmongCopiesASkipAndAnotherStreamsRecords() {
        Leader first = leader(1);
        publish(first, 10);
        Stranger.replay(kafka.bootstrap(), topic, 10);
        // This batch lands behind the copies, where its publisher did not expect it.
        publish(first, 20);
        Stranger.write(kafka.bootstrap(), topic, new History(8, 90).block(85, 90));
        publish(first, 30);
        first.close();
        skipInTopic(HISTORY.block(50, 51));
        publishAndStop(2, 60);
        Stranger.replay(kafka.bootstrap(), topic, 55);

        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers)) {
            long endOffset = probe.stableOffset(partition);
            List<TopicRecord> own = new ArrayList<>();
            probe.scan(partition, 0, endOffset, record -> {
                TopicRecord entry = requireNonNull(TopicRecord.decode(record));
                if (entry.last().equals(HISTORY.at(entry.last().id()))
                        && own.stream().noneMatch(earlier -> earlier.last().equals(entry.last()))) {
                    own.add(entry);
                }
                return true;
            });
            assertThat(own).hasSize(40);
            for (long id = 1; id <= 91; id++) {
                long wanted = id;
                assertThat(probe.offsetOf(partition, id))
                        .as("ID %d", id)
                        .isEqualTo(own.stream()
                                .filter(entry -> entry.last().id() >= wanted)
                                .map(TopicRecord::offset)
                                .findFirst()
                                .orElse(endOffset));
            }
            for (long offset = 0; offset <= endOffset; offset++) {
                long before = offset;
                assertThat(probe.last(partition, offset).map(Probe.Tail::position))
                        .as("offset %d", offset)
                        .isEqualTo(own.stream()
                                .filter(entry -> entry.offset() < before)
                                .map(TopicRecord::last)
                                .reduce((earlier, later) -> later));
            }
        }
        readThrough(bus.read(STREAM, Chain.after(HISTORY.at(0))), 0, 30);
    }

    @Test
    void copiesOfAnEarlierReleasesRecordsMisleadNoSearchAlthoughTheyHaveItsHeaders() {
        letBatchesLastForEver();
        List<Header> headers = List.of(BatchHeaders.of(new Epoch(settings.cluster(), 1, 1)));
        try (var release = new FirstRelease(settings, STREAM)) {
            release.send(HISTORY.block(0, 100), headers).commitTransaction();
            // So it left a gap, which only its header tells from a stranger's record.
            release.send(HISTORY.block(150, 300), headers).commitTransaction();
        }
        Stranger.replay(kafka.bootstrap(), topic, 100);

        assertThat(bus.call(new BusCall.Describe(STREAM), TIMEOUT).tail()).isEqualTo(HISTORY.at(300));
        assertThat(bus.idBeforeNext(STREAM, 120, TIMEOUT)).isEqualTo(150);
        readThrough(bus.read(STREAM, Chain.after(HISTORY.at(200))), 200, 300);

        // One that is written in a transaction has had a marker, as a publisher has.
        try (var copier = new FirstRelease(settings, STREAM, "copier-of-" + topic)) {
            copier.send(HISTORY.block(0, 10), headers).commitTransaction();
        }
        assertThat(bus.call(new BusCall.Describe(STREAM), TIMEOUT).tail()).isEqualTo(HISTORY.at(300));

        // A publisher that has had to take another producer ID is known by its chain.
        try (var later = new FirstRelease(settings, STREAM, topic + ".1")) {
            later.send(HISTORY.block(300, 400), headers).commitTransaction();
        }
        Leader next = leader(2);
        publish(next, 500);
        assertThat(next.fencedAt).startsWith(400L);
        readThrough(bus.read(STREAM, Chain.after(HISTORY.at(350))), 350, 500);
    }
}
