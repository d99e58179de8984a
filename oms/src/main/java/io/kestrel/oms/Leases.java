package io.kestrel.oms;

import io.kestrel.protocol.Submission;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import java.util.function.LongConsumer;

/** Notices the death of a gateway that has held cancel-on-disconnect sessions. There are few, so they are a list. */
final class Leases {
    /**
     * The most that one entry moves the leases' clock. A longer step means that this group was away or that a clock
     * jumped, and no gateway could have renewed meanwhile.
     */
    private static final long MAX_STEP_MS = 1_000;

    private static final int LOG_TIME_MS = 0;
    private static final int CLOCK_MS = 1;
    private static final int COUNT = 2;

    private final LongArray fields;
    private final LongArray gateways;
    private final LongArray deadlinesMs;
    private final LongConsumer onExpiry;

    Leases(Memory memory, LongConsumer onExpiry) {
        fields = memory.array(3);
        gateways = memory.array(0);
        deadlinesMs = memory.array(0);
        this.onExpiry = onExpiry;
    }

    int count() {
        return (int) fields.get(COUNT);
    }

    void grant(long gateway) {
        if (indexOf(gateway) == count()) {
            int count = (int) fields.add(COUNT, 1);
            gateways.grow(count);
            deadlinesMs.grow(count);
            gateways.set(count - 1, gateway);
        }
        renew(gateway);
    }

    void renew(long gateway) {
        int at = indexOf(gateway);
        if (at < count()) {
            deadlinesMs.set(at, fields.get(CLOCK_MS) + Submission.LEASE_MS);
        }
    }

    void onTime(long timeMs) {
        long stepMs = Math.min(timeMs - fields.get(LOG_TIME_MS), MAX_STEP_MS);
        fields.set(LOG_TIME_MS, timeMs);
        if (stepMs <= 0) {
            return;
        }
        long clockMs = fields.add(CLOCK_MS, stepMs);
        for (int at = count() - 1; at >= 0; at--) {
            if (deadlinesMs.get(at) <= clockMs) {
                long gateway = gateways.get(at);
                int last = (int) fields.add(COUNT, -1);
                gateways.set(at, gateways.get(last));
                deadlinesMs.set(at, deadlinesMs.get(last));
                onExpiry.accept(gateway);
            }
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
