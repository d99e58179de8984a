package io.kestrel.monitoring.console;

import io.kestrel.protocol.metrics.Durations;
import io.kestrel.protocol.metrics.Metric;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The counters of gateways that the plots need. {@code waits} has, for each bucket, the waits that were no longer. */
record Tally(long requests, long refusals, List<Long> waits) {
    private static final double[] BOUNDS_SECONDS = Durations.boundsSeconds();

    static final Tally ZERO = new Tally(0, 0, Collections.nCopies(BOUNDS_SECONDS.length, 0L));

    /** Reads a gateway's metrics page. A stuck gateway's has no counters. */
    static Optional<Tally> parse(String page) {
        List<Long> waits = values(page, Metric.REQUEST_SECONDS.family() + "_bucket{")
                .boxed()
                .toList();
        String refusals = page.replaceAll(".*outcome=\"accepted\".*", "");
        return waits.size() != BOUNDS_SECONDS.length
                ? Optional.empty()
                : Optional.of(new Tally(
                        values(page, Metric.REQUESTS.family() + "_total{").sum(),
                        values(refusals, Metric.ANSWERS.family() + "_total{").sum(),
                        waits));
    }

    Tally plus(Tally other) {
        return combine(other, 1);
    }

    /** A counter that has fallen belongs to a restarted process, which has counted from zero. */
    Tally since(Tally earlier) {
        Tally growth = combine(earlier, -1);
        boolean restarted = growth.requests < 0 || growth.refusals < 0 || Collections.min(growth.waits) < 0;
        return restarted ? this : growth;
    }

    /** Takes the waits of a bucket to be spread evenly over it. */
    @Nullable
    Double quantileMs(double fraction) {
        double rank = fraction * waits.get(waits.size() - 1);
        if (rank == 0) {
            return null;
        }
        int bucket = 0;
        while (waits.get(bucket) < rank) {
            bucket++;
        }
        long below = bucket == 0 ? 0 : waits.get(bucket - 1);
        double from = bucket == 0 ? 0 : BOUNDS_SECONDS[bucket - 1];
        double to = bucket == waits.size() - 1 ? from : BOUNDS_SECONDS[bucket];
        return 1_000 * (from + (to - from) * (rank - below) / (waits.get(bucket) - below));
    }

    private Tally combine(Tally other, int sign) {
        return new Tally(
                requests + sign * other.requests,
                refusals + sign * other.refusals,
                IntStream.range(0, waits.size())
                        .mapToObj(bucket -> waits.get(bucket) + sign * other.waits.get(bucket))
                        .toList());
    }

    private static LongStream values(String page, String prefix) {
        return page.lines().filter(line -> line.startsWith(prefix)).mapToLong(line ->
                (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
    }
}
