package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.client.Chain;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.client.StreamConsumer;
import io.kestrel.protocol.BusCall;
import io.kestrel.stream.Bookmarks;
import io.kestrel.stream.Registry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * The ways in which Kafka can lose a fence, on one broker that is restarted at will. Its coordinator's markers pass
 * through the relay, and its clock is two hours behind the publishers'.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class KafkaHazardTest extends LoneBrokerScenario {
    private static final Relay NETWORK = new Relay();
    private static final String TRANSACTION_LOG = "__transaction_state-0";
    private static final String SETTINGS = "inter.broker.listener.name=CLIENTS\n";

    private static LocalKafka broker;

    KafkaHazardTest() {
        super(broker);
    }

    @BeforeAll
    static void startBroker(@TempDir Path folder) throws IOException {
        broker = LocalKafka.on(folder, 1);
        NETWORK.forward(broker.relayPort(1), broker.port(1));
        broker.shiftClock("-2h");
        broker.startAll(true, SETTINGS);
        try (Admin first = broker.admin()) {
            // Its first use creates the transaction log.
            var patiently = new FenceProducersOptions().timeoutMs((int) TIMEOUT.toMillis());
            Brokers.await(first.fenceProducers(List.of("first"), patiently).all());
        }
    }

    @AfterAll
    static void stopBroker() throws IOException {
        broker.close();
        NETWORK.close();
    }

    @BeforeEach
    void leaveEachRuleToItself() {
        letBatchesLastForEver();
    }

    @Test
    void aLeaderWhoseClockIsHoursAheadPublishesAndNamesConsumers() {
        restoreExpiry();
        publish(leader(1), 100);
        bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        bus.call(new BusCall.Commit(STREAM, "risk", 100), TIMEOUT);

        var newest = Brokers.await(admin.listOffsets(Map.of(settings.partition(STREAM), OffsetSpec.maxTimestamp()))
                .partitionResult(settings.partition(STREAM)));
        assertThat(System.currentTimeMillis() - newest.timestamp())
                .isGreaterThan(Duration.ofMinutes(110).toMillis());
    }

    /** It leaves the broker's clock ahead, since one that goes back is another fault. */
    @Test
    @Order(Integer.MAX_VALUE - 3)
    void aLeaderWhoseClockIsHoursBehindPublishesBatchesThatHaveNotExpired() throws IOException {
        restoreExpiry();
        broker.shiftClock("+2h");
        restartWithCopiesOf();

        publish(leader(1), 100);

        assertTopicIsHistoryThrough(100);
    }

    @Test
    void aLeaderThatWakesBeforeTheAnchorArrivesIsInItsSuccessorsTail() {
        Relay.Trap batch = freezeWithABatchOnItsWay(100, 200);
        Relay.Trap anchor = NETWORK.holdNext(ApiKeys.PRODUCE);
        Leader next = leader(2);
        anchor.awaitRequest();

        assertThat(next.quorumRounds).hasValue(0);
        batch.deliver();
        anchor.deliver();

        publish(next, 300);
        assertThat(next.fencedAt).containsOnly(200L);
        assertTopicIsHistoryThrough(300);
    }

    @Test
    void aLeaderThatWakesBeforeTheMarkerArrivesIsRefusedAndTheCoordinatorIsNotTakenForStuck() {
        Relay.Trap batch = freezeWithABatchOnItsWay(100, 200);
        Relay.Trap marker = NETWORK.holdNext(ApiKeys.WRITE_TXN_MARKERS);
        Leader next = leader(2);
        marker.awaitRequest();
        await(() -> next.failures.size() > 1, () -> "the successor to give up on this marker twice");

        assertThat(next.quorumRounds).hasValue(0);
        batch.deliver();
        marker.deliver();

        publish(next, 300);
        assertThat(next.fencedAt).containsOnly(100L);
        assertThat(producers()).hasSize(1);
        assertTopicIsHistoryThrough(300);
    }

    @Test
    void aPowerCutThatErasesTheFenceAndReissuesItsEpochClosesTheDeposedLeadersConnection() throws IOException {
        Relay.Trap batch = freezeWithABatchOnItsWay(100, 200);
        copy(topic + "-0");
        copy(TRANSACTION_LOG);
        Leader next = leader(2);
        publish(next, 300);
        next.close();

        restartWithCopiesOf(topic + "-0", TRANSACTION_LOG);

        assertThat(batch.deliver()).isFalse();
        Leader third = leader(3);
        publish(third, 400);
        assertThat(third.fencedAt.get(0)).isEqualTo(100);
        assertTopicIsHistoryThrough(400);
    }

    /** The lost tail has more fences than its refill, so the same offsets then have later IDs. */
    @Test
    void anOffsetFromBeforeALostTailStandsForTheSameIdAndItsConsumerMissesNothing() throws IOException {
        List<String> names = List.of("seen", "unseen");
        names.forEach(name -> bus.call(new BusCall.Register(STREAM, name), TIMEOUT));
        publishAndStop(1, 100);
        copy(topic + "-0");
        for (int term = 2; term <= 6; term++) {
            publishAndStop(term, 100 + 10 * term);
        }
        long endOffset;
        try (Leader last = leader(7)) {
            publish(last, 200);
            endOffset = Brokers.await(admin.listOffsets(Map.of(settings.partition(STREAM), OffsetSpec.latest()))
                            .partitionResult(settings.partition(STREAM)))
                    .offset();
            commitOffset("seen", endOffset);
            await(() -> last.consumers().contains(new BusCall.Cursor("seen", 200)), last.consumers()::toString);
        }
        commitOffset("unseen", endOffset);

        restartWithCopiesOf(topic + "-0");
        publish(leader(8), 400);

        List<BusCall.Cursor> cursors =
                bus.call(new BusCall.Describe(STREAM), TIMEOUT).consumers();
        assertThat(cursors).contains(new BusCall.Cursor("seen", 200)).allMatch(cursor -> cursor.id() <= 200);
        for (String name : names) {
            await(() -> idBeforeFirstRecordOf(name) <= 200, () -> name + " to resume at its place");
        }
        assertThat(idBeforeFirstRecordOf("seen")).isEqualTo(200);
        // Its offset is certain only as far as the log that was left.
        assertThat(idBeforeFirstRecordOf("unseen")).isBetween(100L, 200L);
        assertThat(cursorOf("unseen")).isBetween(100L, 200L);
    }

    /** Nothing but the refill's own offsets protects this consumer, which commits after Kestrel has looked. */
    @Test
    void aRefillPutsNoLaterIdAtAnOffsetOfALostTail() throws IOException {
        var log = new Bookmarks();
        long lostOffset = loseAllAfterId100(log);

        Leader next = leader(8, log);
        publish(next, 400);
        await(() -> !next.consumers().isEmpty(), () -> "its first look");
        // After the commit a sweep may delete the start of the topic.
        assertTopicIsHistoryThrough(400);
        commitOffset("risk", lostOffset);

        assertThat(idBeforeFirstRecordOf("risk")).isBetween(190L, 200L);
        assertThat(cursorOf("risk")).isBetween(190L, 200L);
    }

    @Test
    void aLoneBrokerSyncsTheConsumersTopicByTheTimeTheSetupReturns() {
        set(settings.names().topic(), "flush.messages", Long.toString(Long.MAX_VALUE));
        try (var brokers = new Brokers(settings)) {
            var topics = new Topics(brokers);
            await(() -> topics.notesOn(STREAM).toString().contains("could lose a consumer's name"), () -> "the note");

            bus.prepare(TIMEOUT);

            assertThat(topics.notesOn(STREAM)).isEmpty();
        }
    }

    @Test
    void aNewTopicMakesUpForManyOffsetsOfTheOldOneInFewFences() {
        var log = new Bookmarks();
        log.place(new Bookmarks.Mark("", 100, 20_100), false);

        publish(leader(1, log), 100);

        assertThat(StockConsumer.lastOffset(kafka.bootstrap(), settings.partition(STREAM)))
                .isGreaterThanOrEqualTo(20_099);
        assertThat(producers()).allMatch(state -> state.producerEpoch() < 1_000);
        assertTopicIsHistoryThrough(100);
    }

    @Test
    void aRepairFirstMovesBackTheOffsetsOfALostTail() throws IOException {
        var log = new Bookmarks();
        long lostOffset = loseAllAfterId100(log);
        commitOffset("risk", lostOffset);

        bus.resumeAt(STREAM, HISTORY.block(190, 400), TIMEOUT);

        assertThat(idBeforeFirstRecordOf("risk")).isEqualTo(190);

        // The gap is not made up for.
        Leader next = leader(8, log);
        publish(next, 500);
        assertThat(next.failures).noneMatch(cause -> cause.contains("lost fences"));

        await(() -> !next.consumers().isEmpty(), () -> "its first look");
        commitOffset("risk", lostOffset - 1);
        expectFailure("K1", () -> assertThat(cursorOf("risk")).isLessThanOrEqualTo(200));
    }

    @Test
    void aNameThatKafkaHasLostIsPutBackBeforeAnythingIsTrimmedAndARetiredOneIsNot() throws IOException {
        String names = settings.names().toString();
        String positions = settings.positions().toString();
        bus.call(new BusCall.Register(STREAM, "fast"), TIMEOUT);
        bus.call(new BusCall.Register(STREAM, "reused"), TIMEOUT);
        Leader first = leader(1);
        publish(first, 100);
        bus.call(new BusCall.Commit(STREAM, "reused", 80), TIMEOUT);
        await(() -> first.consumers().contains(new BusCall.Cursor("reused", 80)), first.consumers()::toString);
        List<String> copied = List.of(names, positions, "__consumer_offsets-0");
        for (String partition : copied) {
            copy(partition);
        }
        bus.call(new BusCall.Retire(STREAM, "reused"), TIMEOUT);
        bus.call(new BusCall.Register(STREAM, "reused"), TIMEOUT);
        bus.call(new BusCall.Register(STREAM, "gone"), TIMEOUT);
        bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        bus.call(new BusCall.Commit(STREAM, "risk", 40), TIMEOUT);
        await(
                () -> requireNonNull(first.registry.get()).names().stream().anyMatch(name -> name.id() == 40),
                () -> "the sweep");
        bus.call(new BusCall.Retire(STREAM, "gone"), TIMEOUT);
        await(() -> requireNonNull(first.registry.get()).names().size() == 3, () -> "the retirement");
        first.close();
        Registry logged = requireNonNull(first.registry.get());
        bus.call(new BusCall.Register(STREAM, "unseen"), TIMEOUT);

        restartWithCopiesOf(copied.toArray(String[]::new));
        bus.call(new BusCall.Commit(STREAM, "fast", 100), TIMEOUT);
        Leader next = node(1, 2);
        next.registry.set(logged);
        next.fence();

        await(() -> !next.consumers().isEmpty(), () -> "its first look");
        assertThat(next.consumers())
                .contains(
                        new BusCall.Cursor("fast", 100),
                        new BusCall.Cursor("risk", 40),
                        new BusCall.Cursor("reused", 0))
                .noneMatch(cursor -> cursor.consumer().equals("gone"));
        expectFailure("K16", () -> assertThat(next.consumers()).contains(new BusCall.Cursor("unseen", 0)));
    }

    @Test
    void aNameThatIsRetiredAndRegisteredBetweenTwoLooksIsCopiedAgain() throws IOException {
        List.of("risk", "gone", "stays").forEach(name -> bus.call(new BusCall.Register(STREAM, name), TIMEOUT));
        Leader first = leader(1);
        await(() -> !first.consumers().isEmpty(), () -> "its first look");
        first.close();
        bus.call(new BusCall.Retire(STREAM, "risk"), TIMEOUT);
        copy(settings.names().toString());
        bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        bus.call(new BusCall.Retire(STREAM, "gone"), TIMEOUT);
        Leader second = successorOf(first, 2);
        second.close();

        restartWithCopiesOf(settings.names().toString());

        List<BusCall.Cursor> held = successorOf(second, 3).consumers();
        assertThat(held).contains(new BusCall.Cursor("risk", 0));
        expectFailure("K20", () -> assertThat(held).doesNotContain(new BusCall.Cursor("gone", 0)));
    }

    @Test
    void aTableThatHasLostItsTailAndGrownBackIsReadAfresh() throws IOException {
        copy(settings.names().toString());
        bus.call(new BusCall.Register(STREAM, "lost"), TIMEOUT);

        restartWithCopiesOf(settings.names().toString());
        try (var other = new KafkaBus(settings, List.of(STREAM))) {
            other.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        }

        assertThat(bus.call(new BusCall.Describe(STREAM), TIMEOUT).consumers())
                .containsExactly(new BusCall.Cursor("risk", 0));
    }

    @Test
    void groupOffsetsThatAreOlderThanTheTopicCostAStockConsumerRepeatsAndOursNothing() throws IOException {
        String offsets = "__consumer_offsets-0";
        publishAndStop(1, 100);
        List.of("own", "stock").forEach(name -> bus.call(new BusCall.Register(STREAM, name), TIMEOUT));
        long offsetOfId0 = StockConsumer.lastOffset(kafka.bootstrap(), settings.partition(STREAM)) - 100;
        bus.call(new BusCall.Commit(STREAM, "own", 20), TIMEOUT);
        commitOffset("stock", offsetOfId0 + 21);
        copy(offsets);
        bus.call(new BusCall.Commit(STREAM, "own", 80), TIMEOUT);
        commitOffset("stock", offsetOfId0 + 81);
        try (Leader leader = leader(2)) {
            await(() -> leader.consumers().contains(new BusCall.Cursor("stock", 80)), leader.consumers()::toString);
        }

        restartWithCopiesOf(offsets);

        assertThat(cursorOf("own")).isEqualTo(80);
        assertThat(cursorOf("stock")).isEqualTo(20);
        assertThat(idBeforeFirstRecordOf("stock")).isEqualTo(20);
    }

    @Test
    void aLateDeletionTakesMessagesFromANewTopicButTheirConsumerIsToldAndTheSenderKeepsThem() {
        Relay.Trap deletion = NETWORK.holdNext(ApiKeys.DELETE_RECORDS);
        try (Leader old = leader(1)) {
            publish(old, 1_000);
            bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
            bus.call(new BusCall.Commit(STREAM, "risk", 900), TIMEOUT);
            deletion.awaitRequest();
        }
        recreateTopic();
        bus.resumeAt(STREAM, HISTORY.block(900, 901), TIMEOUT);
        Leader next = leader(2);
        publish(next, 3_000);

        assertThat(deletion.deliver()).isTrue();

        await(() -> next.askConsumedId() == 900, () -> "the sender to keep what follows ID 900");
        try (var risk = StreamConsumer.open(bus, STREAM, "risk")) {
            Throwable told = catchThrowable(() -> risk.poll(TIMEOUT));
            expectFailure("K15", () -> assertThat(told).isNull());
            assertThat(told).isInstanceOf(RangeUnavailableException.class);
        }
    }

    @Test
    void aCoordinatorThatIsBehindThePartitionCatchesUp() throws IOException {
        publishAndStop(1, 100);
        copy(TRANSACTION_LOG);
        for (int term = 2; term <= 5; term++) {
            publishAndStop(term, 100L * term);
        }
        ProducerState before = producers().get(0);

        restartWithCopiesOf(TRANSACTION_LOG);

        publish(leader(6), 600);
        assertThat(producers()).singleElement().satisfies(after -> {
            assertThat(after.producerId()).isEqualTo(before.producerId());
            assertThat(after.producerEpoch()).isGreaterThan(before.producerEpoch());
        });
        assertTopicIsHistoryThrough(600);
    }

    @Test
    void aCoordinatorThatIsStuckOnARefusedMarkerIsPassedOver() throws IOException {
        Relay.Trap marker = NETWORK.holdNext(ApiKeys.WRITE_TXN_MARKERS);
        Leader first = leader(1);
        marker.awaitRequest();
        copy(TRANSACTION_LOG);
        marker.deliver();
        publish(first, 100);
        first.close();
        publishAndStop(2, 200);

        // A broker that starts on stale metadata may drop the marker as one for a deleted topic, and so not be stuck.
        // That shows only once a leader has fenced.
        int term = 2;
        do {
            restartWithCopiesOf(TRANSACTION_LOG);
            term++;
            publishAndStop(term, 100L * term);
        } while (term < 8 && describe(topic).state() != TransactionState.PREPARE_ABORT);

        term++;
        publishAndStop(term, 100L * term);
        assertThat(describe(topic).state()).isEqualTo(TransactionState.PREPARE_ABORT);
        assertTopicIsHistoryThrough(100L * term);

        // A new topic knows neither producer.
        recreateTopic();
        publishAndStop(term + 1, 100);
        assertTopicIsHistoryThrough(100);
    }

    @Test
    void aTopicOfTheFirstReleaseOpensWholeAlthoughAPowerCutLeftATransactionHanging() throws IOException {
        copy(TRANSACTION_LOG);
        try (var release = new FirstRelease(settings, STREAM)) {
            for (long id = 0; id < 1_000; id += 100) {
                release.send(HISTORY.block(id, id + 150)).abortTransaction();
                release.send(HISTORY.block(id, id + 100)).commitTransaction();
            }
            release.send(HISTORY.block(1_000, 1_500));
        }

        restartWithCopiesOf(TRANSACTION_LOG);

        Leader leader = leader(1);
        publish(leader, 2_000);
        assertThat(leader.fencedAt.get(0)).isEqualTo(1_000);
        assertTopicIsHistoryThrough(2_000);
        for (long afterId : new long[] {0, 99, 100, 777, 1_000, 1_999}) {
            readThrough(bus.read(STREAM, Chain.after(HISTORY.at(afterId))), afterId, 2_000);
        }
    }

    @Test
    void aProducerIdIsRetiredBeforeItsEpochsRunOut() {
        Relay.Trap batch = freezeWithABatchOnItsWay(100, 200);
        long usedUp = producers().get(0).producerId();
        initProducerUntil(issued -> issued.producerEpoch() >= Fence.RETIRED_EPOCH);
        Leader next = leader(2);
        await(() -> !next.fencedAt.isEmpty(), next.failures::toString);

        assertThat(batch.deliver()).isTrue();

        assertThat(describe(topic).producerId()).isNotEqualTo(usedUp);
        assertThat(producers())
                .filteredOn(state -> state.producerId() == usedUp)
                .singleElement()
                .satisfies(state -> assertThat(state.producerEpoch()).isBetween(32_700, 32_766));
        assertTopicIsHistoryThrough(100);
        publish(next, 300);
        assertTopicIsHistoryThrough(300);
    }

    /** From here on the tests change the broker for good. */
    @Test
    @Order(Integer.MAX_VALUE - 2)
    void withoutTheRightToAlterTheClusterALostProducersBatchesAreLeftToExpire() throws IOException {
        restoreExpiry();
        copy(TRANSACTION_LOG);
        publishAndStop(1, 100);
        restartWithoutTheRightToAlter("", TRANSACTION_LOG);
        await(() -> catchThrowable(() -> bus.prepare(TIMEOUT)) == null, () -> "the setup to pass");

        Leader next = leader(2);
        publish(next, 200);

        assertThat(producers()).hasSize(2);
        await(() -> next.notes().toString().contains("lacks the right to Alter"), next.notes()::toString);
        next.close();

        // The next leader does not wait again.
        Leader third = leader(3);
        publish(third, 300);
        assertThat(third.failures).noneMatch(cause -> cause.contains("has lost producer"));

        // Here the coordinator is passed over while the old producer keeps its connection and has a batch on its way.
        Relay.Trap batch = NETWORK.holdNextBatch();
        third.produceThrough(400);
        batch.awaitRequest();
        third.close();
        useUpEpochsWithoutAMarker();
        Leader fourth = leader(4);
        await(() -> !fourth.fencedAt.isEmpty(), fourth.failures::toString);
        assertThat(batch.deliver()).isTrue();

        assertThat(producers()).hasSize(3).allMatch(state -> state.producerEpoch() < Fence.RETIRED_EPOCH);
        assertTopicIsHistoryThrough(300);
        publish(fourth, 500);
        assertTopicIsHistoryThrough(500);
    }

    @Test
    @Order(Integer.MAX_VALUE - 2)
    void aTransactionThatHangsUnderALostIdStopsOutputUntilTheRightToAlterIsGranted() throws IOException {
        copy(TRANSACTION_LOG);
        try (var release = new FirstRelease(settings, STREAM)) {
            release.send(HISTORY.block(0, 10));
        }
        restoreExpiry();
        restartWithoutTheRightToAlter("", TRANSACTION_LOG);
        Leader leader = leader(1);
        await(
                () -> !leader.fencedAt.isEmpty() || leader.failures.toString().contains("left a transaction open"),
                leader.failures::toString);
        expectFailure("K10", () -> assertThat(leader.fencedAt).isNotEmpty());

        AclBinding alter = allow(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL);
        Brokers.await(admin.createAcls(List.of(alter)).all());
        publish(leader, 100);

        Brokers.await(admin.deleteAcls(List.of(alter.toFilter())).all());
        assertTopicIsHistoryThrough(100);
    }

    /** This one leaves no other test its topics. */
    @Test
    @Order(Integer.MAX_VALUE)
    void withoutTheRightToAlterTheClusterALostProducerIsWaitedOut() throws IOException {
        copy(TRANSACTION_LOG);
        publishAndStop(1, 100);
        restartWithoutTheRightToAlter("connections.max.idle.ms=1500\n", TRANSACTION_LOG);

        publish(leader(2), 200);

        assertThat(producers()).hasSize(2).allMatch(state -> state.producerEpoch() < Fence.RETIRED_EPOCH);
        assertTopicIsHistoryThrough(200);

        // A consumer needs no right to change the names.
        bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        Brokers.await(admin.createAcls(List.of(new AclBinding(
                        new ResourcePattern(ResourceType.TOPIC, settings.names().topic(), PatternType.LITERAL),
                        new AccessControlEntry("User:CLIENTS", "*", AclOperation.WRITE, AclPermissionType.DENY))))
                .all());
        await(
                () -> catchThrowable(() -> bus.call(new BusCall.Retire(STREAM, "nobody"), TIMEOUT)) != null,
                () -> "the right to go");
        assertThat(bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT).consumers())
                .containsExactly(new BusCall.Cursor("risk", 0));
        assertThatThrownBy(() -> bus.call(new BusCall.Register(STREAM, "other"), TIMEOUT))
                .hasMessageContaining("TopicAuthorizationException");
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void aBrokerClosesADeposedLeadersConnectionBeforeItForgetsTheFence() throws IOException {
        broker.configure(true, SETTINGS + """
                connections.max.idle.ms=1500
                producer.id.expiration.ms=3000
                producer.id.expiration.check.interval.ms=100
                """);
        restartWithCopiesOf();
        Relay.Trap batch = freezeWithABatchOnItsWay(100, 200);
        publishAndStop(2, 300);
        await(() -> producers().isEmpty(), () -> "the broker to forget");

        assertThat(batch.deliver()).isFalse();
        assertTopicIsHistoryThrough(300);

        // Nothing but the closed connection kept it out.
        Relay.sendOnNewConnection(broker.port(1), batch.awaitRequest());
        assertThatThrownBy(() -> assertTopicIsHistoryThrough(300)).hasMessageContaining("previous ID");
    }

    private void restoreExpiry() {
        String shipped = Long.toString(Appender.LIFETIME_MS);
        set(topic, LIFETIME, shipped);
        await(() -> settingOf(topic, LIFETIME).equals(shipped), () -> "the setting");
    }

    /** Clients then have the rights that release 0.3.0 asked for. */
    private void restartWithoutTheRightToAlter(String more, String partition) throws IOException {
        broker.configure(true, """
                authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
                principal.builder.class=io.kestrel.kafka.ListenerPrincipal
                super.users=User:PEERS;User:CONTROLLER
                """ + more);
        restartWithCopiesOf(partition);
        Brokers.await(admin.createAcls(List.of(
                        allow(AclOperation.ALL, ResourceType.TOPIC, "kestrel.", PatternType.PREFIXED),
                        allow(AclOperation.ALL, ResourceType.GROUP, "kestrel.", PatternType.PREFIXED),
                        allow(AclOperation.ALL, ResourceType.TRANSACTIONAL_ID, "kestrel.", PatternType.PREFIXED),
                        allow(
                                AclOperation.DESCRIBE_CONFIGS,
                                ResourceType.CLUSTER,
                                Resource.CLUSTER_NAME,
                                PatternType.LITERAL)))
                .all());
    }

    /** Gives the transactional ID another producer ID, of which the partition is told nothing. */
    private void useUpEpochsWithoutAMarker() {
        long usedUp = describe(topic).producerId();
        initProducerUntil(issued -> issued.producerId() != usedUp);
    }

    private void initProducerUntil(Predicate<InitProducerIdResponseData> enough) {
        var init = new InitProducerIdRequest.Builder(
                new InitProducerIdRequestData().setTransactionalId(topic).setTransactionTimeoutMs(1_000));
        try (var brokers = new Brokers(settings);
                var link = new BrokerLink(brokers, new Node(1, "127.0.0.1", broker.port(1)))) {
            InitProducerIdResponseData issued;
            do {
                issued = link.call(init, InitProducerIdResponse.class).data();
            } while (issued.errorCode() != 0 || !enough.test(issued));
        }
    }

    private Relay.Trap freezeWithABatchOnItsWay(long publishedId, long sentId) {
        Leader old = leader(1);
        publish(old, publishedId);
        Relay.Trap batch = NETWORK.holdNextBatch();
        old.produceThrough(sentId);
        batch.awaitRequest();
        old.close();
        return batch;
    }

    /** The lost tail has six fences and IDs through 200, and neither they nor their transactions leave a trace. Returns where it ended. */
    private long loseAllAfterId100(Bookmarks log) throws IOException {
        bus.call(new BusCall.Register(STREAM, "risk"), TIMEOUT);
        for (int term = 1; term <= 7; term++) {
            try (Leader leader = leader(term, log)) {
                publish(leader, term == 7 ? 200 : 90 + 10 * term);
            }
            if (term == 1) {
                copy(topic + "-0");
                copy(TRANSACTION_LOG);
            }
        }
        long endOffset = StockConsumer.lastOffset(kafka.bootstrap(), settings.partition(STREAM)) + 1;
        restartWithCopiesOf(topic + "-0", TRANSACTION_LOG);
        return endOffset;
    }

    /** Returns after its first look at the names. */
    private Leader successorOf(Leader last, long term) {
        Leader next = node(1, term);
        next.registry.set(last.registry.get());
        next.fence();
        await(() -> !next.consumers().isEmpty(), () -> "its first look");
        return next;
    }

    private Leader leader(long term, Bookmarks log) {
        Leader leader = node(1, term);
        leader.bookmarks = log;
        return leader.fence();
    }

    private static AclBinding allow(AclOperation operation, ResourceType type, String name, PatternType pattern) {
        return new AclBinding(
                new ResourcePattern(type, name, pattern),
                new AccessControlEntry("User:CLIENTS", "*", operation, AclPermissionType.ALLOW));
    }

    private List<ProducerState> producers() {
        return Brokers.await(admin.describeProducers(List.of(settings.partition(STREAM)))
                        .partitionResult(settings.partition(STREAM)))
                .activeProducers();
    }

    private TransactionDescription describe(String transactionalId) {
        var patiently = new DescribeTransactionsOptions().timeoutMs((int) TIMEOUT.toMillis());
        return Brokers.await(
                admin.describeTransactions(List.of(transactionalId), patiently).description(transactionalId));
    }
}
