package io.kestrel.gateway.session;

import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when order management hears that a session has ended, which sets off cancel-on-disconnect. That is at once only if the end is
 * the trader's doing. If the venue has ended the session, or has kept the trader waiting so that it may have given up, the trader gets a
 * {@link GracePeriods grace period}. See journal/bug-witness-1-the-venues-fault-cancels-orders.md.
 */
final class Logout {
    /** With less than this, no client's patience runs out, unless its heartbeats are shorter. The Java client's lasts 0.9 s. */
    static final long NOTICED_PAUSE_NS = 500_000_000;

    /** A trader's close may be read this long after the silence that caused it. */
    static final long RECENT_NS = 2_000_000_000L;

    private final Session session;

    /** The group that has been sent the login, until the logout is under way. */
    private @Nullable OmsGroup group;

    private long silencedUntilNs;
    private boolean decided;
    private boolean mayReturn;

    Logout(Session session) {
        this.session = session;
        this.silencedUntilNs = session.sessions.platform.nanoTime();
    }

    void onLogin(OmsGroup to) {
        group = to;
    }

    boolean isOwed() {
        return group != null;
    }

    /** The port has had to leave out a heartbeat. */
    void onSilenced() {
        silencedUntilNs = session.sessions.platform.nanoTime() + RECENT_NS;
    }

    /** Order management has refused the login or ended the session, so there is nothing to return to. */
    void onShutOut() {
        decided = true;
        mayReturn = false;
    }

    /** The trader has sent its last message. Whatever fails after that, it has left. */
    void onLeaving() {
        decide(false);
    }

    void onClose(CloseCause cause) {
        decide(cause == CloseCause.UNAVAILABLE);
        send();
    }

    /** Lets the cancels pass the requests of a trader that has left. */
    void sendAhead() {
        if (group != null && !mayReturn) {
            var departure = new OmsCall.Departure(session.account(), session.logon.token());
            session.call(new OmsCall.Tick(0, List.of(departure)), done -> {});
        }
    }

    void send() {
        if (group != null && mayReturn) {
            group.gracePeriods.start(session.account(), session.logon.token());
        } else if (group != null) {
            group.logOut(session.account(), session.logon.token());
        }
        group = null;
    }

    private void decide(boolean endedByVenue) {
        if (!decided) {
            decided = true;
            mayReturn = endedByVenue || wasKeptWaiting();
        }
    }

    private boolean wasKeptWaiting() {
        long noticedNs = Math.min(NOTICED_PAUSE_NS, TimeUnit.MILLISECONDS.toNanos(session.logon.heartbeatMs()));
        return !session.hasAnsweredLogon()
                || session.sessions.platform.nanoTime() - silencedUntilNs < 0
                || session.sessions.recentPauseNs() >= noticedNs;
    }
}
