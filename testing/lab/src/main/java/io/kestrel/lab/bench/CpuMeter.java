package io.kestrel.lab.bench;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The processor time that a cluster and its load have used, sampled so that a killed node's share is not lost. */
public final class CpuMeter {
    /** The name under which the load's own processes are counted. Nodes are counted by their kind of group. */
    public static final String GENERATOR = "generator";

    private final Cluster cluster;
    private final List<ProcessHandle> generator = new ArrayList<>();
    private final Map<Long, Duration> lastByPid = new HashMap<>();
    private final NavigableMap<Long, Map<String, Duration>> usedUntilUs = new TreeMap<>();

    CpuMeter(Cluster cluster, List<ProcessHandle> players) {
        this.cluster = cluster;
        generator.add(ProcessHandle.current());
        generator.addAll(players);
    }

    void sample(long tapeUs) {
        Map<String, Duration> used = new TreeMap<>();
        generator.forEach(process -> add(used, GENERATOR, process));
        for (NodeConfig node : cluster.config().nodes()) {
            try {
                cluster.process(node.name())
                        .pid()
                        .ifPresent(pid -> ProcessHandle.of(pid)
                                .ifPresent(process -> add(used, Streams.kind(node.group()), process)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        usedUntilUs.put(tapeUs, used);
    }

    /** The mean number of busy cores by kind of process, between the samples that lie in a period. */
    public Map<String, Double> cores(long fromUs, long untilUs) {
        NavigableMap<Long, Map<String, Duration>> samples = usedUntilUs.subMap(fromUs, true, untilUs, true);
        Map<String, Double> cores = new TreeMap<>();
        if (samples.size() > 1) {
            double periodNs = 1e3 * (samples.lastKey() - samples.firstKey());
            for (Map<String, Duration> used :
                    samples.tailMap(samples.firstKey(), false).values()) {
                used.forEach((kind, time) -> cores.merge(kind, time.toNanos() / periodNs, Double::sum));
            }
        }
        return cores;
    }

    private void add(Map<String, Duration> used, String kind, ProcessHandle process) {
        process.info().totalCpuDuration().ifPresent(total -> {
            Duration before = lastByPid.put(process.pid(), total);
            used.merge(kind, before == null ? total : total.minus(before), Duration::plus);
        });
    }
}
