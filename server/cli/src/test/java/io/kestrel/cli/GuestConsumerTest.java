package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Message;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.client.StreamConsumer;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.operations.recovery.BusRepair;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A publish key's stream and its consumers, when the bus loses messages that no sender refills. */
class GuestConsumerTest {
    private static final String PRICES = "prices";
    private static final String BUS = "bus-1-a";
    private static final String OMS = "oms-1-a";

    @Test
    void noIdOfALostTailOrALostBusGoesToANewMessage(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = start(local)) {
            Disks disks = new Disks(local, dir);
            GuestPublisher.publish(cluster, PRICES, 4, 1);
            local.ok("register-consumer --stream prices risk");
            Path older = disks.copyOf(BUS);
            GuestPublisher.publish(cluster, PRICES, 10, 1);

            disks.goBackUnnoticed(BUS, older);

            assertThatThrownBy(() -> GuestPublisher.publish(cluster, PRICES, 15, 2))
                    .hasMessageContaining("not_wanted");
            assertThatThrownBy(() -> new BusRepair(cluster, line -> {}).run())
                    .hasMessageContaining("risk has yet to commit");
            try (var risk = StreamConsumer.open(cluster.bus(), PRICES, "risk")) {
                assertThat(readThrough(risk, 4)).containsExactly(1L, 2L, 3L, 4L);
                risk.commit(4);
            }
            assertThat(local.ok("repair-bus")).contains("prices: the bus has skipped IDs 5 to 10");
            GuestPublisher.publish(cluster, PRICES, 12, 2);
            assertThat(readAfterTheGap(local, cluster, 12)).containsExactly(11L, 12L);

            disks.rebuild(BUS);
            local.ok("repair-bus");
            GuestPublisher.publish(cluster, PRICES, 13, 3);
            assertThat(readAfterTheGap(local, cluster, 13)).containsExactly(13L);
        }
    }

    @Test
    void noIdIsUsedAgainWhenARestorePredatesTheStreamAndTheBusIsLost(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Path backup = dir.resolve("backup");
            try (Cluster cluster = start(local)) {
                local.ok("backup --to " + backup);
                GuestPublisher.publish(cluster, PRICES, 10, 1);
            }
            local.ok("down");
            local.ok("restore --bus-lost --accept-data-loss --from " + backup);
            local.ok("up");
            local.ok("repair-bus");

            try (Cluster cluster = local.open()) {
                long firstId = Generations.start(2) + 1;
                assertThat(GuestPublisher.publishOne(cluster, PRICES)).isEqualTo(firstId);
                try (var early = StreamConsumer.open(cluster.bus(), "rates", "risk")) {
                    assertThat(GuestPublisher.publishOne(cluster, "rates")).isEqualTo(firstId);
                    assertThat(readThrough(early, firstId)).containsExactly(firstId);
                    early.commit(firstId);
                }
                local.ok("stop " + BUS);
                local.ok("start " + BUS);
                assertThat(GuestPublisher.publishOne(cluster, PRICES)).isEqualTo(firstId + 1);
                local.ok("verify");
            }
        }
    }

    @Test
    void norWhenTheBackupIsThePreviousReleasesAndNamesAConsumer(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Path backup = dir.resolve("backup");
            Files.createDirectory(local.dir());
            Upgrades.create(old, local, " --replicas 1");
            Path program = Files.writeString(dir.resolve("Register.java"), """
                    public class Register {
                        public static void main(String[] args) throws Exception {
                            try (var cluster = io.kestrel.operations.Cluster.open(java.nio.file.Path.of(args[0]))) {
                                io.kestrel.client.StreamConsumer.open(cluster.bus(), "prices", "risk").close();
                            }
                        }
                    }
                    """);
            old.runProgram(program, Cluster.fileIn(local.dir()).toString()).lines();
            old.ok(local, "backup --to " + backup);
            old.ok(local, "down");
            assertThat(startAndPublish(local)).isEqualTo(1);
            local.ok("down");

            local.ok("restore --bus-lost --accept-data-loss --from " + backup);

            assertThat(startAndPublish(local)).isGreaterThan(1);
        }
    }

    private static long startAndPublish(TestCluster local) throws IOException {
        local.ok("up");
        Upgrades.awaitNewestRules(local, "oms-1");
        local.ok("repair-bus");
        try (Cluster cluster = local.open()) {
            return GuestPublisher.publishOne(cluster, PRICES);
        }
    }

    @Test
    void aStreamGoesOnWhileOneSideRemembersItsEndAndLeapsWhenNeitherDoes(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = start(local)) {
            Disks disks = new Disks(local, dir);
            GuestPublisher.publish(cluster, PRICES, 2, 1);
            Path oldest = disks.copyOf(OMS);
            GuestPublisher.publish(cluster, PRICES, 3, 1);
            disks.force(OMS, oldest);
            assertThat(GuestPublisher.publishOne(cluster, PRICES)).isEqualTo(4);

            Path olderOms = disks.copyOf(OMS);
            Path older = disks.copyOf(BUS);
            GuestPublisher.publish(cluster, PRICES, 10, 1);
            local.ok("stop " + OMS);
            disks.goBackUnnoticed(BUS, older);
            disks.force(OMS, olderOms);

            assertThatThrownBy(() -> GuestPublisher.publishOne(cluster, PRICES)).hasMessageContaining("not_wanted");
            local.ok("repair-bus");
            assertThat(GuestPublisher.publishOne(cluster, PRICES)).isGreaterThan(10);
        }
    }

    @Test
    void nobodyLearnsOfAnIdThatOnlyTheBusKnows(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = start(local)) {
            GuestPublisher.publish(cluster, PRICES, 4, 1);
            try (var risk = StreamConsumer.open(cluster.bus(), PRICES, "risk")) {
                readThrough(risk, 4);
                local.ok("stop " + OMS);

                var confirmed = CompletableFuture.runAsync(() -> GuestPublisher.publish(cluster, PRICES, 6, 1));
                assertThat(Await.until(
                                TestCluster.PATIENCE,
                                () -> describe(cluster).tail().id() == 6))
                        .isTrue();
                assertThat(risk.poll(Duration.ofSeconds(1))).isEmpty();
                assertThat(confirmed).isNotDone();

                local.ok("start " + OMS);
                assertThat(readThrough(risk, 6)).containsExactly(5L, 6L);
                assertThat(confirmed).succeedsWithin(TestCluster.PATIENCE);
            }
        }
    }

    /** Order management goes back too, so nothing knows of the lost IDs. */
    @Test
    void aLateCommitOfAGuestsLostMessagesDoesNotCoverTheNewOnes(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Disks disks = new Disks(local, dir);
            try (Cluster cluster = start(local)) {
                GuestPublisher.publish(cluster, PRICES, 4, 1);
                try (var risk = StreamConsumer.open(cluster.bus(), PRICES, "risk")) {
                    StreamConsumer.open(cluster.bus(), PRICES, "keeps-all").close();
                    readThrough(risk, 4);
                    risk.commit(2);
                    Path olderOms = disks.copyOf(OMS);
                    Path older = disks.copyOf(BUS);
                    GuestPublisher.publish(cluster, PRICES, 10, 1);
                    readThrough(risk, 10);
                    risk.commit(8);
                    try (var idle = openAtTheTail(cluster)) {
                        local.ok("stop " + OMS);
                        disks.goBackUnnoticed(BUS, older);
                        disks.goBackUnnoticed(OMS, olderOms);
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

    private static Cluster start(TestCluster local) throws IOException {
        Layout layout = new Layout().port(local.port()).replicas(1).gateways(1);
        Cluster.create(local.dir(), layout.instruments(1).accounts(2)).close();
        local.ok("up");
        return local.open();
    }

    private static List<Long> readAfterTheGap(TestCluster local, Cluster cluster, long id) {
        try (var behind = StreamConsumer.open(cluster.bus(), PRICES, "risk")) {
            assertThatThrownBy(() -> behind.poll(TestCluster.PATIENCE)).isInstanceOf(RangeUnavailableException.class);
        }
        local.ok("skip-consumer --stream prices risk");
        try (var skipped = StreamConsumer.open(cluster.bus(), PRICES, "risk")) {
            return readThrough(skipped, id);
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
