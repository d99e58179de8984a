package io.kestrel.lab.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The most memory that nodes have held, from the kernel's own high-water mark. */
final class Footprint {
    private static final long MIB = 1 << 20;

    /** Beside the heap: the log, the rings, network buffers and the JVM itself. */
    private static final long FIXED_BYTES = 1024 * MIB;

    /** Tables double as they grow, and hold both copies meanwhile. */
    private static final long BYTES_PER_OPEN_ORDER = 256;

    private Footprint() {}

    static long residentMib(Rig rig, String node) throws IOException {
        return read(rig, node, "VmRSS:") / MIB;
    }

    /** Memory may grow with the orders that are open, but not with what is queued. */
    static void requireBounded(Rig rig, List<String> nodes, long openOrders) throws IOException {
        String largest = nodes.get(0);
        for (String node : nodes) {
            largest = read(rig, node, "VmHWM:") > read(rig, largest, "VmHWM:") ? node : largest;
        }
        long peakBytes = read(rig, largest, "VmHWM:");
        long boundBytes =
                rig.cluster.config().node(largest).heapMib() * MIB + FIXED_BYTES + openOrders * BYTES_PER_OPEN_ORDER;
        rig.evidence.require(
                peakBytes <= boundBytes,
                "the most memory, %,d MiB on %s, is within the %,d MiB allowed for %,d open orders",
                peakBytes / MIB,
                largest,
                boundBytes / MIB,
                openOrders);
    }

    static long openOrders(Rig rig) {
        return rig.cluster.venue().groups().stream()
                .mapToLong(oms -> oms.venue().openOrders())
                .sum();
    }

    private static long read(Rig rig, String node, String field) throws IOException {
        long pid = rig.cluster.process(node).pid().orElseThrow();
        return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                .filter(line -> line.startsWith(field))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }
}
