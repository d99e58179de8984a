package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Chain;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.publish.Stranger;
import io.kestrel.kafka.topic.TopicAudit;
import io.kestrel.protocol.BusCall;
import io.kestrel.testkit.KnownBug;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Whatever breaks a topic's chain is seen, by an audit and by every publisher. */
@ExtendWith(KafkaScenario.SharedBrokers.class)
class KafkaContinuityTest extends KafkaScenario {
    KafkaContinuityTest() {
        super(SharedBrokers.kafka);
    }

    @Test
    void repeatsFarFromTheTailAreAnAlarmOfEveryLaterLeaderUntilTheyAreTrimmed() {
        publishAndStop(1, 60_000);
        Stranger.write(kafka.bootstrap(), topic, HISTORY.block(59_990, 60_000));
        String fault = topic + " repeats ID 59991, at offset ";

        for (int term = 2; term <= 3; term++) {
            try (Leader leader = leader(term)) {
                publish(leader, 40_000L * term);
                awaitAlarm(leader, fault);
            }
        }
        assertThat(bus.audit(STREAM, TIMEOUT).fault().orElseThrow())
                .startsWith(fault)
                .endsWith("10 records are out of place");

        Leader last = leader(4);
        awaitAlarm(last, fault);
        bus.call(new BusCall.Register(STREAM, "only"), TIMEOUT);
        bus.call(new BusCall.Commit(STREAM, "only", 70_000), TIMEOUT);
        await(() -> last.alarms().isEmpty(), () -> "the alarm to end");
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).isEmpty();
    }

    @Test
    void anOldRecordThatIsWrittenAgainDoesNotMisleadTheDeletion() {
        Leader leader = leader(1);
        publish(leader, 1_000);
        Stranger.write(kafka.bootstrap(), topic, HISTORY.block(0, 1));
        bus.call(new BusCall.Register(STREAM, "slow"), TIMEOUT);
        commitOffset("slow", 502);

        await(() -> startOffset() > 2, () -> "a deletion");

        assertThat(startOffset()).isLessThan(502);
    }

    @Test
    void aGapThatAppearsBehindAnIdleLeaderIsAnAlarm() {
        Leader leader = leader(1);
        publish(leader, 100);

        Stranger.write(kafka.bootstrap(), topic, HISTORY.block(102, 105));

        awaitAlarm(leader, topic + " lacks IDs 101 to 102");
        assertThat(bus.audit(STREAM, TIMEOUT).fault().orElseThrow()).contains("lacks IDs 101 to 102");

        publish(leader, 200);
        try (var manual = new ManualConsumer(kafka.bootstrap(), topic, groupOf("risk"), 0, TIMEOUT)) {
            assertThat(manual.readThrough(200)).isEqualTo(idsFrom(1, 200));
        }
        KnownBug.expectFailure("N7", "[previous ID]", () -> assertTopicIsHistoryThrough(200));
    }

    @Test
    void theManualsConsumerCommitsNothingPastADelayedBatchAndGoesOnOnceTheGapIsFilled() {
        publishAndStop(1, 100);
        register("risk");
        Stranger.writeDelayed(kafka.bootstrap(), topic, HISTORY.block(150, 155), 1);
        try (var manual = new ManualConsumer(kafka.bootstrap(), topic, groupOf("risk"), 0, Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> manual.readThrough(200)).hasMessage("missing IDs after 100");
        }
        assertThat(cursorOf("risk")).isEqualTo(100);

        try (var manual = new ManualConsumer(kafka.bootstrap(), topic, groupOf("risk"), 100, TIMEOUT)) {
            manual.poll();
            publish(leader(2), 200);
            assertThat(manual.readThrough(200)).isEqualTo(idsFrom(101, 200));
        }
        assertThat(cursorOf("risk")).isEqualTo(200);
    }

    private static List<Long> idsFrom(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    @Test
    void readersGetPastADelayedBatchThatLandsBehindMessages() {
        publishAndStop(1, 100);
        register("risk");
        long stoppedAt = offsetOfId(100) + 1;
        Stranger.writeDelayed(kafka.bootstrap(), topic, HISTORY.block(150, 155), 1);
        commitOffset("risk", stoppedAt);

        publish(leader(2), 200);
        readThrough(bus.read(STREAM, Chain.after(99)), 99, 200);
        await(() -> offsetOf("risk") > stoppedAt, () -> "the stock consumer's offset to be moved");
        var next = StockConsumer.firstAfter(100, kafka.bootstrap(), topic, groupOf("risk"));
        assertThat(ByteBuffer.wrap(next.value()).getLong(1)).isEqualTo(100);
        assertThat(cursorOf("risk")).isEqualTo(100);
    }

    @Test
    void aDelayedBatchIsNotTakenForTheTailOfATrimmedTopicThatHasLostTheRest() {
        publishAndStop(1, 100);
        var all = RecordsToDelete.beforeOffset(offsetOfId(100) + 1);
        Brokers.await(
                admin.deleteRecords(Map.of(settings.partition(STREAM), all)).all());
        Stranger.writeDelayed(kafka.bootstrap(), topic, HISTORY.block(150, 155), 1);
        assertThatThrownBy(() -> readThrough(bus.read(STREAM, Chain.after(100)), 100, 101))
                .hasMessageContaining("lacks IDs 101 to 150");

        Leader next = node(1, 2);
        next.trimmedId = 100;
        publish(next.fence(), 200);
        readThrough(bus.read(STREAM, Chain.after(100)), 100, 200);
        assertThat(bus.audit(STREAM, TIMEOUT))
                .isEqualTo(new TopicAudit(Optional.empty(), Optional.of(HISTORY.at(100))));
    }

    @Test
    void norForThatOfASequelWhoseForerunnerIsStillNeeded() {
        publishAndStop(1, 100);
        String sequel = topic + ".from-101.life-2-0";
        try (var brokers = new Brokers(settings)) {
            await(() -> new Topics(brokers).move(TopicName.of(sequel)).equals(sequel), () -> sequel);
        }
        letBatchesLastForEver(sequel);
        Stranger.writeDelayed(kafka.bootstrap(), sequel, HISTORY.block(150, 155), 2);

        publish(node(2, 2).fence(), 200);
        readThrough(bus.read(STREAM, Chain.after(0)), 0, 200);
        assertTopicIsHistoryThrough(200);
    }

    @Test
    void aTopicThatStartsLateOrChangesItsHistoryIsNotSound() {
        Stranger.write(kafka.bootstrap(), topic, HISTORY.block(5, 10));
        Stranger.write(kafka.bootstrap(), topic, new History(8, 11).block(10, 11));

        assertThat(bus.audit(STREAM, TIMEOUT).fault().orElseThrow())
                .contains("lacks IDs 1 to 5")
                .endsWith("2 records are out of place");
    }

    @Test
    void fencesAndARepairsSkipAreNoFault() {
        publishAndStop(1, 100);
        publishAndStop(2, 200);
        skipInTopic(HISTORY.block(500, 501));
        publishAndStop(3, 600);

        assertThat(bus.audit(STREAM, TIMEOUT))
                .isEqualTo(new TopicAudit(Optional.empty(), Optional.of(HISTORY.at(500))));
    }

    @Test
    void aConsumerThatReadsAbortedRecordsPassesOverAnchorsByTheirId() {
        publishAndStop(1, 2);
        publishAndStop(2, 3);

        List<Long> ids = new ArrayList<>();
        try (var consumer = StockConsumer.open(kafka.bootstrap(), Map.of("isolation.level", "read_uncommitted"))) {
            consumer.assign(List.of(settings.partition(STREAM)));
            while (!ids.contains(3L)) {
                consumer.poll(TIMEOUT)
                        .forEach(record ->
                                ids.add(ByteBuffer.wrap(record.value()).getLong(13)));
            }
        }
        assertThat(ids).contains(0L).filteredOn(id -> id > 0).containsExactly(1L, 2L, 3L);
    }

    private long startOffset() {
        var partition = settings.partition(STREAM);
        return Brokers.await(admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition))
                .offset();
    }

    private static void awaitAlarm(Leader leader, String start) {
        await(() -> leader.alarms().stream().anyMatch(alarm -> alarm.startsWith(start)), () -> start);
    }
}
