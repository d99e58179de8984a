package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.RemoteClock;
import io.kestrel.protocol.Request;

/**
 * The time by which one group judges deadlines: its tick, or before the seventh rules its date. This is a lower bound on it, from the
 * leader's confirmations, so a delay can only shorten a deadline. No wall clock of this host plays a part. See journal/deadline-tick.md.
 */
public final class LogClock {
    /** A date stands still rather than go back by less. */
    private static final long LEAST_STEP_MS = 1_000;

    private final RemoteClock time = new RemoteClock();

    /** How far that time is beyond the date. */
    private long beyondDateMs;

    /** Counts the changes of leader. */
    private long reign;

    /** The last reign whose leader has told its time, or -1. */
    private long toldReign = -1;

    /** The present leader was sent nothing before this, however long a batch had waited for one. */
    private long reignStartNs;

    private int brokers;

    /**
     * Takes the confirmation of a batch that was sent at {@code sentNs} or later. Returns false if the time has stepped back, as the date
     * of a leader of 0.6.0 can. The deadlines that have been given are then too late.
     */
    boolean onConfirmed(NodeMessage.Submitted confirmation, long sentNs, long nowNs) {
        long toldMs = confirmation.timeMs();
        long fromNs = Math.max(sentNs, reignStartNs);
        if (toldMs == 0) {
            return true;
        }
        if (toldMs < timeAt(fromNs) - LEAST_STEP_MS) {
            return false;
        }
        time.onReading(toldMs, fromNs, nowNs);
        beyondDateMs = confirmation.dateMs() == 0 ? 0 : toldMs - confirmation.dateMs();
        toldReign = reign;
        return true;
    }

    /** Call it once no deadline that goes by the former time is left. */
    void forget() {
        time.forget();
        toldReign = -1;
    }

    /** Counts the brokers that come and go. They hold no lease, whose renewals would keep it current. */
    public void countBrokers(int change) {
        brokers += change;
    }

    boolean hasBrokers() {
        return brokers > 0;
    }

    /** The next leader may be of a restored group, under older rules. */
    void onLeaderChange(long nowNs) {
        reign++;
        reignStartNs = nowNs;
    }

    /** Whether the present leader has told its time, which it does only under rules that know deadlines. */
    public boolean isCurrent() {
        return wasToldSince(reign);
    }

    public long reign() {
        return reign;
    }

    /** The same for the leader of an earlier {@link #reign}, or any after it. */
    public boolean wasToldSince(long earlierReign) {
        return toldReign >= earlierReign;
    }

    /** The deadline that is this long after a moment of the loop's clock. */
    public long deadlineAfter(long sinceNs, long millis) {
        return withinRange(timeAt(sinceNs) + millis);
    }

    /** The same, to be stored. */
    public Deadline storedDeadlineAfter(long sinceNs, long millis) {
        return new Deadline(deadlineAfter(sinceNs, millis), Math.max(0, timeAt(sinceNs)));
    }

    /** Returns a stored deadline, or zero for none. One that began in the future goes by a time that has been lost, and is past. */
    public long carryOver(Deadline stored, long nowNs) {
        boolean isFromTheFuture = stored.sinceMs() > time.mostMs(nowNs) + RemoteClock.TOLERANCE_MS;
        return isFromTheFuture ? Math.min(1, stored.timeMs()) : stored.timeMs();
    }

    /** The deadline for a Unix time by the venue's clocks. */
    public long deadlineAt(long dateMs) {
        return withinRange(Math.min(dateMs, Request.LATEST_MS) + beyondDateMs);
    }

    /** Zero until a leader has told it. */
    long timeAt(long nanoTime) {
        return time.isKnown() ? time.leastMs(nanoTime) : 0;
    }

    private static long withinRange(long deadlineMs) {
        return Math.max(1, Math.min(deadlineMs, Request.LATEST_MS));
    }
}
