package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.kafka.LocalKafka;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of an earlier release moves to this one a node at a time, under a load whose every effect is checked. */
class PreviousReleaseTest {
    private static final List<String> GROUPS = List.of("oms-1", "matching-1", "bus-1");

    /** Only a leader that has dropped its first log file sends a snapshot. This many requests fill one in each group. */
    private static final int FIRST_REQUESTS = 300_000;

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
    void eachReleaseLeadsTheOtherAndInstallsItsSnapshotsAndThenTheNewRulesStart(String version, @TempDir Path dir)
            throws IOException {
        PreviousRelease old = new PreviousRelease(version);
        try (TestCluster local = new TestCluster(dir)) {
            create(old, local, "");
            try (OpenEndedLoad load = new OpenEndedLoad(local, FIRST_REQUESTS)) {
                local.ok("restart gateway-1 ledger-1");
                // Members "a" move to the new release, on the old one's snapshots.
                for (String group : GROUPS) {
                    old.ok(local, "handover " + group + " --to " + group + "-b");
                    install(local, group + "-b", group + "-a", local::ok);
                }
                local.ok("deposit --account 20 --asset 0 --amount 700 --id first");
                awaitAgreement(local, load);

                for (String group : GROUPS) {
                    old.ok(local, "handover " + group + " --to " + group + "-a");
                }
                old.ok(local, "deposit --account 20 --asset 0 --amount 700 --id first");
                old.ok(local, "withdraw --account 20 --asset 0 --amount 200 --id second");
                awaitAgreement(local, load);

                // Members "b" stay on the old release, and lead it again from the new one's snapshots.
                for (String group : GROUPS) {
                    local.ok("handover " + group + " --to " + group + "-a");
                    install(local, group + "-a", group + "-b", command -> old.ok(local, command));
                    local.ok("handover " + group + " --to " + group + "-b");
                }
                local.ok("withdraw --account 20 --asset 0 --amount 200 --id second");
                List<String> left = awaitAgreement(local, load).nodes().stream()
                        .filter(node -> old.runsIn(node.pid()))
                        .map(NodeState::name)
                        .toList();
                assertThat(left).contains("oms-1-b", "matching-1-b", "bus-1-b", "gateway-2", "ledger-2");
                assertThat(left).noneMatch(name -> name.endsWith("-a"));

                // Each group starts its new rules without waiting for the others, or for gateways and ledgers.
                for (String group : GROUPS) {
                    local.ok("restart " + group + "-b " + group + "-c");
                    if (!group.equals("bus-1")) {
                        awaitNewestRules(local, group);
                    }
                    awaitAgreement(local, load);
                }
                old.ok(local, "deposit --account 20 --asset 0 --amount 50 --id third");
                local.ok("restart gateway-2 ledger-2 ledger-3");
                assertThat(awaitAgreement(local, load).nodes()).noneMatch(node -> old.runsIn(node.pid()));
                load.finishAndCheck();
            }
            assertThat(local.ok("balances --account 20").get(1)).startsWith("20,0,550,0");
            verify(local);
        }
    }

    /** The releases fence differently, and each must read what the other leaves in the topics and the consumers' tables. */
    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
    void onKafkaEachReleaseFencesTheOtherAndReadsWhatItWrote(String version, @TempDir Path dir, @TempDir Path brokers)
            throws IOException {
        PreviousRelease old = new PreviousRelease(version);
        List<String> groups = List.of("oms-1", "matching-1");
        try (LocalKafka kafka = LocalKafka.on(brokers, 3);
                TestCluster local = new TestCluster(dir)) {
            kafka.startAll(false, "");
            create(old, local, " --kafka " + kafka.bootstrap());
            try (OpenEndedLoad load = new OpenEndedLoad(local, 2_000)) {
                for (String node : List.of("gateway-1", "ledger-1", "oms-1-a", "matching-1-a")) {
                    local.ok("restart " + node);
                }
                // Each pairing of the results' publisher and their reader, which also publishes trades and changes.
                for (String leader :
                        List.of("oms-1-b", "matching-1-b", "matching-1-a", "oms-1-a", "matching-1-b", "oms-1-b")) {
                    local.ok("handover " + leader.substring(0, leader.length() - 2) + " --to " + leader);
                    local.ok("deposit --account 20 --asset 0 --amount 100 --id " + UUID.randomUUID());
                    awaitPublished(local, load);
                    assertThat(old.runsIn(local.process(leader).pid().orElseThrow()))
                            .isEqualTo(leader.endsWith("-b"));
                }
                for (String group : groups) {
                    local.ok("restart " + group + "-b");
                    local.ok("restart " + group + "-c");
                    awaitNewestRules(local, group);
                    awaitPublished(local, load);
                }
                local.ok("restart gateway-2 ledger-2 ledger-3");
                assertThat(awaitAgreement(local, load).nodes()).noneMatch(node -> old.runsIn(node.pid()));
                load.finishAndCheck();
            }
            assertThat(local.ok("balances --account 20").get(1)).startsWith("20,0,600,0");
            verify(local);
        }
    }

    private static void verify(TestCluster local) throws IOException {
        local.ok("verify");
        try (Cluster cluster = local.open()) {
            for (NodeConfig node : cluster.config().nodes()) {
                assertThat(cluster.process(node.name()).log()).content().doesNotContain("diverged", "ALARM");
            }
        }
    }

    private static void create(PreviousRelease old, TestCluster local, String options) throws IOException {
        old.ok(
                local,
                "create --hosts 127.0.0.1 --instruments 4 --accounts 20 --gateways 2 --port " + local.port() + options);
        Path file = Cluster.fileIn(local.dir());
        Files.writeString(
                file,
                Files.readString(file)
                        // Leaders change only when the test says, however busy the machine is.
                        .replaceFirst("election_timeout_ms = \\d+", "election_timeout_ms = 2000")
                        .replaceFirst("log_segment_bytes = \\d+", "log_segment_bytes = " + (2 << 20))
                        .replaceFirst("snapshot_every_bytes = \\d+", "snapshot_every_bytes = " + (512 << 10)));
        old.ok(local, "format");
        old.ok(local, "up");
    }

    /** Has a release rebuild a node, and makes sure that it got the leader's own snapshot. */
    private static void install(TestCluster local, String leader, String node, Consumer<String> release)
            throws IOException {
        String group = node.substring(0, node.lastIndexOf('-'));
        local.ok("snapshot " + leader);
        Path log = local.process(node).log();
        int before = Files.readString(log).length();
        release.accept("replace-disk --erase " + node);
        assertThat(Files.readString(log).substring(before)).contains("installed a snapshot");
        assertThat(local.leaderOf(group)).isEqualTo(leader);
    }

    /**
     * Lets the load go on for a while, and waits until every replica has applied that. Replicas compare their checksums
     * as they go, so one that differs is not healthy.
     */
    private static ClusterStatus awaitAgreement(TestCluster local, OpenEndedLoad load) throws IOException {
        load.awaitMoreAnswers(2_000);
        var committed = local.awaitStatus("every node", PreviousReleaseTest::isHealthy).nodes().stream()
                .filter(node -> node.config().isReplica())
                .collect(
                        Collectors.toMap(NodeState::group, node -> replica(node).commitIndex(), Math::max));
        return local.awaitStatus(
                "every replica to apply " + committed,
                status -> isHealthy(status)
                        && status.nodes().stream()
                                .filter(node -> node.config().isReplica())
                                .allMatch(node ->
                                        replica(node).appliedIndex() > requireNonNull(committed.get(node.group()))));
    }

    /** Also waits until every consumer of every published stream has committed what has been produced by now. */
    private static void awaitPublished(TestCluster local, OpenEndedLoad load) throws IOException {
        ClusterStatus before = awaitAgreement(local, load);
        for (String stream : List.of("results-1", "trades-1", "changes-1")) {
            long producedId = before.stream(stream).orElseThrow().lastId();
            local.awaitStatus(
                    "every consumer of " + stream + " to commit ID " + producedId,
                    status -> status.stream(stream)
                            .filter(now -> now.consumedId() >= producedId)
                            .isPresent());
        }
    }

    private static boolean isHealthy(ClusterStatus status) {
        return status.nodes().stream()
                .allMatch(node -> node.isHealthy()
                        && (!node.config().isReplica() || node.note().isEmpty()));
    }

    private static NodeStatus replica(NodeState node) {
        return requireNonNull(node.replica());
    }

    private static void awaitNewestRules(TestCluster local, String group) throws IOException {
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> local.ok("rules " + group).stream()
                                .skip(1)
                                .map(row -> row.split(",", -1))
                                .allMatch(cells -> cells[1].equals(cells[2]))))
                .as("every member of %s has started the newest rules that it knows", group)
                .isTrue();
    }
}
