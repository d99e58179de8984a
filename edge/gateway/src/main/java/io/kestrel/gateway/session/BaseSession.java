package io.kestrel.gateway.session;

import io.kestrel.client.Timers;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.gateway.session.submit.LogClock;
import io.kestrel.gateway.session.submit.TraderClock;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a port needs of a trader's session and of a broker's alike. */
public abstract sealed class BaseSession permits Session, RangeSession {
    private static final long LOGON_NS = 10_000_000_000L;
    private static final long FINISH_NS = 10_000_000_000L;
    private static final long LOOK_NS = 1_000_000;
    private static final int MAX_EARLY_MESSAGES = 1_000;

    /** Room for what cannot be sent later instead, such as replies, on top of the limit for reports. */
    private static final long UNREAD_SLACK_BYTES = 2 << 20;

    /** How far the trader has got with leaving. */
    enum Stage {
        OPEN,
        LEAVING,
        AWAITING_ANSWERS,
        FINISHED
    }

    final Sessions sessions;
    final Identity identity;

    /** See {@link Identity#secretNumberFor}. */
    final long secret;

    final TraderMessage.Logon logon;
    final TraderPort port;
    final long openedNs;
    Stage stage = Stage.OPEN;
    boolean closed;

    private final @Nullable TraderClock clock;

    /** That of the logon, and later that of the finish. */
    private Timers.@Nullable Deadline deadline;

    private int earlyMessages;

    BaseSession(
            Sessions sessions,
            Identity identity,
            Identity origin,
            TraderMessage.Logon logon,
            TraderPort port,
            long openedNs) {
        this.sessions = sessions;
        this.identity = identity;
        this.secret = origin.secretNumberFor(identity.scope());
        this.logon = logon;
        this.port = port;
        this.openedNs = openedNs;
        this.clock = logon.clockMs() == 0 ? null : new TraderClock();
    }

    public abstract boolean isLoggedOn();

    /** Whether its end cancels orders: its own, or those that it has inherited. */
    public boolean cancelsOnDisconnect() {
        return logon.cancelOnDisconnect();
    }

    /** Whether a trader's group has lately confirmed nothing of what waits for it. */
    public boolean isHeldUp() {
        return false;
    }

    /** Whether some request that a trader has submitted still waits for its turn in this gateway. */
    public boolean hasBacklog() {
        return false;
    }

    /** The instruments of the account's group. Known once the session is logged on. */
    public abstract Listings listings();

    /** Passes a request on. Its deadline goes by the clock that the logon named, if it named one. */
    public abstract void submitByOwnClock(Request request);

    /** Counts a message or an answer that moves no order. A trader with too many of them is not read for a while. */
    public abstract void onWaste();

    /** Answers a trader's query, unless the session closes first. */
    public abstract void query(OmsCall.Query query, Consumer<OmsReply> answer);

    /**
     * The trader has sent its last request, and the port still holds some. They get a limited time, and far less if they hold up
     * cancel-on-disconnect. Only order management knows whether they do, since a session can inherit orders to cancel.
     */
    public abstract void expectFinish();

    /**
     * The port has submitted the trader's last request. The session closes once all are on their way to order management, or for
     * a trader who {@code listens}, once the last is answered.
     */
    public abstract void finish(boolean listens);

    /** Checks the logon, and sets about answering it. */
    abstract void start();

    /** Lets go of all that it holds. */
    abstract void release(CloseCause cause);

    final void open() {
        sessions.traffic.onOpen();
        setDeadline(LOGON_NS, () -> {
            if (!isLoggedOn()) {
                close(CloseCause.UNAVAILABLE, "order management did not answer the logon in time");
            }
        });
        // Later, so that a port is never called before it knows its session.
        later(0, this::start);
    }

    /** Ends the session. Whatever has reached order management still takes effect. */
    public final void close(CloseCause cause, String detail) {
        if (!closed) {
            closed = true;
            cancelDeadline();
            sessions.traffic.onClose(cause);
            try {
                release(cause);
            } catch (RuntimeException fault) {
                // Its orders might never be cancelled. If the process stops, its lease lapses.
                throw new AssertionError("cannot let go of a session of " + identity, fault);
            }
            port.close(new TraderMessage.Closed(cause, detail));
        }
    }

    /** Does work for this session alone, so that an exception ends it and not the process. */
    final void guard(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException fault) {
            fail(fault);
        }
    }

    /** The same, after a delay. */
    public final void later(long afterNs, Runnable work) {
        sessions.timers().at(sessions.platform.nanoTime() + afterNs, () -> guard(work));
    }

    /** Ends the session because work for it threw. */
    public final void fail(RuntimeException fault) {
        close(CloseCause.UNAVAILABLE, sessions.logFault(identity, fault));
        port.onFault(fault);
    }

    /** Moves a request's deadline to a group's time, from the clock that the logon named or else from Unix time. */
    final void toLogTime(Request request, OmsGroup group) {
        LogClock groups = group.submitter.clock;
        if (clock == null) {
            request.deadlineMs = groups.deadlineAt(request.deadlineMs);
        } else {
            // The present cancels out, so a recent reading will do.
            long nowNs = sessions.polledNs();
            long leftMs = clock.millisUntil(Math.min(request.deadlineMs, Request.LATEST_MS), nowNs);
            request.deadlineMs = groups.deadlineAfter(nowNs, leftMs);
        }
    }

    /** A reply may have an order of an instrument that is newer than the loop's copy, without which its amounts mean nothing. */
    final void whenShowable(OmsReply reply, Consumer<OmsReply> then) {
        if (closed || !port.namesSymbols() || knowsInstrumentsOf(reply)) {
            then.accept(reply);
            return;
        }
        listings()
                .refresh(() -> then.accept(
                        knowsInstrumentsOf(reply)
                                ? reply
                                : new OmsReply.Failed("an order's instrument is not yet listed in every group")));
    }

    private boolean knowsInstrumentsOf(OmsReply reply) {
        List<OmsReply.Order> orders = reply instanceof OmsReply.OpenOrders page
                ? page.orders()
                : reply instanceof OmsReply.OrderState state ? state.order() : List.of();
        return orders.stream()
                .allMatch(order -> listings().of(order.instrument()).id() != 0);
    }

    final void onEarlyMessage() {
        if (++earlyMessages > MAX_EARLY_MESSAGES) {
            close(CloseCause.MALFORMED, "over " + MAX_EARLY_MESSAGES + " messages came before the logon was answered");
        }
    }

    final void limitFinish() {
        setDeadline(FINISH_NS, () -> close(CloseCause.UNAVAILABLE, "the last requests were not answered in time"));
    }

    public final int keySerial() {
        return identity.serial();
    }

    /** See {@link Identity#secretNumberFor}. */
    public final long keySecret() {
        return secret;
    }

    /** Whether it was closed because {@link #finish} had nothing more to wait for. */
    public final boolean hasFinished() {
        return stage == Stage.FINISHED;
    }

    /**
     * Takes a reading of the clock that the logon named, which reached the socket between these times. A port passes on the logon's
     * own too.
     */
    public final void onClock(long clockMs, long arrivedNs, long readNs) {
        if (clockMs < 0) {
            close(CloseCause.MALFORMED, "a clock's reading must be below 2^63");
        } else if (clock != null) {
            clock.onReading(clockMs, arrivedNs, readNs);
        }
    }

    /** Closes the session if the trader leaves too much unread. A port asks before it answers anything by itself. */
    public final boolean closeIfSwamped() {
        if (port.unreadBytes() > sessions.queueLimitBytes() + UNREAD_SLACK_BYTES) {
            close(CloseCause.SLOW_READER, "too many answers are unread");
        }
        return closed;
    }

    final void closeAsFinished() {
        stage = Stage.FINISHED;
        close(CloseCause.SILENT, "the trader has closed the connection");
    }

    /** The deadline of the logon or of the finish ends the wait. */
    final void when(BooleanSupplier condition, Runnable then) {
        if (closed) {
            return;
        }
        if (condition.getAsBoolean()) {
            then.run();
        } else {
            later(LOOK_NS, () -> when(condition, then));
        }
    }

    final void setDeadline(long afterNs, Runnable action) {
        cancelDeadline();
        deadline = sessions.timers().deadline(sessions.platform.nanoTime() + afterNs, () -> guard(action));
    }

    private void cancelDeadline() {
        if (deadline != null) {
            deadline.cancel();
        }
    }
}
