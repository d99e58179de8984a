package io.kestrel.ledger.statement;

import java.util.ArrayList;
import java.util.List;

/**
 * Books the messages of one stream that one group has dated. Times step back when most of the group's clocks go wrong or
 * are mended, and a statement needs them in order. So the record is read once to find the steps, and if {@link #settle}
 * moves anything, once more.
 */
final class Timeline {
    private static final long MINUTE_MS = 60_000;

    /** Consecutive messages of one minute, and the bounds of their times. */
    private static final class Run {
        long lastId;
        long fromMs;
        long toMs;

        Run(long id, long timeMs) {
            lastId = id;
            fromMs = timeMs;
            toMs = timeMs;
        }

        void moveTo(long timeMs) {
            fromMs = timeMs;
            toMs = timeMs;
        }
    }

    private final List<Run> runs = new ArrayList<>();
    private boolean settled;
    private int at;

    /** When to book a message. Each reading of the record must ask in the order of IDs. */
    long bookedMs(long id, long timeMs) {
        if (!settled) {
            add(id, timeMs);
            return timeMs;
        }
        while (at < runs.size() && runs.get(at).lastId < id) {
            at++;
        }
        return at == runs.size() ? timeMs : Math.max(runs.get(at).fromMs, Math.min(timeMs, runs.get(at).toMs));
    }

    /** Puts the times in order and none in the future, and returns whether any has moved. */
    boolean settle(long nowMs) {
        settled = true;
        boolean moved = false;
        long futureMs = nowMs > Long.MAX_VALUE - MINUTE_MS ? nowMs : nowMs + MINUTE_MS;
        for (int next = 1; next < runs.size(); next++) {
            if (runs.get(next).fromMs < runs.get(next - 1).toMs) {
                mendStepBefore(next, futureMs);
                moved = true;
            }
        }
        for (Run run : runs) {
            if (run.fromMs > futureMs) {
                run.moveTo(nowMs);
                moved = true;
            }
        }
        return moved;
    }

    private void add(long id, long timeMs) {
        Run last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
        if (last != null && timeMs >= last.toMs && timeMs / MINUTE_MS == last.toMs / MINUTE_MS) {
            last.lastId = id;
            last.toMs = timeMs;
        } else {
            runs.add(new Run(id, timeMs));
        }
    }

    /**
     * Either the clocks were ahead before the step, or they were behind after it. The side that has fewer minutes out of
     * order is taken for the wrong one, unless the earlier side has yet to happen.
     */
    private void mendStepBefore(int next, long futureMs) {
        long beforeMs = runs.get(next - 1).toMs;
        long afterMs = runs.get(next).fromMs;
        int first = next;
        while (first > 0 && runs.get(first - 1).toMs > afterMs) {
            first--;
        }
        int end = next;
        while (end < runs.size() && runs.get(end).fromMs < beforeMs) {
            end++;
        }
        if (beforeMs > futureMs || next - first < end - next) {
            for (Run run : runs.subList(first, next)) {
                run.fromMs = Math.min(run.fromMs, afterMs);
                run.toMs = afterMs;
            }
        } else {
            for (Run run : runs.subList(next, end)) {
                run.fromMs = beforeMs;
                run.toMs = Math.max(run.toMs, beforeMs);
            }
        }
    }
}
