package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.StreamReader;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.ReportedSettings;
import io.kestrel.kafka.consumers.ConsumerTables;
import io.kestrel.kafka.publish.Stranger;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.stream.Registry;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.IoUtil;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Gives each test topics of its own. */
@Timeout(180)
public abstract class KafkaScenario {
    public static final String STREAM = "trades-1";
    public static final String LIFETIME = "message.timestamp.before.max.ms";
    public static final Duration TIMEOUT = Duration.ofSeconds(60);
    public static final History HISTORY = new History(7, 120_000);

    private static final AtomicInteger CLUSTERS = new AtomicInteger();

    public final LocalKafka kafka;
    public final KafkaSettings settings;
    public final String topic;
    public final GroupLog log = new GroupLog();
    public final KafkaBus bus;
    public final Admin admin;
    private final List<Leader> leaders = new ArrayList<>();

    public KafkaScenario(LocalKafka kafka) {
        this.kafka = kafka;
        this.settings = new KafkaSettings(kafka.bootstrap(), "c" + CLUSTERS.incrementAndGet(), Map.of(), 0);
        this.topic = settings.name(STREAM);
        this.bus = new KafkaBus(settings, List.of(STREAM), log);
        this.admin = kafka.admin();
    }

    @BeforeEach
    void createTopics() throws IOException {
        startKafka();
        bus.prepare(TIMEOUT);
    }

    @AfterEach
    void closeClients() throws IOException {
        leaders.forEach(Leader::close);
        bus.close();
        admin.close();
        stopKafka();
    }

    /** For a test that has brokers of its own. */
    void startKafka() throws IOException {}

    void stopKafka() throws IOException {}

    public Leader node(long generation, long term) {
        var leader = new Leader(settings, STREAM, HISTORY, generation, term, log);
        leaders.add(leader);
        return leader;
    }

    public Leader leader(long term) {
        return node(1, term).fence();
    }

    public static void publish(Leader leader, long id) {
        leader.produceThrough(id);
        await(() -> leader.publishedId == id, () -> "ID " + id + " after " + leader.failures);
    }

    public void publishAndStop(long term, long id) {
        try (Leader leader = leader(term)) {
            publish(leader, id);
        }
    }

    /** Null leaves the setting to the brokers' default. */
    public void set(String name, String setting, @Nullable String value) {
        var change = new AlterConfigOp(
                new ConfigEntry(setting, value),
                value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET);
        Brokers.await(admin.incrementalAlterConfigs(
                        Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), List.of(change)))
                .all());
    }

    String settingOf(String name, String setting) {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        return new ReportedSettings(requireNonNull(
                        Brokers.await(admin.describeConfigs(List.of(resource)).all())
                                .get(resource)))
                .text(setting);
    }

    /** For a test of another rule, which must keep a delayed batch out by itself. */
    public void letBatchesLastForEver() {
        letBatchesLastForEver(topic);
    }

    void letBatchesLastForEver(String name) {
        String never = Long.toString(Long.MAX_VALUE);
        set(name, LIFETIME, never);
        await(() -> settingOf(name, LIFETIME).equals(never), () -> "the setting");
    }

    /** As a stock consumer does that gives no leader epoch. */
    public void commitOffset(String consumer, long offset) {
        Brokers.await(admin.alterConsumerGroupOffsets(
                        groupOf(consumer), Map.of(settings.partition(STREAM), new OffsetAndMetadata(offset)))
                .all());
    }

    public long offsetOf(String consumer) {
        var offsets =
                Brokers.await(admin.listConsumerGroupOffsets(groupOf(consumer)).partitionsToOffsetAndMetadata());
        return requireNonNull(offsets.get(settings.partition(STREAM))).offset();
    }

    public void expireOffsetOf(String consumer) {
        Brokers.await(admin.deleteConsumerGroups(List.of(groupOf(consumer))).all());
    }

    public void recreateTopic() {
        Brokers.await(admin.deleteTopics(List.of(topic)).all());
        await(() -> !Brokers.await(admin.listTopics().names()).contains(topic), () -> "the topic to go");
        bus.prepare(TIMEOUT);
    }

    public BusCall.Cursors register(String name) {
        return bus.call(new BusCall.Register(STREAM, name), TIMEOUT);
    }

    BusCall.Cursors retire(String name) {
        return bus.call(new BusCall.Retire(STREAM, name), TIMEOUT);
    }

    /** For the name's present registration. */
    public void commit(String name, long id) {
        bus.call(new BusCall.Commit(STREAM, name, id, numberOf(name)), TIMEOUT);
    }

    public String groupOf(String name) {
        return settings.groupOf(name, numberOf(name));
    }

    long numberOf(String name) {
        return log.registry.find(name).map(Registry.Name::number).orElse(0L);
    }

    public List<BusCall.Cursor> cursors() {
        return bus.call(new BusCall.Describe(STREAM), TIMEOUT).consumers();
    }

    public long cursorOf(String consumer) {
        return cursors().stream()
                .filter(cursor -> cursor.consumer().equals(consumer))
                .findFirst()
                .orElseThrow()
                .id();
    }

    /** One of a leader's rounds over the consumers, with nothing else that a leader does. */
    public void followConsumers(boolean sweep) {
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers);
                var tables = new ConsumerTables(brokers, probe)) {
            await(
                    () -> tables.consumers.follow(log.registry, sweep).size()
                            == log.registry.names().size(),
                    () -> "one round");
        }
    }

    /** The leader has published through ID 100 and knows the consumer "fast" alone, although "risk" was registered too. */
    void assertRiskLosesNothingUntilTheNamesAreConfirmed(Leader leader, long generation, long term) {
        commit("fast", 100);
        // Each sweep logs the positions and then deletes, so the first has ended once the second has begun.
        for (long id = 101; id <= 102; id++) {
            long committedId = id;
            await(() -> log.registry.find("fast").orElseThrow().id() == committedId - 1, () -> "a sweep");
            publish(leader, id);
            commit("fast", id);
        }
        List<BusCall.Cursor> known = leader.consumers();
        KnownBug.expectFailure(
                "K22",
                "risk",
                () -> assertThat(known).map(BusCall.Cursor::consumer).contains("risk"));
        assertThat(register("risk").consumers()).contains(new BusCall.Cursor("risk", 0));
        assertThat(leader.notes()).anyMatch(note -> note.contains("run kestrel confirm-consumers"));
        assertThat(leader.awaitsConfirmedConsumers()).isTrue();

        commit("risk", 50);
        bus.confirmConsumers(STREAM, new Epoch(settings.cluster(), generation, term), TIMEOUT);

        await(() -> bus.call(new BusCall.Describe(STREAM), TIMEOUT).trimmed().id() == 49, () -> "a deletion");
        assertThat(leader.notes()).noneMatch(note -> note.contains("confirm-consumers"));
        assertThat(leader.awaitsConfirmedConsumers()).isFalse();
    }

    long offsetOfId(long id) {
        try (var brokers = new Brokers(settings);
                var probe = new Probe(brokers)) {
            return probe.offsetOf(settings.partition(STREAM), id);
        }
    }

    /** Leaves a gap in the topic, as a repair by release 0.4.0 did. */
    public void skipInTopic(Block first) {
        Stranger.skipTo(settings, STREAM, first);
    }

    public void assertTopicIsHistoryThrough(long id) {
        assertThat(StockConsumer.readAll(kafka.bootstrap(), topic)).isEqualTo(HISTORY.at(id));
    }

    /** Reads on, comparing every byte with the history. */
    public static void readThrough(StreamReader reader, long afterId, long lastId) {
        for (long id = afterId; id < lastId; ) {
            Block block = requireNonNull(reader.poll(TIMEOUT), "nothing came after ID " + id);
            assertThat(block).isEqualTo(HISTORY.block(id, block.last().id()));
            id = block.last().id();
        }
    }

    public static void await(BooleanSupplier condition, Supplier<String> what) {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            RetriableException notYet = null;
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (RetriableException e) {
                // Brokers learn of a topic or a leader one by one.
                notYet = e;
            }
            if (System.nanoTime() - deadlineNs > 0) {
                throw new AssertionError("still waiting for " + what.get(), notYet);
            }
            LockSupport.parkNanos(5_000_000);
        }
    }

    /** Three brokers, started once for all the classes that ask for them. */
    @SuppressWarnings("NullAway.Init")
    public static final class SharedBrokers implements BeforeAllCallback, AfterEachCallback {
        static final Relay RELAY = new Relay();
        public static LocalKafka kafka;

        @Override
        public void afterEach(ExtensionContext context) {
            RELAY.reset();
        }

        @Override
        public void beforeAll(ExtensionContext context) throws IOException {
            if (kafka != null) {
                return;
            }
            Path folder = Files.createTempDirectory("kestrel-kafka");
            kafka = LocalKafka.on(folder, 3);
            AutoCloseable stop = () -> {
                kafka.close();
                RELAY.close();
                IoUtil.delete(folder.toFile(), false);
            };
            context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).put(LocalKafka.class, stop);
            for (int broker = 1; broker <= 3; broker++) {
                RELAY.forward(kafka.relayPort(broker), kafka.port(broker));
            }
            kafka.startAll(true, "");
        }
    }
}
