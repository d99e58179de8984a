package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Message;
import io.kestrel.client.StreamConsumer;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.kafka.LocalKafka;
import io.kestrel.kafka.StockConsumer;
import io.kestrel.kafka.publish.Stranger;
import io.kestrel.lab.bench.ScratchCluster;
import io.kestrel.lab.bench.Trial;
import io.kestrel.lab.bench.TrialScene;
import io.kestrel.lab.tape.Generator;
import io.kestrel.lab.tape.Workload;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Layout;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Outcome;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole clusters on three real brokers. */
@SuppressWarnings("NullAway.Init")
class KafkaClusterTest {
    private static final String RESULTS = "results-1";

    private LocalKafka kafka;

    @BeforeEach
    void startBrokers(@TempDir Path folder) throws IOException {
        kafka = LocalKafka.on(folder, 3);
        kafka.startAll(false, "");
    }

    @AfterEach
    void stopBrokers() {
        kafka.close();
    }

    @Test
    void theCommandsWorkWithNoBusNodesAndTrimmingFollowsTheConsumers(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            Cluster.create(test.dir(), layout(test.port()).replicas(1)).close();
            Path file = Cluster.fileIn(test.dir());
            assertThat(file).content().contains("trim_margin_ms = 120000").doesNotContain("bus-1");
            Files.writeString(file, Files.readString(file).replace("trim_margin_ms = 120000", "trim_margin_ms = 100"));
            Path properties = Files.writeString(file.resolveSibling("secrets/kafka.properties"), "client.rack=a\n");
            Files.setPosixFilePermissions(properties, PosixFilePermissions.fromString("rw-r--r--"));
            test.run("up").failedWith(2, "kafka.properties is open to other users");
            Files.setPosixFilePermissions(properties, PosixFilePermissions.fromString("rw-------"));
            test.ok("up --kafka " + kafka.bootstrap());
            Path tape = folder.resolve("tape.csv");
            Run.kestrel(List.of(
                            "tape", "--rate=500", "--seconds=2", "--instruments=4", "--accounts=20", "--out=" + tape))
                    .lines();

            try (Cluster cluster = test.open();
                    var audit = StreamConsumer.open(cluster.bus(), RESULTS, "audit")) {
                test.ok("load --tape " + tape + " --quote 1000000000000 --base 1000000000");
                test.ok("verify");
                test.awaitStatus("the trades' trim", status -> isTrimmed(status, "trades-1"));
                ClusterStatus.StreamState held =
                        cluster.status().stream(RESULTS).orElseThrow();
                assertThat(held.trimmedId()).isZero();
                assertThat(test.run("status").out()).contains("audit");
                assertThat(StockConsumer.readAll(
                                        kafka.bootstrap(),
                                        "kestrel." + cluster.config().id() + "." + RESULTS)
                                .id())
                        .isEqualTo(held.lastId());
                assertThat(test.ok("tail --stream " + RESULTS + " --from 1 --count " + held.lastId()))
                        .hasSize(1 + (int) held.lastId());

                for (long id = 0; id < held.lastId(); ) {
                    for (Message message : audit.poll(TestCluster.PATIENCE)) {
                        assertThat(message.prevId()).isEqualTo(id++);
                    }
                }
                audit.commit(held.lastId());
                test.awaitStatus("the results' trim", status -> isTrimmed(status, RESULTS));
            }
        }
    }

    @Test
    void aBustAcrossGroupsAndTheRecordOfRequestsOutliveARestore(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            test.up("--replicas 1 --oms-groups 2 --kafka " + kafka.bootstrap());
            test.ok("add-accounts --from 21 --to 21 --oms-group 1");
            test.ok("add-accounts --from 22 --to 22 --oms-group 2");
            test.ok("deposit --account 21 --asset 0 --amount 1000 --id cash");
            test.ok("deposit --account 22 --asset 1 --amount 1000 --id stock");
            try (Cluster cluster = test.open()) {
                sell(cluster, 10);
                sell(cluster, 11);
                buy(cluster, 10);
            }
            test.ok("verify");
            String book = "book " + test.ok("instruments").get(1).split(",", -1)[1];
            List<String> levels = test.ok(book);
            String then = book + " --at " + System.currentTimeMillis();
            assertThat(test.ok("balances --account 21")).anyMatch(row -> row.startsWith("21,0,990,0"));

            assertThat(test.ok("bust --trade 1-1-1")).containsExactly("done");

            test.ok("seal-requests");
            String requests = "requests --from 2020-01-01 --account 22";
            List<String> recorded = test.ok(requests);
            assertThat(recorded).filteredOn(row -> row.contains("accepted")).hasSize(2);
            test.ok("backup --hold-ms 1000 --to " + folder.resolve("backup"));
            test.ok("down");
            test.ok("restore --accept-data-loss --from " + folder.resolve("backup"));
            test.ok("up");
            assertThat(test.ok(requests)).isEqualTo(recorded);
            assertThat(test.ok(then)).hasSize(2).isEqualTo(levels);
            assertThat(test.ok("balances --account 21")).anyMatch(row -> row.startsWith("21,0,1000,0"));
            assertThat(test.ok("balances --account 22")).anyMatch(row -> row.startsWith("22,1,999,1"));
            test.ok("verify");
        }
    }

    @Test
    void noNameIsRegisteredWithoutALeaderAndNoGroupIsUsedTwice(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster")).up("--replicas 1 --kafka " + kafka.bootstrap());
                Cluster cluster = test.open();
                var keyless = new KafkaBus(cluster.kafka(), List.of(RESULTS))) {
            String risk = "-consumer --stream " + RESULTS + " risk";
            test.ok("register" + risk);
            test.ok(Tapes.load(folder, 200, 1));
            try (var first = StreamConsumer.open(keyless, RESULTS, "risk")) {
                first.commit(first.poll(TestCluster.PATIENCE).get(0).id());

                assertThat(test.ok("reset" + risk + " --after 0"))
                        .containsExactly("risk holds " + RESULTS + " after ID 0");

                assertThatThrownBy(() -> first.commit(1)).hasMessageContaining("since this consumer was opened");
            }
            String afterReset = test.run("register" + risk).err();
            test.ok("retire" + risk);
            assertThat(List.of(afterReset, test.run("register" + risk).err()))
                    .doesNotHaveDuplicates()
                    .allMatch(told ->
                            told.contains("group.id=kestrel." + cluster.config().id() + ".risk."));

            test.ok("stop matching-1-a");
            assertThatThrownBy(() -> cluster.bus().register(RESULTS, "late", Duration.ofSeconds(10)))
                    .hasMessageContaining("the leader of matching-1");
            assertThat(keyless.call(new BusCall.Describe(RESULTS), TestCluster.PATIENCE)
                            .consumers())
                    .map(BusCall.Cursor::consumer)
                    .containsExactly("oms-1", "risk");
        }
    }

    @Test
    void noCommandCallsATopicWithARepeatCleanAndAnEmptiedOneIsRefilled(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster")).up("--replicas 1 --kafka " + kafka.bootstrap());
                Cluster cluster = test.open();
                var admin = kafka.admin()) {
            String topic = "kestrel." + cluster.config().id() + "." + RESULTS;
            String fault = topic + " repeats ID 1, at offset";
            test.ok(Tapes.load(folder, 200, 1));

            Stranger.repeatFirst(kafka.bootstrap(), topic);

            test.run("verify").failedWith(1, fault);
            test.run("repair-bus").failedWith(1, fault);
            test.awaitStatus(
                    "the alarm",
                    status -> status.leader("matching-1")
                            .map(ClusterStatus.NodeState::replica)
                            .filter(replica -> !replica.alarms().isEmpty())
                            .isPresent());
            assertThat(test.run("status").out()).contains("ALARM in matching-1: " + fault);

            test.ok("down");
            admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(-1)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            test.ok("up");

            test.ok("verify");
            assertThat(test.run("status").out()).doesNotContain("ALARM");
        }
    }

    @Test
    void aNewGroupAndASkippedConsumerGetPastARepairsGap(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            Cluster.create(test.dir(), layout(test.port()).replicas(1).omsGroups(2))
                    .close();
            Path file = Cluster.fileIn(test.dir());
            Files.writeString(file, Files.readString(file).replace("trim_margin_ms = 120000", "trim_margin_ms = 100"));
            test.ok("up");
            test.ok("register-consumer --stream " + RESULTS + " hold");
            // From here on results name their groups, so none proves to a new group that the gap had nothing for it.
            test.ok("add-accounts --from 22 --to 22 --oms-group 2");
            test.ok("deposit --account 22 --asset 1 --amount 1000 --id stock");
            try (Cluster cluster = test.open()) {
                sell(cluster, 10);
            }
            test.ok(Tapes.load(folder, 200, 1));
            try (Cluster cluster = test.open();
                    var admin = kafka.admin()) {
                String topic = "kestrel." + cluster.config().id() + "." + RESULTS;
                List<Block> first = new ArrayList<>();
                cluster.node("matching-1-a")
                        .read(RESULTS, 0, 1, TestCluster.PATIENCE, block -> first.add(block.copy()));
                cluster.bus().call(new BusCall.Commit(RESULTS, "hold", 10), TestCluster.PATIENCE);
                test.awaitStatus(
                        "the trim",
                        status -> status.stream(RESULTS).orElseThrow().trimmedId() == 10);
                admin.deleteTopics(List.of(topic))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join();
                assertThat(Await.until(
                                TestCluster.PATIENCE,
                                () -> !admin.listTopics()
                                        .names()
                                        .toCompletionStage()
                                        .toCompletableFuture()
                                        .join()
                                        .contains(topic)))
                        .isTrue();
                cluster.prepareBus();
                Stranger.write(kafka.bootstrap(), topic, first.get(0));
                test.ok("register-consumer --stream " + RESULTS + " late");
                cluster.bus().call(new BusCall.Commit(RESULTS, "late", 1), TestCluster.PATIENCE);
            }

            assertThat(test.ok("repair-bus"))
                    .anyMatch(line -> line.contains(RESULTS + ".from-11"))
                    .anyMatch(line -> line.startsWith("late has no commit of " + RESULTS));
            assertThat(test.ok("skip-consumer --stream " + RESULTS + " late"))
                    .anyMatch(line -> line.contains("skips IDs 2 to 10"));
            test.ok("add-group oms");

            test.awaitStatus("the new group to read", status -> {
                ClusterStatus.StreamState results = status.stream(RESULTS).orElseThrow();
                return results.consumers().contains(new BusCall.Cursor("oms-3", results.lastId()));
            });
        }
    }

    @Test
    void aGroupGetsPastAGapOnlyIfNoneOfItsResultsWasInIt(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = upWithATraderInEachOfTwoGroups(test)) {
            // Results that name no group.
            loseResultsUnseenByTheSecondGroup(test, () -> buyNothing(cluster));
            test.awaitStatus("the group to pass the gap", status -> hasRead(status, "oms-2", 2));

            sell(cluster, 10);
            loseResultsUnseenByTheSecondGroup(test, () -> buyNothing(cluster));
            test.awaitStatus(
                    "the alarm", status -> status.node("oms-2-a").summary().contains("(trimmed)"));
            buy(cluster, 10);
            test.awaitStatus("its own result to take it over", status -> hasRead(status, "oms-2", 5));
            assertThat(test.ok("balances --account 22")).anyMatch(row -> row.startsWith("22,0,10,0"));

            sell(cluster, 11);
            sell(cluster, 12);
            loseResultsUnseenByTheSecondGroup(test, () -> {
                buy(cluster, 11);
                buyNothing(cluster);
            });
            buy(cluster, 12);
            Path log = cluster.process("oms-2-a").log();
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> Files.readString(log).contains("a result for this group is missing")))
                    .isTrue();
            assertThat(test.ok("balances --account 22")).anyMatch(row -> row.startsWith("22,0,10,0"));
        }
    }

    @Test
    void resultsThatKafkaLacksOrCannotServeComeFromMatching(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = upWithATraderInEachOfTwoGroups(test)) {
            List.of(10, 11, 12).forEach(price -> sell(cluster, price));
            test.ok("stop oms-2-a");
            buy(cluster, 10);
            buyNothing(cluster);
            lastResultOnceRead(test, 3);
            deleteAllButTheLastResult(cluster);
            test.ok("start oms-2-a");
            awaitCash(test, 10);

            IntStream.rangeClosed(1, 3).forEach(kafka::kill);
            buy(cluster, 11);
            awaitCash(test, 21);
            test.process("matching-1-a").kill();
            test.process("matching-1-a").awaitExit();
            test.ok("start matching-1-a");
            buy(cluster, 12);
            awaitCash(test, 33);

            for (int broker = 1; broker <= 3; broker++) {
                kafka.start(broker);
            }
            kafka.awaitBrokers();
            test.awaitStatus("the cursor on Kafka", status -> hasRead(status, "oms-2", 5));
            test.awaitStatus(
                    "the trades' way to the ledgers",
                    status -> status.stream("trades-1").orElseThrow().consumedId() == 3);
            buyNothing(cluster);
            test.awaitStatus(
                    "the alarm to end",
                    status -> !status.node("oms-2-a").summary().contains(RESULTS));
        }
    }

    private static void awaitCash(TestCluster test, long cash) throws IOException {
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> test.ok("balances --account 22").stream()
                                .anyMatch(row -> row.startsWith("22,0," + cash + ",0"))))
                .isTrue();
    }

    private Cluster upWithATraderInEachOfTwoGroups(TestCluster test) throws IOException {
        Cluster.create(test.dir(), layout(test.port()).replicas(1).omsGroups(2)).close();
        Path file = Cluster.fileIn(test.dir());
        Files.writeString(file, Files.readString(file).replace("trim_margin_ms = 120000", "trim_margin_ms = 100"));
        test.ok("up");
        test.ok("add-accounts --from 21 --to 21 --oms-group 1");
        test.ok("add-accounts --from 22 --to 22 --oms-group 2");
        test.ok("deposit --account 21 --asset 0 --amount 1000 --id cash");
        test.ok("deposit --account 22 --asset 1 --amount 1000 --id stock");
        return test.open();
    }

    @Test
    void aGroupRemembersThroughASnapshotHowManyFencesItsTopicHadAndWhoReadsIt(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster")).up("--replicas 1 --kafka " + kafka.bootstrap());
                Cluster cluster = test.open()) {
            var topic = new TopicPartition("kestrel." + cluster.config().id() + "." + RESULTS, 0);
            test.ok("stop matching-1-a");
            var registration =
                    CompletableFuture.supplyAsync(() -> test.run("register-consumer --stream " + RESULTS + " risk"));
            assertThatThrownBy(() -> registration.get(3, TimeUnit.SECONDS), "no leader has the name yet")
                    .isInstanceOf(TimeoutException.class);
            test.ok("start matching-1-a");
            assertThat(registration.join().lines()).containsExactly("risk holds " + RESULTS + " after ID 0");
            Predicate<ClusterStatus> isHeld = status -> status.stream(RESULTS)
                    .filter(results -> results.consumers().contains(new BusCall.Cursor("risk", 0)))
                    .isPresent();
            test.awaitStatus("the leader to show the name", isHeld);
            // Another's fence takes two offsets, and so does the leader's next.
            for (int fences = 0; fences < 10; fences++) {
                Stranger.fence(cluster.kafka(), RESULTS);
            }
            test.ok(Tapes.load(folder, 200, 1));
            long lastId = lastResultOnceRead(test, 1);
            long lastOffset = StockConsumer.lastOffset(kafka.bootstrap(), topic);
            test.ok("snapshot matching-1-a");
            test.ok("down");
            ((KafkaBus) cluster.bus()).deleteTopics(TestCluster.PATIENCE);
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> ((KafkaBus) cluster.bus())
                                    .existingStreams(TestCluster.PATIENCE)
                                    .isEmpty()))
                    .isTrue();

            test.ok("up");

            test.awaitStatus(
                    "the refill",
                    status -> status.stream(RESULTS)
                            .filter(results -> results.publishedId() == lastId)
                            .isPresent());
            assertThat(StockConsumer.lastOffset(kafka.bootstrap(), topic)).isGreaterThanOrEqualTo(lastOffset);
            test.awaitStatus("the name to be put back", isHeld);
        }
    }

    @Test
    void lostTradesAreNotPublishedAgainBeforeTheirResults(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster")).up("--replicas 1 --kafka " + kafka.bootstrap());
                Cluster cluster = test.open();
                var admin = kafka.admin()) {
            test.ok(Tapes.load(folder, 200, 1));
            test.ok("down");
            for (String stream : List.of(RESULTS, "trades-1")) {
                var topic = new TopicPartition("kestrel." + cluster.config().id() + "." + stream, 0);
                admin.deleteRecords(Map.of(topic, RecordsToDelete.beforeOffset(-1)))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join();
            }

            test.ok("start oms-1-a");

            ClusterStatus held = test.awaitStatus(
                    "the trades to wait",
                    status -> status.stream("trades-1")
                            .filter(trades -> trades.stuck().contains("has yet to commit the results"))
                            .isPresent());
            assertThat(held.stream("trades-1").orElseThrow().publishedId()).isZero();
            test.ok("up");
            test.ok("verify");
        }
    }

    @Test
    void aGroupThatIsAddedAfterARestoreStartsItsTopicsInThatGeneration(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            test.up("--replicas 1 --kafka " + kafka.bootstrap());
            String restore = "restore --accept-data-loss --from " + folder.resolve("backup");
            test.ok("backup --hold-ms 1000 --to " + folder.resolve("backup"));
            test.ok("down");
            test.ok(restore);
            test.ok("up");
            String oldFile = Files.readString(Cluster.fileIn(test.dir()));

            RestoreTest.growAndTrade(test);
            RestoreTest.assertInSecondGeneration(test);

            // This group's topic stays empty.
            test.ok("add-group matching");
            test.ok("backup --hold-ms 1000 --to " + folder.resolve("later"));
            test.ok("down");
            test.ok("restore --accept-data-loss --from " + folder.resolve("later"));
            test.ok("up");
            test.ok("verify");
            assertThat(test
                            .awaitStatus(
                                    "results-3",
                                    status -> status.stream("results-3").isPresent())
                            .stream("results-3")
                            .orElseThrow()
                            .lastId())
                    .isEqualTo(Generations.start(2));

            test.ok("down");
            Files.writeString(Cluster.fileIn(test.dir()), oldFile);
            test.run(restore).failedWith(1, "holds changes-2, whose group");
        }
    }

    @Test
    void aRestoreCountsNothingAsConsumedThatAConsumerHasNotCommitted(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            test.up("--replicas 1 --kafka " + kafka.bootstrap());
            test.ok("register-consumer --stream " + RESULTS + " idle");
            test.ok(Tapes.load(folder, 200, 1));
            test.ok("backup --hold-ms 1000 --to " + folder.resolve("backup"));
            test.ok("down");
            test.ok("restore --accept-data-loss --from " + folder.resolve("backup"));
            test.ok("up");

            assertOnlyTheIdleConsumerIsBehind(test);
            test.ok(Tapes.load(folder, 200, 2));
            try (Cluster cluster = test.open()) {
                KafkaBus bus = (KafkaBus) cluster.bus();
                long lastId = cluster.status().stream(RESULTS).orElseThrow().lastId();
                test.awaitStatus(
                        RESULTS, now -> now.stream(RESULTS).orElseThrow().publishedId() >= lastId);
                // The idle consumer needs nothing of the closed topic.
                String sequel = bus.topicOf(RESULTS, TestCluster.PATIENCE);
                assertThat(sequel).contains(".life-2-");
                assertThat(StockConsumer.readAll(kafka.bootstrap(), sequel).id())
                        .isGreaterThanOrEqualTo(lastId);
            }
            test.ok("verify");
        }
    }

    @Test
    void norDoesOneThatLosesData(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            test.up("--replicas 1 --kafka " + kafka.bootstrap());
            test.ok("register-consumer --stream " + RESULTS + " idle");
            test.ok(Tapes.load(folder, 200, 1));
            test.ok("backup --hold-ms 1000 --to " + folder.resolve("backup"));
            test.ok("deposit --account 1 --asset 0 --amount 5 --id lost");
            test.ok("down");
            test.ok("restore --accept-data-loss --from " + folder.resolve("backup"));
            test.ok("up");

            assertOnlyTheIdleConsumerIsBehind(test);
        }
    }

    private static void assertOnlyTheIdleConsumerIsBehind(TestCluster test) throws IOException {
        ClusterStatus status =
                test.awaitStatus("health", now -> now.nodes().stream().allMatch(ClusterStatus.NodeState::isHealthy));
        assertThat(status.stream(RESULTS).orElseThrow().consumedId()).isZero();
        test.awaitStatus(
                "the consumers that do read",
                now -> Stream.of("trades-1", "changes-1")
                        .map(name -> now.stream(name).orElseThrow())
                        .allMatch(stream -> stream.consumedId() == stream.lastId()));
    }

    @Test
    void aRestoreThatLosesDataJumpsInTopicsThatKeepTheOldMessages(@TempDir Path folder) throws IOException {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            test.up("--replicas 1 --kafka " + kafka.bootstrap());
            String load = Tapes.load(folder, 200, 1);
            test.ok("register-consumer --stream " + RESULTS + " behind");
            test.ok("backup --hold-ms 1000 --to " + folder.resolve("backup"));
            test.ok(load);
            long lostId = lastResultOnceRead(test, 1);
            test.ok("down");

            test.ok("restore --accept-data-loss --from " + folder.resolve("backup"));
            test.ok("up");

            // No result or trade has yet shown the topics the jump.
            test.ok("repair-bus");
            test.ok("backup --hold-ms 1000 --to " + folder.resolve("halted"));
            test.awaitStatus("health", status -> status.nodes().stream().allMatch(ClusterStatus.NodeState::isHealthy));
            test.ok("verify");
            test.ok("resume");
            test.ok(load);
            try (Cluster cluster = test.open();
                    var audit = StreamConsumer.resume(cluster.bus(), RESULTS, "audit", Generations.founding(2))) {
                assertThat(audit.poll(TestCluster.PATIENCE).get(0).prevId()).isEqualTo(Generations.start(2));

                // One that stays where it was gets the undone results and then an error.
                try (var behind = StreamConsumer.open(cluster.bus(), RESULTS, "behind")) {
                    for (long id = 0; id < lostId; ) {
                        for (Message message : behind.poll(TestCluster.PATIENCE)) {
                            assertThat(message.prevId()).isEqualTo(id++);
                        }
                    }
                    assertThatThrownBy(() -> behind.poll(TestCluster.PATIENCE))
                            .hasMessageContaining("lacks IDs " + (lostId + 1) + " to " + Generations.start(2));
                    behind.commit(lostId);
                }
                test.ok("skip-consumer --stream " + RESULTS + " behind");
                try (var moved = StreamConsumer.open(cluster.bus(), RESULTS, "behind")) {
                    assertThat(moved.poll(TestCluster.PATIENCE).get(0).prevId()).isEqualTo(Generations.start(2));
                }
            }
            test.ok("add-group oms");
            test.ok("verify");
        }
    }

    @Test
    void theRecordIsRightAfterAWokenLeaderAndAnOutageOfEveryBroker(@TempDir Path parent) throws IOException {
        try (var ports = PortBlock.reserve();
                var scratch = new ScratchCluster(parent, layout(ports.first()))) {
            var workload = new Workload(Workload.Mix.BURST, 500, 20, 0, 4, 20, false, 1);
            Trial.Findings findings = new Trial(scratch, Generator.generate(workload), System.out::println)
                    .script(this::dealFaults)
                    .run();

            assertThat(findings.record().count(Outcome.ACCEPTED)).isEqualTo(workload.requests());
        }
    }

    /** Of the results that {@code trading} makes, the topic keeps only the last. */
    private void loseResultsUnseenByTheSecondGroup(TestCluster test, Runnable trading) throws IOException {
        test.ok("stop oms-2-a");
        long beforeId = lastResultOnceRead(test, 0);
        trading.run();
        long lostId = lastResultOnceRead(test, beforeId + 2) - 1;
        try (Cluster cluster = test.open()) {
            // Matching must lose them too.
            cluster.bus().call(new BusCall.Commit(RESULTS, "oms-2", lostId), TestCluster.PATIENCE);
            test.awaitStatus(
                    "the trim", status -> status.stream(RESULTS).orElseThrow().trimmedId() == lostId);
            deleteAllButTheLastResult(cluster);
        }
        test.ok("start oms-2-a");
    }

    private void deleteAllButTheLastResult(Cluster cluster) {
        try (var admin = kafka.admin()) {
            var topic = new TopicPartition("kestrel." + cluster.config().id() + "." + RESULTS, 0);
            long lastOffset = StockConsumer.lastOffset(kafka.bootstrap(), topic);
            admin.deleteRecords(Map.of(topic, RecordsToDelete.beforeOffset(lastOffset)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }
    }

    private static long lastResultOnceRead(TestCluster test, long leastId) throws IOException {
        return test.awaitStatus("the first group to read", status -> hasRead(status, "oms-1", leastId)).stream(RESULTS)
                .orElseThrow()
                .lastId();
    }

    private static boolean hasRead(ClusterStatus status, String group, long leastId) {
        return status.stream(RESULTS)
                .filter(results -> results.lastId() >= leastId
                        && results.consumers().contains(new BusCall.Cursor(group, results.lastId())))
                .isPresent();
    }

    /** Makes two results for the first group alone. */
    private static void buyNothing(Cluster cluster) {
        try (var buyer = new TestTrader(cluster, cluster.tradeKey(21))) {
            buyer.buy(1, 1, 1);
            buyer.buy(1, 2, 1);
            assertThat(buyer.cancelAll(1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    private static void buy(Cluster cluster, long price) {
        try (var buyer = new TestTrader(cluster, cluster.tradeKey(21))) {
            assertThat(buyer.buy(1, price, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    private static void sell(Cluster cluster, long price) {
        try (var seller = new TestTrader(cluster, cluster.tradeKey(22))) {
            assertThat(seller.sell(1, price, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    private Layout layout(int port) {
        return new Layout().port(port).instruments(4).accounts(20).gateways(1).kafka(kafka.bootstrap());
    }

    private void dealFaults(TrialScene scene) throws IOException {
        scene.sleepUntil(Duration.ofSeconds(2));
        NodeProcess frozen = scene.leader("matching-1");
        scene.mark("kill every broker");
        List.of(1, 2, 3).forEach(kafka::kill);
        await(
                scene,
                stream ->
                        stream.lastId() > stream.publishedId() && stream.stuck().contains("Kafka"));

        scene.mark("freeze " + frozen.node().name() + " with its backlog, and kill the oms leader");
        frozen.pause();
        NodeProcess killed = scene.leader("oms-1");
        killed.kill();
        killed.awaitExit();
        killed.start();
        for (int broker = 1; broker <= 3; broker++) {
            kafka.start(broker);
        }
        await(scene, stream -> stream.stuck().isEmpty());
        frozen.resume();
    }

    private static void await(TrialScene scene, Predicate<ClusterStatus.StreamState> condition) throws IOException {
        assertThat(Await.until(
                        Duration.ofMinutes(2),
                        () -> condition.test(
                                scene.cluster().status().stream(RESULTS).orElseThrow())))
                .isTrue();
    }

    private static boolean isTrimmed(ClusterStatus status, String name) {
        ClusterStatus.StreamState stream = status.stream(name).orElseThrow();
        return stream.lastId() > 0 && stream.trimmedId() == stream.lastId();
    }
}
