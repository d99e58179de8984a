package io.kestrel.stream.apply;

import io.kestrel.protocol.EntryTimes;
import io.kestrel.protocol.metrics.Durations;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** A leader's times for the entries on an order's path: as histograms, and the latest one by one, for joining by ID. */
public final class Stopwatch {
    /** Entries that arrive this close together, and are committed together, are kept as one. */
    private static final long TOGETHER_US = 50;

    private final int capacity;
    private final Map<String, Ring> rings = new HashMap<>();
    private final Durations commits = new Durations();
    private final Durations applies = new Durations();

    private static final class Ring {
        final EntryTimes times;
        long count;

        Ring(int capacity) {
            times = new EntryTimes(capacity);
        }
    }

    /** {@code capacity} is how many entries of each stream it keeps. */
    public Stopwatch(int capacity) {
        this.capacity = capacity;
    }

    void record(String stream, long lastId, long arrivedNs, long committedNs, long appliedNs) {
        if (keep(stream, lastId, arrivedNs, committedNs, appliedNs)) {
            commits.record(committedNs - arrivedNs);
            applies.record(appliedNs - committedNs);
        }
    }

    /** Leaves the histograms alone. Returns whether the entry brought the stream anything. */
    boolean keep(String stream, long lastId, long arrivedNs, long committedNs, long appliedNs) {
        Ring ring = rings.get(stream);
        if (ring == null) {
            ring = new Ring(capacity);
            rings.put(stream, ring);
        }
        EntryTimes times = ring.times;
        int at = (int) ((ring.count + capacity - 1) % capacity);
        if (ring.count > 0 && lastId <= times.lastIds[at]) {
            return false;
        }
        long arrivedUs = arrivedNs / 1_000;
        long committedUs = committedNs / 1_000;
        if (arrivedUs - times.arrivedUs[at] > TOGETHER_US || committedUs != times.arrivedUs[at] + times.commitUs[at]) {
            at = (int) (ring.count++ % capacity);
            times.arrivedUs[at] = arrivedUs;
            times.commitUs[at] = (int) Math.min(committedUs - arrivedUs, Integer.MAX_VALUE);
        }
        times.lastIds[at] = lastId;
        times.applyUs[at] = (int) Math.min(appliedNs / 1_000 - committedUs, Integer.MAX_VALUE);
        return true;
    }

    /** The next entry would otherwise seem to hold all that other leaders have taken since the last. */
    void clear() {
        rings.values().forEach(ring -> ring.count = 0);
    }

    /** As {@link EntryTimes}: the entry that holds the ID and the one before it, or all of them for 0. */
    public DirectBuffer latest(String stream, long id) {
        Ring ring = rings.getOrDefault(stream, new Ring(0));
        long from = Math.max(0, ring.count - capacity);
        long until = ring.count;
        while (id > 0 && until - from > 2) {
            long middle = (from + until - 1) / 2;
            if (ring.times.lastIds[(int) (middle % capacity)] < id) {
                from = middle;
            } else {
                until = middle + 1;
            }
        }
        return ring.times.encode((int) (from % capacity), (int) (until - from));
    }

    public void measure(Readings out) {
        out.add(Metric.COMMIT_SECONDS, commits);
        out.add(Metric.APPLY_SECONDS, applies);
    }
}
