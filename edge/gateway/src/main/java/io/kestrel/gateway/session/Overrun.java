package io.kestrel.gateway.session;

import java.util.concurrent.TimeUnit;

/**
 * Lets a port hear a trader with protected orders although it has no room to read ahead, once that has lasted for two heartbeats or
 * order management takes nothing. From the first message that does not fit, all are dropped, and the trader is sent away to repeat them.
 * That waits until the others have had their turn, since a logon could be held up too, and the orders lost. See
 * journal/bug-o3-frozen-trader-with-a-backlog.md.
 */
public final class Overrun {
    /** So much is read in a round, lest a writer that never stops take the whole loop. */
    private static final long ROUND_BYTES = 4 << 20;

    private static final long ROUND_NS = 250_000_000;

    private static final int UNHEARD_HEARTBEATS = 2;

    private boolean listening;
    private boolean dropping;
    private long roundNs;
    private long roundBytes;

    /** Since the last tick. */
    private boolean wasFull;

    /** Whether that has been so at every tick since {@link #behindNs}. What is read meanwhile may be old, and so shows no life. */
    private boolean behind;

    private long behindNs;
    private boolean overdue;

    /** Whether it has listened for a whole tick, in which what had waited in the sockets has been read. */
    private boolean caughtUp;

    private boolean heardSince;

    /** The port reads ahead, and has no room for more. */
    public void onFull() {
        wasFull = true;
    }

    /** Call it at each tick of a protected trader's pulse. */
    public void onTick(BaseSession session, int heartbeatMs, long nowNs) {
        behindNs = behind ? behindNs : nowNs;
        behind = wasFull;
        wasFull = false;
        overdue = behind && nowNs - behindNs >= UNHEARD_HEARTBEATS * TimeUnit.MILLISECONDS.toNanos(heartbeatMs);
        boolean listened = listening;
        listening = dropping || overdue || (behind && session.isHeldUp());
        caughtUp = listened && listening;
        if (!listened || nowNs - roundNs >= ROUND_NS) {
            roundNs = nowNs;
            roundBytes = 0;
        }
    }

    /** Whether the port must stop reading, given whether it otherwise would. */
    public boolean isDeaf(boolean full) {
        return listening ? roundBytes >= ROUND_BYTES : full;
    }

    public void onRead(int bytes) {
        roundBytes += bytes;
        heardSince = caughtUp;
    }

    /** Whether the next message is to be dropped. */
    public boolean drops(boolean fits) {
        dropping |= listening && !fits;
        return dropping;
    }

    /** The port must then go on reading ahead, since only that drops what does not fit. */
    public boolean isListening() {
        return listening;
    }

    public boolean hasDropped() {
        return dropping;
    }

    /** The session takes messages again. */
    public void onResumed() {
        listening = dropping || overdue;
    }

    /** The session has taken all that was kept, and would take more. A trader that may have frozen is given no time to return. */
    public void onDrained(BaseSession session, long nowNs) {
        if (dropping && heardSince) {
            ((Session) session)
                    .sendAway(nowNs, "more requests waited than this gateway can hold; send the unanswered ones again");
        }
    }
}
