package io.kestrel.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.agrona.collections.Long2ObjectHashMap;

/** Runs actions when they are due, so that a loop with many sessions touches only those that need it. */
public final class Timers {
    /** Keeps a wave of timers that were set together from delaying orders. */
    private static final int POLL_LIMIT = 16;
    /** A saturated loop has few cycles a second, so the limit alone would starve heartbeats and logons. */
    private static final long MOST_LATE_NS = 10_000_000;

    private static final long SLOT_NS = 1_000_000;

    private record Timer(long dueNs, long order, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return dueNs != other.dueNs ? Long.signum(dueNs - other.dueNs) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private final Long2ObjectHashMap<Slot> slots = new Long2ObjectHashMap<>();
    private final ArrayDeque<Slot> spareSlots = new ArrayDeque<>();
    private long count;

    public void at(long dueNs, Runnable action) {
        timers.add(new Timer(dueNs, count++, action));
    }

    /** Up to a millisecond early. For what every connection does again and again: a millisecond's actions share a timer. */
    public void about(long dueNs, Runnable action) {
        long slotNs = dueNs - Math.floorMod(dueNs, SLOT_NS);
        Slot slot = slots.get(slotNs);
        if (slot == null) {
            slot = spareSlots.isEmpty() ? new Slot() : spareSlots.removeLast();
            slot.dueNs = slotNs;
            slots.put(slotNs, slot);
            at(slotNs, slot);
        }
        slot.actions.add(action);
    }

    /** The same for an action that is usually called off, after which it keeps nothing in memory. */
    public Deadline deadline(long dueNs, Runnable action) {
        Deadline deadline = new Deadline(action);
        about(dueNs, deadline);
        return deadline;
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

    /** An action that can be called off. */
    public static final class Deadline implements Runnable {
        private Runnable action;

        private Deadline(Runnable action) {
            this.action = action;
        }

        public void cancel() {
            action = () -> {};
        }

        @Override
        public void run() {
            action.run();
        }
    }

    private final class Slot implements Runnable {
        private final List<Runnable> actions = new ArrayList<>();
        private long dueNs;

        @Override
        public void run() {
            slots.remove(dueNs);
            for (int i = 0; i < actions.size(); i++) {
                actions.get(i).run();
            }
            actions.clear();
            spareSlots.addLast(this);
        }
    }
}
