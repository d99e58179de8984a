package io.kestrel.fix;

import io.kestrel.gateway.session.submit.TraderClock;
import java.util.concurrent.TimeUnit;

/**
 * Since when a firm's messages have waited for this gateway. A message counts from when its socket was last seen empty. A busy firm's
 * may never be, so a message that follows others since then counts as much later as it was sent after the first of them. That
 * includes its wait in the firm's own socket, while this one was full.
 */
final class Waits {
    private static final long SECOND_MS = 1_000;

    /** Keeps a first message that was held up on its way from making those behind it seem young. */
    private final TraderClock firmsClock = new TraderClock();

    private long emptyMs;
    private long firstSentMs;

    /** All times are on the session's steady clock, except the message's SendingTime. */
    long sinceMs(long sentMs, long lastEmptyMs, long nowMs) {
        // FIX allows whole seconds.
        long latestSentMs = sentMs % SECOND_MS == 0 ? sentMs + SECOND_MS - 1 : sentMs;
        if (lastEmptyMs != emptyMs) {
            emptyMs = lastEmptyMs;
            firstSentMs = latestSentMs;
        }
        long nowNs = TimeUnit.MILLISECONDS.toNanos(nowMs);
        firmsClock.onReading(latestSentMs, nowNs, nowNs);
        long byClockMs = nowMs + firmsClock.millisUntil(sentMs, nowNs);
        return Math.max(emptyMs, Math.min(byClockMs, emptyMs + sentMs - firstSentMs));
    }
}
