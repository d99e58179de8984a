package io.kestrel.gateway.session;

import io.kestrel.protocol.CloseCause;

/** Holds a session's unread reports to its share of the loop's memory. */
final class Outflow {
    private static final long FIRST_LOOK_NS = 1_000_000;
    private static final long LAST_LOOK_NS = 200_000_000;
    private static final long STALL_NS = 30_000_000_000L;

    private final BaseSession session;
    private final Sessions sessions;
    private final TraderPort port;
    private boolean queueIsLong;

    Outflow(BaseSession session) {
        this.session = session;
        this.sessions = session.sessions;
        this.port = session.port;
    }

    /** Whether the next report must wait. */
    boolean isFull() {
        long queued = port.queuedBytes();
        if (queued > Sessions.LEAST_QUEUED_BYTES && !queueIsLong) {
            queueIsLong = true;
            sessions.countLongQueues(1);
            watchLongQueue();
        }
        return queueIsLong && queued > sessions.queueLimitBytes();
    }

    /** Runs {@code next} once the trader has read most of what it was sent, or drops one that reads nothing. */
    void whenDrained(Runnable next) {
        look(next, FIRST_LOOK_NS, 0, 0);
    }

    private void look(Runnable next, long waitNs, long outstandingBefore, long stalledNs) {
        if (session.closed) {
            return;
        }
        if (port.queuedBytes() <= sessions.queueLimitBytes() / 2) {
            session.guard(next);
        } else if (stalledNs >= STALL_NS) {
            session.close(CloseCause.SLOW_READER, "nothing was read for " + STALL_NS / 1_000_000_000 + " s");
        } else {
            long outstanding = port.outstandingBytes();
            long stalledThenNs =
                    (outstanding < outstandingBefore ? 0 : stalledNs) + (port.mayHoldConfirmation() ? 0 : waitNs);
            long nextWaitNs = Math.min(2 * waitNs, LAST_LOOK_NS);
            session.later(waitNs, () -> look(next, nextWaitNs, outstanding, stalledThenNs));
        }
    }

    private void watchLongQueue() {
        if (session.closed || port.queuedBytes() <= Sessions.LEAST_QUEUED_BYTES) {
            queueIsLong = false;
            sessions.countLongQueues(-1);
        } else {
            sessions.timers().at(sessions.platform.nanoTime() + LAST_LOOK_NS, this::watchLongQueue);
        }
    }
}
