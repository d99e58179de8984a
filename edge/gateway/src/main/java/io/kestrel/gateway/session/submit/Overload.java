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

    /** So long without a confirmation or a poll is a fault. */
    private static final long STALL_NS = 200 * MILLI_NS;

    private final Excuse excuse;
    private Excuse.Stall lastStall;
    private boolean mayShed;
    private boolean waitsInLeader;
    private boolean on;
    private long polledNs;
    private long progressNs;
    private long queuedSinceNs;
    private long queuedNs;

    Overload(long nowNs) {
        polledNs = progressNs = queuedSinceNs = queuedNs = nowNs;
        excuse = new Excuse(nowNs);
        lastStall = new Excuse.Stall(nowNs, 0);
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
        return on && polledNs - progressNs < STALL_NS && excuse.hasBeenOverFor(STANDING_NS, polledNs);
    }

    Excuse.Stall lastStall() {
        return lastStall;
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

    private void excuseIfStalledSince(long sinceNs, long nowNs) {
        if (nowNs - sinceNs >= STALL_NS) {
            lastStall = new Excuse.Stall(sinceNs, nowNs - sinceNs);
            excuse.onStall(lastStall, queuedSinceNs);
        }
    }
}
