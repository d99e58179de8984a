package io.kestrel.lab.bench;

import io.kestrel.operations.ClusterStatus;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** What each kind of thread of a cluster and its load has cost between two moments, by Linux's own counts. */
public final class ThreadMeter {
    private static final double LEAST_CORES = 0.08;
    private static final int KERNEL_TICKS_FIELD = 12;
    private static final long TICK_NS = 10_000_000;

    private record Owner(String kind, String name) {}

    private record Use(long threads, long runningNs, long kernelNs, long queuedNs, long runs) {
        static final Use NONE = new Use(0, 0, 0, 0, 0);

        Use plus(Use other) {
            return new Use(
                    threads + other.threads,
                    runningNs + other.runningNs,
                    kernelNs + other.kernelNs,
                    queuedNs + other.queuedNs,
                    runs + other.runs);
        }

        Use since(Use then) {
            return plus(new Use(0, -then.runningNs, -then.kernelNs, -then.queuedNs, -then.runs));
        }
    }

    private record Reading(String kind, Use use) {}

    private record Moment(long nowNs, Map<Path, Reading> threads) {}

    private final Map<Long, Owner> owners = new HashMap<>();
    private final List<Moment> moments = new ArrayList<>();

    /** Nodes count under the roles that they have in this status. One that is restarted is left out. */
    ThreadMeter(ClusterStatus status, List<ProcessHandle> players) {
        for (ClusterStatus.NodeState node : status.nodes()) {
            String role = node.config().isReplica() ? " " + node.role() : "";
            owners.put(node.pid(), new Owner(Streams.kind(node.group()) + role, node.name()));
        }
        Owner generator = new Owner(CpuMeter.GENERATOR, CpuMeter.GENERATOR);
        owners.put(ProcessHandle.current().pid(), generator);
        players.forEach(player -> owners.put(player.pid(), generator));
    }

    int samples() {
        return moments.size();
    }

    void sample() {
        Map<Path, Reading> threads = new HashMap<>();
        long nowNs = System.nanoTime();
        owners.forEach((pid, owner) -> {
            try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc", pid.toString(), "task"))) {
                tasks.forEach(task -> read(task, owner, threads));
            } catch (IOException | DirectoryIteratorException killed) {
                // A fault has ended it.
            }
        });
        moments.add(new Moment(nowNs, threads));
    }

    /** Nothing unless there have been two samples. */
    List<String> table() {
        if (moments.size() < 2) {
            return List.of();
        }
        Moment first = moments.get(0);
        Moment last = moments.get(moments.size() - 1);
        Map<String, Use> byKind = new TreeMap<>();
        last.threads.forEach((task, now) -> {
            Reading then = first.threads.get(task);
            byKind.merge(now.kind, now.use.since(then == null ? Use.NONE : then.use), Use::plus);
        });
        double periodNs = (double) (last.nowNs - first.nowNs);
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT, "%-36s%7s%7s%7s%8s", "Threads, and their cores", "busy", "kernel", "queued", "runs/s"));
        byKind.forEach((kind, use) -> {
            if (use.runningNs / periodNs >= LEAST_CORES) {
                lines.add(String.format(
                        Locale.ROOT,
                        "  %-30s%4d%7.2f%7.2f%7.2f%8.0f",
                        kind,
                        use.threads,
                        use.runningNs / periodNs,
                        use.kernelNs / periodNs,
                        use.queuedNs / periodNs,
                        use.runs * 1e9 / periodNs));
            }
        });
        return lines;
    }

    private static void read(Path task, Owner owner, Map<Path, Reading> threads) {
        try {
            String stat = Files.readString(task.resolve("stat"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            String[] times = Files.readString(task.resolve("schedstat")).strip().split(" ", -1);
            String name = stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'));
            Use use = new Use(
                    1,
                    Long.parseLong(times[0]),
                    Long.parseLong(fields[KERNEL_TICKS_FIELD]) * TICK_NS,
                    Long.parseLong(times[1]),
                    Long.parseLong(times[2]));
            threads.put(task, new Reading(owner.kind + ": " + jobOf(name, owner.name), use));
        } catch (IOException ended) {
            // A thread may end at any time.
        }
    }

    /** A thread's name without its node's name or its own number. A loop has only those. */
    private static String jobOf(String thread, String node) {
        String job = (thread.startsWith(node) ? thread.substring(node.length()) : thread)
                .replaceAll("[-.#][0-9]*$|^[-.]", "");
        return job.matches("[0-9]*") ? "loop" : job;
    }
}
