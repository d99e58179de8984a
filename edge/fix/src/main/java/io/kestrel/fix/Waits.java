package io.kestrel.fix;

import io.kestrel.gateway.session.submit.TraderClock;
import java.util.concurrent.TimeUnit;

/**
 * Since when a firm's messages have waited for this gateway. A message counts from when its socket was last seen empty. A busy firm's
 * may never be, so a message that follows others since then counts as much later as it was sent after the first of them.
 *
 * <p>A socket that was full runs empty before TCP's window reopens, while more may wait in the firm's own. So after a pile that may
 * have filled the window, messages are at least as old as the firm's clock says, until one is fresh or they pause.
 */
final class Waits {
    private static final long SECOND_MS = 1_000;

    /** More than the doubt about a message's arrival at a healthy loop. */
    private static final long WAITED_MS = 20;

    /** The time that a reopened window gets to bring more. */
    private static final long REOPENING_MS = 500;

    /** An eighth of the window that Linux starts with. */
    private static final int LEAST_WINDOW_BYTES = 8 << 10;

    /** Keeps a first message that was held up on its way from making those behind it seem young. */
    private TraderClock firmsClock = new TraderClock();

    /** Until a time has shown that, a fraction of zero may only pad a whole second. */
    private boolean countsMillis;

    private long emptyMs;
    private long firstSentMs;
    private long arrivedMs;

    /** What has come since {@link #emptyMs}. */
    private long pileBytes;

    /** When the socket was last empty with no backlog just before. */
    private long clearMs;

    /** Until then, an empty socket does not show that nothing waits. */
    private long backedUpUntilMs = Long.MIN_VALUE;

    /** The test request that is being timed, or negative. */
    private long question = -1;

    private long askedMs;

    /** Since when the latest message has waited, leaving out what only the firm's clock shows. */
    long arrivedMs() {
        return arrivedMs;
    }

    /** All times are on the session's steady clock, except the message's SendingTime. */
    long sinceMs(int bytes, long sentMs, boolean hasFraction, long lastEmptyMs, long nowMs) {
        countsMillis |= sentMs % SECOND_MS != 0;
        long doubtMs = doubtMs(sentMs, hasFraction);
        if (lastEmptyMs != emptyMs) {
            emptyMs = lastEmptyMs;
            firstSentMs = sentMs + doubtMs;
            pileBytes = 0;
            clearMs = emptyMs > backedUpUntilMs ? emptyMs : clearMs;
        }
        pileBytes += bytes;
        readClock(sentMs + doubtMs, nowMs);
        long byClockMs = timeOf(sentMs, nowMs);
        arrivedMs = Math.max(emptyMs, Math.min(byClockMs, emptyMs + sentMs - firstSentMs));
        long writtenMs = Math.max(clearMs, byClockMs + doubtMs);
        boolean staysBackedUp = clearMs != emptyMs && nowMs - (byClockMs + 2 * doubtMs) >= WAITED_MS;
        if (nowMs - writtenMs < WAITED_MS) {
            backedUpUntilMs = Long.MIN_VALUE;
        } else if (pileBytes >= LEAST_WINDOW_BYTES || staysBackedUp) {
            backedUpUntilMs = nowMs + REOPENING_MS;
        }
        return Math.min(arrivedMs, writtenMs);
    }

    /** For a message that was read some time before its turn. */
    void onRead(long sentMs, boolean hasFraction, long readMs) {
        readClock(sentMs + doubtMs(sentMs, hasFraction), readMs);
    }

    /** Test requests have rising numbers. */
    void onQuestion(long number, long nowMs) {
        if (question < 0) {
            question = number;
            askedMs = nowMs;
        }
    }

    /** An answer that seems older than its question shows that the firm's clock has been set back, and by at least how much. */
    void onAnswer(long number, long sentMs, long nowMs) {
        if (question < 0 || number < question) {
            return;
        }
        question = -1;
        // One padded second must not replace all that is known of the clock.
        long doubtMs = doubtMs(sentMs, false);
        if (timeOf(sentMs, nowMs) + 2 * doubtMs < askedMs) {
            firmsClock = new TraderClock();
            readClock(sentMs + doubtMs, askedMs);
        }
    }

    /** FIX allows whole seconds. Both a message's time and the reading that it is judged by may then be short by this much. */
    private long doubtMs(long sentMs, boolean hasFraction) {
        return sentMs % SECOND_MS == 0 && !(hasFraction && countsMillis) ? SECOND_MS - 1 : 0;
    }

    private void readClock(long readingMs, long atMs) {
        long atNs = TimeUnit.MILLISECONDS.toNanos(atMs);
        firmsClock.onReading(readingMs, atNs, atNs);
    }

    private long timeOf(long sentMs, long nowMs) {
        return nowMs + firmsClock.millisUntil(sentMs, TimeUnit.MILLISECONDS.toNanos(nowMs));
    }
}
