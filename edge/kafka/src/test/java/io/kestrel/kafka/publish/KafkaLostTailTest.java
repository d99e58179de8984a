package io.kestrel.kafka.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Chain;
import io.kestrel.client.StreamConsumer;
import io.kestrel.client.StreamReader;
import io.kestrel.kafka.GroupLog;
import io.kestrel.kafka.Leader;
import io.kestrel.kafka.LoneBrokerScenario;
import io.kestrel.kafka.Relay;
import io.kestrel.kafka.StockConsumer;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.topic.TopicAudit;
import io.kestrel.protocol.BusCall;
import io.kestrel.stream.Bookmarks;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No offset comes to have a later ID than it had, whatever a topic loses. */
class KafkaLostTailTest extends LoneBrokerScenario {
    KafkaLostTailTest(@TempDir Path folder) throws IOException {
        super(folder);
    }

    @Test
    void anOffsetFromBeforeALostTailStandsForNoLaterIdWhetherOrNotALeaderHadSeenIt() throws IOException {
        List<String> names = List.of("seen", "unseen", "late");
        names.forEach(this::register);
        long endOffset = publishATailWithSixFences();
        commitOffset("seen", endOffset);
        followConsumers(true);
        commitOffset("unseen", endOffset);

        loseThatTail();
        publish(leader(8), 400);
        // After the commit a sweep may delete the start of the topic.
        assertTopicIsHistoryThrough(400);
        commitOffset("late", endOffset);

        assertThat(idBeforeFirstRecordOf("late")).isBetween(190L, 200L);
        assertThat(cursorOf("late")).isBetween(190L, 200L);
        // These may have been moved back to the topic's end while it was being refilled.
        assertThat(names)
                .allSatisfy(name -> assertThat(idBeforeFirstRecordOf(name))
                        .isBetween(100L, 200L)
                        .isEqualTo(cursorOf(name)));
        KnownBug.expectFailure(
                "K1",
                "expected: 200L",
                () -> assertThat(idBeforeFirstRecordOf("seen")).isEqualTo(200));
    }

    @Test
    void anOffsetBehindTheFencesOfDeposedLeadersStandsForNoLaterId() throws IOException {
        register("risk");
        publishAndStop(1, 100);
        copy(topic + "-0");
        copy(TRANSACTION_LOG);
        for (int term = 2; term <= 4; term++) {
            try (Leader deposed = node(1, term)) {
                deposed.hasQuorum = false;
                deposed.fence();
                await(() -> deposed.quorumRounds.get() > 0, deposed.failures::toString);
            }
        }
        long endOffset = endOffset();

        loseThatTail();
        publishAndStop(5, 200);
        commitOffset("risk", endOffset);

        assertThat(idBeforeFirstRecordOf("risk")).isEqualTo(100);
        assertThat(cursorOf("risk")).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "1, 1800000000000000"})
    void noOffsetOfALostTailSkipsHoweverMuchARestoredOrForcedSenderHasForgotten(long generation, long term)
            throws IOException {
        register("risk");
        publishAndStop(1, 100);
        copy(topic + "-0");
        copy(TRANSACTION_LOG);
        log.bookmarks.reserve(STREAM, 20_000);
        publishAndStop(2, 200);
        long endOffset = endOffset();
        loseThatTail();

        try (var recovered = new Leader(settings, STREAM, HISTORY, generation, term, new GroupLog())) {
            publish(recovered.fence(), 30_000);
        }
        commitOffset("risk", endOffset);

        // Where it is, it gets only repeats and is then stopped. Where it is sent, it misses nothing.
        var closing = StockConsumer.firstAfter(200, kafka.bootstrap(), topic, groupOf("risk"));
        assertThat(ByteBuffer.wrap(closing.value()).getLong(1)).isEqualTo(-1);
        assertThat(closing.headers().lastHeader("kestrel-moved").value())
                .asString()
                .isEqualTo(bus.topicOf(STREAM, TIMEOUT));
        assertThat(idBeforeFirstRecordOf("risk")).isZero();
        assertTopicIsHistoryThrough(30_000);
    }

    @Test
    void aStockConsumerIsSentOnAlthoughKafkaLostTheClosingRecord() throws IOException {
        publishAndStop(1, 100);
        copy(topic + "-0");
        try (Leader restored = node(2, 1).fence()) {
            publish(restored, 200);
        }
        assertThat(StockConsumer.readAll(kafka.bootstrap(), topic).id()).isEqualTo(200);

        restartWithCopiesOf(topic + "-0");
        publish(node(2, 2).fence(), 300);

        await(() -> StockConsumer.readAll(kafka.bootstrap(), topic).id() == 300, () -> "another closing record");
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).isEmpty();
    }

    @Test
    void whatAClosedTopicLosesIsInTheNextIfAConsumerMayNeedIt() throws IOException {
        Leader leader = loseIds61To100OfAClosedTopic(50);

        await(() -> StockConsumer.readAll(kafka.bootstrap(), topic).equals(HISTORY.at(300)), () -> "a closing record");
        assertThat(leader.alarms()).isEmpty();
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).isEmpty();
        try (StreamReader reader = bus.read(STREAM, Chain.after(HISTORY.at(10)))) {
            readThrough(reader, 10, 300);
        }
    }

    @Test
    void whatItLosesFromBeforeTheTrimPointIsAnAlarm() throws IOException {
        Leader leader = loseIds61To100OfAClosedTopic(80);

        await(() -> !leader.alarms().isEmpty(), () -> "an alarm");
        String fault =
                "the topic before " + bus.topicOf(STREAM, TIMEOUT) + " has lost its tail, and lacks IDs 61 to 80";
        assertThat(leader.alarms()).containsExactly(fault);
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).contains(fault);
    }

    @Test
    void aSequelThatIsStillRepeatingDoesNotHideHowFarTheStreamHasCome() {
        publishAndStop(1, 100);
        try (Leader restored = node(2, 1).fence()) {
            await(() -> restored.publishedId == 100, () -> "the tail");
            restored.stopAfterTheNextFailureAt(40);
            restored.produceThrough(101);
            await(() -> restored.publishedId == 40, () -> "a part of the copy");
        }

        assertThat(bus.call(new BusCall.Describe(STREAM), TIMEOUT).tail()).isEqualTo(HISTORY.at(100));
        publish(node(2, 2).fence(), 200);
        assertTopicIsHistoryThrough(200);
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).isEmpty();
    }

    @Test
    void aSenderIsShownTheClosedTopicsTailBeforeItRepeatsAnything() {
        publishAndStop(1, 100);
        try (Leader restored = node(2, 1).fence()) {
            await(() -> restored.publishedId == 100, () -> "the tail");
            restored.stopAfterTheNextFailureAt(0);
            restored.produceThrough(101);
            await(() -> restored.fencedAt.contains(0L), () -> "the empty sequel");
        }

        Leader next = node(2, 2).fence();
        publish(next, 200);

        assertThat(next.fencedAt).startsWith(100L).endsWith(0L);
    }

    /** Returns the restored sender's second leader, which has published through ID 300. */
    private Leader loseIds61To100OfAClosedTopic(long trimmedId) throws IOException {
        register("risk");
        publishAndStop(1, 60);
        copy(topic + "-0");
        publishAndStop(2, 100);
        try (Leader restored = node(2, 1)) {
            restored.trimmedId = trimmedId;
            publish(restored.fence(), 200);
        }

        restartWithCopiesOf(topic + "-0");
        Leader leader = node(2, 2);
        leader.trimmedId = trimmedId;
        publish(leader.fence(), 300);
        return leader;
    }

    @Test
    void aStockConsumerIsSentOnAlthoughItsOffsetLiesJustPastTheClosingRecords() {
        register("risk");
        publishAndStop(1, 100);
        publish(node(2, 1).fence(), 200);

        // The leader may add two whatever the offset is.
        for (int time = 1; time <= 3; time++) {
            commitOffset("risk", endOffset());
            var closing = StockConsumer.firstAfter(100, kafka.bootstrap(), topic, groupOf("risk"));
            assertThat(closing.headers().lastHeader("kestrel-moved").value())
                    .asString()
                    .isEqualTo(bus.topicOf(STREAM, TIMEOUT));
        }
    }

    @Test
    void anEmptiedTopicThatGoesOnFromALaterTrimPointPutsNoLaterIdAtAnOffset() throws IOException {
        register("risk");
        long endOffset = publishATailWithSixFences();
        loseThatTail();
        Brokers.await(admin.deleteRecords(Map.of(settings.partition(STREAM), RecordsToDelete.beforeOffset(-1)))
                .all());

        publish(leaderTrimmedThrough(190), 400);
        commitOffset("risk", endOffset);

        assertThat(idBeforeFirstRecordOf("risk")).isBetween(190L, 200L);
    }

    @Test
    void aRepairMovesToATopicThatNoOffsetOfTheLostTailReaches() throws IOException {
        register("risk");
        register("late");
        long endOffset = publishATailWithSixFences();
        commitOffset("risk", endOffset);
        followConsumers(true);
        loseThatTail();
        StreamReader reader = bus.read(STREAM, Chain.after(HISTORY.at(200)));
        assertThat(reader.poll(Duration.ofMillis(100))).isNull();

        assertThat(bus.moveOn(STREAM, 190, TIMEOUT)).isEqualTo(topic + ".from-191");
        Leader next = leaderTrimmedThrough(190);
        publish(next, 500);
        commitOffset("late", endOffset - 1);
        followConsumers(true);

        assertThat(cursorOf("late")).isLessThanOrEqualTo(200);
        assertThat(idBeforeFirstRecordOf("late")).isEqualTo(190);
        assertThat(idBeforeFirstRecordOf("risk")).isBetween(190L, 200L);
        readThrough(reader, 200, 500);
        assertThat(bus.audit(STREAM, TIMEOUT))
                .isEqualTo(new TopicAudit(Optional.empty(), Optional.of(HISTORY.at(190))));
        assertThat(bus.existingStreams(TIMEOUT)).containsExactly("positions", STREAM);
    }

    @Test
    void aLateDeletionTakesNothingFromARepairsTopic() {
        Relay.Trap deletion = network.holdNext(ApiKeys.DELETE_RECORDS);
        try (Leader old = leader(1)) {
            publish(old, 1_000);
            register("risk");
            commit("risk", 900);
            deletion.awaitRequest();
        }
        recreateTopic();
        bus.moveOn(STREAM, 900, TIMEOUT);
        Leader next = leaderTrimmedThrough(900);
        publish(next, 3_000);

        assertThat(deletion.deliver()).isTrue();

        await(() -> next.askConsumedId() == 900, () -> "the sender to keep what follows ID 900");
        try (var risk = StreamConsumer.open(bus, STREAM, "risk")) {
            assertThat(risk.poll(TIMEOUT).get(0).id()).isEqualTo(901);
        }
    }

    @Test
    void aNewTopicMakesUpForManyOffsetsOfTheOldOneInFewFences() {
        log.bookmarks.place(new Bookmarks.Mark(STREAM, 100, 20_100), false);

        publish(leader(1), 100);

        assertThat(StockConsumer.lastOffset(kafka.bootstrap(), settings.partition(STREAM)))
                .isGreaterThanOrEqualTo(20_099);
        assertThat(producers()).allMatch(state -> state.producerEpoch() < 1_000);
        assertTopicIsHistoryThrough(100);
    }

    @Test
    void aTopicThatHasLostTooManyOffsetsWaitsForARepair() {
        log.bookmarks.place(new Bookmarks.Mark(STREAM, 0, 2 * TopicWriter.MOST_FILLERS), false);
        Leader leader = leaderTrimmedThrough(50);
        await(() -> leader.failures.toString().contains("run repair-bus"), leader.failures::toString);

        bus.moveOn(STREAM, 50, TIMEOUT);

        publish(leader, 100);
        assertThat(leader.fencedAt).startsWith(50L);
    }

    /** It has IDs 101 to 200. Returns where it ends. */
    private long publishATailWithSixFences() throws IOException {
        publishAndStop(1, 100);
        copy(topic + "-0");
        copy(TRANSACTION_LOG);
        for (int term = 2; term <= 7; term++) {
            publishAndStop(term, term == 7 ? 200 : 90 + 10 * term);
        }
        return endOffset();
    }

    /** Not even its transactions leave a trace. */
    private void loseThatTail() throws IOException {
        restartWithCopiesOf(topic + "-0", TRANSACTION_LOG);
    }

    private long endOffset() {
        TopicPartition partition = settings.partition(STREAM);
        return Brokers.await(admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                        .partitionResult(partition))
                .offset();
    }

    private Leader leaderTrimmedThrough(long id) {
        Leader leader = node(1, 8);
        leader.trimmedId = id;
        return leader.fence();
    }
}
