package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Connections;
import io.kestrel.client.NodeClient;
import io.kestrel.client.ReportCursor;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.kafka.LocalKafka;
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
import io.kestrel.operations.recovery.Survivor;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Tls;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group or the bus loses most of its disks for good. */
class RepairTest {
    @TempDir
    Path dir;

    @Test
    void aBusThatIsRebuiltFromNothingIsRepairedWhileTradingGoesOn() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                SteadyTrading trading = new SteadyTrading(local)) {
            local.awaitStatus("trims", status -> eachPublished(status, stream -> stream.trimmedId() > 0));
            List<String> bus = List.of("bus-1-a", "bus-1-b", "bus-1-c");
            for (String name : bus) {
                erase(local.process(name));
            }
            local.ok("format " + String.join(" ", bus));
            bus.forEach(name -> local.ok("start " + name));
            local.awaitStatus(
                    "alarms",
                    status -> eachPublished(status, stream -> stream.stuck().contains("but it is trimmed")));

            assertThat(local.ok("repair-bus"))
                    .filteredOn(line -> line.contains("has skipped IDs 1 to "))
                    .hasSize(3);
            assertThat(local.ok("repair-bus")).noneMatch(line -> line.contains("skipped"));
            local.ok("restart bus-1-a");
            trading.verify();
            local.ok("verify");
        }
    }

    @Test
    void theRecordIsRightAfterEachGroupGoesOnFromOneSurvivor() throws IOException {
        Layout layout = new Layout().instruments(4).accounts(20).gateways(1);
        try (var ports = new TestCluster(dir);
                var scratch = new ScratchCluster(dir, layout.port(ports.port()))) {
            var workload = new Workload(Workload.Mix.BURST, 1000, 20, 0, 4, 20, false, 1);
            Trial.Findings findings = new Trial(scratch, Generator.generate(workload), System.out::println)
                    .losingLogins()
                    .script(scene -> {
                        scene.sleepUntil(Duration.ofSeconds(2));
                        for (String group : List.of("matching-1", "oms-1", "bus-1")) {
                            loseMajority(scene, group);
                        }
                    })
                    .run();

            assertThat(findings.record().count(Outcome.ACCEPTED)).isEqualTo(workload.requests());
            assertThat(findings.played().progress().retakes()).isPositive();
        }
    }

    @Test
    void aSurvivorThatLacksEntriesIsRefusedAndOneThatMissedOnlyTermsPublishes() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("");
                Cluster cluster = local.open()) {
            String load = Tapes.load(dir, 500, 2);
            local.ok(load);
            local.ok("verify");
            long heldId = cluster.status().stream("results-1").orElseThrow().lastId();
            local.ok("stop matching-1-a");
            local.ok(load);
            local.ok("verify");
            long lastId = cluster.status().stream("results-1").orElseThrow().lastId();
            local.ok("stop matching-1-b");
            erase(cluster.process("matching-1-c"));
            startAndAwait(local, "matching-1-a");

            local.run("force-admission --accept-data-loss matching-1-a")
                    .failedWith(1, "results-1: IDs " + (heldId + 1) + " to " + lastId + ", which bus-1 has received");

            local.ok("start matching-1-b");
            local.ok("up");
            local.ok("await matching-1-c");
            local.ok("stop matching-1-c");
            for (String leader : List.of("a", "b", "a", "b", "a", "b")) {
                local.ok("handover matching-1 --to matching-1-" + leader);
            }
            erase(cluster.process("matching-1-a"));
            erase(cluster.process("matching-1-b"));
            startAndAwait(local, "matching-1-a", "matching-1-b", "matching-1-c");
            local.ok("force-admission --accept-data-loss matching-1-c");
            local.ok(load);
            local.ok("verify");
        }
    }

    @Test
    void aSurvivorThatMissedOnlyRefusalsAndADepositSaysSoAndReusesNoReportNumber() throws IOException {
        try (AccessCluster venue = new AccessCluster(dir)) {
            TestCluster local = venue.processes;
            assertThat(Await.until(TestCluster.PATIENCE, () -> holdsAllCommitted(venue.cluster, "oms-1", "oms-1-a")))
                    .isTrue();
            local.ok("stop oms-1-a");
            venue.cluster
                    .venue()
                    .holderOf(1)
                    .change(new OmsChange.Transfer("lost", List.of(new OmsChange.Movement(1, 0, 5))));
            local.ok("revoke trade 3 --none-elsewhere");
            // Neither the admission nor verify may take this for order management's own.
            GuestPublisher.publish(venue.cluster, "reports-1", 1000);
            local.awaitStatus(
                    "the changes to be published",
                    status -> status.stream("changes-1")
                            .filter(changes -> changes.publishedId() == changes.lastId())
                            .isPresent());
            ReportCursor told;
            try (Trader trader = venue.trader(1)) {
                assertThat(trader.buy(99, 1, 1, TimeInForce.GTC).join().outcome())
                        .isEqualTo(Outcome.UNKNOWN_INSTRUMENT);
                told = trader.cursor();
            }
            erase(local.process("oms-1-b"));
            erase(local.process("oms-1-c"));
            startAndAwait(local, "oms-1-a", "oms-1-b", "oms-1-c");

            Run look = local.run("force-admission oms-1-a");
            look.failedWith(2, "nothing was changed");
            assertThat(look.out())
                    .contains("WILL BE LOST: reports-1: IDs 1 to ", "CANNOT BE KNOWN")
                    .containsPattern("WILL BE LOST: changes-1: .*transfer lost: 5")
                    .containsPattern("WILL BE LOST: changes-1: .*revoke trade key 1 of 3");
            local.ok("force-admission --accept-data-loss oms-1-a");
            local.ok("up");
            assertThatThrownBy(() -> new TestTrader(venue.cluster, venue.cluster.tradeKey(3)).close())
                    .hasMessageContaining("revoked");

            // Another program of the same account would use up the number that the first was told, and the next.
            try (Trader other = venue.trader(1)) {
                for (int i = 0; i < 2; i++) {
                    assertThat(other.buy(1, 1, 1, TimeInForce.GTC).join().isAccepted())
                            .isTrue();
                }
            }
            var lostAfter = new CompletableFuture<Long>();
            TraderListener listener = new TraderListener() {
                @Override
                public void onReportsLost(long afterReport) {
                    lostAfter.complete(afterReport);
                }
            };
            try (Trader resumed = venue.trader(1, TraderOptions.DEFAULT.withResumeAfter(told), listener)) {
                assertThat(lostAfter).succeedsWithin(TestCluster.PATIENCE).isEqualTo(told.lastReport());
                assertThat(resumed.openOrders().join()).hasSize(2);
            }
            local.ok("handover oms-1");
            assertThat(local.ok("history"))
                    .filteredOn(line -> line.contains("force-admission"))
                    .hasSize(1);
            local.awaitStatus(
                    "the changes to be published again",
                    status -> status.stream("changes-1")
                            .filter(changes -> changes.stuck().isEmpty() && changes.consumedId() == changes.lastId())
                            .isPresent());
            local.ok("verify");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"bus-1", "matching-1"})
    void aSurvivorThatMissedARevocationRefusesTheKey(String group) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("");
                Cluster cluster = local.open()) {
            String survivor = group + "-a";
            assertThat(Await.until(TestCluster.PATIENCE, () -> holdsAllCommitted(cluster, group, survivor)))
                    .isTrue();
            local.ok("stop " + survivor);
            local.ok("revoke read leaked --none-elsewhere");
            erase(local.process(group + "-b"));
            erase(local.process(group + "-c"));
            startAndAwait(local, survivor, group + "-b", group + "-c");

            local.ok("force-admission --accept-data-loss " + survivor);

            // This is applied after whatever the new leader has proposed first.
            local.ok("revoke read other --none-elsewhere");
            try (var leaked = new Connections(cluster.key(new Identity(Scope.READ, "leaked", 1)), Tls.NONE)) {
                NodeClient leader =
                        leaked.node(cluster.config().node(local.leaderOf(group)).member());
                assertThatThrownBy(() -> leader.status(TestCluster.PATIENCE)).hasMessageContaining("revoked");
            }
        }
    }

    @Test
    void aMajorityIsNotForcedPastAMemberWithALongerLog() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 5");
                Cluster cluster = local.open()) {
            List<String> behind = List.of("oms-1-a", "oms-1-b");
            behind.forEach(name -> local.ok("stop " + name));
            local.ok("halt");
            local.ok("stop oms-1-c");
            local.ok("stop oms-1-d");
            erase(cluster.process("oms-1-e"));
            SharedScratchpad.delete(cluster.config().id(), "oms-1-c");
            startAndAwait(local, "oms-1-a", "oms-1-b", "oms-1-c", "oms-1-e");

            local.run("force-admission --accept-data-loss oms-1-e").failedWith(1, "Force oms-1-c first");
            long term = local.winnersOf("oms-1").lastKey();
            local.ok("force-admission --accept-data-loss oms-1-c");
            local.leaderOf("oms-1");
            assertThat(local.winnersOf("oms-1").tailMap(term, false).values()).startsWith("oms-1-c");
        }
    }

    @Test
    void aLostTopicIsRepairedAndARestoreJumpsInIt() throws IOException {
        try (var kafka = LocalKafka.on(Files.createDirectories(dir.resolve("kafka")), 1);
                var test = new TestCluster(dir.resolve("cluster"))) {
            kafka.startAll(false, "auto.create.topics.enable=false\n");
            Cluster.create(
                            test.dir(),
                            new Layout()
                                    .port(test.port())
                                    .instruments(4)
                                    .accounts(20)
                                    .gateways(1)
                                    .kafka(kafka.bootstrap())
                                    .replicas(1))
                    .close();
            Path file = Cluster.fileIn(test.dir());
            Files.writeString(file, Files.readString(file).replace("trim_margin_ms = 120000", "trim_margin_ms = 100"));
            test.ok("up");
            try (Cluster cluster = test.open();
                    var trading = new SteadyTrading(test);
                    var admin = kafka.admin()) {
                test.awaitStatus(
                        "a trim",
                        status -> status.stream("trades-1")
                                .filter(stream -> stream.trimmedId() > 0)
                                .isPresent());
                test.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
                admin.deleteTopics(List.of("kestrel." + cluster.config().id() + ".trades-1"))
                        .all()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join();
                test.awaitStatus(
                        "a backlog",
                        status -> status.stream("trades-1")
                                .filter(stream -> !stream.stuck().isEmpty() && stream.lastId() > stream.trimmedId())
                                .isPresent());
                assertThat(test.ok("repair-bus")).anyMatch(line -> line.startsWith("trades-1: the bus has skipped"));
                trading.verify();
            }
            test.ok("down");
            test.run("restore --from " + dir.resolve("backup")).failedWith(1, "the backup lacks:");
            test.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            test.ok("up");
            test.ok("resume");
            test.ok(Tapes.load(dir, 500, 2));
            test.ok("verify");
        }
    }

    /** The third member goes first, so that the survivor has had a part in every commit. */
    private static void loseMajority(TrialScene scene, String group) throws IOException {
        Cluster cluster = scene.cluster();
        String survivor = group + "-a";
        scene.mark("lose all of " + group + " but " + survivor);
        erase(cluster.process(group + "-c"));
        assertThat(Await.until(TestCluster.PATIENCE, () -> holdsAllCommitted(cluster, group, survivor)))
                .isTrue();
        erase(cluster.process(group + "-b"));
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> cluster.status().leader(group).isEmpty()))
                .isTrue();
        cluster.process(group + "-b").start();
        cluster.process(group + "-c").start();
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> cluster.status().node(survivor).note().contains("most members have lost data")))
                .isTrue();
        try (Cluster recovering = cluster.reopenForRecovery()) {
            new Survivor(recovering, survivor, scene::note).admit();
        }
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> cluster.status().group(group).stream().allMatch(ClusterStatus.NodeState::isHealthy)))
                .isTrue();
    }

    private static boolean holdsAllCommitted(Cluster cluster, String group, String member) throws IOException {
        return cluster.status()
                .leader(group)
                .map(leader -> requireNonNull(leader.replica()))
                .filter(leader ->
                        cluster.node(member).status(TestCluster.PATIENCE).lastIndex() >= leader.commitIndex())
                .isPresent();
    }

    private static void startAndAwait(TestCluster local, String... names) throws IOException {
        Stream.of(names).forEach(name -> local.ok("start " + name));
        local.awaitStatus(
                "answers",
                status -> Stream.of(names).allMatch(name -> status.node(name).replica() != null));
    }

    private static void erase(NodeProcess process) throws IOException {
        process.kill();
        process.awaitExit();
        IoUtil.delete(process.node().dataDir().toFile(), false);
    }

    private static boolean eachPublished(ClusterStatus status, Predicate<ClusterStatus.StreamState> condition) {
        return Stream.of("results-1", "trades-1", "changes-1")
                .allMatch(name -> status.stream(name).filter(condition).isPresent());
    }
}
