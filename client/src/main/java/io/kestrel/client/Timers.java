package io.kestrel.client;

import java.util.PriorityQueue;

/** Runs actions when they are due, so that a loop with many sessions touches only those that need it. */
public final class Timers {
    /** Keeps a wave of timers that were set together from delaying orders. */
    private static final int POLL_LIMIT = 64;
    /** A saturated loop has few cycles a second, so the limit alone would starve heartbeats and logons. */
    private static final long MOST_LATE_NS = 10_000_000;

    private record Timer(long dueNs, long order, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueNs != other.dueNs ? Long.signum(dueNs - other.dueNs) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private long count;

    public void at(long dueNs, Runnable action) {
        timers.add(new Timer(dueNs, count++, action));
    }

    public int size() {
        return timers.size();
    }

    /** Returns whether more may be due. */
    public boolean poll(long nowNs) {
        for (int run = 0; ; run++) {
            Timer next = timers.peek();
            if (next == null || nowNs - next.dueNs < 0) {
                return false;
            }
            if (run >= POLL_LIMIT && nowNs - next.dueNs < MOST_LATE_NS) {
                return true;
            }
            timers.remove().action.run();
        }
    }
}
