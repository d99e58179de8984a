package io.kestrel.client;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import java.util.Optional;

/**
 * How a trader logs on.
 *
 * @param resumeAfter where an earlier run stopped, to get the reports since; empty for new reports only
 * @param firstRequest the number of the first request; zero for the account's next. A lower number makes the first
 *     requests resends, which is how a restarted program finds out what became of those it had sent.
 * @param cancelOnDisconnect whether the account's orders are cancelled when a connection ends
 * @param heartbeatMs a gateway that is silent for three of these is left for another
 * @param maxUnanswered how many requests may be without an answer
 * @param retakes whether a reconnect that is refused as superseded, as after a restore, takes the account over again. Only for an
 *     account that no other program uses
 * @param deadlineMs how long after it was given to the client an order may still be carried out; zero for any time
 * @param neverShed whether requests wait out an overload instead of being refused. Cancels then wait behind them
 */
public record TraderOptions(
        Optional<ReportCursor> resumeAfter,
        long firstRequest,
        boolean cancelOnDisconnect,
        int heartbeatMs,
        int maxUnanswered,
        boolean retakes,
        int deadlineMs,
        boolean neverShed) {
    public static final TraderOptions DEFAULT =
            new TraderOptions(Optional.empty(), 0, false, 1_000, 1 << 16, false, Request.DEFAULT_DEADLINE_MS, false);

    public TraderOptions {
        if (heartbeatMs < TraderMessage.Logon.MIN_HEARTBEAT_MS || heartbeatMs > TraderMessage.Logon.MAX_HEARTBEAT_MS) {
            throw new IllegalArgumentException("heartbeatMs must be from 20 to 300000, not " + heartbeatMs);
        }
        if (firstRequest < 0 || maxUnanswered < 1 || maxUnanswered > 1 << 24) {
            throw new IllegalArgumentException("firstRequest must be at least 0 and maxUnanswered from 1 to 2^24, not "
                    + firstRequest + " and " + maxUnanswered);
        }
        if (deadlineMs < 0) {
            throw new IllegalArgumentException("deadlineMs must be at least 0, not " + deadlineMs);
        }
    }

    public TraderOptions withResumeAfter(ReportCursor cursor) {
        return new TraderOptions(
                Optional.of(cursor),
                firstRequest,
                cancelOnDisconnect,
                heartbeatMs,
                maxUnanswered,
                retakes,
                deadlineMs,
                neverShed);
    }

    public TraderOptions withFirstRequest(long number) {
        return new TraderOptions(
                resumeAfter, number, cancelOnDisconnect, heartbeatMs, maxUnanswered, retakes, deadlineMs, neverShed);
    }

    public TraderOptions withCancelOnDisconnect() {
        return new TraderOptions(
                resumeAfter, firstRequest, true, heartbeatMs, maxUnanswered, retakes, deadlineMs, neverShed);
    }

    public TraderOptions withRetaking() {
        return new TraderOptions(
                resumeAfter, firstRequest, cancelOnDisconnect, heartbeatMs, maxUnanswered, true, deadlineMs, neverShed);
    }

    public TraderOptions withHeartbeatMs(int intervalMs) {
        return new TraderOptions(
                resumeAfter,
                firstRequest,
                cancelOnDisconnect,
                intervalMs,
                maxUnanswered,
                retakes,
                deadlineMs,
                neverShed);
    }

    public TraderOptions withMaxUnanswered(int requests) {
        return new TraderOptions(
                resumeAfter, firstRequest, cancelOnDisconnect, heartbeatMs, requests, retakes, deadlineMs, neverShed);
    }

    public TraderOptions withDeadlineMs(int millis) {
        return new TraderOptions(
                resumeAfter, firstRequest, cancelOnDisconnect, heartbeatMs, maxUnanswered, retakes, millis, neverShed);
    }

    /** Requests wait out any outage. */
    public TraderOptions withoutDeadline() {
        return withDeadlineMs(0);
    }

    public TraderOptions withoutShedding() {
        return new TraderOptions(
                resumeAfter, firstRequest, cancelOnDisconnect, heartbeatMs, maxUnanswered, retakes, deadlineMs, true);
    }
}
