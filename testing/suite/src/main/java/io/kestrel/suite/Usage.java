package io.kestrel.suite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a job takes of the machine, from samples of its processes. The last moments of each are missed. */
final class Usage {
    private static final int TICKS_A_SECOND = 100;

    /** @param ticks its own processor time, and that of the children that it has waited for */
    private record Sample(long parent, long ticks) {}

    private Map<Long, Sample> living = Map.of();
    private long endedTicks;
    private int mostProcesses;

    void sample(List<ProcessHandle> processes) {
        Map<Long, Sample> now = new HashMap<>();
        processes.forEach(process -> read(process.pid()).ifPresent(sample -> now.put(process.pid(), sample)));
        living.forEach((pid, last) -> {
            // Otherwise its parent has its time now. A node's parent is no part of the job.
            if (!now.containsKey(pid) && !living.containsKey(last.parent)) {
                endedTicks += last.ticks;
            }
        });
        living = now;
        mostProcesses = Math.max(mostProcesses, now.size());
    }

    long processorSeconds() {
        return (endedTicks + living.values().stream().mapToLong(Sample::ticks).sum()) / TICKS_A_SECOND;
    }

    int mostProcesses() {
        return mostProcesses;
    }

    /** See proc_pid_stat(5). The fields are counted from the third, which follows the program's name. */
    private static Optional<Sample> read(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), ISO_8859_1);
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            long ticks = 0;
            for (int field = 11; field <= 14; field++) {
                ticks += Long.parseLong(fields[field]);
            }
            return Optional.of(new Sample(Long.parseLong(fields[1]), ticks));
        } catch (IOException ended) {
            return Optional.empty();
        }
    }
}
