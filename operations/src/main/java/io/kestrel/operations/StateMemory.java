package io.kestrel.operations;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import java.util.List;

/** Divides a host's memory among the replicated state of the nodes on it. */
public final class StateMemory {
    /** Beside each node's heap and state: the log, the rings, network buffers and the JVM itself. */
    private static final long FIXED_BYTES = 256L << 20;

    /** A host that is too small for its nodes' heaps can still run a small venue, which does not fill them. */
    private static final long LEAST_BYTES = 256L << 20;

    /** Hosts of one kind report slightly different sizes from boot to boot. */
    private static final long STEP_BYTES = 32L << 20;

    private StateMemory() {}

    public static long bytesFor(ClusterConfig config, NodeConfig node, Host host) {
        List<NodeConfig> beside = config.nodes().stream()
                .filter(other -> other.address().host().equals(node.address().host()))
                .toList();
        long spare = host.memoryBytes()
                - beside.stream()
                        .mapToLong(other -> ((long) other.heapMib() << 20) + FIXED_BYTES)
                        .sum();
        int weights = beside.stream().mapToInt(StateMemory::weight).sum();
        return Math.max(LEAST_BYTES, spare / Math.max(weights, 1) * weight(node) / STEP_BYTES * STEP_BYTES);
    }

    /** For as many orders, order management needs about twice what matching does. The others' state is small. */
    private static int weight(NodeConfig node) {
        return node.group().startsWith("oms-") ? 2 : node.group().startsWith("matching-") ? 1 : 0;
    }
}
