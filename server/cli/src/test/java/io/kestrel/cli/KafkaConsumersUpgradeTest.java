package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.kafka.KafkaBus;
import io.kestrel.kafka.LocalKafka;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.BusCall;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The consumers that an earlier release has registered on Kafka. */
class KafkaConsumersUpgradeTest {
    private static final String RESULTS = "results-1";
    private static final String REGISTER = "register-consumer --stream " + RESULTS + " ";

    /** A program for the old release's library. */
    private static final String COMMITS_THE_FIRST = """
            class Risk {
                public static void main(String[] args) throws Exception {
                    try (var cluster = io.kestrel.operations.Cluster.open(java.nio.file.Path.of(args[0]));
                            var risk = io.kestrel.client.StreamConsumer.open(cluster.bus(), "results-1", "risk")) {
                        risk.commit(risk.poll(java.time.Duration.ofMinutes(1)).get(0).id());
                    }
                }
            }
            """;

    @Test
    void aNameKeepsItsGroupAndPositionAndTheOldCommandsThenFail(@TempDir Path dir) throws IOException {
        var old = new PreviousRelease("0.4.0");
        try (var kafka = LocalKafka.on(Files.createDirectories(dir.resolve("kafka")), 1);
                var test = new TestCluster(dir.resolve("cluster"))) {
            startWithRisk(old, test, kafka);
            old.ok(test, Tapes.load(dir, 200, 1));
            Path consumer = Files.writeString(dir.resolve("Risk.java"), COMMITS_THE_FIRST);
            old.runProgram(consumer, Cluster.fileIn(test.dir()).toString()).lines();
            try (Cluster cluster = test.open();
                    var keyless = new KafkaBus(cluster.kafka(), List.of(RESULTS))) {
                KnownBug.expectFailure(
                        "K22",
                        "until its group is upgraded",
                        () -> assertThatCode(() -> keyless.register(RESULTS, "risk", Duration.ofSeconds(5)))
                                .doesNotThrowAnyException());
                assertThat(catchThrowable(() -> cluster.bus().register(RESULTS, "new", Duration.ofSeconds(10))))
                        .hasMessageContaining("matching-1-a has yet to be upgraded");

                old.ok(test, "down");
                test.ok("up");
                Upgrades.awaitNewestRules(test, "matching-1");
                test.ok(REGISTER + "new");

                assertThat(old.run(test, "retire-consumer --stream " + RESULTS + " risk")
                                .err())
                        .contains("RecordTooLarge");
                assertThat(old.run(test, REGISTER + "other").err()).contains("RecordTooLarge");
                BusCall.Cursors held = keyless.register(RESULTS, "risk", TestCluster.PATIENCE);
                assertThat(held.consumers()).contains(new BusCall.Cursor("risk", 1), new BusCall.Cursor("new", 0));
                assertThat(held.holders()).isEmpty();
                test.awaitStatus("the hold", RestoreOnNewKafkaTest::waitsForConfirmation);
            }
        }
    }

    @Test
    void aBackupFromBeforeRules4GivesThemToANewKafka(@TempDir Path dir) throws IOException {
        var old = new PreviousRelease("0.3.0");
        try (var kafka = LocalKafka.on(Files.createDirectories(dir.resolve("kafka")), 1);
                var test = new TestCluster(dir.resolve("cluster"))) {
            startWithRisk(old, test, kafka);
            old.ok(test, "backup --hold-ms 1000 --to " + dir.resolve("backup"));
            old.ok(test, "down");
            test.deleteTopics();
            var disks = new Disks(test, dir);
            disks.erase("oms-1-a");
            disks.erase("matching-1-a");

            test.ok("restore --bus-lost --accept-data-loss --generation 2 --from " + dir.resolve("backup"));
            test.ok("up");

            try (Cluster cluster = test.open()) {
                assertThat(cluster.bus()
                                .call(new BusCall.Describe(RESULTS), TestCluster.PATIENCE)
                                .consumers())
                        .contains(new BusCall.Cursor("risk", 0));
            }
        }
    }

    private static void startWithRisk(PreviousRelease old, TestCluster test, LocalKafka kafka) throws IOException {
        kafka.startAll(false, "auto.create.topics.enable=false\n");
        old.ok(
                test,
                "create --hosts 127.0.0.1 --instruments 4 --accounts 20 --gateways 1 --replicas 1 --port " + test.port()
                        + " --kafka " + kafka.bootstrap());
        old.ok(test, "format");
        old.ok(test, "up");
        old.ok(test, REGISTER + "risk");
    }
}
