package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Chain;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka does not sync its transactions, so a power cut takes their coordinator back. */
class KafkaCoordinatorTest extends LoneBrokerScenario {
    KafkaCoordinatorTest(@TempDir Path folder) throws IOException {
        super(folder);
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
        Relay.Trap marker = network.holdNext(ApiKeys.WRITE_TXN_MARKERS);
        Leader first = leader(1);
        marker.awaitRequest();
        copy(TRANSACTION_LOG);
        marker.deliver();
        publish(first, 100);
        first.close();
        publishAndStop(2, 200);

        // A broker that starts on stale metadata may drop the marker as one for a deleted topic, and so not be stuck.
        // That may show only once both leaders have fenced.
        int term = 2;
        do {
            restartWithCopiesOf(TRANSACTION_LOG);
            for (int leaders = 0; leaders < 2; leaders++) {
                term++;
                publishAndStop(term, 100L * term);
            }
        } while (term < 14 && describe(topic).state() != TransactionState.PREPARE_ABORT);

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
}
