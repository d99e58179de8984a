package io.kestrel.protocol.metrics;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A histogram of times for one thread. Recording allocates nothing. */
public final class Durations {
    private static final long[] BOUNDS_NS = LongStream.of(
                    100,
                    200,
                    350,
                    500,
                    750,
                    1_000,
                    1_500,
                    2_000,
                    3_000,
                    5_000,
                    7_500,
                    10_000,
                    15_000,
                    20_000,
                    30_000,
                    50_000,
                    75_000,
                    100_000,
                    150_000,
                    250_000,
                    500_000,
                    1_000_000,
                    2_500_000,
                    10_000_000)
            .map(TimeUnit.MICROSECONDS::toNanos)
            .toArray();

    private final long[] counts = new long[BOUNDS_NS.length + 1];
    private long totalNs;

    /** The longest time in each bucket. The last is infinite. */
    public static double[] boundsSeconds() {
        return IntStream.rangeClosed(0, BOUNDS_NS.length)
                .mapToDouble(bucket -> bucket < BOUNDS_NS.length ? BOUNDS_NS[bucket] / 1e9 : Double.POSITIVE_INFINITY)
                .toArray();
    }

    public void record(long durationNs) {
        int found = Arrays.binarySearch(BOUNDS_NS, durationNs);
        counts[found >= 0 ? found : -found - 1]++;
        totalNs += durationNs;
    }

    /** How many times fell in each bucket. */
    public long[] counts() {
        return counts.clone();
    }

    public long totalNs() {
        return totalNs;
    }

    void add(Durations other) {
        Arrays.setAll(counts, bucket -> counts[bucket] + other.counts[bucket]);
        totalNs += other.totalNs;
    }
}
