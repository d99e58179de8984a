package io.kestrel.oms.sessions;

import io.kestrel.protocol.Submission;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;

/** Notices the death of a gateway that has held cancel-on-disconnect sessions. There are few, so they are a list. */
public final class Leases {
    /**
     * The most that one entry moves the leases' clock. A longer step means that this group was away or that a clock
     * jumped, and no gateway could have renewed meanwhile.
     */
    private static final long MAX_STEP_MS = 1_000;

    private static final int LOG_TIME_MS = 0;
    private static final int CLOCK_MS = 1;
    private static final int COUNT = 2;

    /** Ends a dead gateway's sessions, a bounded share at a time. */
    interface Expiry {
        /** Goes on after an account's slot. Returns the last slot that it dealt with, or zero when all are done. */
        int endSessions(long gateway, int afterSlot);
    }

    private final LongArray fields;
    private final LongArray gateways;
    private final LongArray deadlinesMs;
    private final LongArray expiredThroughSlots;
    private final Expiry expiry;

    Leases(Memory memory, Expiry expiry) {
        fields = memory.array(3);
        gateways = memory.array(0);
        deadlinesMs = memory.array(0);
        expiredThroughSlots = memory.array(0);
        this.expiry = expiry;
    }

    public int count() {
        return (int) fields.get(COUNT);
    }

    /** That of the last entry that had one. */
    public long logTimeMs() {
        return fields.get(LOG_TIME_MS);
    }

    void grant(long gateway) {
        if (indexOf(gateway) == count()) {
            int count = (int) fields.add(COUNT, 1);
            gateways.grow(count);
            deadlinesMs.grow(count);
            expiredThroughSlots.grow(count);
            gateways.set(count - 1, gateway);
        }
        renew(gateway);
    }

    void renew(long gateway) {
        int at = indexOf(gateway);
        if (at < count()) {
            deadlinesMs.set(at, fields.get(CLOCK_MS) + Submission.LEASE_MS);
            expiredThroughSlots.set(at, 0);
        }
    }

    /** A lease that has run out stays so. */
    void extendAll(long millis) {
        long clockMs = fields.get(CLOCK_MS);
        for (int at = 0; at < count(); at++) {
            if (deadlinesMs.get(at) > clockMs) {
                deadlinesMs.set(at, Math.min(deadlinesMs.get(at) + millis, clockMs + Submission.LEASE_MS));
            }
        }
    }

    public void onTime(long timeMs) {
        long stepMs = Math.min(timeMs - fields.get(LOG_TIME_MS), MAX_STEP_MS);
        fields.set(LOG_TIME_MS, timeMs);
        long clockMs = fields.add(CLOCK_MS, Math.max(stepMs, 0));
        for (int at = count() - 1; at >= 0; at--) {
            if (deadlinesMs.get(at) <= clockMs) {
                expire(at);
            }
        }
    }

    private void expire(int at) {
        expiredThroughSlots.set(at, expiry.endSessions(gateways.get(at), (int) expiredThroughSlots.get(at)));
        if (expiredThroughSlots.get(at) == 0) {
            int last = (int) fields.add(COUNT, -1);
            gateways.set(at, gateways.get(last));
            deadlinesMs.set(at, deadlinesMs.get(last));
            expiredThroughSlots.set(at, expiredThroughSlots.get(last));
        }
    }

    private int indexOf(long gateway) {
        int at = 0;
        while (at < count() && gateways.get(at) != gateway) {
            at++;
        }
        return at;
    }
}
