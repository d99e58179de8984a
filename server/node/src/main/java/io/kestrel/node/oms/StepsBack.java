package io.kestrel.node.oms;

import io.kestrel.protocol.StepBack;
import java.util.ArrayList;
import java.util.List;

/**
 * How far the log's time has stepped back since each entry, going by this member's steady clock. A gateway needs that for a deadline that
 * another has stored. Every member keeps it, so that a later leader knows too.
 */
final class StepsBack {
    private static final int MOST_STRETCHES = 8;

    /** The steady clock may gain a second an hour, which is no step. */
    private static final int DRIFT_PARTS = 3_600;

    /** By the entries from this one up to the next stretch, the time is at least so far beyond the steady clock's. */
    private record Stretch(long firstIndex, long offsetMs) {}

    /** Their offsets fall. An entry that was applied late has too low a one, until a later entry takes it in. */
    private final List<Stretch> stretches = new ArrayList<>();

    private long seenIndex;

    void onApplied(long index, long timeMs, long nowNs) {
        if (index == seenIndex || timeMs == 0) {
            return;
        }
        seenIndex = index;
        long offsetMs = offsetMs(timeMs, nowNs);
        long firstIndex = index;
        while (!stretches.isEmpty() && offsetOf(stretches.size() - 1) < offsetMs) {
            firstIndex = stretches.remove(stretches.size() - 1).firstIndex;
        }
        if (stretches.isEmpty() || offsetOf(stretches.size() - 1) - offsetMs >= StepBack.LEAST_MS) {
            stretches.add(new Stretch(firstIndex, offsetMs));
        }
        if (stretches.size() > MOST_STRETCHES) {
            mergeTheClosest();
        }
    }

    /** Given the log's present time. */
    List<StepBack.Seen> seen(long timeMs, long nowNs) {
        long offsetMs = offsetMs(timeMs, nowNs);
        List<StepBack.Seen> steps = new ArrayList<>(0);
        for (int i = 0; i < stretches.size() && offsetOf(i) - offsetMs >= StepBack.LEAST_MS; i++) {
            long beforeIndex = i + 1 < stretches.size() ? stretches.get(i + 1).firstIndex : Long.MAX_VALUE;
            steps.add(new StepBack.Seen(beforeIndex, offsetOf(i) - offsetMs));
        }
        return steps;
    }

    /** That can only shorten a deadline. */
    private void mergeTheClosest() {
        int closest = 1;
        for (int i = 2; i < stretches.size(); i++) {
            if (offsetOf(i - 1) - offsetOf(i) < offsetOf(closest - 1) - offsetOf(closest)) {
                closest = i;
            }
        }
        stretches.remove(closest);
    }

    private long offsetOf(int stretch) {
        return stretches.get(stretch).offsetMs;
    }

    private static long offsetMs(long timeMs, long nowNs) {
        long steadyMs = Math.floorDiv(nowNs, 1_000_000);
        return timeMs - (steadyMs - steadyMs / DRIFT_PARTS);
    }
}
