package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Chain;
import io.kestrel.client.StreamReader;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.topic.TopicAudit;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Each life of a sender has a topic of its own, and Kestrel's readers take them for one. */
@ExtendWith(KafkaScenario.SharedBrokers.class)
class KafkaLivesTest extends KafkaScenario {
    private static final long FORCED_TERM = 1_800_000_000_000_000L;

    KafkaLivesTest() {
        super(SharedBrokers.kafka);
    }

    @Test
    void readersAndCursorsCrossEveryMove() {
        register("behind");
        publishAndStop(1, 100);
        StreamReader running = bus.read(STREAM, Chain.after(0));
        readThrough(running, 0, 100);

        try (Leader forced = leader(FORCED_TERM)) {
            publish(forced, 200);
        }
        try (Leader restored = node(2, 1).fence()) {
            publish(restored, 300);
        }

        assertThat(bus.topicOf(STREAM, TIMEOUT)).isEqualTo(topic + ".from-201.life-2-0");
        readThrough(running, 100, 300);
        readThrough(bus.read(STREAM, Chain.after(HISTORY.at(50))), 50, 300);
        BusCall.Cursors held = register("late");
        assertThat(held.consumers()).containsExactly(new BusCall.Cursor("behind", 0), new BusCall.Cursor("late", 0));
        assertThat(List.of(held.trimmed(), held.tail())).containsExactly(Position.START, HISTORY.at(300));
        assertThat(bus.idBeforeNext(STREAM, 50, TIMEOUT)).isEqualTo(50);
        assertThat(bus.audit(STREAM, TIMEOUT)).isEqualTo(new TopicAudit(Optional.empty(), Optional.of(Position.START)));
        assertTopicIsHistoryThrough(300);
    }

    @Test
    void aSequelIsKeptWholeWhileAConsumerIsInTheClosedTopic() {
        register("risk");
        publishAndStop(1, 100);
        publish(node(2, 1).fence(), 200);
        bus.confirmConsumers(STREAM, new Epoch(settings.cluster(), 2, 1), TIMEOUT);

        // Each sweep logs the positions and then deletes, so the first has ended once the second has begun.
        for (long id : List.of(49L, 50L)) {
            commit("risk", id);
            await(() -> log.registry.find("risk").orElseThrow().id() == id, () -> "a sweep");
        }

        assertThat(trimmedId()).isZero();
        readThrough(bus.read(STREAM, Chain.after(HISTORY.at(50))), 50, 200);
        commit("risk", 150);
        await(() -> trimmedId() == 149, () -> "a deletion");
    }

    @Test
    void aResetIntoAClosedTopicGivesTheGroupItsOffsetThere() {
        register("risk");
        publishAndStop(1, 100);
        publish(node(2, 1).fence(), 200);
        commit("risk", 150);

        bus.reset(STREAM, "risk", 50, TIMEOUT);

        assertThat(cursorOf("risk")).isEqualTo(50);
        assertThat(StockConsumer.firstAfter(0, kafka.bootstrap(), topic, groupOf("risk"))
                        .offset())
                .isEqualTo(offsetOfId(51));
    }

    @Test
    void aStreamMovesOnceInALifeAndOnlyWithAMessage() {
        publishAndStop(1, 100);
        try (Leader idle = node(2, 1).fence()) {
            publish(idle, 100);
        }
        assertThat(bus.topicOf(STREAM, TIMEOUT)).isEqualTo(topic);

        for (int term = 2; term <= 3; term++) {
            try (Leader restored = node(2, term).fence()) {
                publish(restored, 100L * term);
            }
        }

        assertThat(bus.topicOf(STREAM, TIMEOUT)).isEqualTo(topic + ".from-101.life-2-0");
    }

    @Test
    void aClosedTopicTakesNoMoreEvenFromItsOwnLifeAndItsSequelIsMadeAgain() {
        publishAndStop(1, 100);
        try (Leader restored = node(2, 1).fence()) {
            publish(restored, 200);
        }
        String sequel = bus.topicOf(STREAM, TIMEOUT);
        Brokers.await(admin.deleteTopics(List.of(sequel)).all());
        await(() -> bus.topicOf(STREAM, TIMEOUT).equals(topic), () -> "the sequel to go");

        try (Leader old = leader(9)) {
            old.produceThrough(150);
            await(() -> old.failures.toString().contains("STALE_TERM"), old.failures::toString);
            assertThat(old.fencedAt).isEmpty();
        }
        publish(node(2, 2).fence(), 300);

        assertThat(bus.topicOf(STREAM, TIMEOUT)).isEqualTo(sequel);
        assertTopicIsHistoryThrough(300);
    }

    @Test
    void aRestoredSenderPublishesNothingWhileAnEarlierReleaseCouldLead() {
        publishAndStop(1, 100);
        log.ownsNames = false;
        Leader restored = node(2, 1).fence();
        restored.produceThrough(200);

        await(() -> restored.failures.toString().contains("until its group is upgraded"), restored.failures::toString);
        assertTopicIsHistoryThrough(100);

        log.ownsNames = true;
        publish(restored, 200);
    }

    private long trimmedId() {
        return bus.call(new BusCall.Describe(STREAM), TIMEOUT).trimmed().id();
    }
}
