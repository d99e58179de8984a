package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.NodeMessage;

/**
 * Whether one group has for a second been offered more than it serves, as one loop sees it. The evidence is a queue that stands while
 * the group commits: in the leader, which says how long it kept each batch waiting, or before this loop's window. A slow disk or a long
 * round trip alone is no queue. See journal/shedding.md.
 */
final class Overload {
    private static final long MILLI_NS = 1_000_000;

    /** How long a queue must have stood. It takes as long without one for an overload to end, in which traders' piles are read. */
    static final long STANDING_NS = 1_000 * MILLI_NS;

    /** A queue that has been gone for this long has not stood. */
    private static final long BREAK_NS = 100 * MILLI_NS;

    /** So long without a confirmation or a poll is a fault, such as a failover. What piles up meanwhile is no overload. */
    private static final long STALL_NS = 200 * MILLI_NS;

    /** At five sixths of capacity, such a pile takes five times as long to serve as it took to grow. */
    private static final int EXCUSE_PER_STALL = 5;

    private static final long MOST_EXCUSE_NS = 60_000 * MILLI_NS;

    private boolean mayShed;
    private boolean waitsInLeader;
    private boolean on;
    private long polledNs;
    private long progressNs;
    private long queuedSinceNs;
    private long queuedNs;
    private long excusedUntilNs;

    Overload(long nowNs) {
        polledNs = progressNs = queuedSinceNs = queuedNs = excusedUntilNs = nowNs;
    }

    /** Whether one may have begun. */
    boolean isNear() {
        return mayShed && queuedNs - queuedSinceNs >= BREAK_NS;
    }

    boolean isOn() {
        return on;
    }

    /** Whether a trader that is behind now is so because of the overload, and not of a fault. */
    boolean explainsLag() {
        return on && polledNs - progressNs < STALL_NS && polledNs - excusedUntilNs >= STANDING_NS;
    }

    /** {@code waitsForWindow} is whether some trader's turn has been left for a later poll. */
    void poll(long nowNs, boolean waitsForWindow, Unconfirmed unconfirmed) {
        excuseIfStalledSince(polledNs, nowNs);
        polledNs = nowNs;
        if (unconfirmed.bytes() == 0) {
            progressNs = nowNs;
            waitsInLeader = false;
        }
        if (waitsForWindow || waitsInLeader) {
            queuedNs = nowNs;
        } else if (nowNs - queuedNs > (on ? STANDING_NS : BREAK_NS)) {
            queuedSinceNs = queuedNs = nowNs;
        }
        on = mayShed && queuedNs - queuedSinceNs >= STANDING_NS;
    }

    void onConfirmed(NodeMessage.Submitted submitted, long nowNs) {
        excuseIfStalledSince(progressNs, nowNs);
        progressNs = nowNs;
        mayShed = submitted.takesShed();
        waitsInLeader = submitted.waitedMs() > Window.LEADERS_WAIT_MS / 2;
    }

    /** A queue that stood before the stall is not its doing. An overloaded host stalls again and again, and would never shed. */
    private void excuseIfStalledSince(long sinceNs, long nowNs) {
        long stallNs = nowNs - sinceNs;
        if (stallNs >= STALL_NS && sinceNs - queuedSinceNs < 2 * BREAK_NS) {
            excusedUntilNs =
                    nowNs + Math.max(excusedUntilNs - nowNs, Math.min(MOST_EXCUSE_NS, EXCUSE_PER_STALL * stallNs));
        } else if (stallNs >= STALL_NS && sinceNs - excusedUntilNs < 0) {
            excusedUntilNs += stallNs;
        }
    }
}
