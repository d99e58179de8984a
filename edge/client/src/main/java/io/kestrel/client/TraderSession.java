package io.kestrel.client;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One account's conversation with the exchange, over one connection after another. It numbers requests, resends those
 * that a lost gateway may have dropped, and resumes reports where they stopped. Every call belongs on the loop.
 */
public final class TraderSession {
    /** What {@link #send} returns when it takes nothing. */
    public static final long NOT_SENT = 0;

    /** How long cancel-on-disconnect waits for the requests that came before a close. */
    public static final long CANCEL_DELAY_MS = 250;

    private static final int MAX_QUERIES = 1_024;
    private static final int FRAME_BYTES = TraderMessage.MAX_FRAME_BYTES - Writer.MAX_MESSAGE_BYTES;
    private static final long TELL_CLOCK_NS = 30_000_000_000L;
    private static final long FIRST_RETRY_NS = 10_000_000;
    private static final long LAST_RETRY_NS = 1_000_000_000;
    private static final long LEAST_HANDSHAKE_NS = 1_000_000_000;
    /** Beyond the transport's own limit. */
    private static final long MOST_HANDSHAKE_NS = 16_000_000_000L;

    private record Query(OmsCall.Query query, Consumer<OmsReply> answer) {}

    private final TraderLoop loop;
    private final List<Address> gateways;
    private final Key key;
    private final int account;
    private final TraderOptions options;
    private final TraderListener listener;
    private final long client;
    private final Unanswered unanswered = new Unanswered();
    private final DoubtedAnswers doubted = new DoubtedAnswers();
    private final NavigableMap<Long, Query> queries = new TreeMap<>();

    private @Nullable GatewayConnection connection;
    private long attempts;
    private int failures;
    private int slowHandshakes;
    private boolean started;
    private boolean takesOver = true;
    private boolean loggedOn;
    private boolean ended;
    private boolean flushDue;
    /** Whether there are any, and this connection's gateway can read them. */
    private boolean sendsDeadlines;

    private long toldClockNs;

    private long lastReport;
    private long streamId;
    private long lastQuery;
    private long nextToSend;
    /** The requests up to here are an earlier run's, so what this one sends under their numbers may differ. */
    private long foreignRequest;
    /** The numbered answers of the requests up to here may never come, so only a resend gets them one. */
    private long inheritedRequest;
    /** The requests up to here were applied before this connection's logon, or are on their way. Their answers are among the reports. */
    private long appliedRequest;

    TraderSession(TraderLoop loop, List<Address> gateways, Key key, TraderOptions options, TraderListener listener) {
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("a trader needs the address of at least one gateway");
        }
        this.loop = loop;
        this.gateways = List.copyOf(gateways);
        this.key = key;
        this.account = accountOf(key.identity());
        this.options = options;
        this.listener = listener;
        this.client = loop.platform.random().nextLong() >>> Submission.ATTEMPT_BITS;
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

    public int unanswered() {
        return unanswered.count();
    }

    public boolean isLoggedOn() {
        return loggedOn;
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

    /** The same for a request whose time has been running since an earlier reading of the loop's clock. */
    long send(Request request, long sinceNs) {
        if (!started || ended || unanswered.count() >= options.maxUnanswered()) {
            return NOT_SENT;
        }
        flushSoon();
        return unanswered.add(request, options.deadlineMs() == 0 ? 0 : loop.clockMsAt(sinceNs) + options.deadlineMs());
    }

    /** Asks for instruments or this account's balances or orders. The answer may be {@link OmsReply.Failed}. */
    public void query(OmsCall.Query query, Consumer<OmsReply> answer) {
        if (ended || queries.size() >= MAX_QUERIES) {
            answer.accept(new OmsReply.Failed(ended ? "the session has ended" : "too many queries are unanswered"));
            return;
        }
        queries.put(++lastQuery, new Query(query, answer));
        if (queries.size() == 1) {
            sendQuery();
        }
    }

    /** Sends what it has been given, if it is logged on, and ends without waiting for answers. The listener hears nothing more. */
    public void close() {
        flush();
        stop();
    }

    private void stop() {
        ended = true;
        disconnect();
        while (!queries.isEmpty()) {
            queries.pollFirstEntry().getValue().answer().accept(new OmsReply.Failed("the session has ended"));
        }
    }

    void connect() {
        if (!ended) {
            Address gateway = gateways.get(gatewayFor(attempts++));
            connection = new GatewayConnection(loop, this, gateway, key, options.heartbeatMs());
            if (gateways.size() > 1) {
                connection.limitHandshake(handshakeLimitNs(), () -> slowHandshakes++);
            }
        }
    }

    /** It doubles whenever every gateway could have been too slow, since then they are busy rather than frozen. */
    private long handshakeLimitNs() {
        long silenceNs = unanswered.count() > 0
                ? 0
                : TraderMessage.SILENT_HEARTBEATS * TimeUnit.MILLISECONDS.toNanos(options.heartbeatMs());
        return Math.min(
                MOST_HANDSHAKE_NS,
                Math.max(LEAST_HANDSHAKE_NS, silenceNs) << Math.min(slowHandshakes / gateways.size(), 4));
    }

    void onOpen(GatewayConnection opened) {
        toldClockNs = loop.platform.nanoTime();
        opened.send(new TraderMessage.Logon(
                TraderMessage.VERSION,
                TraderMessage.Logon.token(client, attempts),
                takesOver,
                started || options.resumeAfter().isPresent(),
                lastReport,
                streamId,
                options.cancelOnDisconnect(),
                options.heartbeatMs(),
                options.deadlineMs() == 0 ? 0 : loop.clockMsAt(toldClockNs),
                listener.hearsMarkets()));
    }

    /** Tries each other gateway at once, and then backs off. */
    void onLost(String cause) {
        disconnect();
        int rounds = Math.min(++failures / gateways.size(), 10);
        long waitNs = rounds == 0 ? 0 : Math.min(FIRST_RETRY_NS << (rounds - 1), LAST_RETRY_NS);
        long jitteredNs = waitNs / 2 + loop.platform.random().nextLong(waitNs / 2 + 1);
        loop.timers.at(loop.platform.nanoTime() + jitteredNs, () -> loop.redialSoon(this));
        listener.onDisconnected(cause);
    }

    /** A key that has worked before is not the problem, so then the next gateway is tried. */
    void onRefused(String cause) {
        if (started) {
            onLost(cause);
        } else {
            end(CloseCause.NOT_ALLOWED, cause);
        }
    }

    void onFrame(DirectBuffer frame, GatewayConnection from) {
        Reader in = loop.in.wrap(frame);
        if (in.u8() == TraderMessage.REPORTS) {
            onReports(in);
            return;
        }
        TraderMessage message = TraderMessage.CODEC.decode(frame);
        if (message instanceof TraderMessage.LoggedOn logon) {
            onLoggedOn(logon);
        } else if (message instanceof TraderMessage.Reply reply) {
            Query query = queries.remove(reply.call());
            if (query != null) {
                sendQuery();
                query.answer().accept(reply.reply());
            }
        } else if (message instanceof TraderMessage.ReportsLost lost) {
            listener.onReportsLost(lost.afterReport());
        } else if (message instanceof TraderMessage.Snapshot part) {
            onSnapshot(part);
        } else if (!(message instanceof TraderMessage.Closed closed)) {
            throw new MalformedException("a gateway sent " + message.getClass().getSimpleName());
        } else if (closed.cause().isRetryable()) {
            from.lose(closed.cause().label() + ": " + closed.detail());
        } else if (closed.cause() == CloseCause.SUPERSEDED && options.retakes() && !loggedOn && !takesOver) {
            takesOver = true;
            from.lose(closed.cause().label() + ": " + closed.detail());
        } else {
            end(closed.cause(), closed.detail());
        }
    }

    void flush() {
        flushDue = false;
        GatewayConnection to = connection;
        if (to == null || !loggedOn) {
            return;
        }
        if (sendsDeadlines && loop.platform.nanoTime() - toldClockNs >= TELL_CLOCK_NS) {
            toldClockNs = loop.platform.nanoTime();
            to.send(new TraderMessage.Clock(loop.clockMsAt(toldClockNs)));
        }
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
        loggedOn = true;
        sendsDeadlines = options.deadlineMs() != 0 && logon.takesDeadlines();
        takesOver = false;
        failures = 0;
        slowHandshakes = 0;
        streamId = logon.streamId();
        appliedRequest = logon.lastRequest();
        resend();
        sendQuery();
        listener.onLoggedOn(logon);
    }

    private void onReports(Reader in) {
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
            if (isAnswer(report.kind)) {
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

    /** One at a time, which keeps a trader within what a gateway allows. */
    private void sendQuery() {
        if (connection != null && loggedOn && !queries.isEmpty()) {
            Map.Entry<Long, Query> oldest = queries.firstEntry();
            connection.send(
                    new TraderMessage.Query(oldest.getKey(), oldest.getValue().query()));
        }
    }

    private void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            loop.flushSoon(this);
        }
    }

    private void end(CloseCause cause, String detail) {
        stop();
        listener.onEnded(cause, detail);
    }

    private void disconnect() {
        loggedOn = false;
        doubted.clear();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private static boolean isAnswer(Report.Kind kind) {
        return kind == Report.Kind.ACCEPTED
                || kind == Report.Kind.REFUSED
                || kind == Report.Kind.RESENT
                || kind == Report.Kind.MISNUMBERED;
    }

    /** Each round tries every gateway once. The accounts of one gateway go on to different ones, so none takes them all. */
    private int gatewayFor(long attempt) {
        int count = gateways.size();
        long home = spread(account);
        long step = attempt % count;
        return (int) ((step == 0 ? home : home + 1 + (home / count + step) % (count - 1)) % count);
    }

    /** Accounts are dealt to load generators and groups by remainder, so a remainder, or one multiplication, would bunch them. */
    private static long spread(int account) {
        return new SplittableRandom(account).nextLong() >>> 33;
    }
}
