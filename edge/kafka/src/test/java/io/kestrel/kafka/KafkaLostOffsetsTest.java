package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.StreamConsumer;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka does not sync its groups' offsets, so a power cut brings back older ones, which may be higher. */
@SuppressWarnings("NullAway.Init")
class KafkaLostOffsetsTest extends LoneBrokerScenario {
    private static final String OFFSETS = "__consumer_offsets-0";

    private static LocalKafka broker;

    private long offsetAfterId0;
    private long term;

    KafkaLostOffsetsTest() {
        super(broker);
    }

    @BeforeAll
    static void startBroker(@TempDir Path folder) throws IOException {
        broker = LocalKafka.on(folder, 1);
        broker.startAll(false, "");
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @BeforeEach
    void publishOneBatch() {
        register("holds-the-trim");
        publishAndStop(++term, 100);
        offsetAfterId0 = StockConsumer.lastOffset(kafka.bootstrap(), settings.partition(STREAM)) - 99;
    }

    @Test
    void aNameThatIsUsedAgainDoesNotGetItsLastHoldersOffset() throws IOException {
        List<String> names = List.of("own", "stock", "later");
        names.forEach(this::register);
        bus.call(new BusCall.Commit(STREAM, "own", 80), TIMEOUT);
        commitOffset("stock", offsetAfterId0 + 80);
        commitOffset("later", offsetAfterId0 + 80);
        copy(OFFSETS);
        names.forEach(name -> bus.call(new BusCall.Retire(STREAM, name), TIMEOUT));
        register("own");
        register("stock");
        bus.call(new BusCall.Commit(STREAM, "own", 10), TIMEOUT);

        restartWithCopiesOf(OFFSETS);
        register("later");

        assertThat(names).map(this::cursorOf).containsExactly(10L, 0L, 0L);
        assertThat(leadersLook()).contains(new BusCall.Cursor("own", 10), new BusCall.Cursor("stock", 0));
        assertThat(idBeforeFirstRecordOf("stock")).isZero();
        assertThat(idBeforeFirstRecordOf("later")).isZero();
        try (var own = StreamConsumer.open(bus, STREAM, "own")) {
            assertThat(own.poll(TIMEOUT).get(0).id()).isEqualTo(11);
        }
    }

    @Test
    void aResetThatALeaderHasSeenIsMadeAgain() throws IOException {
        for (String name : List.of("seen", "unseen")) {
            register(name);
            commitOffset(name, offsetAfterId0 + 80);
        }
        assertThat(leadersLook()).contains(new BusCall.Cursor("seen", 80));
        copy(OFFSETS);
        commitOffset("seen", offsetAfterId0 + 20);
        assertThat(leadersLook()).contains(new BusCall.Cursor("seen", 20));
        commitOffset("unseen", offsetAfterId0 + 20);

        restartWithCopiesOf(OFFSETS);

        assertThat(cursorOf("seen")).isEqualTo(20);
        expectFailure("K19", () -> assertThat(idBeforeFirstRecordOf("seen")).isEqualTo(20));
        assertThat(leadersLook()).contains(new BusCall.Cursor("seen", 20));
        assertThat(idBeforeFirstRecordOf("seen")).isEqualTo(20);
        expectFailure("K19", () -> assertThat(cursorOf("unseen")).isEqualTo(20));

        commitOffset("seen", offsetAfterId0 + 80);
        assertThat(leadersLook()).contains(new BusCall.Cursor("seen", 80));
    }

    /** A member that commits nothing stands for one that had left, and that the loss has brought back. */
    @Test
    void anOffsetThatCannotBeMovedStaysInDoubtUntilAMemberCommits() throws IOException {
        List<String> names = List.of("silent", "later", "running");
        for (String name : names) {
            register(name);
            commitOffset(name, offsetAfterId0 + 80);
        }
        copy(OFFSETS);
        names.forEach(name -> bus.call(new BusCall.Retire(STREAM, name), TIMEOUT));
        register("silent");
        register("running");
        restartWithCopiesOf(OFFSETS);

        try (var silent = memberOf("silent");
                var later = memberOf("later");
                var running = memberOf("running")) {
            List.of(silent, later, running)
                    .forEach(member -> assertThat(member.poll(TIMEOUT)).isNotEmpty());
            register("later");
            try (Leader leader = leader(++term)) {
                await(() -> !leader.consumers().isEmpty(), () -> "its first look");
                assertThat(names).map(this::cursorOf).containsOnly(0L);

                running.commitSync();
                await(() -> cursorOf("running") == 100, () -> "the commit to count");
            }
        }

        leader(++term);
        await(
                () -> idBeforeFirstRecordOf("silent") == 0 && idBeforeFirstRecordOf("later") == 0,
                () -> "the offsets to be moved");
    }

    @Test
    void aRetirementThatCannotDeleteTheOffsetLeavesItInDoubt() throws IOException {
        register("risk");
        commitOffset("risk", offsetAfterId0 + 80);
        copy(OFFSETS);
        bus.call(new BusCall.Retire(STREAM, "risk"), TIMEOUT);
        register("risk");
        restartWithCopiesOf(OFFSETS);

        try (var member = memberOf("risk")) {
            assertThat(member.poll(TIMEOUT)).isNotEmpty();
            bus.call(new BusCall.Retire(STREAM, "risk"), TIMEOUT);
            register("risk");

            assertThat(cursorOf("risk")).isZero();
        }
    }

    @Test
    void aNameThatAnEarlierReleaseUsesAgainStillGetsItsLastHoldersOffset() throws IOException {
        register("risk");
        bus.call(new BusCall.Commit(STREAM, "risk", 80), TIMEOUT);
        copy(OFFSETS);
        expireOffsetOf("risk");
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var names = new Table(brokers, settings.names(), probe);
                var positions = new Table(brokers, settings.positions(), probe)) {
            positions.put(STREAM, "risk", null);
            names.put(STREAM, "risk", null);
            names.put(STREAM, "risk", new byte[] {1});
        }
        assertThat(leadersLook()).contains(new BusCall.Cursor("risk", 0));

        restartWithCopiesOf(OFFSETS);

        expectFailure("K19", () -> assertThat(cursorOf("risk")).isZero());
    }

    @Test
    void aResetOutlivesTheLossOfAllOfItsGroupsOffsetsBeforeTheNextSweep() {
        register("risk");
        commitOffset("risk", offsetAfterId0 + 80);
        assertThat(leadersLook()).contains(new BusCall.Cursor("risk", 80));
        commitOffset("risk", offsetAfterId0 + 20);
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var consumers = new Consumers(brokers, probe)) {
            await(() -> consumers.cursors(STREAM).contains(new BusCall.Cursor("risk", 20)), () -> "one round");
        }

        expireOffsetOf("risk");

        assertThat(cursorOf("risk")).isEqualTo(20);
    }

    @Test
    void aNewLeaderEpochWithNoLossRepeatsNothing() throws IOException {
        register("risk");
        commitOffset("risk", offsetAfterId0 + 100);
        assertThat(leadersLook()).contains(new BusCall.Cursor("risk", 100));
        commitOffset("risk", offsetAfterId0 + 20);
        assertThat(leadersLook()).contains(new BusCall.Cursor("risk", 20));
        try (var stock = StockConsumer.open(kafka.bootstrap(), Map.of("group.id", settings.name("risk")))) {
            stock.assign(List.of(settings.partition(STREAM)));
            for (int read = 20; read < 100; ) {
                read += stock.poll(TIMEOUT).count();
            }
            stock.commitSync();
        }
        long committed = offsetOf("risk");

        restartWithCopiesOf();

        assertThat(leadersLook()).contains(new BusCall.Cursor("risk", 100));
        assertThat(offsetOf("risk")).isEqualTo(committed);
    }

    private KafkaConsumer<byte[], byte[]> memberOf(String name) {
        var member = StockConsumer.open(kafka.bootstrap(), Map.of("group.id", settings.name(name)));
        member.subscribe(List.of(topic));
        return member;
    }

    private void register(String name) {
        bus.call(new BusCall.Register(STREAM, name), TIMEOUT);
    }

    private List<BusCall.Cursor> leadersLook() {
        try (Leader leader = leader(++term)) {
            await(() -> !leader.consumers().isEmpty(), () -> "its first look");
            return leader.consumers();
        }
    }
}
