package io.kestrel.fix;

import java.util.ArrayDeque;

/**
 * Since when a firm's messages have waited for this gateway, by the session's steady clock alone. Two things show that a message is no
 * older than some moment: its socket was empty then, or it follows the answer to a TestRequest that was asked then.
 *
 * <p>A socket that was full runs empty before TCP's window reopens, while more may wait in the firm's own. So after a pile that may have
 * filled the window only answers count, until one has no such pile before it or the firm falls silent.
 */
final class Waits {
    /** An eighth of the window that Linux starts with. */
    private static final int LEAST_WINDOW_BYTES = 8 << 10;

    /** The time that a reopened window gets to bring more. */
    private static final long REOPENING_MS = 500;

    /** Between two questions, and so the most by which a message in a backlog seems too old, beyond the round trip. */
    private static final long ASK_MS = 100;

    /** The same once all are answered, since the next answer may end the doubt. */
    static final long ASK_AGAIN_MS = 20;

    private static final int MOST_QUESTIONS = 600;
    private static final long NEVER = Long.MAX_VALUE;

    private record Question(long number, long askedMs, long takenBytes) {}

    private final ArrayDeque<Question> questions = new ArrayDeque<>(0);
    private long askedMs;
    private long takenBytes;
    private long takenMs;
    private long emptyMs;

    /** What has been taken of the messages that came after {@link #emptyMs}. */
    private long pileBytes;

    private boolean backedUp;

    /** When the socket was last empty with no backlog just before. */
    private long clearMs;

    /** When the latest question that has been answered was asked. */
    private long answeredMs;

    /** Since when messages have been waiting for their turn, without a break. */
    private long heldSinceMs = NEVER;

    /** For each message, in the order in which they came. Its socket was empty at {@code lastEmptyMs}. */
    long sinceMs(int bytes, long lastEmptyMs, long nowMs) {
        if (lastEmptyMs != emptyMs) {
            emptyMs = lastEmptyMs;
            pileBytes = 0;
            backedUp &= emptyMs - takenMs < REOPENING_MS;
            clearMs = backedUp ? clearMs : emptyMs;
        }
        takenMs = nowMs;
        takenBytes += bytes;
        pileBytes += bytes;
        backedUp |= pileBytes >= LEAST_WINDOW_BYTES;
        return Math.max(clearMs, answeredMs);
    }

    /** Call it after each turn. While messages wait for theirs the socket may not be read, and so never be seen empty. */
    boolean isQuestionDue(boolean messagesWait, long nowMs) {
        heldSinceMs = messagesWait ? Math.min(heldSinceMs, nowMs) : NEVER;
        return (isBackedUp(nowMs) || nowMs - ASK_MS >= heldSinceMs)
                && nowMs - askedMs >= (questions.isEmpty() ? ASK_AGAIN_MS : ASK_MS)
                && questions.size() < MOST_QUESTIONS;
    }

    /** Whether a question may fall due although no message comes. */
    boolean mayAsk(long nowMs) {
        return (isBackedUp(nowMs) || heldSinceMs != NEVER) && questions.size() < MOST_QUESTIONS;
    }

    /** Questions have rising numbers. */
    void onQuestion(long number, long nowMs) {
        askedMs = nowMs;
        if (questions.size() < MOST_QUESTIONS) {
            questions.add(new Question(number, nowMs, takenBytes));
        }
    }

    void onAnswer(long number) {
        while (!questions.isEmpty() && questions.element().number <= number) {
            Question answered = questions.remove();
            answeredMs = answered.askedMs;
            backedUp &= takenBytes - answered.takenBytes >= LEAST_WINDOW_BYTES;
        }
    }

    private boolean isBackedUp(long nowMs) {
        return backedUp && nowMs - takenMs < REOPENING_MS;
    }
}
