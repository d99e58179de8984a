package io.kestrel.gateway.session;

import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.gateway.session.reports.Reading;
import io.kestrel.gateway.session.reports.ReportReader;
import io.kestrel.gateway.session.submit.Submitter;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.BrokerCursor;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TraderMessage;
import org.jspecify.annotations.Nullable;

/**
 * The part of a broker's session that is in one order-management group. It reads the range's reports by a subscription of its own,
 * so missed reports and new ones are one cursor. For a broker that reads slowly it stops, and starts again from there.
 */
final class Leg implements Reading.Sink {
    private static final long PROGRESS_NS = 100_000_000;

    final RangeSession session;
    final OmsGroup group;
    final TraderQueries.Asker asker;
    final Submitter.Lane lane;

    /** Names this login in order management's reports. Brokers choose their tokens, and two may choose the same. */
    final long handle;

    /** Why a group with none of the session's accounts has refused the login or ended it. */
    @Nullable
    Outcome refusal;

    private final BrokerPort port;
    private final Reading reading;
    private long loginReign = Long.MAX_VALUE;

    /** The ID of the report that answered its login, or zero. */
    private long loginId;

    private long loginEpoch;
    private long ticket;
    private boolean closed;
    private long epoch;
    private long cursorId;
    private long progressNs;

    /** The account of the latest request until that is answered, and then zero. */
    private int awaitedAccount;

    private long awaitedRequest;

    /** Once the broker has left, its requests are applied when this much of all that has been submitted is. */
    private long submittedBytes = Long.MAX_VALUE;

    Leg(RangeSession session, BrokerPort port, OmsGroup group, Submitter.Lane lane) {
        this.session = session;
        this.port = port;
        this.group = group;
        this.lane = lane;
        this.asker = group.queries.newAsker(session);
        this.handle = session.sessions.platform.random().nextLong();
        this.progressNs = session.sessions.polledNs();
        this.reading = group.source.newLiveReading(this);
        reading.setRange(session.range());
        // It may be ahead of the loop's feed, and must not pass on what a successor is told.
        reading.add(AccountRange.BROKERS);
        group.submitter.clock.countBrokers(1);
    }

    void hearMarkets() {
        reading.add(ReportFeed.EVERYBODY);
    }

    void logIn() {
        if (!closed) {
            loginReign = group.submitter.clock.reign();
            Submission.brokerLogin(
                    group.submitter.control(),
                    session.range(),
                    session.keyRange(),
                    session.keySerial(),
                    session.logon.token(),
                    handle,
                    session.logon.takeOver() ? Submission.TAKE_OVER : 0,
                    group.feed.lastIdBefore(session.openedNs) + 1,
                    session.secret);
        }
    }

    void onLogin(Report report, long streamId) {
        if (report.kind != Report.Kind.LOGGED_IN) {
            session.onRefusal(this, report.outcome);
            return;
        }
        loginId = streamId;
        loginEpoch = report.lastReport;
        ticket = report.session;
        BrokerCursor.Mark from = session.resumption(new BrokerCursor.Mark(group.number, loginEpoch, loginId));
        epoch = from.epoch();
        cursorId = from.streamId();
        if (epoch == loginEpoch && cursorId > loginId) {
            session.close(
                    CloseCause.AHEAD,
                    "the reports of oms-" + group.number + " end at " + loginId + ", before the cursor");
        }
        session.onLogin();
    }

    boolean isLoggedIn() {
        return loginId != 0;
    }

    /** The leader tells its time when it confirms the login, and a follower's report of that login can come first. */
    boolean knowsLogTime() {
        return group.submitter.clock.wasToldSince(loginReign);
    }

    BrokerCursor.Mark mark() {
        return new BrokerCursor.Mark(group.number, epoch, cursorId);
    }

    /** Returns false if the gateway cannot hold it. */
    boolean submit(Request request) {
        awaitedAccount = request.account;
        awaitedRequest = request.number;
        long used = ticket;
        ticket = Submission.ticketAfter(used);
        return lane.submit(used, request);
    }

    /** Takes no more requests. Returns false if there is no room to keep those that wait. */
    boolean finish() {
        return lane.whenEmpty(() -> submittedBytes = group.submitter.everSubmittedBytes());
    }

    /** Whether all requests are on their way, or for a broker that {@code listens}, applied and the last one answered. */
    boolean hasFinished(boolean listens) {
        return listens
                ? awaitedAccount == 0 && group.submitter.everConfirmedBytes() >= submittedBytes
                : submittedBytes != Long.MAX_VALUE;
    }

    void close() {
        if (closed) {
            return;
        }
        closed = true;
        lane.close();
        asker.close();
        group.submitter.clock.countBrokers(-1);
        group.feed.remove(this);
        group.source.remove(reading);
    }

    void sendReports() {
        if (session.closed) {
            return;
        }
        if (epoch == loginEpoch) {
            reading.start(cursorId);
        } else {
            loseThrough(loginId);
        }
    }

    @Override
    public void onReports(ReportReader reports) {
        while (reports.next() && !session.closed) {
            Report report = reports.decode();
            if (report.kind == Report.Kind.SESSION_ENDED && report.token == handle) {
                session.end(report.outcome);
            } else if (isForBroker(report.kind, reports.id()) && !offer(report, reports)) {
                return;
            }
        }
        cursorId = reading.lastId();
        long nowNs = session.sessions.polledNs();
        if (nowNs - progressNs >= PROGRESS_NS && !session.closed && !session.outflow.isFull()) {
            progressNs = nowNs;
            port.sendProgress(group.number, cursorId);
        }
    }

    @Override
    public void onFailure(KestrelException cause) {
        if (cause instanceof RangeUnavailableException gone) {
            // What was lost before the login must not cost the requests since then their reports.
            loseThrough(
                    gone.trimmedId() <= loginId && cursorId < loginId
                            ? loginId
                            : Math.max(gone.trimmedId(), group.feed.lastId()));
        } else {
            session.close(CloseCause.UNAVAILABLE, String.valueOf(cause.getMessage()));
        }
    }

    @Override
    public void onFault(RuntimeException fault) {
        session.fail(fault);
    }

    private void loseThrough(long streamId) {
        epoch = loginEpoch;
        cursorId = streamId;
        port.send(new TraderMessage.BrokerReportsLost(mark()));
        reading.start(cursorId);
    }

    /** From its login on, only this session can draw an unnumbered answer in its range. */
    private boolean isForBroker(Report.Kind kind, long streamId) {
        return kind.isNumbered()
                || (streamId > loginId
                        && (kind == Report.Kind.RESENT
                                || kind == Report.Kind.MISNUMBERED
                                || kind == Report.Kind.MARKET));
    }

    private boolean offer(Report report, ReportReader at) {
        boolean full = session.outflow.isFull();
        if (full || (port.namesSymbols() && !session.listings().canShow(report))) {
            cursorId = at.id() - 1;
            reading.stop();
            if (full) {
                session.outflow.whenDrained(this::sendReports);
            } else {
                session.listings().lookUp(report, () -> session.outflow.whenDrained(this::sendReports));
            }
            return false;
        }
        cursorId = at.id();
        if (report.kind == Report.Kind.MARKET) {
            port.sendReport(0, at.bytes());
        } else {
            port.sendReport(group.number, cursorId, at.bytes());
        }
        if (report.kind.isAnswer()) {
            session.onAnswer(report);
            if (report.account == awaitedAccount && report.request == awaitedRequest) {
                awaitedAccount = 0;
            }
        }
        return true;
    }
}
