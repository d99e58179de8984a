package io.kestrel.operations.process;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.buffer.PageMemory;

/** The least heap in which a replica can keep its streams. */
public final class Heaps {
    private Heaps() {}

    public static void requireEnough(ClusterConfig config, NodeConfig node) {
        int leastMib = leastMib(config, node);
        if (node.heapMib() < leastMib) {
            throw new IllegalArgumentException(node.name() + " needs a heap_mib of at least " + leastMib + " for its "
                    + streamsOf(config, node) + " streams, and has " + node.heapMib());
        }
    }

    public static int leastMib(ClusterConfig config, NodeConfig node) {
        long bytes = PageMemory.leastHeapBytes(config.tuning().streamSegmentBytes(), streamsOf(config, node));
        return node.isReplica() ? (int) -Math.floorDiv(-bytes, 1 << 20) : 0;
    }

    private static int streamsOf(ClusterConfig config, NodeConfig node) {
        return switch (Streams.kind(node.group())) {
            // Trades, changes, reports and requests, and orders for each matching group.
            case "oms" -> 4 + config.groups("matching");
            // Results and the book, and receipts for each order-management group.
            case "matching" -> 2 + config.groups("oms");
            case "bus" ->
                (int) config.publishedStreams().stream()
                        .filter(stream -> config.busOf(stream).equals(node.group()))
                        .count();
            default -> 0;
        };
    }
}
