package io.kestrel.operations.setup;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.site.SiteSteps;
import io.kestrel.operations.site.StandbyNote;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Takes a cluster from any mixture of stopped and running nodes to trading. */
public final class Startup {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** A cluster trades without a minority, so that is all the wait a slow or frozen node gets. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(10);

    /** Well over the longest that a first write to Kafka has taken on a busy host. */
    private static final Duration FLOW = Duration.ofSeconds(30);

    private final Cluster cluster;
    private final List<NodeProcess> started = new ArrayList<>();

    public Startup(Cluster cluster) {
        this.cluster = cluster;
    }

    public ClusterStatus run() throws IOException {
        new SiteSteps(cluster).requireMoveFinished();
        if (mustAskTheKeeper()) {
            StandbyStatus.launchKeeper(cluster);
        }
        ClusterStatus status = open();
        StandbyStatus.startKeeper(cluster);
        return status;
    }

    /** Leaves a standby site alone. */
    public ClusterStatus open() throws IOException {
        cluster.status().requireNoOldReleaseBeside(List.of());
        for (NodeProcess process : cluster.localProcesses()) {
            if (!process.isRunning()) {
                Ports.requireFree(process.node());
                started.add(process);
            }
        }
        cluster.prepareBus();
        for (NodeProcess process : started) {
            process.start();
        }
        require(this::hasLeaders);
        Setup.run(cluster);
        require(Startup::takesTraders);
        holdsWithin(
                STRAGGLERS,
                status -> status.nodes().stream().allMatch(NodeState::isHealthy)
                        && stuck(status).isEmpty());
        requireFlow();
        return cluster.status();
    }

    private boolean mustAskTheKeeper() throws IOException {
        for (NodeProcess process : cluster.localProcesses()) {
            if (new StandbyNote(process.node()).mustAsk(cluster.config().sites())) {
                return true;
            }
        }
        return false;
    }

    /** Starts a new group, and returns once all its members answer and one leads. */
    public void startGroup(List<NodeConfig> members) throws IOException {
        for (NodeConfig member : members) {
            NodeProcess process = cluster.process(member.name());
            started.add(process);
            process.start();
        }
        require(status -> members.stream()
                .allMatch(member -> status.node(member.name()).replica() != null
                        && status.leader(member.group()).isPresent()));
    }

    /** A halted venue is not meant to trade yet, as after a restore that loses data. */
    private void requireFlow() throws IOException {
        if (stuck(cluster.status()).isEmpty()
                || cluster.venue().groups().stream().allMatch(oms -> oms.venue().state() == TradingState.HALTED)) {
            return;
        }
        // No waiting ends an alarm.
        String stuck = Await.value(
                        FLOW,
                        () -> Optional.of(stuck(cluster.status()))
                                .filter(now -> now.isEmpty() || now.contains("ALARM")))
                .orElse(null);
        stuck = stuck == null ? stuck(cluster.status()) : stuck;
        if (!stuck.isEmpty()) {
            throw new KestrelException("the nodes are running, but the cluster cannot trade:" + stuck);
        }
    }

    /** A stream that waits for {@code repair-bus} is left out: that needs the nodes, and so comes after this. So are trades then, which wait for their results. */
    static String stuck(ClusterStatus status) {
        boolean resultsAwaitRepair = status.streams().stream()
                .anyMatch(stream -> Streams.kind(stream.name()).equals("results") && awaitsRepair(stream));
        return status.streams().stream()
                .filter(stream -> !stream.stuck().isEmpty() && !awaitsRepair(stream))
                .filter(stream -> !(resultsAwaitRepair
                        && Streams.kind(stream.name()).equals("trades")
                        && !stream.stuck().contains("ALARM")))
                .map(stream -> "\n  " + stream.name() + " is stuck: " + stream.stuck())
                .collect(Collectors.joining());
    }

    private static boolean awaitsRepair(ClusterStatus.StreamState stream) {
        return stream.stuck().contains(", but it is trimmed through ");
    }

    private boolean hasLeaders(ClusterStatus status) {
        return cluster.config().replicatedGroups().stream()
                .allMatch(group -> status.leader(group).isPresent());
    }

    private static boolean takesTraders(ClusterStatus status) {
        List<NodeState> gateways = status.group(NodeConfig.GATEWAY);
        return gateways.isEmpty() || gateways.stream().anyMatch(NodeState::isHealthy);
    }

    private void require(Predicate<ClusterStatus> condition) throws IOException {
        if (!holdsWithin(TIMEOUT, condition)) {
            throw new KestrelException("the cluster cannot trade after " + TIMEOUT.toSeconds() + " s:"
                    + cluster.status().nodes().stream()
                            .filter(node -> !node.isHealthy() || !node.note().isEmpty())
                            .map(node -> "\n  " + node.summary())
                            .collect(Collectors.joining())
                    + (mustAskTheKeeper() && StandbyStatus.of(cluster).keeper().replica() == null
                            ? "\n"
                                    + StandbyStatus.adviceOnSilence(
                                            cluster.config().sites())
                            : ""));
        }
    }

    private boolean holdsWithin(Duration timeout, Predicate<ClusterStatus> condition) throws IOException {
        return Await.until(timeout, () -> {
            for (NodeProcess process : started) {
                if (!process.isRunning()) {
                    throw process.exited();
                }
            }
            return condition.test(cluster.status());
        });
    }
}
