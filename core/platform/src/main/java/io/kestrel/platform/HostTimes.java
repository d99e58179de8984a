package io.kestrel.platform;

import java.util.Arrays;
import java.util.stream.Stream;

/** The time of all of a virtual machine's cores that it has ever had, busy or idle, and that its host has withheld. The unit is the kernel's. */
public record HostTimes(long given, long withheld) {
    public static final HostTimes UNKNOWN = new HostTimes(0, 0);

    /** Reads the first line of Linux's {@code /proc/stat}, whose eighth count is the time withheld. */
    public static HostTimes parse(String line) {
        long[] counts = Stream.of(line.split(" +", -1))
                .skip(1)
                .limit(8)
                .mapToLong(Long::parseLong)
                .toArray();
        return new HostTimes(Arrays.stream(counts, 0, 7).sum(), counts[7]);
    }
}
