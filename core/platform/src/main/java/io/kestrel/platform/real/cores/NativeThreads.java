package io.kestrel.platform.real.cores;

import io.kestrel.platform.HostTimes;
import io.kestrel.platform.ThreadTimes;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** The process's threads, by Linux's numbers. A flood of connections can use up the descriptors, so nothing here fails for want of one. */
public final class NativeThreads {
    private static final int MOST_CORES = 8192;

    /** Linux's number on x86-64. */
    private static final int GETTID = 186;

    private NativeThreads() {}

    static int current() {
        return (int) Libc.syscall(GETTID, 0, new long[1], 0);
    }

    static List<Integer> all() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.map(thread -> Integer.valueOf(String.valueOf(thread.getFileName())))
                    .toList();
        } catch (IOException e) {
            return List.of();
        }
    }

    public static ThreadTimes ownTimes() {
        return timesIn("/proc/thread-self");
    }

    public static HostTimes hostTimes() {
        try (BufferedReader lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
            String first = lines.readLine();
            // A container may mask the file with an empty one.
            return first == null ? HostTimes.UNKNOWN : HostTimes.parse(first);
        } catch (IOException e) {
            return HostTimes.UNKNOWN;
        }
    }

    static ThreadTimes timesOf(int thread) {
        return timesIn("/proc/self/task/" + thread);
    }

    /** Its first 15 characters, or nothing if the thread has ended. */
    static String nameOf(int thread) {
        try {
            return Files.readString(Path.of("/proc/self/task/" + thread, "comm"), StandardCharsets.ISO_8859_1)
                    .strip();
        } catch (IOException e) {
            return "";
        }
    }

    static List<Integer> coresOf(int thread) {
        long[] mask = new long[MOST_CORES / Long.SIZE];
        Libc.sched_getaffinity(thread, MOST_CORES / Byte.SIZE, mask);
        return BitSet.valueOf(mask).stream().boxed().toList();
    }

    /** Does nothing if the thread has ended, or if all of those cores have been taken from the process. */
    static void confine(int thread, List<Integer> cores) {
        BitSet wanted = new BitSet();
        cores.forEach(wanted::set);
        long[] mask = wanted.toLongArray();
        Libc.sched_setaffinity(thread, (long) mask.length * Long.BYTES, mask);
    }

    private static ThreadTimes timesIn(String folder) {
        try {
            String[] fields = Files.readString(Path.of(folder, "schedstat")).split(" ", -1);
            return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException e) {
            return ThreadTimes.UNKNOWN;
        }
    }
}
