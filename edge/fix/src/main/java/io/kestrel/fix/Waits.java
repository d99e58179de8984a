package io.kestrel.fix;

import io.kestrel.gateway.session.submit.TraderClock;
import java.util.concurrent.TimeUnit;

/**
 * Since when a firm's messages have waited for this gateway. A message counts from when its socket was last seen empty. A busy firm's
 * may never be, so a message that follows others since then counts as much later as it was sent after the first of them.
 *
 * <p>A socket that was full runs empty before TCP's window reopens, while more may wait in the firm's own. So a message that closely
 * follows one that has waited is at least as old as the firm's clock says.
 */
final class Waits {
    private static final long SECOND_MS = 1_000;

    /** More than the doubt about a message's arrival at a healthy loop. */
    private static final long WAITED_MS = 20;

    /** The time that a reopened window gets to bring more. */
    private static final long REOPENING_MS = 500;

    /** Keeps a first message that was held up on its way from making those behind it seem young. */
    private final TraderClock firmsClock = new TraderClock();

    private long emptyMs;
    private long firstSentMs;
    private long arrivedMs;

    /** When the socket was last empty with no backlog just before. */
    private long clearMs;

    /** Until then, an empty socket does not show that nothing waits. */
    private long backedUpUntilMs = Long.MIN_VALUE;

    /** Since when the latest message has waited, leaving out what only the firm's clock shows. */
    long arrivedMs() {
        return arrivedMs;
    }

    /** All times are on the session's steady clock, except the message's SendingTime. */
    long sinceMs(long sentMs, long lastEmptyMs, long nowMs) {
        // FIX allows whole seconds.
        long latestSentMs = sentMs % SECOND_MS == 0 ? sentMs + SECOND_MS - 1 : sentMs;
        if (lastEmptyMs != emptyMs) {
            emptyMs = lastEmptyMs;
            firstSentMs = latestSentMs;
            clearMs = emptyMs > backedUpUntilMs ? emptyMs : clearMs;
        }
        long nowNs = TimeUnit.MILLISECONDS.toNanos(nowMs);
        firmsClock.onReading(latestSentMs, nowNs, nowNs);
        long byClockMs = nowMs + firmsClock.millisUntil(sentMs, nowNs);
        arrivedMs = Math.max(emptyMs, Math.min(byClockMs, emptyMs + sentMs - firstSentMs));
        long writtenMs = Math.max(clearMs, byClockMs + latestSentMs - sentMs);
        backedUpUntilMs = nowMs - writtenMs >= WAITED_MS ? nowMs + REOPENING_MS : Long.MIN_VALUE;
        return Math.min(arrivedMs, writtenMs);
    }
}
