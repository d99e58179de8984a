package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.platform.Address;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** The steps and checks that tests of upgrades from an earlier release share. */
final class Upgrades {
    private Upgrades() {}

    static void verify(TestCluster local) throws IOException {
        local.ok("verify");
        try (Cluster cluster = local.open()) {
            for (NodeConfig node : cluster.config().nodes()) {
                assertThat(cluster.process(node.name()).log()).content().doesNotContain("diverged", "ALARM");
            }
        }
    }

    static void create(PreviousRelease old, TestCluster local, String options) throws IOException {
        old.ok(
                local,
                "create --hosts 127.0.0.1 --instruments 4 --accounts 20 --gateways 2 --port " + local.port() + options);
        Path file = Cluster.fileIn(local.dir());
        Files.writeString(
                file,
                Files.readString(file)
                        // No leader is deposed, however busy the machine is.
                        .replaceFirst("election_timeout_ms = \\d+", "election_timeout_ms = 2000")
                        .replaceFirst("log_segment_bytes = \\d+", "log_segment_bytes = " + (2 << 20))
                        .replaceFirst("snapshot_every_bytes = \\d+", "snapshot_every_bytes = " + (512 << 10)));
        old.ok(local, "format");
        old.ok(local, "up");
        if (options.contains("--kafka")) {
            // The load is this release's, and cannot give a Kafka of an earlier one a new name.
            List.of("results-1", "trades-1")
                    .forEach(stream -> old.ok(local, "register-consumer --stream " + stream + " load-record"));
        }
    }

    /**
     * Lets the load go on for a while, and waits until every replica has applied that. Replicas compare their checksums
     * as they go, so one that differs is not healthy.
     */
    static ClusterStatus awaitAgreement(TestCluster local, OpenEndedLoad load) throws IOException {
        load.awaitMoreAnswers(2_000);
        var committed = local.awaitStatus("every node", Upgrades::isHealthy).nodes().stream()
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
    static void awaitPublished(TestCluster local, OpenEndedLoad load) throws IOException {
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

    static void failToLogOn(TestCluster local, String name) throws IOException {
        Address address = local.process(name).node().address();
        local.awaitStatus(name, status -> !status.node(name).note().contains("cannot connect"));
        try (Cluster cluster = local.open()) {
            List<Address> gateway = List.of(address);
            assertThatThrownBy(() -> Trader.connect(gateway, cluster.tradeKey(1), new TraderListener() {})
                            .close())
                    .isInstanceOf(KestrelException.class);
        }
    }

    static void awaitLogged(TestCluster local, String node, String text) throws IOException {
        Path log = local.process(node).log();
        Await.until(TestCluster.PATIENCE, () -> Files.readString(log).contains(text));
        assertThat(log).content().contains(text);
    }

    private static boolean isHealthy(ClusterStatus status) {
        return status.nodes().stream()
                .allMatch(node -> node.isHealthy()
                        && (!node.config().isReplica() || node.note().isEmpty()));
    }

    private static NodeStatus replica(NodeState node) {
        return requireNonNull(node.replica());
    }

    static void awaitNewestRules(TestCluster local, String group) throws IOException {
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
