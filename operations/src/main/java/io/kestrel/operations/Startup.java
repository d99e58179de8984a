package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.ClusterStatus.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Takes a cluster from any mixture of stopped and running nodes to trading. */
final class Startup {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** A cluster trades without a minority, so that is all the wait a slow or frozen node gets. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final List<NodeProcess> started = new ArrayList<>();

    Startup(Cluster cluster) {
        this.cluster = cluster;
    }

    ClusterStatus run() throws IOException {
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
                        && status.streams().stream()
                                .allMatch(stream -> stream.stuck().isEmpty()));
        return cluster.status();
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
                            .collect(Collectors.joining()));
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
