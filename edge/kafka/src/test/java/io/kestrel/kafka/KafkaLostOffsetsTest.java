package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.StreamConsumer;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.protocol.BusCall;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void ourResetStandsWithNoLeaderEvenIfKafkaIsPutBack() throws IOException {
        register("risk");
        commitOffset("risk", offsetAfterId0 + 80);
        assertThat(firstLookOf(2)).contains(new BusCall.Cursor("risk", 80));
        copy(OFFSETS);
        bus.reset(STREAM, "risk", 20, TIMEOUT);
        assertThat(idBeforeFirstRecordOf("risk")).isEqualTo(20);

        restartWithCopiesOf(OFFSETS);

        assertThat(cursorOf("risk")).isEqualTo(20);
        assertThat(idBeforeFirstRecordOf("risk")).isLessThanOrEqualTo(20);
        assertThat(firstLookOf(3)).contains(new BusCall.Cursor("risk", 20));
        assertThat(idBeforeFirstRecordOf("risk")).isEqualTo(20);
    }

    /** The second case shows that the power cut does take what is not synced. */
    @ParameterizedTest
    @CsvSource({"true,20", "false,80"})
    void aResetWithKafkasOwnToolsOutlivesAPowerCutOnceOffsetsAreSynced(boolean synced, long resumedId)
            throws IOException {
        kafka.configure(true, SETTINGS + "log.flush.offset.checkpoint.interval.ms=100\nlog.initial.task.delay.ms=0\n");
        restartWithCopiesOf();
        if (synced) {
            assertThat(bus.syncOffsets(TIMEOUT)).isTrue();
        }
        register("risk");
        commitOffset("risk", offsetAfterId0 + 80);
        long writtenBackBytes = Files.size(kafka.segmentOf(1, OFFSETS));
        commitOffset("risk", offsetAfterId0 + 20);

        loseUnsyncedOffsetsAfter(writtenBackBytes);

        assertThat(idBeforeFirstRecordOf("risk")).isEqualTo(resumedId);
        assertThat(cursorOf("risk")).isEqualTo(resumedId);
    }

    @Test
    void offsetsThatArePutBackFromACopyHoldUntilOurResetIsRun() throws IOException {
        register("seen");
        commitOffset("seen", offsetAfterId0 + 80);
        assertThat(firstLookOf(2)).contains(new BusCall.Cursor("seen", 80));
        copy(OFFSETS);
        commitOffset("seen", offsetAfterId0 + 20);
        assertThat(firstLookOf(3)).contains(new BusCall.Cursor("seen", 20));

        restartWithCopiesOf(OFFSETS);

        assertThat(firstLookOf(4)).map(BusCall.Cursor::consumer).contains("seen");
        long resumesAfter = idBeforeFirstRecordOf("seen");
        KnownBug.expectFailure(
                "K19", "but was: 80L", () -> assertThat(resumesAfter).isEqualTo(20));
        assertThat(cursorOf("seen")).isEqualTo(resumesAfter);

        bus.reset(STREAM, "seen", 20, TIMEOUT);
        assertThat(idBeforeFirstRecordOf("seen")).isEqualTo(20);
    }

    @Test
    void aStockConsumerIsAnAlarmWhileOffsetsAreNotSyncedAndCountsForNothingUnderAJavaClientsName() {
        register("own");
        bus.setJavaClientOnly(STREAM, "own", true, TIMEOUT);
        commit("own", 30);
        commitOffset("own", offsetAfterId0 + 80);
        Leader leader = leader(2);
        await(() -> log.registry.find("own").orElseThrow().id() > 0, () -> "a sweep");
        assertThat(cursorOf("own")).isEqualTo(30);
        assertThat(leader.alarms()).isEmpty();

        register("stock");
        commitOffset("stock", offsetAfterId0 + 80);
        await(() -> leader.alarms().toString().contains("does not sync __consumer_offsets"), () -> "the alarm");

        bus.syncOffsets(TIMEOUT);
        await(() -> leader.alarms().isEmpty(), () -> "the alarm to end");
        assertThat(bus.syncOffsets(TIMEOUT)).isFalse();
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

    /** Cuts the log at the broker's recovery point, which is its own record of how far it has synced. */
    private void loseUnsyncedOffsetsAfter(long keptBytes) throws IOException {
        Path segment = kafka.segmentOf(1, OFFSETS);
        Path points = requireNonNull(segment.getParent()).resolveSibling("recovery-point-offset-checkpoint");
        // The first that appears may have been worked out earlier.
        for (int written = 0; written < 2; written++) {
            Files.deleteIfExists(points);
            await(() -> Files.exists(points), () -> "the recovery points");
        }
        kafka.kill(1);
        long syncedOffset = Files.readAllLines(points).stream()
                .filter(line -> line.startsWith("__consumer_offsets 0 "))
                .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
                .findFirst()
                .orElseThrow();
        ByteBuffer batches = ByteBuffer.wrap(Files.readAllBytes(segment));
        int end = Math.toIntExact(keptBytes);
        while (end < batches.limit() && batches.getLong(end) < syncedOffset) {
            end += Long.BYTES + Integer.BYTES + batches.getInt(end + Long.BYTES);
        }
        Files.write(segment, Arrays.copyOf(batches.array(), end));
        kafka.start(1);
        kafka.awaitBrokers();
    }
}
