package io.kestrel.kafka;

import static io.kestrel.testkit.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.client.Chain;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.publish.Fence;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What works without the right to alter Kafka's cluster. */
class KafkaRightsTest extends LoneBrokerScenario {
    KafkaRightsTest(@TempDir Path folder) throws IOException {
        super(folder);
    }

    @Test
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
        Relay.Trap batch = network.holdNextBatch();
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
    void aStreamLeavesATopicInWhichATransactionHangsUnderALostId() throws IOException {
        copy(TRANSACTION_LOG);
        publishAndStop(1, 100);
        register("risk");
        try (var release = new FirstRelease(settings, STREAM)) {
            release.send(HISTORY.block(100, 110));
        }
        restoreExpiry();
        restartWithoutTheRightToAlter("", TRANSACTION_LOG);

        publishAndStop(2, 200);
        Leader leader = leader(3);
        publish(leader, 300);
        readThrough(bus.read(STREAM, Chain.after(0)), 0, 300);
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).isEmpty();
        assertThat(cursorOf("risk")).isZero();
        await(() -> leader.alarms().toString().contains(topic + ".from-101.life-1-0"), leader.alarms()::toString);
        expectFailure("K10", "id=100", () -> assertTopicIsHistoryThrough(300));

        grantTheRightToAlter();
        await(() -> leader.alarms().isEmpty(), () -> "the alarm to end");
        assertTopicIsHistoryThrough(300);
    }

    @Test
    void itLeavesOneThatHasNoMessageYetToo() throws IOException {
        copy(TRANSACTION_LOG);
        try (var release = new FirstRelease(settings, STREAM)) {
            release.send(HISTORY.block(0, 10));
        }
        String sequel = STREAM + ".from-1.life-1-0";
        try (var brokers = new Brokers(settings)) {
            await(
                    () -> !new Topics(brokers)
                            .move(TopicName.of(settings.name(sequel)))
                            .isEmpty(),
                    () -> sequel);
        }
        letBatchesLastForEver(settings.name(sequel));
        try (var release = new FirstRelease(settings, sequel)) {
            release.send(HISTORY.block(0, 10));
        }
        restartWithoutTheRightToAlter("", TRANSACTION_LOG);

        publish(leader(1), 100);
        readThrough(bus.read(STREAM, Chain.after(0)), 0, 100);
        assertThat(register("risk").consumers()).containsExactly(new BusCall.Cursor("risk", 0));
        assertThat(bus.audit(STREAM, TIMEOUT).fault()).isEmpty();

        grantTheRightToAlter();
        await(
                () -> StockConsumer.readAll(kafka.bootstrap(), topic).id() == 100,
                () -> "a stock consumer to be sent on");
        assertTopicIsHistoryThrough(100);
    }

    private void grantTheRightToAlter() {
        AclBinding alter = allow(AclOperation.ALTER, ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL);
        Brokers.await(admin.createAcls(List.of(alter)).all());
    }

    @Test
    void withoutTheRightToAlterTheClusterALostProducerIsWaitedOut() throws IOException {
        copy(TRANSACTION_LOG);
        publishAndStop(1, 100);
        restartWithoutTheRightToAlter("connections.max.idle.ms=1500\n", TRANSACTION_LOG);

        publish(leader(2), 200);

        assertThat(producers()).hasSize(2).allMatch(state -> state.producerEpoch() < Fence.RETIRED_EPOCH);
        assertTopicIsHistoryThrough(200);
    }

    @Test
    void withoutRightsToTheTopicOfOffsetsTheCommandThatSyncsItIsNamed() throws IOException {
        copy(TRANSACTION_LOG);
        restartWithoutTheRightToAlter("", TRANSACTION_LOG);
        await(() -> catchThrowable(() -> register("own")) == null, () -> "the rights");

        assertThatThrownBy(() -> bus.syncOffsets(TIMEOUT))
                .hasMessageContainingAll("--add-config flush.messages=1", "--java-client");
    }

    /** Clients then have the rights that release 0.3.0 asked for. */
    private void restartWithoutTheRightToAlter(String more, String partition) throws IOException {
        kafka.configure(true, """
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

    private static AclBinding allow(AclOperation operation, ResourceType type, String name, PatternType pattern) {
        return new AclBinding(
                new ResourcePattern(type, name, pattern),
                new AccessControlEntry("User:CLIENTS", "*", operation, AclPermissionType.ALLOW));
    }
}
