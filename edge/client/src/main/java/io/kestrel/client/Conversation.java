package io.kestrel.client;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.KeyCheck;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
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

/** Keeps a trader or a broker logged on, over one connection after another, and carries its queries. */
public abstract sealed class Conversation permits TraderSession, BrokerSession {
    /** What {@link #send} returns when it takes nothing. */
    public static final long NOT_SENT = 0;

    private static final int MAX_QUERIES = 1_024;
    static final int FRAME_BYTES = TraderMessage.MAX_FRAME_BYTES - Writer.MAX_MESSAGE_BYTES;
    private static final long TELL_CLOCK_NS = 1_000_000_000;
    private static final long FIRST_RETRY_NS = 10_000_000;
    private static final long LAST_RETRY_NS = 1_000_000_000;
    private static final long LEAST_HANDSHAKE_NS = 1_000_000_000;

    /** Beyond the transport's own limit. */
    private static final long MOST_HANDSHAKE_NS = 16_000_000_000L;

    private record Query(OmsCall.Query query, Consumer<OmsReply> answer) {}

    final TraderLoop loop;
    final Key key;
    final TraderOptions options;

    /** Whether it has ever been logged on. */
    boolean started;

    boolean loggedOn;
    boolean ended;

    /** Whether there are any, and this connection's gateway can read them. */
    boolean sendsDeadlines;

    private final List<Address> gateways;
    private final SessionListener listener;
    private final long client;
    private final long home;
    private final NavigableMap<Long, Query> queries = new TreeMap<>();
    private @Nullable GatewayConnection connection;
    private long attempts;
    private int failures;
    private int slowHandshakes;
    private boolean takesOver = true;
    private boolean flushDue;
    private long toldClockNs;
    private long lastQuery;

    /** {@code account} chooses the gateway to try first. */
    Conversation(
            TraderLoop loop,
            List<Address> gateways,
            Key key,
            TraderOptions options,
            SessionListener listener,
            int account) {
        if (gateways.isEmpty()) {
            throw new IllegalArgumentException("a trader needs the address of at least one gateway");
        }
        this.loop = loop;
        this.gateways = List.copyOf(gateways);
        this.key = key;
        this.options = options;
        this.listener = listener;
        this.home = spread(account);
        this.client = loop.platform.random().nextLong() >>> Submission.ATTEMPT_BITS;
    }

    public abstract int unanswered();

    /** Sends a request whose time has been running since a reading of the loop's clock. Returns its number, or {@link #NOT_SENT}. */
    abstract long send(Request request, long sinceNs);

    abstract TraderMessage logon(long token, boolean takeOver, long clockMs);

    /** Takes a frame of reports, from its stream ID on. The group is zero if the frame names none. */
    abstract void onReports(int group, Reader in);

    /** Returns whether it was a message for this kind of session. */
    abstract boolean onMessage(TraderMessage message);

    /** Sends those that this connection has not yet carried. */
    abstract void sendRequests(GatewayConnection to);

    void onDisconnect() {}

    long deadlineAfter(long sinceNs) {
        return options.deadlineMs() == 0 ? 0 : loop.clockMsAt(sinceNs) + options.deadlineMs();
    }

    void onOpen(GatewayConnection opened) {
        long nowNs = loop.platform.nanoTime();
        // A gateway that was slow to read the logon shortens deadlines until it has another reading.
        toldClockNs = nowNs - TELL_CLOCK_NS;
        opened.send(logon(
                TraderMessage.Logon.token(client, attempts),
                takesOver,
                options.deadlineMs() == 0 ? 0 : loop.clockMsAt(nowNs)));
    }

    void onAdmitted(boolean takesDeadlines) {
        loggedOn = true;
        sendsDeadlines = options.deadlineMs() != 0 && takesDeadlines;
        takesOver = false;
        failures = 0;
        slowHandshakes = 0;
        sendQuery();
    }

    void onFrame(DirectBuffer frame, GatewayConnection from) {
        Reader in = loop.in.wrap(frame);
        int tag = in.u8();
        if (tag == TraderMessage.REPORTS || tag == TraderMessage.GROUP_REPORTS) {
            onReports(tag == TraderMessage.REPORTS ? 0 : in.count(), in);
            return;
        }
        TraderMessage message = TraderMessage.CODEC.decode(frame);
        if (message instanceof TraderMessage.Reply reply) {
            Query query = queries.remove(reply.call());
            if (query != null) {
                sendQuery();
                query.answer().accept(reply.reply());
            }
        } else if (message instanceof TraderMessage.Closed closed) {
            onClosed(closed, from);
        } else if (!onMessage(message)) {
            throw new MalformedException("a gateway sent " + message.getClass().getSimpleName());
        }
    }

    private void onClosed(TraderMessage.Closed closed, GatewayConnection from) {
        if (closed.cause().isRetryable()) {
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
        sendRequests(to);
    }

    public boolean isLoggedOn() {
        return loggedOn;
    }

    /** Asks for instruments or an account's balances or orders. The answer may be {@link OmsReply.Failed}. */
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
        long silenceNs = unanswered() > 0
                ? 0
                : TraderMessage.SILENT_HEARTBEATS * TimeUnit.MILLISECONDS.toNanos(options.heartbeatMs());
        return Math.min(
                MOST_HANDSHAKE_NS,
                Math.max(LEAST_HANDSHAKE_NS, silenceNs) << Math.min(slowHandshakes / gateways.size(), 4));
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

    /** A key that has worked before is not the problem unless its secret is retired, so then the next gateway is tried. */
    void onRefused(String cause) {
        if (started && !cause.endsWith(KeyCheck.RETIRED)) {
            onLost(cause);
        } else {
            end(CloseCause.NOT_ALLOWED, cause);
        }
    }

    /** One at a time, which keeps a trader within what a gateway allows. */
    private void sendQuery() {
        if (connection != null && loggedOn && !queries.isEmpty()) {
            Map.Entry<Long, Query> oldest = queries.firstEntry();
            connection.send(
                    new TraderMessage.Query(oldest.getKey(), oldest.getValue().query()));
        }
    }

    void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            loop.flushSoon(this);
        }
    }

    void end(CloseCause cause, String detail) {
        stop();
        listener.onEnded(cause, detail);
    }

    private void disconnect() {
        loggedOn = false;
        onDisconnect();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    /** Each round tries every gateway once. The accounts of one gateway go on to different ones, so none takes them all. */
    private int gatewayFor(long attempt) {
        int count = gateways.size();
        long step = attempt % count;
        return (int) ((step == 0 ? home : home + 1 + (home / count + step) % (count - 1)) % count);
    }

    /** Accounts are dealt to load generators and groups by remainder, so a remainder, or one multiplication, would bunch them. */
    private static long spread(int account) {
        return new SplittableRandom(account).nextLong() >>> 33;
    }
}
