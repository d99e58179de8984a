package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Message;
import io.kestrel.client.StreamConsumer;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.protocol.BusCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The consumers of a publish key's stream, whose lost IDs go to new messages. */
class GuestConsumerTest {
    private static final String PRICES = "prices";
    private static final String BUS = "bus-1-a";

    @Test
    void aLateCommitOfAGuestsLostMessagesDoesNotCoverTheNewOnes(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Layout layout = new Layout().port(local.port()).replicas(1).gateways(1);
            Cluster.create(local.dir(), layout.instruments(1).accounts(2)).close();
            local.ok("up");
            Disks disks = new Disks(local, dir);
            try (Cluster cluster = local.open()) {
                GuestPublisher.publish(cluster, PRICES, 4, 1);
                try (var risk = StreamConsumer.open(cluster.bus(), PRICES, "risk")) {
                    StreamConsumer.open(cluster.bus(), PRICES, "keeps-all").close();
                    readThrough(risk, 4);
                    risk.commit(2);
                    Path older = disks.copyOf(BUS);
                    GuestPublisher.publish(cluster, PRICES, 10, 1);
                    readThrough(risk, 10);
                    risk.commit(8);
                    try (var idle = openAtTheTail(cluster)) {
                        disks.goBackUnnoticed(BUS, older);
                        GuestPublisher.publish(cluster, PRICES, 15, 2);

                        var softly = new SoftAssertions();
                        softly.assertThatThrownBy(() -> risk.commit(10))
                                .hasMessageContaining("does not hold the messages that risk has read through ID 10");
                        softly.assertThatThrownBy(() -> idle.poll(TestCluster.PATIENCE));
                        softly.assertThatThrownBy(() -> idle.commit(10)).hasMessageContaining("the bus has lost them");
                        softly.assertAll();
                    }
                }
                long registration = describe(cluster).registrationOf("risk");
                var unproved = new BusCall.Commit(PRICES, "risk", 10, registration);
                assertThatThrownBy(() -> cluster.bus().call(unproved, TestCluster.PATIENCE))
                        .hasMessageContaining("must be upgraded");

                try (var again = StreamConsumer.open(cluster.bus(), PRICES, "risk")) {
                    again.commit(2);
                    assertThat(readThrough(again, 15)).hasSize(13).startsWith(3L);
                    again.commit(12);
                }
                assertThat(describe(cluster).consumers()).contains(new BusCall.Cursor("risk", 12));
            }
        }
    }

    /** It has been given no message, so only the bus can have told it a checksum. */
    private static StreamConsumer openAtTheTail(Cluster cluster) {
        try (var first = StreamConsumer.open(cluster.bus(), PRICES, "idle")) {
            readThrough(first, 10);
            first.commit(10);
        }
        return StreamConsumer.open(cluster.bus(), PRICES, "idle");
    }

    private static List<Long> readThrough(StreamConsumer consumer, long id) {
        List<Long> ids = new ArrayList<>();
        while (!ids.contains(id)) {
            List<Message> messages = consumer.poll(TestCluster.PATIENCE);
            assertThat(messages).isNotEmpty();
            messages.forEach(message -> ids.add(message.id()));
        }
        return ids;
    }

    private static BusCall.Cursors describe(Cluster cluster) {
        return cluster.bus().call(new BusCall.Describe(PRICES), TestCluster.PATIENCE);
    }
}
