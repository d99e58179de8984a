package io.kestrel.kafka.publish;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Chain;
import io.kestrel.client.StreamReader;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.kafka.KafkaScenario;
import io.kestrel.kafka.Leader;
import io.kestrel.kafka.LocalKafka;
import io.kestrel.kafka.Relay;
import io.kestrel.kafka.StockConsumer;
import io.kestrel.kafka.broker.BrokerLink;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.topic.LeaderLog;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.stream.Receiver;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker loses its link to Kafka's controller and nothing else. Its clients still reach it, and it thinks that it leads. */
@SuppressWarnings("NullAway.Init")
class KafkaStaleBrokerTest extends KafkaScenario {
    private static final int STALE = 1;
    private static final List<Integer> OTHERS = List.of(2, 3);
    private static final Relay CLIENTS = new Relay();
    private static final Relay CONTROLLER = new Relay();

    private static LocalKafka cluster;

    KafkaStaleBrokerTest() {
        super(cluster);
    }

    @BeforeAll
    static void startBrokers(@TempDir Path folder) throws IOException {
        cluster = LocalKafka.on(folder, 3);
        for (int broker = 1; broker <= 3; broker++) {
            CLIENTS.forward(cluster.relayPort(broker), cluster.port(broker));
        }
        cluster.startControllerBehind(CONTROLLER);
        cluster.startAll(true, "");
    }

    @AfterAll
    static void stopBrokers() throws IOException {
        cluster.close();
        CLIENTS.close();
        CONTROLLER.close();
    }

    @AfterEach
    void heal() {
        CONTROLLER.reset();
        CLIENTS.deafPort = 0;
        await(() -> layoutOf(topic).filter(layout -> layout.isr().size() == 3).isPresent(), () -> "three replicas");
    }

    @Test
    void outputAndReadersGoOnWithoutItAndNothingIsRepeated() {
        Leader leader = leader(1);
        publish(leader, 100);
        bus.call(new BusCall.Register(STREAM, "holds-the-trim"), TIMEOUT);
        bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        bus.call(new BusCall.Commit(STREAM, "risk", 100), TIMEOUT);
        Stream.of(topic, settings.positions().topic(), "__transaction_state", "__consumer_offsets")
                .forEach(this::haveStaleLead);
        StreamReader reader = bus.read(STREAM, Chain.after(0));
        publish(leader, 1_000);
        readThrough(reader, 0, 1_000);
        bus.call(new BusCall.Commit(STREAM, "risk", 1_000), TIMEOUT);

        cutOff();

        for (long id = 2_000; id <= 5_000; id += 1_000) {
            publish(leader, id);
            readThrough(reader, id - 1_000, id);
            leader.fence();
        }
        bus.call(new BusCall.Commit(STREAM, "risk", 5_000), TIMEOUT);
        await(
                () -> leader.consumers().contains(new BusCall.Cursor("risk", 5_000)),
                () -> "the commit to reach the publisher");
        try (var newcomer = new KafkaBus(settings.through(addressOf(STALE)), List.of(STREAM))) {
            assertThat(newcomer.call(new BusCall.Describe(STREAM), TIMEOUT).tail())
                    .isEqualTo(HISTORY.at(5_000));
        }
        assertOthersHoldHistoryThrough(5_000);
    }

    @Test
    void whatTheOthersThenLoseIsRefilledAlthoughItStillHoldsThat() throws IOException {
        haveStaleLead(topic);
        Leader leader = leader(1);
        publish(leader, 1_000);
        long keptBytes = Files.size(segmentOn(STALE));
        publish(leader, 2_000);

        cutOff();
        cutPowerOfOthers(keptBytes);

        publish(leader, 3_000);
        assertThat(leader.fencedAt).endsWith(1_000L);
        assertOthersHoldHistoryThrough(3_000);
    }

    @Test
    void aFirstBatchIsRefusedOnceItHasCutItsLogAndLeadsAgain() throws IOException {
        letBatchesLastForEver();
        haveStaleLead(topic);
        long keptBytes;
        try (Leader first = leader(1)) {
            publish(first, 100);
            keptBytes = Files.size(segmentOn(STALE));
            publish(first, 200);
        }
        Relay.Trap batch;
        try (Leader frozen = leader(2)) {
            await(() -> frozen.publishedId == 200, frozen.failures::toString);
            batch = CLIENTS.holdNextBatch();
            frozen.produceThrough(300);
            batch.awaitRequest();
        }
        haveStaleCutItsLogAndLeadAgain(keptBytes);

        assertThat(batch.deliver()).isTrue();

        assertTopicIsHistoryThrough(100);
        publish(leader(3), 400);
        assertTopicIsHistoryThrough(400);
    }

    /** Such a log takes any epoch and sequence. Real brokers need longer than a batch's lifetime to lose power and return. */
    @Test
    void aDelayedBatchIsRefusedByALogThatHasLostEveryFence() throws IOException, InterruptedException {
        haveStaleLead(topic);
        Relay.Trap batch;
        try (Leader frozen = leader(1)) {
            publish(frozen, 200);
            batch = CLIENTS.holdNextBatch();
            frozen.produceThrough(300);
            batch.awaitRequest();
        }
        long expiredNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Appender.LIFETIME_MS + 1);
        haveStaleCutItsLogAndLeadAgain(0);
        TimeUnit.NANOSECONDS.sleep(expiredNs - System.nanoTime());

        assertThat(batch.deliver()).isTrue();

        publish(leader(2), 400);
        assertTopicIsHistoryThrough(400);
    }

    /** A broker refuses a batch by its age on its own clock, so an hour's longer limit stands for a clock that is set back by an hour. */
    @Test
    void aDelayedBatchThatAClockWhichWentBackLetsIntoAnEmptiedTopicIsDeleted() throws IOException {
        String limit = Long.toString(Appender.LIFETIME_MS + Duration.ofHours(1).toMillis());
        set(topic, LIFETIME, limit);
        haveStaleLead(topic);
        Relay.Trap batch;
        try (Leader frozen = leader(1)) {
            publish(frozen, 200);
            batch = CLIENTS.holdNextBatch();
            frozen.produceThrough(300);
            batch.awaitRequest();
        }
        haveStaleCutItsLogAndLeadAgain(0);

        assertThat(batch.deliver()).isTrue();

        Leader next = leader(2);
        publish(next, 400);
        assertTopicIsHistoryThrough(400);
        readThrough(bus.read(STREAM, Chain.after(0)), 0, 400);
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).isEmpty();
    }

    @Test
    void aBrokerThatLeadsNothingAndCannotBeReachedIsNamedAndHoldsNoTrim() {
        publishAndStop(1, 100);
        bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        bus.call(new BusCall.Commit(STREAM, "risk", 100), TIMEOUT);
        Stream.of(topic, settings.positions().topic()).forEach(this::haveStaleLead);
        Stream.of("__transaction_state", "__consumer_offsets").forEach(this::haveStaleLead);

        CLIENTS.deafPort = kafka.port(3);
        Leader leader = leader(2);

        await(
                () -> {
                    // On a busy host Kafka can drop both others for a moment, and the deaf one then leads.
                    Brokers.await(
                            admin.electLeaders(ElectionType.PREFERRED, null).partitions());
                    return leader.askConsumedId() == 100;
                },
                () -> "the commit to reach the publisher");
        await(() -> leader.notes().toString().matches(".*broker 3 at .* does not answer.*"), leader.notes()::toString);
        bus.prepare(TIMEOUT);
        await(() -> leader.endpoints.outOfSight(true).equals(List.of("Kafka's broker 3")), () -> "it to be missed");
    }

    @Test
    void nobodyWaitsOutATimeoutForItsAnswerOnceItIsDropped() {
        haveStaleLead(topic);
        try (var brokers = new Brokers(settings)) {
            await(() -> brokers.roster().isLive(nodeOf(STALE)), () -> "the brokers' list");
            try (var held = new LeaderLog(brokers, new Topics(brokers).find(topic))) {
                cutOff();
                await(() -> !brokers.roster().isLive(nodeOf(STALE)), () -> "a list without it");
                CLIENTS.holdNext(ApiKeys.LIST_OFFSETS);

                assertThatThrownBy(held::end).hasMessage("Kafka has dropped broker " + STALE);
            }
        } finally {
            CLIENTS.reset();
        }
    }

    /** The writer runs without a {@link TopicKeeper}, which would end its session at the first change of leader. */
    @Test
    void aWriterThatHasBeenQuietDoesNotWriteToALogThatHasLostEveryFence() throws IOException {
        haveStaleLead(topic);
        try (Leader first = leader(1)) {
            publish(first, 200);
        }
        var fenced = new CompletableFuture<Position>();
        var session = new Publication(new Epoch(settings.cluster(), 1, 2), answering(fenced), Runnable::run, 0);
        try (var brokers = new Brokers(settings)) {
            var writing = new FutureTask<>(() -> {
                new TopicWriter(brokers, STREAM, new Standby(brokers, STREAM)).publish(session);
                return true;
            });
            Brokers.daemon("quiet", writing).start();
            assertThat(fenced).succeedsWithin(TIMEOUT).isEqualTo(HISTORY.at(200));
            haveStaleCutItsLogAndLeadAgain(0);
            await(() -> brokers.roster().isLive(nodeOf(STALE)), () -> "the writer to hear that it is back");

            session.append(HISTORY.block(200, 300));

            assertThat(writing).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("FencedLeaderEpoch");
        }
        assertTopicIsHistoryThrough(0);
    }

    private static Receiver.Session answering(CompletableFuture<Position> fenced) {
        return new Receiver.Session() {
            @Override
            public void onTail(Position tail, long consumedId, Pressure pressure) {
                fenced.complete(tail);
            }

            @Override
            public void onFailure(String cause) {
                fenced.completeExceptionally(new AssertionError(cause));
            }

            @Override
            public void confirmLeadership(Runnable confirmed) {
                confirmed.run();
            }
        };
    }

    private void haveStaleCutItsLogAndLeadAgain(long keptBytes) throws IOException {
        cutOff();
        cutPowerOfOthers(keptBytes);
        heal();
        haveStaleLead(topic);
    }

    private void cutOff() {
        CONTROLLER.silence(STALE);
        awaitLeaderAmongOthers();
    }

    private void cutPowerOfOthers(long keptBytes) throws IOException {
        OTHERS.forEach(kafka::kill);
        for (int broker : OTHERS) {
            try (FileChannel segment = FileChannel.open(segmentOn(broker), StandardOpenOption.WRITE)) {
                segment.truncate(keptBytes);
            }
            kafka.start(broker);
        }
        awaitLeaderAmongOthers();
    }

    private void awaitLeaderAmongOthers() {
        await(
                () -> layoutOf(topic)
                        .map(layout ->
                                layout.isr().stream().map(Node::id).sorted().toList())
                        .equals(Optional.of(OTHERS)),
                () -> "the others to go on alone");
    }

    private void haveStaleLead(String name) {
        var partition = new TopicPartition(name, 0);
        var staleFirst =
                new NewPartitionReassignment(IntStream.rangeClosed(1, 3).boxed().toList());
        await(
                () -> {
                    try {
                        Brokers.await(admin.alterPartitionReassignments(Map.of(partition, Optional.of(staleFirst)))
                                .all());
                        Brokers.await(admin.electLeaders(ElectionType.PREFERRED, Set.of(partition))
                                .partitions());
                    } catch (KafkaException notYet) {
                        return false;
                    }
                    return IntStream.rangeClosed(1, 3).allMatch(broker -> leaderKnownTo(broker, name) == STALE);
                },
                () -> "broker " + STALE + " to lead " + name);
    }

    private Node nodeOf(int broker) {
        return new Node(broker, "127.0.0.1", kafka.relayPort(broker));
    }

    private int leaderKnownTo(int broker, String name) {
        try (var brokers = new Brokers(settings);
                var link = new BrokerLink(brokers, nodeOf(broker))) {
            return link
                    .call(new MetadataRequest.Builder(List.of(name), false), MetadataResponse.class)
                    .topicMetadata()
                    .stream()
                    .flatMap(known -> known.partitionMetadata().stream())
                    .flatMap(known -> known.leaderId.stream())
                    .findFirst()
                    .orElse(-1);
        }
    }

    /** By a new client, which never hears of a broker that has been dropped. */
    private Optional<TopicPartitionInfo> layoutOf(String name) {
        try (Admin fresh =
                Admin.create(settings.through(addressOf(OTHERS.get(0))).forAdmin())) {
            var described = Brokers.await(fresh.describeTopics(List.of(name)).allTopicNames());
            return Optional.of(requireNonNull(described.get(name)).partitions().get(0));
        } catch (KafkaException away) {
            return Optional.empty();
        }
    }

    private void assertOthersHoldHistoryThrough(long id) {
        assertThat(StockConsumer.readAll(addressOf(OTHERS.get(0)), topic)).isEqualTo(HISTORY.at(id));
    }

    private String addressOf(int broker) {
        return "127.0.0.1:" + kafka.port(broker);
    }

    private Path segmentOn(int broker) {
        return kafka.segmentOf(broker, topic + "-0");
    }
}
