package io.kestrel.gateway.session;

/**
 * Lets a port hear a trader with protected orders although it has no room to read ahead, while order management takes nothing. From
 * the first message that does not fit, all are dropped, and the trader is sent away to repeat them. That waits until the others have had
 * their turn, since a logon would be held up too, and the orders lost. See journal/bug-o3-frozen-trader-with-a-backlog.md.
 */
public final class Overrun {
    /** So much is read in a round, lest a writer that never stops take the whole loop. */
    private static final long ROUND_BYTES = 4 << 20;

    private static final long ROUND_NS = 250_000_000;

    private boolean listening;
    private boolean dropping;
    private long roundNs;
    private long roundBytes;

    /** Call it at each tick of the pulse at which the port does not read. */
    public void onDeafTick(BaseSession session, long nowNs) {
        if (listening ? nowNs - roundNs >= ROUND_NS : session.isHeldUp()) {
            listening = true;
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
    }

    /** Whether the next message is to be dropped. */
    public boolean drops(boolean fits) {
        dropping |= listening && !fits;
        return dropping;
    }

    public boolean hasDropped() {
        return dropping;
    }

    /** The session takes messages again. */
    public void onResumed() {
        listening = dropping;
    }

    /** The session has taken all that was kept, and would take more. */
    public void onDrained(BaseSession session, long nowNs) {
        if (dropping) {
            ((Session) session)
                    .sendAway(nowNs, "more requests waited than this gateway can hold; send the unanswered ones again");
        }
    }
}
