package io.kestrel.cli.process;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.WarmUpPlan;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Streams;
import io.kestrel.state.Memory;
import io.kestrel.warmup.WarmUp;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/** Runs a node's {@link WarmUp} in the background. Its folder exists until it is over, which is how {@code up} knows. */
final class Warming {
    /** The practice writes some tens of MiB, which must not be what fills a disk. */
    private static final long LEAST_FREE_BYTES = 1L << 30;

    /** How many of a machine's arrays become large in its first minute at the peak rate. */
    private static final Map<String, Integer> GROWING_ARRAYS = Map.of("oms", 12, "matching", 10);

    private static final long LOOK_EVERY_NS = 500_000_000;
    private static final double BUSY_CORES = 0.2;

    private final NodeConfig node;
    private final Consumer<String> log;
    private final Path folder;
    private final WarmUpPlan plan;
    private final boolean severalGroups;
    private long lookedNs = System.nanoTime();
    private long workedNs;
    private boolean busy;

    /** Make it before the node answers anybody. */
    Warming(Cluster cluster, NodeConfig node, Consumer<String> log) throws IOException {
        this.node = node;
        this.log = log;
        severalGroups = cluster.config().groups("oms") > 1 || cluster.config().groups("matching") > 1;
        folder = cluster.process(node.name()).warmUpFolder();
        IoUtil.delete(folder.toFile(), true);
        boolean hasRoom = folder.toFile().getParentFile().getUsableSpace() >= LEAST_FREE_BYTES;
        plan = hasRoom ? WarmUpPlan.ofThisProcess(cluster, node) : WarmUpPlan.NONE;
        if (plan != WarmUpPlan.NONE) {
            PrivateFiles.folder(folder);
        }
    }

    /** Call it once the node is at work, so that it delays nothing. */
    void start() {
        if (plan != WarmUpPlan.NONE) {
            Thread thread = new Thread(this::run, "warm-up");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void run() {
        long startNs = System.nanoTime();
        try {
            String kind = node.isReplica() ? Streams.kind(node.group()) : node.group();

            long trades = WarmUp.run(folder, kind, severalGroups, plan.limit(), this::isBusy);
            if (plan == WarmUpPlan.FULL) {
                Memory.readyForGrowth(GROWING_ARRAYS.getOrDefault(kind, 0));
            }
            log.accept("warmed up on " + trades + " private trades in " + (System.nanoTime() - startNs) / 1_000_000
                    + " ms");
        } catch (IOException | RuntimeException e) {
            log.accept("gave up warming up, so its first seconds of trading may be slow: " + e);
        } finally {
            // This frees the practice's memory outside the heap, and leaves the first collection of trading little to
            // copy.
            System.gc();
            IoUtil.delete(folder.toFile(), true);
        }
    }

    /** The node's loops and their workers are named after it. */
    private boolean isBusy() {
        long nowNs = System.nanoTime();
        if (nowNs - lookedNs >= LOOK_EVERY_NS) {
            ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
            Thread[] threads = new Thread[2 * Thread.activeCount()];
            long totalNs = Arrays.stream(threads, 0, Thread.enumerate(threads))
                    .filter(thread -> thread.getName().startsWith(node.name()))
                    .mapToLong(thread -> clocks.getThreadCpuTime(thread.getId()))
                    .sum();
            busy = totalNs - workedNs > BUSY_CORES * (nowNs - lookedNs);
            workedNs = totalNs;
            lookedNs = nowNs;
        }
        return busy;
    }
}
