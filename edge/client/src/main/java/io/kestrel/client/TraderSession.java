package io.kestrel.client;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import java.util.List;

/**
 * One account's conversation with the exchange, over one connection after another. It numbers requests, resends those
 * that a lost gateway may have dropped, and resumes reports where they stopped. Every call belongs on the loop.
 */
public final class TraderSession extends Conversation {

    /** How long cancel-on-disconnect waits for the requests that came before a close. */
    public static final long CANCEL_DELAY_MS = 250;

    private final int account;
    private final TraderListener listener;
    private final Unanswered unanswered = new Unanswered();
    private final DoubtedAnswers doubted = new DoubtedAnswers();

    private long lastReport;
    private long streamId;
    private long nextToSend;
    /** The requests up to here are an earlier run's, so what this one sends under their numbers may differ. */
    private long foreignRequest;
    /** The numbered answers of the requests up to here may never come, so only a resend gets them one. */
    private long inheritedRequest;
    /** The requests up to here were applied before this connection's logon, or are on their way. Their answers are among the reports. */
    private long appliedRequest;

    TraderSession(TraderLoop loop, List<Address> gateways, Key key, TraderOptions options, TraderListener listener) {
        super(loop, gateways, key, options, listener, accountOf(key.identity()));
        this.account = accountOf(key.identity());

        this.listener = listener;

        ReportCursor cursor = options.resumeAfter().orElse(ReportCursor.START);
        this.lastReport = cursor.lastReport();
        this.streamId = cursor.streamId();
    }

    /** The account that a key trades as, or watches. */
    public static int accountOf(Identity identity) {
        if (!identity.scope().isOfAccount() || !identity.subject().matches("[1-9][0-9]{0,8}")) {
            throw new IllegalArgumentException("trading needs an account's trade key, not " + identity);
        }
        return Integer.parseInt(identity.subject());
    }

    public int account() {
        return account;
    }

    /** The number that the next request will get. Known from the first logon on. */
    public long nextRequest() {
        return unanswered.next();
    }

    @Override
    public int unanswered() {
        return unanswered.count();
    }

    /** Where a later run would resume. Inside {@link TraderListener#onReport} it includes that report. */
    public ReportCursor cursor() {
        return new ReportCursor(lastReport, streamId);
    }

    /**
     * Copies a request, whose account, number and deadline are ignored, gives it the session's deadline, and sends it in this cycle or once reconnected.
     *
     * @return its number, or {@link #NOT_SENT} before the first logon, after the end, and while
     *     {@link TraderOptions#maxUnanswered} is reached
     */
    public long send(Request request) {
        return send(request, options.deadlineMs() == 0 ? 0 : loop.platform.nanoTime());
    }

    @Override
    long send(Request request, long sinceNs) {
        if (!started || ended || unanswered.count() >= options.maxUnanswered()) {
            return NOT_SENT;
        }
        flushSoon();
        return unanswered.add(request, deadlineAfter(sinceNs));
    }

    @Override
    TraderMessage logon(long token, boolean takeOver, long clockMs) {
        return new TraderMessage.Logon(
                TraderMessage.VERSION,
                token,
                takeOver,
                started || options.resumeAfter().isPresent(),
                lastReport,
                streamId,
                options.cancelOnDisconnect(),
                options.heartbeatMs(),
                clockMs,
                listener.hearsMarkets(),
                listener.hearsEarly(),
                options.neverShed());
    }

    @Override
    void onDisconnect() {
        doubted.clear();
    }

    @Override
    boolean onMessage(TraderMessage message) {
        if (message instanceof TraderMessage.LoggedOn logon) {
            onLoggedOn(logon);
        } else if (message instanceof TraderMessage.ReportsLost lost) {
            listener.onReportsLost(lost.afterReport());
        } else if (message instanceof TraderMessage.Snapshot part) {
            onSnapshot(part);
        } else if (message instanceof TraderMessage.AcceptedEarly early) {
            onAcceptedEarly(early);
        } else {
            return false;
        }
        return true;
    }

    @Override
    void sendRequests(GatewayConnection to) {
        loop.request.account = account;
        nextToSend = unanswered.firstFrom(nextToSend);
        while (nextToSend < unanswered.next()) {
            Writer frame = loop.out.clear().u8(TraderMessage.REQUESTS);
            for (;
                    nextToSend < unanswered.next() && frame.length() < FRAME_BYTES;
                    nextToSend = unanswered.firstFrom(nextToSend + 1)) {
                boolean answerIsComing = nextToSend > inheritedRequest && nextToSend <= appliedRequest;
                if (!answerIsComing) {
                    Request request = unanswered.get(nextToSend, loop.request);
                    request.deadlineMs = sendsDeadlines ? request.deadlineMs : 0;
                    request.write(frame);
                }
            }
            to.sendRequests(frame);
        }
        if (doubted.needsProbe()) {
            Writer frame = loop.out.clear().u8(TraderMessage.REQUESTS);
            doubted.probe(account).write(frame);
            to.sendRequests(frame);
        }
    }

    private void onLoggedOn(TraderMessage.LoggedOn logon) {
        if (!started) {
            started = true;
            foreignRequest = logon.lastRequest();
            inheritedRequest = logon.lastRequest();
            unanswered.startAt(options.firstRequest() > 0 ? options.firstRequest() : logon.lastRequest() + 1);
            lastReport = options.resumeAfter().isPresent() ? lastReport : logon.lastReport();
        }
        if (unanswered.oldest() > logon.lastRequest() + 1 && key.identity().scope() == Scope.TRADE) {
            end(
                    CloseCause.AHEAD,
                    "request " + unanswered.oldest() + " is next, but the account's last is " + logon.lastRequest());
            return;
        }
        onAdmitted(logon.takesDeadlines());
        streamId = logon.streamId();
        appliedRequest = logon.lastRequest();
        resend();
        listener.onLoggedOn(logon);
    }

    @Override
    void onReports(int group, Reader in) {
        long throughId = in.varint();
        while (!ended && in.nextMessage(loop.message)) {
            Report report = loop.report.read(loop.message);
            if (report.kind.isNumbered()) {
                if (report.account != account || report.number != lastReport + 1) {
                    throw new MalformedException(
                            "account " + account + " expected report " + (lastReport + 1) + ", not " + report);
                }
                lastReport++;
                listener.onReport(report);
            } else if (report.kind == Report.Kind.MARKET) {
                listener.onMarket(report);
            }
            if (report.kind.isAnswer()) {
                onAnswer(report);
            }
        }
        if (loggedOn) {
            streamId = throughId;
        }
    }

    private void onAnswer(Report report) {
        if (report.request > foreignRequest) {
            answer(report);
        } else if (report.request == DoubtedAnswers.PROBE) {
            doubted.onProbeAnswered(this::answer);
            flushSoon();
        } else if (!report.kind.isNumbered()) {
            answer(report);
        } else if (report.request < unanswered.next() && unanswered.firstFrom(report.request) == report.request) {
            doubted.hold(report);
            flushSoon();
        }
    }

    /** What an earlier run sent under a number may differ from what this one has. */
    private void onAcceptedEarly(TraderMessage.AcceptedEarly early) {
        long request = early.request();
        if (request > foreignRequest && request < unanswered.next() && unanswered.firstFrom(request) == request) {
            listener.onAcceptedEarly(early);
        }
    }

    private void answer(Report report) {
        if (unanswered.remove(report.request) && !ended) {
            listener.onAnswer(report);
        }
    }

    private void onSnapshot(TraderMessage.Snapshot part) {
        if (!part.more()) {
            lastReport = part.lastReport();
            streamId = part.streamId();
            inheritedRequest = Math.max(inheritedRequest, part.lastRequest());
            // Later ones that this connection has carried need no resend: their answers are among the reports to come.
            appliedRequest = Math.max(appliedRequest, nextToSend - 1);
            resend();
        }
        listener.onSnapshot(part);
    }

    private void resend() {
        nextToSend = 0;
        flushSoon();
    }
}
