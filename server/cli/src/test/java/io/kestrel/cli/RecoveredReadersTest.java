package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.OmsClient;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.client.StreamConsumer;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Layout;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.Identity;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a recovery leaves of named consumers and revoked keys. */
class RecoveredReadersTest {
    private static final String CHANGES = "changes-1";
    private static final String RISK = "-consumer --stream changes-1 risk";
    private static final String BUS = "bus-1-a";
    private static final String OMS = "oms-1-a";

    @TempDir
    Path dir;

    private TestCluster local;
    private Disks disks;

    @BeforeEach
    void start() throws IOException {
        create(1);
    }

    private void create(int replicas) throws IOException {
        local = new TestCluster(dir.resolve("cluster-" + replicas));
        disks = new Disks(local, dir);
        Layout layout = new Layout().port(local.port()).replicas(replicas).gateways(1);
        Cluster.create(local.dir(), layout.instruments(1).accounts(2)).close();
        setMarginMs(100);
    }

    @AfterEach
    void stop() throws IOException {
        local.close();
    }

    @Test
    void aRebuiltBusServesNoRevokedKeyTrimsNothingAndMovesNoCursorUntilTheOperatorSays() throws IOException {
        local.ok("up");
        local.ok("register" + RISK);
        long unreadId = changes().consumers().stream()
                .filter(cursor -> cursor.consumer().equals("risk"))
                .findFirst()
                .orElseThrow()
                .id();
        String asFormer = "retire" + RISK + " --key-file " + local.keyFile("admin former");
        local.ok("revoke admin former --none-elsewhere");

        disks.rebuild(BUS);
        local.run(asFormer).failedWith(1, "revoked");
        local.ok("up");
        assertThat(changes().consumers()).contains(new BusCall.Cursor(BusHolds.REPAIR, 0));
        local.ok("register" + RISK);
        local.ok("repair-bus");
        local.ok("skip" + RISK);
        long committedId = readAndCommit(unreadId);
        local.awaitStatus(
                "the trim", status -> status.stream(CHANGES).orElseThrow().trimmedId() == committedId);

        disks.rebuild(BUS);
        local.ok("register-consumer --stream changes-1 late");
        assertThat(local.ok("repair-bus"))
                .anyMatch(line -> line.startsWith("late has no commit of changes-1"))
                .noneMatch(line -> line.startsWith("risk has no commit"));
        local.run(asFormer).failedWith(1, "revoked");
        try (Cluster cluster = local.open();
                var late = StreamConsumer.open(cluster.bus(), CHANGES, "late")) {
            assertThatThrownBy(() -> late.poll(TestCluster.PATIENCE)).isInstanceOf(RangeUnavailableException.class);
        }
        deposit("later");
        readAndCommit(committedId);
    }

    @Test
    void aRestoreUndoesNoChangeOfNamesAndLetsNoFormerHolderCommit() throws IOException {
        local.ok("up");
        local.ok("register-consumer --stream changes-1 gone");
        try (Cluster cluster = local.open();
                var former = StreamConsumer.open(cluster.bus(), CHANGES, "risk")) {
            deposit("read");
            long readId = former.poll(TestCluster.PATIENCE).get(0).id();
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("retire" + RISK);
            local.ok("register" + RISK);
            local.ok("retire-consumer --stream changes-1 gone");
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");

            disks.rebuild(BUS);
            local.ok("repair-bus");

            assertThat(consumersOf(CHANGES)).contains("risk").doesNotContain("gone");
            assertThatThrownBy(() -> former.commit(readId)).hasMessageContaining("since this consumer was opened");
        }
    }

    @Test
    void aBusThatHasLostItsTailGetsItsRevocationsAndConsumersBack() throws IOException {
        local.ok("up");
        Path older = disks.copyOf(BUS);
        String asFormer = "register" + RISK + " --key-file " + local.keyFile("admin former");
        local.ok("register" + RISK);
        local.ok("revoke admin former --none-elsewhere");
        deposit("unread");
        try (Cluster cluster = local.open()) {
            OmsClient oms = cluster.venue().groups().get(0);
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> !oms.query(new OmsCall.GetConsumers(1), OmsReply.Consumers.class)
                                    .list()
                                    .entries()
                                    .isEmpty()))
                    .isTrue();
        }

        disks.goBackUnnoticed(BUS, older);

        local.run(asFormer).failedWith(1, "revoked");
        local.awaitStatus(
                "the consumer",
                status -> status.stream(CHANGES).stream()
                        .flatMap(changes -> changes.consumers().stream())
                        .anyMatch(cursor -> cursor.consumer().equals("risk")));
    }

    @Test
    void aBusThatHasLostItsTailWaitsForOrderManagementOverARestartAndThenHasEveryCommit() throws IOException {
        setMarginMs(3_600_000);
        local.ok("up");
        Path older = disks.copyOf(BUS);
        Path former = local.keyFile("admin former");
        local.ok("register" + RISK);
        local.ok("add-group matching");
        local.ok("register-consumer --stream results-2 late");
        deposit("read");
        local.ok("verify");
        long committedId = readAndCommit(0);
        local.ok("revoke admin former --none-elsewhere");
        local.ok("stop " + OMS);

        disks.goBackUnnoticed(BUS, older);
        local.ok("stop " + BUS);
        local.ok("start " + BUS);
        local.awaitStatus("the bus to lead", status -> status.node(BUS).leads());

        var describe = new BusCall.Describe(CHANGES);
        try (Cluster revoked = Cluster.open(Cluster.fileIn(local.dir()), former);
                Cluster cluster = local.open();
                Cluster recovering = cluster.reopenForRecovery()) {
            assertThatThrownBy(() -> revoked.bus().call(describe, Duration.ofSeconds(5)))
                    .isInstanceOf(KestrelException.class);
            assertThat(recovering
                            .bus()
                            .call(describe, TestCluster.PATIENCE)
                            .tail()
                            .id())
                    .isLessThan(committedId);
        }
        local.run("key admin " + Identity.RECOVERY.subject()).failedWith(2, "the cluster's own");
        local.ok("up");
        deposit("unread");
        readAndCommit(committedId);
        try (Cluster cluster = local.open()) {
            assertThat(cluster.bus()
                            .call(new BusCall.Describe("results-2"), TestCluster.PATIENCE)
                            .consumers())
                    .contains(new BusCall.Cursor("late", 0));
        }
    }

    @Test
    void aLostTailTakesNeitherANewGroupNorAGuestsConsumerNorARetirement() throws IOException {
        setMarginMs(3_600_000);
        local.ok("up");
        local.ok("register" + RISK);
        local.ok("register-consumer --stream changes-1 back");
        Path older = disks.copyOf(BUS);
        local.ok("add-group oms");
        try (Cluster cluster = local.open()) {
            cluster.bus().call(new BusCall.Register("prices", "reader"), TestCluster.PATIENCE);
        }
        local.ok("retire" + RISK);
        local.ok("retire-consumer --stream changes-1 back");
        local.ok("register-consumer --stream changes-1 back");

        disks.goBackUnnoticed(BUS, older);

        assertThat(consumersOf("results-1")).contains("oms-1", "oms-2");
        assertThat(consumersOf("prices")).containsExactly("reader");
        assertThat(consumersOf(CHANGES)).contains("back").doesNotContain("risk");
    }

    @Test
    void aRetirementThatOrderManagementHasLostOutlastsARebootOfTheBus() throws IOException {
        setMarginMs(3_600_000);
        local.ok("up");
        local.ok("register" + RISK);
        Path older = disks.copyOf(OMS);
        local.ok("retire" + RISK);
        local.ok("stop " + OMS);

        disks.goBackUnnoticed(BUS, disks.copyOfStopped(BUS));
        disks.force(OMS, older);

        assertThat(consumersOf(CHANGES)).doesNotContain("risk");
    }

    @Test
    void aConsumerOpensWhileOrderManagementIsAwayHoweverLongTheMargin() throws IOException {
        setMarginMs(3_600_000);
        local.ok("up");
        local.ok("register" + RISK);
        try (Cluster reader = Cluster.open(Cluster.fileIn(local.dir()), local.keyFile("read risk"))) {
            local.ok("verify");
            local.ok("stop " + OMS);
            local.ok("stop " + BUS);
            local.ok("start " + BUS);

            try (var consumer = StreamConsumer.open(reader.bus(), CHANGES, "risk")) {
                List<Message> messages = consumer.poll(TestCluster.PATIENCE);
                assertThat(messages).isNotEmpty();
                var commit = CompletableFuture.runAsync(
                        () -> consumer.commit(messages.get(0).id()));

                // The bus gives up on a call after 20 s.
                assertThat(commit).failsWithin(Duration.ofSeconds(22)).withThrowableOfType(TimeoutException.class);
                local.ok("start " + OMS);
                assertThat(commit).succeedsWithin(TestCluster.PATIENCE);
            }
        }
    }

    @Test
    void aBusWhoseSurvivorMissedARegistrationRecallsIt() throws IOException {
        local.close();
        create(3);
        setMarginMs(3_600_000);
        local.ok("up");
        local.ok("stop " + BUS);
        local.ok("register" + RISK);
        for (String lost : List.of("bus-1-b", "bus-1-c")) {
            kill(lost);
            disks.erase(lost);
        }
        for (String member : List.of(BUS, "bus-1-b", "bus-1-c")) {
            local.ok("start " + member);
        }
        local.awaitStatus(
                "all to answer", status -> status.group("bus-1").stream().allMatch(member -> member.replica() != null));

        local.ok("force-admission --accept-data-loss " + BUS);

        assertThat(changes().consumers()).anyMatch(cursor -> cursor.consumer().equals("risk"));
    }

    @Test
    void aMemberThatKeptItsDiskRecallsWhatItMissedAndTheOthersLost() throws IOException {
        local.close();
        create(3);
        setMarginMs(3_600_000);
        local.ok("up");
        List<String> others = List.of("bus-1-b", "bus-1-c");
        List<Path> older = List.of(disks.copyOf(others.get(0)), disks.copyOf(others.get(1)));
        local.ok("register-consumer --stream changes-1 later-than-the-copies");
        local.ok("verify");
        local.ok("stop " + BUS);
        local.ok("register" + RISK);
        kill(others.get(0), others.get(1));
        try (Cluster cluster = local.open()) {
            for (String member : others) {
                disks.putBack(member, older.get(others.indexOf(member)));
                SharedScratchpad.delete(cluster.config().id(), member);
            }
        }

        for (String member : List.of(BUS, others.get(0), others.get(1))) {
            local.ok("start " + member);
        }

        assertThat(consumersOf(CHANGES)).contains("risk");
    }

    @Test
    void aBusMemberInDoubtServesNoReaderOnceItsLeaderIsGoneToo() throws IOException {
        local.close();
        create(3);
        setMarginMs(3_600_000);
        local.ok("up");
        local.ok("verify");
        kill("oms-1-a", "oms-1-b", "oms-1-c", BUS);
        try (Cluster cluster = local.open()) {
            SharedScratchpad.delete(cluster.config().id(), BUS);
            local.ok("start " + BUS);
            local.awaitStatus("its readmission", status -> status.node(BUS).isHealthy());
            kill("bus-1-b", "bus-1-c", BUS);
            local.ok("start " + BUS);
            local.awaitStatus("its start", status -> status.node(BUS).replica() != null);

            assertThatThrownBy(() -> cluster.node(BUS).read(CHANGES, 0, 1, TestCluster.PATIENCE, block -> {}))
                    .isInstanceOf(KestrelException.class)
                    .isNotInstanceOf(RangeUnavailableException.class);
        }
    }

    @Test
    void noNameChangesWhileOrderManagementIsAwayButAnAdminKeyStillOpensOne() throws IOException {
        local.ok("up");
        local.ok("register" + RISK);
        local.ok("verify");
        deposit("unread");
        local.ok("verify");
        local.ok("stop " + OMS);

        local.run("retire" + RISK).failedWith(1, "oms-1 keeps the consumers' names");
        try (Cluster cluster = local.open();
                var consumer = StreamConsumer.open(cluster.bus(), CHANGES, "risk")) {
            assertThatThrownBy(() -> cluster.bus().call(new BusCall.Register(CHANGES, "late"), Duration.ofSeconds(2)))
                    .isInstanceOf(KestrelException.class);
            consumer.commit(consumer.poll(TestCluster.PATIENCE).get(0).id());
        }
        assertThat(consumersOf(CHANGES)).contains("risk").doesNotContain("late");
    }

    @Test
    void aConsumerGoesOverAJumpWithNoMomentInWhichTheTrimIsFree() throws IOException {
        local.ok("up");
        local.ok("register" + RISK);
        local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
        deposit("lost");
        local.ok("down");
        local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
        local.ok("up");

        local.run("retire" + RISK).failedWith(2, "skip-consumer");
        assertThat(local.ok("skip" + RISK)).anyMatch(line -> line.contains("to " + Generations.start(2)));

        readAndCommit(Generations.start(2));
        assertThat(local.ok("skip" + RISK)).anyMatch(line -> line.contains("skips nothing"));
        local.ok("retire" + RISK);
    }

    @Test
    void aSurvivorWhoseLastChangesWereNeverPublishedNamesAllThatTookTheirIds() throws IOException {
        local.ok("up");
        deposit("kept");
        local.ok("verify");
        Path agreeing = disks.copyOf(OMS);
        local.ok("stop " + BUS);
        for (int i = 0; i < 12; i++) {
            deposit("unpublished-" + i);
        }
        Path diverged = disks.copyOfStopped(OMS);
        local.ok("start " + BUS);
        disks.force(OMS, agreeing);
        local.ok("revoke trade 1 --none-elsewhere");
        for (int i = 0; i < 12; i++) {
            deposit("published-" + i);
        }
        local.ok("verify");

        assertThat(String.join("\n", disks.force(OMS, diverged)))
                .contains("revoke trade key 1 of 1", "transfer published-0:", "transfer published-11:")
                .doesNotContain("transfer kept");
        try (Cluster cluster = local.open()) {
            assertThat(cluster.venue().groups().get(0).revocations()).hasSize(1);
        }
    }

    @Test
    void aFileThatLacksAGroupRepairsNoBusAndAdmitsNoSurvivor() throws IOException {
        local.ok("up");
        Path stale = disks.copyOf("matching-1-a");
        Path old = Files.copy(Cluster.fileIn(local.dir()), local.dir().resolve("old.toml"));
        local.ok("add-group oms");
        local.ok("verify");

        Run.kestrel(List.of("repair-bus", "--config", old.toString())).failedWith(1, "copy the current file here");
        disks.startOn("matching-1-a", stale);
        Run.kestrel(List.of("force-admission", "--config", old.toString(), "--accept-data-loss", "matching-1-a"))
                .failedWith(1, "copy the current file here");
    }

    private List<String> consumersOf(String stream) throws IOException {
        try (Cluster cluster = local.open()) {
            return cluster.bus().call(new BusCall.Describe(stream), TestCluster.PATIENCE).consumers().stream()
                    .map(BusCall.Cursor::consumer)
                    .toList();
        }
    }

    private void kill(String... nodes) throws IOException {
        for (String node : nodes) {
            NodeProcess process = local.process(node);
            process.kill();
            process.awaitExit();
        }
    }

    private void setMarginMs(long millis) throws IOException {
        Path file = Cluster.fileIn(local.dir());
        Files.writeString(
                file,
                Files.readString(file).replaceFirst("(?m)^#? ?trim_margin_ms = .*", "trim_margin_ms = " + millis));
    }

    private void deposit(String id) throws IOException {
        try (Cluster cluster = local.open()) {
            cluster.venue().transfer(new OmsChange.Transfer(id, List.of(new OmsChange.Movement(1, 0, 5))));
        }
    }

    private ClusterStatus.StreamState changes() throws IOException {
        return local
                .awaitStatus(
                        "the consumers",
                        status -> status.stream(CHANGES)
                                .filter(ClusterStatus.StreamState::consumersKnown)
                                .isPresent())
                .stream(CHANGES)
                .orElseThrow();
    }

    /** Returns the ID that it has committed. */
    private long readAndCommit(long expectedAfterId) throws IOException {
        try (Cluster cluster = local.open();
                var consumer = StreamConsumer.open(cluster.bus(), CHANGES, "risk")) {
            List<Message> messages = consumer.poll(TestCluster.PATIENCE);
            assertThat(messages.get(0).prevId()).isEqualTo(expectedAfterId);
            long lastId = messages.get(messages.size() - 1).id();
            consumer.commit(lastId);
            return lastId;
        }
    }
}
