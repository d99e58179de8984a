package io.kestrel.gateway.session;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ReportCursor;
import io.kestrel.client.TraderSession;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.gateway.session.reports.ReportReader;
import io.kestrel.gateway.session.submit.AccountShare;
import io.kestrel.gateway.session.submit.Deadline;
import io.kestrel.gateway.session.submit.Submitter;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.KeyCheck;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection's use of one account, from its logon to its end. It knows nothing of the wire format. */
public final class Session extends BaseSession {
    /**
     * A take-over is answered once healthy gateways have all heard of it, so that a client which is started on that answer
     * is not refused by one that has not. Only that convenience rests on this time.
     */
    private static final long SPREAD_NS = 50_000_000;

    private static final int MAX_RESENDS = 1 << 17;

    /** The account's previous session on this loop, if that has not closed yet. */
    @Nullable
    Session older;

    /** The ends of the list of its requests that are being timed. */
    Traffic.@Nullable Sample oldestSample;

    Traffic.@Nullable Sample newestSample;

    private final int options;
    private final Set<Long> calls = new TreeSet<>();
    private final @Nullable Watch watch;
    private final Logout logout = new Logout(this);
    private int account;
    private @Nullable OmsGroup group;
    private TraderQueries.@Nullable Asker asker;
    private Submitter.@Nullable Lane lane;
    private @Nullable Delivery delivery;

    private boolean loggedOn;
    private boolean inheritsProtection;
    private boolean heldByBroker;
    private long number;

    /** The last number used, counting requests that are still on their way to order management. */
    private long lastRequest;

    private long answeredRequest;
    private long lastRequestAtLogon;
    /** Made at the first resend, since most sessions have none. */
    private @Nullable Resends resends;

    /** The {@link io.kestrel.gateway.session.submit.LogClock#reign} in which its login was sent. */
    private long loginReign = Long.MAX_VALUE;

    Session(
            Sessions sessions,
            Identity identity,
            Identity origin,
            TraderMessage.Logon logon,
            TraderPort port,
            long openedNs) {
        super(sessions, identity, origin, logon, port, openedNs);
        this.watch = identity.scope() == Scope.WATCH || port.sharesAccount() ? new Watch(this) : null;

        this.options = (logon.cancelOnDisconnect() ? Submission.CANCEL_ON_DISCONNECT : 0)
                | (logon.takeOver() ? Submission.TAKE_OVER : 0);
    }

    public int account() {
        return account;
    }

    /** Order management is known to have applied every request through this one. */
    public long appliedRequest() {
        return Math.max(lastRequestAtLogon, answeredRequest);
    }

    @Override
    public boolean isLoggedOn() {
        return loggedOn;
    }

    boolean hasAnsweredLogon() {
        return loggedOn && port.hasAnsweredLogon();
    }

    /** For a port that cannot send its heartbeats, through no fault of the trader's. Call it for as long as that lasts. */
    public void onSilenced() {
        logout.onSilenced();
    }

    @Override
    public boolean cancelsOnDisconnect() {
        return inheritsProtection || super.cancelsOnDisconnect();
    }

    /** Whether that is why its logon was refused. */
    public boolean isHeldByBroker() {
        return heldByBroker;
    }

    /** Whether it has no login: its key only watches the account, or the account is shared. */
    public boolean watches() {
        return watch != null;
    }

    /** Whether its key may have been revoked before the reports that it has yet to be sent. */
    boolean isKeyInDoubt() {
        return watch != null && watch.isAsking();
    }

    boolean hearsMarkets() {
        return logon.hearsMarkets();
    }

    /** Zero for a watcher, which can stand in no trader's way. */
    long token() {
        return watches() ? 0 : logon.token();
    }

    /** Watchers have a share between them, so that they cannot use up the trader's. */
    private AccountShare share() {
        return sessions.shareOf(identity.scope() == Scope.WATCH ? -account : account);
    }

    /** The trader has been sent all of its reports through this ID. Heartbeats carry it. */
    public long streamId() {
        return delivery == null ? 0 : delivery.streamId();
    }

    /** Starts the flow of reports. A port calls it once, when it is ready for them. */
    public void sendReportsAfter(ReportCursor cursor) {
        if (!closed) {
            requireNonNull(delivery).resumeAfter(cursor.lastReport(), cursor.streamId());
        }
    }

    /** In place of {@link #sendReportsAfter}, for a port that {@link TraderPort#replaysAllThatIsKept}. */
    public void sendSnapshotAndNewReports() {
        if (!closed) {
            requireNonNull(delivery).startWithSnapshot();
        }
    }

    @Override
    public Listings listings() {
        return requireNonNull(group).listings;
    }

    /** The log's time this long after a moment of the loop's clock. */
    public Deadline deadlineAfter(long sinceNs, long millis) {
        return requireNonNull(group).submitter.clock.storedDeadlineAfter(sinceNs, millis);
    }

    /** For a request that an earlier session has stored: its deadline by the log's present time. */
    public long carryOver(Deadline stored) {
        return requireNonNull(group).submitter.clock.carryOver(stored, sessions.platform.nanoTime());
    }

    private boolean knowsTime() {
        return group != null && group.submitter.clock.wasToldSince(loginReign);
    }

    @Override
    public void submitByOwnClock(Request request) {
        if (request.deadlineMs != 0 && knowsTime()) {
            toLogTime(request, requireNonNull(group));
        }
        submit(request);
    }

    /** Passes a request on. Its deadline is in the log's time. Its answer comes as a report. */
    public void submit(Request request) {
        if (closed) {
            return;
        }
        sessions.traffic.onRequest(this, request.number);
        if (!loggedOn) {
            close(CloseCause.MALFORMED, "a request came before the logon was answered");
        } else if (watch != null) {
            close(CloseCause.NOT_ALLOWED, "a watch key cannot trade");
        } else if (request.account != account) {
            close(CloseCause.NOT_ALLOWED, "the key trades as account " + account + ", not " + request.account);
        } else if (request.number > lastRequest + 1) {
            refuseSkip(request.number);
        } else if (request.number <= lastRequest) {
            resend(request);
        } else {
            lastRequest = request.number;
            passOn(request);
        }
    }

    public TradeKey tradeKey() {
        return new TradeKey(account, identity.serial(), secret);
    }

    /** Passes a shared account's request on. The answer does not come if the session closes first. */
    public void submit(SharedRequest request, Consumer<SharedAnswer> answer) {
        if (watch != null && !closed) {
            watch.submit(request, requireNonNull(group).shared, answer);
        }
    }

    private void resend(Request request) {
        resends = resends != null ? resends : new Resends(this::reply, this::onWaste);
        if (resends.waiting() >= MAX_RESENDS) {
            close(CloseCause.UNAVAILABLE, MAX_RESENDS + " resent requests are waiting for order management");
        }
        long resent = request.number;
        passOn(request);
        request.number = resends.add(resent);
        passOn(request);
        request.number = resent;
    }

    private void passOn(Request request) {
        if (!closed && !requireNonNull(lane).submit(request)) {
            close(CloseCause.UNAVAILABLE, "this gateway holds too many requests that order management has yet to take");
        }
    }

    /** Never passed on: resubmitted after a failover, it could come after the missing numbers, and then take effect. */
    private void refuseSkip(long request) {
        Report report = new Report();
        report.kind = Report.Kind.MISNUMBERED;
        report.account = account;
        report.session = number;
        report.request = request;
        report.outcome = Outcome.SKIPS_AHEAD;
        report.lastRequest = lastRequest;
        reply(report);
    }

    /** Sends an answer that has no report number. */
    private void reply(Report report) {
        sessions.traffic.onReport(this, report);
        onWaste();
        if (!closeIfSwamped()) {
            Writer bytes = new Writer();
            report.write(bytes);
            port.sendReport(streamId(), new Reader().wrap(bytes.view()));
        }
    }

    @Override
    public void onWaste() {
        if (lane != null) {
            lane.onWaste();
        } else {
            onEarlyMessage();
        }
    }

    @Override
    public void query(OmsCall.Query query, Consumer<OmsReply> answer) {
        if (closed || closeIfSwamped()) {
            return;
        }
        if (delivery == null) {
            close(CloseCause.MALFORMED, "a query came before the logon was answered");
        } else if (!TraderQueries.isForAnyone(query) && TraderQueries.accountOf(query) != account) {
            onWaste();
            answer.accept(new OmsReply.Failed(
                    "a trader may ask only for instruments, assets and its own balances and orders"));
        } else {
            asker = asker != null ? asker : requireNonNull(group).queries.newAsker(this);
            if (!asker.ask(query, reply -> guard(() -> answer.accept(reply)))) {
                onWaste();
                answer.accept(TraderQueries.TOO_MANY);
            }
        }
    }

    @Override
    public void expectFinish() {
        if (stage == Stage.OPEN && !closed) {
            stage = Stage.LEAVING;
            logout.onLeaving();
            setDeadline(TimeUnit.MILLISECONDS.toNanos(TraderSession.CANCEL_DELAY_MS), () -> {
                logout.sendAhead();
                limitFinish();
            });
        }
    }

    @Override
    public void finish(boolean listens) {
        if (closed) {
            return;
        }
        if (lane == null) {
            closeAsFinished();
            return;
        }
        expectFinish();
        boolean kept = lane.whenEmpty(() -> {
            logout.send();
            stage = Stage.AWAITING_ANSWERS;
            if (!listens || appliedRequest() >= lastRequest) {
                closeAsFinished();
            }
        });
        if (!kept) {
            close(CloseCause.UNAVAILABLE, "this gateway holds too many requests of traders who have left");
        }
    }

    @Override
    public boolean isHeldUp() {
        return lane != null && requireNonNull(group).isHeldUp();
    }

    @Override
    public boolean hasBacklog() {
        return lane != null && lane.hasBacklog();
    }

    boolean maySendAway(long nowNs) {
        return lane != null && stage == Stage.OPEN && share().maySendAway(nowNs);
    }

    void sendAway(long nowNs, String cause) {
        if (!closed) {
            share().onSentAway(nowNs);
            close(CloseCause.UNAVAILABLE, cause);
        }
    }

    @Override
    void release(CloseCause cause) {
        sessions.traffic.stopTiming(this);
        sessions.placement.forget(this);
        sessions.relief.sessions.remove(this);
        if (lane != null) {
            lane.close();
        }
        if (asker != null) {
            asker.close();
        }
        if (delivery != null) {
            delivery.close();
        }
        if (group != null) {
            calls.forEach(group::cancel);
            group.feed.remove(this);
            logout.onClose(cause);
        }
    }

    @Override
    void start() {
        if (closed) {
            return;
        }
        try {
            account = TraderSession.accountOf(identity);
        } catch (IllegalArgumentException e) {
            close(CloseCause.NOT_ALLOWED, String.valueOf(e.getMessage()));
            return;
        }
        if (logon.token() == 0 || logon.lastReport() < 0 || logon.streamId() < 0) {
            close(CloseCause.MALFORMED, "a logon needs a token, and a last report and stream ID of at least 0");
            return;
        }
        placeInTurn();
    }

    private void placeInTurn() {
        if (closed) {
            return;
        }
        long waitNs = sessions.admitLogon(identity);
        if (waitNs == 0) {
            sessions.placement.place(this);
        } else {
            later(waitNs, this::placeInTurn);
        }
    }

    void join(OmsGroup found) {
        group = found;
        if (!watches() && found.hasToken(account, logon.token())) {
            close(CloseCause.SUPERSEDED, "another connection has this token; count the attempt up for each");
        } else if (!found.submitter.hasRoomForControl() || !found.feed.add(this)) {
            close(CloseCause.UNAVAILABLE, "too many logons are waiting for order management");
        }
    }

    void logIn() {
        if (watch != null) {
            watch.ask();
        } else if (!closed) {
            logout.onLogin(requireNonNull(group));
            loginReign = requireNonNull(group).submitter.clock.reign();
            requireNonNull(group)
                    .logIn(
                            account,
                            logon.token(),
                            identity.serial(),
                            secret,
                            options,
                            logon.resume() ? logon.lastReport() : Submission.NOT_RESUMING,
                            logon.resume() ? logon.streamId() : 0,
                            openedNs);
        }
    }

    /** Calls the account's group. The answer does not come if the session closes first. */
    public void call(OmsCall call, Consumer<OmsReply> answer) {
        if (closed) {
            return;
        }
        long[] id = {0};
        boolean[] answered = {false};
        id[0] = requireNonNull(group).call(call, reply -> {
            answered[0] = true;
            calls.remove(id[0]);
            guard(() -> answer.accept(reply));
        });
        if (!answered[0]) {
            calls.add(id[0]);
        }
    }

    /** The same for a query whose answer the trader will see. */
    void askAsKey(OmsCall.Query query, Consumer<OmsReply> answer) {
        requireNonNull(group).askAs(this, query, reply -> {
            if (!closed) {
                guard(() -> answer.accept(reply));
            }
        });
    }

    void onReport(ReportReader reader) {
        try {
            if (!closed) {
                take(reader);
            }
        } catch (RuntimeException fault) {
            fail(fault);
        }
    }

    private void take(ReportReader reader) {
        Report report = reader.decode();
        if (watch != null) {
            if (watch.take(report, reader.id())) {
                requireNonNull(delivery).onLive(report.number, reader);
            }
            return;
        }
        switch (report.kind) {
            case LOGGED_IN -> onLoggedIn(report, reader.id());
            case LOGIN_REFUSED, SESSION_ENDED -> {
                if (isAboutOwnLogin(report)) {
                    heldByBroker = report.heldByBroker;
                    end(report.outcome);
                }
            }
            case RESENT, MISNUMBERED -> {
                if (resends != null && report.session == number) {
                    resends.onReply(report.request, reader.bytes());
                }
            }
            default -> {
                if (delivery != null) {
                    sessions.traffic.onReport(this, report);
                    answeredRequest = Math.max(answeredRequest, report.request);

                    if (requireNonNull(lane).isWaste(report)) {
                        onWaste();
                    }
                    delivery.onLive(report.number, reader);
                    if (stage == Stage.AWAITING_ANSWERS && answeredRequest >= lastRequest) {
                        closeAsFinished();
                    }
                }
            }
        }
    }

    /** Another connection may have given the same token, even with another key. */
    private boolean isAboutOwnLogin(Report report) {
        return report.token == logon.token()
                && (report.gateway == 0
                        || report.gateway == requireNonNull(group).leaseId());
    }

    void onMarket(ReportReader reader) {
        if (loggedOn && !closed && !closeIfSwamped()) {
            guard(() -> port.sendReport(streamId(), reader.bytes()));
        }
    }

    private void onLoggedIn(Report report, long streamId) {
        if (!isAboutOwnLogin(report)) {
            // A session that is still waiting has its own login later in the log.
            if (delivery != null) {
                end(Outcome.FENCED);
            }
        } else if (delivery == null && logout.isOwed()) {
            inheritsProtection = report.inheritsProtection;
            begin(report.session, new Point(report.lastRequest, report.lastReport, streamId));
        }
    }

    /** Starts the flow of requests and reports, at the account's latest. */
    void begin(long sessionNumber, Point latest) {
        ReportCursor held = port.resolve(
                new ReportCursor(logon.lastReport(), logon.streamId()),
                new ReportCursor(latest.lastReport(), latest.streamId()));
        if (logon.resume() && held.lastReport() > latest.lastReport()) {
            close(CloseCause.AHEAD, "the last report is " + latest.lastReport() + ", not " + held.lastReport());
            return;
        }
        OmsGroup home = requireNonNull(group);
        number = sessionNumber;
        lastRequest = latest.lastRequest();
        lastRequestAtLogon = lastRequest;
        AccountShare share = share();
        share.onLoggedOn(lastRequest);
        lane = home.submitter.lane(number, port, share, () -> answeredRequest);
        if (logon.neverShed()) {
            lane.neverShed();
        }
        delivery = new Delivery(sessions, home, this, port, latest);
        boolean missedSome = logon.resume() && held.lastReport() < latest.lastReport();
        long fromId = missedSome ? Math.min(held.streamId(), latest.streamId()) : latest.streamId();
        ReportCursor asked = new ReportCursor(missedSome ? held.lastReport() : latest.lastReport(), fromId);
        answerLogon(new TraderMessage.LoggedOn(lastRequest, latest.lastReport(), fromId), asked);
    }

    /** A follower's report of the login can come before the leader's confirmation. Only that tells the log's time, so the answer waits for it. */
    private void answerLogon(TraderMessage.LoggedOn answer, ReportCursor asked) {
        Runnable answerOnceConfirmed = () -> when(() -> watches() || knowsTime(), () -> {
            loggedOn = true;
            port.onLoggedOn(answer, asked);
        });
        if (logon.takeOver() && !watches()) {
            later(SPREAD_NS, answerOnceConfirmed);
        } else {
            answerOnceConfirmed.run();
        }
    }

    void end(Outcome outcome) {
        if (outcome == Outcome.TOO_OLD && delivery != null) {
            // A copy of the login may be refused after another has been accepted.
            return;
        }
        logout.onShutOut();
        if (outcome == Submission.RETIRED_SECRET) {
            close(CloseCause.NOT_ALLOWED, KeyCheck.RETIRED);
            return;
        }
        if (outcome == Submission.SHARED_ACCOUNT) {
            close(
                    CloseCause.NOT_ALLOWED,
                    "account " + account
                            + (watches()
                                    ? " is not shared; see kestrel account-mode"
                                    : " is shared, so it trades only over HTTP, and over WebSocket with \"shared\": true"));
            return;
        }
        switch (outcome) {
            case FENCED ->
                close(
                        CloseCause.SUPERSEDED,
                        "a later logon has taken over account " + account
                                + " or reused its token, or the venue has been"
                                + " recovered and cannot tell. Only a logon that takes over gets in, and none while a broker holds the account");
            case TOO_OLD ->
                close(CloseCause.UNAVAILABLE, "another client logged on while this logon waited; send it again");
            case REVOKED_KEY -> close(CloseCause.REVOKED_KEY, "the key has been revoked");
            case UNKNOWN_ACCOUNT -> close(CloseCause.UNKNOWN_ACCOUNT, "there is no account " + account);
            default -> close(CloseCause.UNAVAILABLE, "order management ended the session: " + outcome.label());
        }
    }
}
