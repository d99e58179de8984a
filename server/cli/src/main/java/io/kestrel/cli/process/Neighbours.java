package io.kestrel.cli.process;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.WarmUpPlan;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The nodes on a node's host, itself included. */
record Neighbours(Cluster cluster, NodeConfig node) {
    List<String> groupsOfReplicas() {
        return all().stream()
                .filter(NodeConfig::isReplica)
                .map(NodeConfig::group)
                .distinct()
                .toList();
    }

    /** Whether this is a replica that has started long after most of them. Traders would wait for a gateway's compiling. */
    boolean isLateReplica(ProcessHandle own) {
        return node.isReplica()
                && own.info()
                        .startInstant()
                        .filter(start ->
                                isLate(start, all().stream().map(this::startOf).toList()))
                        .isPresent();
    }

    /** A node that is not running has no start. */
    static boolean isLate(Instant start, List<Optional<Instant>> ofAll) {
        Instant warmIfBefore = start.minus(WarmUpPlan.FULL.limit());
        long warm = ofAll.stream()
                .flatMap(Optional::stream)
                .filter(warmIfBefore::isAfter)
                .count();
        return 2 * warm > ofAll.size();
    }

    private Optional<Instant> startOf(NodeConfig other) {
        try {
            OptionalLong pid = cluster.process(other.name()).pid();
            return pid.isEmpty()
                    ? Optional.empty()
                    : ProcessHandle.of(pid.getAsLong())
                            .flatMap(process -> process.info().startInstant());
        } catch (IOException unreadable) {
            // This decides only which cores are used, so it must not stop the node.
            return Optional.empty();
        }
    }

    private List<NodeConfig> all() {
        return cluster.config().nodes().stream()
                .filter(other -> other.address().host().equals(node.address().host()))
                .toList();
    }
}
