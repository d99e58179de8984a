package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Chain;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.client.StreamConsumer;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.consumers.ConsumerTables;
import io.kestrel.kafka.topic.Landmarks;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.kafka.topic.TopicReader;
import io.kestrel.protocol.BusCall;
import io.kestrel.stream.Registry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name holds the topic from its registration to its retirement, and only a commit moves its cursor. */
@ExtendWith(KafkaScenario.SharedBrokers.class)
class KafkaCursorTest extends KafkaScenario {
    KafkaCursorTest() {
        super(SharedBrokers.kafka);
    }

    @Test
    void aRepairLiftsNoCursorAndOneThatIsBehindGetsAnErrorUntilItIsMoved() {
        publishAndStop(1, 400);
        register("risk");
        register("silent");
        bus.call(new BusCall.Commit(STREAM, "risk", 50), TIMEOUT);
        Brokers.await(admin.deleteRecords(Map.of(settings.partition(STREAM), RecordsToDelete.beforeOffset(-1)))
                .all());

        skipInTopic(HISTORY.block(336, 337));

        assertThat(register("late").consumers())
                .containsExactly(
                        new BusCall.Cursor("late", 336),
                        new BusCall.Cursor("risk", 50),
                        new BusCall.Cursor("silent", 0));
        try (var risk = StreamConsumer.open(bus, STREAM, "risk")) {
            assertThatThrownBy(() -> risk.poll(TIMEOUT)).isInstanceOf(RangeUnavailableException.class);
        }
        bus.call(new BusCall.Commit(STREAM, "risk", 336), TIMEOUT);
        try (var risk = StreamConsumer.open(bus, STREAM, "risk")) {
            assertThat(risk.poll(TIMEOUT).get(0).id()).isEqualTo(337);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitThatFinishesLateMovesNothingBack(boolean afterASweep) {
        publishAndStop(1, 100);
        register("risk");
        try (var slow = new KafkaBus(settings, List.of(STREAM))) {
            // It has compared its ID with the cursor, and has yet to write.
            Relay.Trap write = SharedBrokers.RELAY.holdNext(ApiKeys.OFFSET_COMMIT);
            var late = CompletableFuture.runAsync(() -> slow.call(new BusCall.Commit(STREAM, "risk", 20), TIMEOUT));
            write.awaitRequest();
            commit("risk", 50);
            followConsumers(afterASweep);

            write.deliver();
            late.join();
        }

        assertThat(cursorOf("risk")).isEqualTo(50);
        followConsumers(true);
        expireOffsetOf("risk");
        assertThat(cursorOf("risk")).isEqualTo(50);
    }

    @Test
    void aStockConsumerCanStillGoBackBehindAnOwnCommit() {
        publishAndStop(1, 100);
        register("risk");
        commit("risk", 50);

        commitOffset("risk", 0);
        followConsumers(false);
        expireOffsetOf("risk");

        assertThat(cursorOf("risk")).isZero();
    }

    @Test
    void aReaderThatStopsAtAGapSaysWhereTheTopicGoesOn() {
        publishAndStop(1, 100);
        skipInTopic(HISTORY.block(336, 337));
        try (var brokers = new Brokers(settings);
                var reader = new TopicReader(brokers, STREAM, new Landmarks())) {
            reader.moveTo(Chain.after(HISTORY.at(100)));

            assertThatThrownBy(() -> await(() -> reader.poll(Duration.ofMillis(10)) != null, () -> "the gap"))
                    .hasMessageContaining("lacks IDs 101 to 336");
            assertThat(reader.gapEnd()).contains(HISTORY.at(336));
        }
    }

    @Test
    void aNameThatComesWhileADeletionIsOnItsWayStartsAfterIt() {
        publish(leader(1), 1_000);
        Relay.Trap deletion = SharedBrokers.RELAY.holdNext(ApiKeys.DELETE_RECORDS);
        register("first");
        bus.call(new BusCall.Commit(STREAM, "first", 900), TIMEOUT);
        deletion.awaitRequest();

        BusCall.Cursors told = register("second");
        deletion.deliver();

        assertThat(told.consumers()).contains(new BusCall.Cursor("second", 899));
        try (var second = StreamConsumer.open(bus, STREAM, "second")) {
            assertThat(second.poll(TIMEOUT).get(0).id()).isEqualTo(900);
        }
    }

    @Test
    void aNameThatComesBeforeADeletionIsAnnouncedStopsIt() {
        publishAndStop(1, 1_000);
        register("first");
        commit("first", 900);
        Registry seen = log.registry;

        register("second");

        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var tables = new ConsumerTables(brokers, probe)) {
            assertThatThrownBy(() -> tables.registrar(STREAM, log).announceDeletion(seen, 899))
                    .hasMessageContaining("others keep changing");
        }
        assertThat(log.registry.deletedId()).isZero();
    }

    @Test
    void aStockConsumerThatIsResetToTheEarliestOffsetHoldsEverythingAgain() {
        publishAndStop(1, 100);
        register("risk");
        commitOffset("risk", offsetOfId(51));
        followConsumers(true);

        commitOffset("risk", 0);

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void aStockConsumerThatIsResetToBeforeTheTopicsStartGetsAllThatIsLeft() {
        publishAndStop(1, 100);
        register("risk");
        commitOffset("risk", offsetOfId(51));
        followConsumers(true);
        long startOffset = offsetOfId(21);
        Brokers.await(admin.deleteRecords(Map.of(settings.partition(STREAM), RecordsToDelete.beforeOffset(startOffset)))
                .all());

        commitOffset("risk", 0);
        followConsumers(true);

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 20));
        assertThat(offsetOf("risk")).isEqualTo(startOffset);

        register("late");
        commitOffset("late", 0);
        followConsumers(true);

        assertThat(offsetOf("late")).isEqualTo(startOffset);
    }

    @Test
    void aStockConsumerThatIsRunningCanBeRetired() {
        publishAndStop(1, 10);
        register("risk");
        try (var stock = StockConsumer.open(kafka.bootstrap(), Map.of("group.id", settings.name("risk")))) {
            stock.subscribe(List.of(topic));
            assertThat(stock.poll(TIMEOUT)).isNotEmpty();

            assertThat(bus.call(new BusCall.Retire(STREAM, "risk"), TIMEOUT).consumers())
                    .isEmpty();
        }
    }

    @Test
    void aRefusedSkipMovesNoConsumerThatHasYetToCommit() {
        publishAndStop(1, 100);
        register("risk");
        try (var stock = StockConsumer.open(kafka.bootstrap(), Map.of("group.id", settings.name("risk")))) {
            stock.subscribe(List.of(topic));
            assertThat(stock.poll(TIMEOUT).count()).isPositive();

            assertThatThrownBy(() -> commit("risk", 50)).hasMessageContaining("has running members");

            assertThat(cursorOf("risk")).isZero();
        }
    }

    @Test
    void aStockConsumerIsSkippedToTheFirstMessageAfterAGapUnlessItIsRunning() {
        publishAndStop(1, 100);
        register("risk");
        var skip = new BusCall.Commit(STREAM, "risk", 336);
        try (var stock = StockConsumer.open(kafka.bootstrap(), Map.of("group.id", settings.name("risk")))) {
            stock.subscribe(List.of(topic));
            for (int read = 0; read < 100; ) {
                read += stock.poll(TIMEOUT).count();
            }
            stock.commitSync();
            skipInTopic(HISTORY.block(336, 337));

            assertThatThrownBy(() -> bus.call(skip, TIMEOUT)).hasMessageContaining("has running members");
            assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 100));
        }

        bus.call(skip, TIMEOUT);

        assertThat(offsetOf("risk")).isEqualTo(StockConsumer.lastOffset(kafka.bootstrap(), settings.partition(STREAM)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"its position", "its offset"})
    void aPublishersLateWriteForARetiredConsumerMovesNoLaterOneOfThatName(String what) {
        publishAndStop(1, 100);
        register("risk");
        commitOffset("risk", offsetOfId(51));
        if (what.equals("its offset")) {
            followConsumers(true);
            expireOffsetOf("risk");
        }
        Relay.Trap write = what.equals("its offset")
                ? SharedBrokers.RELAY.holdNext(ApiKeys.OFFSET_COMMIT)
                : SharedBrokers.RELAY.holdNextRow(STREAM + "/risk");
        followConsumers(true);
        write.awaitRequest();
        retire("risk");
        register("risk");

        assertThat(write.deliver()).isTrue();

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void noCommitOfANamesFormerHolderMovesItsNext() {
        publishAndStop(1, 100);
        register("risk");
        try (var former = StreamConsumer.open(bus, STREAM, "risk")) {
            assertThat(former.poll(TIMEOUT)).hasSize(100);
            Relay.Trap crossing = SharedBrokers.RELAY.holdNextRow(STREAM + "/risk");
            former.commit(50);
            retire("risk");
            register("risk");

            assertThat(crossing.deliver()).isTrue();
            assertThatThrownBy(() -> former.commit(80)).hasMessageContaining("since this consumer was opened");
        }

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void aRetirementsLateDeletionOfOffsetsTakesNoCursorBack() {
        publishAndStop(1, 100);
        register("risk");
        Relay.Trap copy = SharedBrokers.RELAY.holdNext(ApiKeys.OFFSET_DELETE);
        retire("risk");
        register("risk");
        commitOffset("risk", offsetOfId(51));

        assertThat(copy.deliver()).isTrue();

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 50));
    }
}
