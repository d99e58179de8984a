package io.kestrel.kafka;

import static io.kestrel.testkit.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.StreamConsumer;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka does not sync its groups' offsets, so a power cut brings back older ones, which may be higher. */
class KafkaLostOffsetsTest extends LoneBrokerScenario {
    private long offsetAfterId0;

    KafkaLostOffsetsTest(@TempDir Path folder) throws IOException {
        super(folder);
    }

    @BeforeEach
    void publishOneBatch() {
        register("holds-the-trim");
        publishAndStop(1, 100);
        offsetAfterId0 = offsetOfId(1);
    }

    @Test
    void aNameThatIsUsedAgainDoesNotGetItsLastHoldersOffsetEvenIfThatIsStillRunning() throws IOException {
        List<String> names = List.of("own", "stock", "later");
        names.forEach(this::register);
        commit("own", 80);
        commitOffset("stock", offsetAfterId0 + 80);
        commitOffset("later", offsetAfterId0 + 80);
        copy(OFFSETS);
        names.forEach(this::retire);
        register("own");
        register("stock");
        commit("own", 10);

        restartWithCopiesOf(OFFSETS);
        try (var former = StockConsumer.open(kafka.bootstrap(), Map.of("group.id", settings.name("later")))) {
            former.subscribe(List.of(topic));
            assertThat(former.poll(TIMEOUT)).isNotEmpty();
            register("later");
            former.commitSync();

            assertThat(names).map(this::cursorOf).containsExactly(10L, 0L, 0L);
            assertThat(idBeforeFirstRecordOf("stock")).isZero();
            assertThat(idBeforeFirstRecordOf("later")).isZero();
        }
        assertThat(firstLookOf(2)).contains(new BusCall.Cursor("own", 10), new BusCall.Cursor("stock", 0));
        try (var own = StreamConsumer.open(bus, STREAM, "own")) {
            assertThat(own.poll(TIMEOUT).get(0).id()).isEqualTo(11);
        }
    }

    /** The restart gives Kafka the very bytes that it had before the second reset, so nothing could tell of that one. */
    @Test
    void aResetStandsWithNoLeaderUnlessItWasMadeWithKafkasOwnTools() throws IOException {
        for (String name : List.of("ours", "kafkas")) {
            register(name);
            commitOffset(name, offsetAfterId0 + 80);
        }
        assertThat(firstLookOf(2)).contains(new BusCall.Cursor("ours", 80));
        copy(OFFSETS);
        bus.reset(STREAM, "ours", 20, TIMEOUT);
        assertThat(idBeforeFirstRecordOf("ours")).isEqualTo(20);
        commitOffset("kafkas", offsetAfterId0 + 20);

        restartWithCopiesOf(OFFSETS);

        assertThat(cursorOf("ours")).isEqualTo(20);
        assertThat(idBeforeFirstRecordOf("ours")).isLessThanOrEqualTo(20);
        assertThat(firstLookOf(3)).contains(new BusCall.Cursor("ours", 20));
        assertThat(idBeforeFirstRecordOf("ours")).isEqualTo(20);
        long undone = cursorOf("kafkas");
        expectFailure("K19", () -> assertThat(undone).isEqualTo(20));
    }

    @Test
    void aResetOutlivesTheLossOfAllOfItsGroupsOffsetsBeforeTheNextSweep() {
        register("risk");
        commitOffset("risk", offsetAfterId0 + 80);
        assertThat(firstLookOf(2)).contains(new BusCall.Cursor("risk", 80));
        commitOffset("risk", offsetAfterId0 + 20);
        followConsumers(false);

        expireOffsetOf("risk");

        assertThat(cursorOf("risk")).isEqualTo(20);
    }

    /** Some clients repeat the epoch of their group's stored offset for ever. */
    @Test
    void aNewLeaderEpochWithNoLossRepeatsNothingWhicheverEpochACommitNames() throws IOException {
        register("risk");
        commitOffset("risk", offsetAfterId0 + 100);
        restartWithCopiesOf();
        assertThat(firstLookOf(2)).contains(new BusCall.Cursor("risk", 100));
        assertThat(offsetOf("risk")).isEqualTo(offsetAfterId0 + 100);
        publishAndStop(3, 200);
        var stale = new OffsetAndMetadata(offsetOfId(200) + 1, Optional.of(0), "");

        Brokers.await(admin.alterConsumerGroupOffsets(groupOf("risk"), Map.of(settings.partition(STREAM), stale))
                .all());

        assertThat(firstLookOf(4)).contains(new BusCall.Cursor("risk", 200));
        assertThat(offsetOf("risk")).isEqualTo(stale.offset());
    }

    @Test
    void groupOffsetsThatAreOlderThanTheTopicCostAStockConsumerRepeatsAndOursNothing() throws IOException {
        List.of("own", "stock").forEach(this::register);
        commit("own", 20);
        commitOffset("stock", offsetAfterId0 + 20);
        copy(OFFSETS);
        commit("own", 80);
        commitOffset("stock", offsetAfterId0 + 80);
        assertThat(firstLookOf(2)).contains(new BusCall.Cursor("stock", 80));

        restartWithCopiesOf(OFFSETS);

        assertThat(cursorOf("own")).isEqualTo(80);
        assertThat(cursorOf("stock")).isEqualTo(20);
        assertThat(idBeforeFirstRecordOf("stock")).isEqualTo(20);
    }
}
