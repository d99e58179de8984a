package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.client.Chain;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.client.StreamConsumer;
import io.kestrel.protocol.BusCall;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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

        bus.resumeAt(STREAM, HISTORY.block(336, 337), TIMEOUT);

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

    @Test
    void aReaderThatStopsAtAGapSaysWhereTheTopicGoesOn() {
        publishAndStop(1, 100);
        bus.resumeAt(STREAM, HISTORY.block(336, 337), TIMEOUT);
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
        bus.call(new BusCall.Commit(STREAM, "first", 900), TIMEOUT);
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe)) {
            assertThat(Consumers.lowest(consumers.cursors(STREAM))).isEqualTo(900);

            register("second");

            assertThat(consumers.announceDeletion(STREAM, probe.offsetOf(settings.partition(STREAM), 900)))
                    .isZero();
        }
    }

    @Test
    void aStockConsumerThatIsResetToTheEarliestOffsetHoldsEverythingAgain() {
        publishAndStop(1, 100);
        register("risk");
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe)) {
            commitOffset("risk", probe.offsetOf(settings.partition(STREAM), 51));
            consumers.preserve(STREAM);

            commitOffset("risk", 0);

            assertThat(consumers.cursors(STREAM)).containsExactly(new BusCall.Cursor("risk", 0));
        }
    }

    @Test
    void aStockConsumerThatIsResetToBeforeTheTopicsStartGetsAllThatIsLeft() {
        publishAndStop(1, 100);
        register("risk");
        TopicPartition partition = settings.partition(STREAM);
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe)) {
            commitOffset("risk", probe.offsetOf(partition, 51));
            consumers.preserve(STREAM);
            long startOffset = probe.offsetOf(partition, 21);
            Brokers.await(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(startOffset)))
                    .all());

            commitOffset("risk", 0);
            consumers.preserve(STREAM);

            assertThat(consumers.cursors(STREAM)).containsExactly(new BusCall.Cursor("risk", 20));
            assertThat(offsetOf("risk")).isEqualTo(startOffset);

            register("late");
            commitOffset("late", 0);
            consumers.preserve(STREAM);

            assertThat(offsetOf("late")).isEqualTo(startOffset);
        }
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
            bus.resumeAt(STREAM, HISTORY.block(336, 337), TIMEOUT);

            assertThatThrownBy(() -> bus.call(skip, TIMEOUT)).hasMessageContaining("has running members");
            assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 100));
        }

        bus.call(skip, TIMEOUT);

        assertThat(offsetOf("risk")).isEqualTo(StockConsumer.lastOffset(kafka.bootstrap(), settings.partition(STREAM)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"its sighting", "its position", "its offset"})
    void aPublishersLateWriteForARetiredConsumerMovesNoLaterOneOfThatName(String what) {
        publishAndStop(1, 100);
        register("risk");
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe)) {
            commitOffset("risk", probe.offsetOf(settings.partition(STREAM), 51));
            if (!what.equals("its sighting")) {
                assertThat(Consumers.lowest(consumers.cursors(STREAM))).isEqualTo(50);
                expireOffsetOf("risk");
            }
            Relay.Trap write = what.equals("its offset")
                    ? SharedBrokers.RELAY.holdNext(ApiKeys.OFFSET_COMMIT)
                    : SharedBrokers.RELAY.holdNextRow(STREAM + "/risk");
            var unused = catchThrowable(() -> consumers.preserve(STREAM));
            write.awaitRequest();
            retire("risk");
            register("risk");

            assertThat(write.deliver()).isTrue();
        }

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void aCommitThatCrossesARetirementLeavesNothingForALaterConsumerOfThatName() {
        publishAndStop(1, 100);
        register("risk");
        retire("risk");
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe)) {
            consumers.commit(STREAM, "risk", 50, 52);
        }

        assertThat(register("risk").consumers()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void aNameThatAnEarlierReleaseRetiresAndRegistersAgainStartsAfresh() {
        publishAndStop(1, 100);
        register("risk");
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe);
                var names = new Table(brokers, settings.names(), probe);
                var positions = new Table(brokers, settings.positions(), probe)) {
            commitOffset("risk", probe.offsetOf(settings.partition(STREAM), 51));
            consumers.preserve(STREAM);

            expireOffsetOf("risk");
            positions.put(STREAM, "risk", null);
            names.put(STREAM, "risk", null);
            names.put(STREAM, "risk", new byte[] {1});
            consumers.preserve(STREAM);
        }

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void aLateCopyOfAnEarlierReleasesRetirementStillRemovesAName() {
        register("risk");
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var names = new Table(brokers, settings.names(), probe)) {
            Relay.Trap copy = SharedBrokers.RELAY.holdNextRow(STREAM + "/risk");
            assertThatThrownBy(() -> names.put(STREAM, "risk", null)).isInstanceOf(KafkaException.class);
            retire("risk");
            register("risk");
            assertThat(copy.deliver()).isTrue();
        }

        expectFailure("K14", () -> assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0)));
    }

    @Test
    void aLateCopyOfARetirementLeavesANameThatHasBeenRegisteredAgain() {
        register("risk");
        Relay.Trap copy = SharedBrokers.RELAY.holdNextRow(STREAM + "/risk");
        assertThat(retire("risk").consumers()).isEmpty();
        register("risk");

        assertThat(copy.deliver()).isTrue();

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void aLateCopyOfARegistrationDoesNotReviveARetiredName() {
        Relay.Trap copy = SharedBrokers.RELAY.holdNextRow(STREAM + "/risk");
        register("risk");
        retire("risk");

        assertThat(copy.deliver()).isTrue();

        assertThat(cursors()).isEmpty();
    }

    @Test
    void anAbandonedRetirementDoesNothingOnceTheNameHasBeenConfirmed() throws InterruptedException {
        register("risk");
        Relay.Trap copy = SharedBrokers.RELAY.holdNextRow(STREAM + "/risk");
        Thread caller = Brokers.daemon("retire", () -> {
            var unused = catchThrowable(() -> retire("risk"));
        });
        caller.start();
        copy.awaitRequest();
        caller.interrupt();
        caller.join();
        try (var other = new KafkaBus(settings, List.of(STREAM))) {
            other.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        }

        assertThat(copy.deliver()).isTrue();

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void aRetirementsLateDeletionOfOffsetsTakesNoCursorBack() {
        publishAndStop(1, 100);
        register("risk");
        Relay.Trap copy = SharedBrokers.RELAY.holdNext(ApiKeys.OFFSET_DELETE);
        retire("risk");
        register("risk");
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe)) {
            commitOffset("risk", probe.offsetOf(settings.partition(STREAM), 51));
            assertThat(Consumers.lowest(consumers.cursors(STREAM))).isEqualTo(50);
        }

        assertThat(copy.deliver()).isTrue();

        assertThat(cursors()).containsExactly(new BusCall.Cursor("risk", 50));
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "reused"})
    void aConsumerOpensOnlyOnceALeaderHasCopiedItsRegistration(String name) {
        register("known");
        register("reused");
        try (Leader first = leader(1)) {
            await(() -> !first.consumers().isEmpty(), () -> "its first look");
        }
        retire("reused");

        var opening = CompletableFuture.runAsync(
                () -> StreamConsumer.open(bus, STREAM, name).close(),
                call -> Brokers.daemon("open", call).start());

        await(() -> cursors().contains(new BusCall.Cursor(name, 0)), () -> "Kafka to have the name");
        StreamConsumer.open(bus, STREAM, "known").close();
        assertThat(opening).isNotDone();
        leader(2);
        assertThat(opening).succeedsWithin(TIMEOUT);
    }

    @Test
    void theTablesRememberATurnByTheBrokersClock() {
        register("risk");

        for (TopicPartition table : List.of(settings.names(), settings.positions())) {
            assertThat(Brokers.await(admin.describeProducers(List.of(table)).partitionResult(table))
                            .activeProducers())
                    .singleElement()
                    .satisfies(state -> assertThat(state.lastTimestamp()).isPositive());
        }
    }

    @Test
    void severalProcessesCanRegisterOneNameAtOnce() {
        List<CompletableFuture<BusCall.Cursors>> calls = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> {
                            try (var own = new KafkaBus(settings, List.of(STREAM))) {
                                return own.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
                            }
                        },
                        call -> Brokers.daemon("register", call).start()))
                .limit(3)
                .toList();

        calls.forEach(call -> assertThat(call.join().consumers()).containsExactly(new BusCall.Cursor("risk", 0)));
    }

    private List<BusCall.Cursor> cursors() {
        return bus.call(new BusCall.Describe(STREAM), TIMEOUT).consumers();
    }

    private BusCall.Cursors retire(String name) {
        return bus.call(new BusCall.Retire(STREAM, name), TIMEOUT);
    }

    private BusCall.Cursors register(String name) {
        return bus.call(new BusCall.Register(STREAM, name), TIMEOUT);
    }
}
