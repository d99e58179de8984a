package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.StepBack;
import java.util.List;

/**
 * The time of one group's log, by which it judges deadlines, as an offset from this process's monotonic clock. The gateway's own
 * wall clock plays no part. A confirmation names the time of an entry that was made between a batch's sending and now. Where
 * that leaves doubt, the earlier time is taken, so that a delay can only shorten a deadline, until a prompt confirmation comes.
 */
public final class LogClock {
    private static final long PROMPT_MS = 50;

    /** Counts the changes of leader. */
    private long reign;

    /** The last reign whose leader has told its time, or -1. */
    private long toldReign = -1;

    /** The present leader was sent nothing before this, however long a batch had waited for one. */
    private long reignStartNs;

    private long offsetMs;

    /** The greatest offset that a waiting deadline may go by. */
    private long waitingOffsetMs;

    private long steppedBackMs;

    // From the latest confirmation.
    private long mostOffsetMs;
    private long index;
    private List<StepBack.Seen> steps = List.of();

    private boolean doubtful;
    private int brokers;

    static long millisOf(long nanoTime) {
        return Math.floorDiv(nanoTime, 1_000_000);
    }

    /** Returns how far the waiting deadlines must be moved back. */
    long onConfirmed(NodeMessage.Submitted confirmation, long sentNs, long nowNs) {
        long entryMs = confirmation.timeMs();
        if (entryMs == 0) {
            return 0;
        }
        long leastMs = entryMs - millisOf(nowNs) - 1;
        mostOffsetMs = entryMs - millisOf(Math.max(sentNs, reignStartNs)) + 1;
        index = confirmation.index();
        steps = confirmation.steps();
        if (toldReign < 0 || offsetMs < leastMs || offsetMs > mostOffsetMs) {
            offsetMs = leastMs;
            doubtful = true;
        }
        doubtful &= mostOffsetMs - offsetMs > PROMPT_MS;
        waitingOffsetMs = toldReign < 0 ? offsetMs : Math.max(waitingOffsetMs, offsetMs);
        toldReign = reign;
        long stepMs = waitingOffsetMs - offsetMs;
        if (stepMs < StepBack.LEAST_MS) {
            return 0;
        }
        waitingOffsetMs = offsetMs;
        steppedBackMs += stepMs;
        return stepMs;
    }

    /** The sum of those moves, for a port that holds requests itself. */
    public long steppedBackMs() {
        return steppedBackMs;
    }

    /** The latest time that a waiting deadline may go by, or zero. */
    long timeOfWaiting(long nanoTime) {
        return toldReign < 0 ? 0 : millisOf(nanoTime) + waitingOffsetMs;
    }

    /** Counts the brokers that come and go. They hold no lease, whose renewals would keep it current. */
    public void countBrokers(int change) {
        brokers += change;
    }

    /** Whether it rests on a slow confirmation, and so may be far too early, or an idle broker could miss a step of the log's time. */
    boolean isDoubtful() {
        return doubtful || brokers > 0;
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

    public Deadline deadlineAfter(long sinceNs, long millis) {
        return new Deadline(Math.max(1, timeAt(sinceNs) + millis), Math.max(0, timeAt(sinceNs)), index);
    }

    /** Returns a stored deadline by the present time, or zero for none. */
    public long carryOver(Deadline stored, long nowNs) {
        if (stored.timeMs() == 0 || toldReign < 0) {
            return stored.timeMs();
        }
        // That shows a step even if the leader has restarted since, and so has seen only a part of it.
        boolean isFromTheFuture = stored.sinceMs() - (millisOf(nowNs) + mostOffsetMs) >= 2 * StepBack.LEAST_MS;
        return isFromTheFuture ? 1 : Math.max(1, stored.timeMs() - StepBack.since(stored.index(), steps));
    }

    public long timeAt(long nanoTime) {
        return millisOf(nanoTime) + offsetMs;
    }
}
