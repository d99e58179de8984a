package io.kestrel.client;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TraderMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Trades as one account, from any thread. It hides the loss of gateways and leaders: a request takes effect once, and
 * each report comes once and in order.
 *
 * <p>The listener is called, and futures complete, on the trader's own thread, which must not be made to wait.
 */
public final class Trader extends Account implements AutoCloseable {
    private static final long HANDOVER_MS = 100;

    /**
     * How a request was answered.
     *
     * @param request the request's number, by which its order is known
     * @param group the matching group that took it, or zero
     * @param sequence its place in that group's input, or zero
     */
    public record Answer(long request, Outcome outcome, int group, long sequence) {
        public boolean isAccepted() {
            return outcome == Outcome.ACCEPTED;
        }
    }

    @SuppressWarnings("NullAway.Init") // Set on the loop, before the listener or the caller can use it.
    private TraderSession session;

    private Trader(List<Address> gateways, Key key, Tls tls, TraderOptions options, TraderListener listener) {
        super(TraderSession.accountOf(key.identity()), new SessionThread(tls, options, listener));
        thread.start(
                sessions -> session = sessions.open(gateways, key, options, new Relay(listener)),
                () -> listener.onOpen(this));
    }

    /** Logs on over loopback, for new reports only. */
    public static Trader connect(List<Address> gateways, Key key, TraderListener listener) {
        return connect(gateways, key, Tls.NONE, TraderOptions.DEFAULT, listener);
    }

    /** Returns once logged on, or throws a {@link KestrelException} that says why it is not. */
    public static Trader connect(
            List<Address> gateways, Key key, Tls tls, TraderOptions options, TraderListener listener) {
        Trader trader = new Trader(gateways, key, tls, options, listener);
        trader.thread.awaitReady();
        var unused = trader.thread.handedOver.completeOnTimeout(
                true, Math.min(HANDOVER_MS, options.heartbeatMs()), TimeUnit.MILLISECONDS);
        return trader;
    }

    /** Where a later run would resume. Inside {@link TraderListener#onReport} it includes that report. */
    public ReportCursor cursor() {
        return thread.read(session::cursor);
    }

    /**
     * Waits until every request has been answered, and disconnects. After 5 s, or 250 ms with cancel-on-disconnect, it fails the
     * futures that are left; those requests may or may not take effect. On the trader's own thread it returns at once, and the rest
     * follows.
     */
    @Override
    public void close() {
        thread.close();
    }

    private final class Relay extends SessionThread.Relay implements TraderListener {
        private final TraderListener user;

        Relay(TraderListener user) {
            thread.super();
            this.user = user;
        }

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn logon) {
            if (!thread.ready.isDone()) {
                inheritedRequest = logon.lastRequest();
            }
            user.onLoggedOn(logon);
            if (thread.ready.complete(true)) {
                // Missed reports are right behind the logon, and the program does not yet have its trader.
                thread.handedOver.join();
            }
        }

        @Override
        public boolean hearsEarly() {
            return user.hearsEarly();
        }

        @Override
        public void onAcceptedEarly(TraderMessage.AcceptedEarly early) {
            user.onAcceptedEarly(early);
        }

        @Override
        public void onReportsLost(long afterReport) {
            user.onReportsLost(afterReport);
        }

        @Override
        public void onSnapshot(TraderMessage.Snapshot part) {
            user.onSnapshot(part);
        }
    }
}
