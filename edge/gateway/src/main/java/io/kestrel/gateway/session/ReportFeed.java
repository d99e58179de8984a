package io.kestrel.gateway.session;

import io.kestrel.client.KestrelException;
import io.kestrel.gateway.session.reports.EarlyReading;
import io.kestrel.gateway.session.reports.FeedHistory;
import io.kestrel.gateway.session.reports.Reading;
import io.kestrel.gateway.session.reports.ReportReader;
import io.kestrel.gateway.session.reports.ReportSource;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.EarlyAnswers;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TraderMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the reports of the accounts that this loop serves in one group, and hands each to its session. With no sessions it
 * still follows the stream's end, because a take-over depends on what was known before its connection opened.
 */
final class ReportFeed implements Reading.Sink {
    private static final long RETRY_NS = 1_000_000_000;
    private static final int MAX_SESSIONS_PER_KEY = 16;

    /** Each has a subscription of its own, and a node serves 64 on a link. */
    static final int MAX_BROKERS = 56;

    /** The account of the reports about markets. */
    static final int EVERYBODY = 0;

    private enum State {
        IDLE,
        FINDING_TAIL,
        FOLLOWING
    }

    private final Platform platform;
    private final OmsGroup group;
    private final Reading reading;
    private final EarlyReading early;
    private final FeedHistory history = new FeedHistory();
    /** The newest of each account's sessions, which leads to the older. Apart from watchers, only one of them is ever logged on. */
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();

    private final Set<Session> hearers = new LinkedHashSet<>();

    private final Map<Long, Leg> brokersByHandle = new LinkedHashMap<>();
    private State state = State.IDLE;
    private long lastId;
    private long retryNs;

    ReportFeed(Platform platform, OmsGroup group, ReportSource source) {
        this.platform = platform;
        this.group = group;
        this.reading = source.newLiveReading(this);
        this.early = source.newEarlyReading(body -> EarlyAnswers.forEach(body, lastId, this::onAcceptedEarly));
        this.retryNs = platform.nanoTime();
    }

    /** Every report through this ID has been handed over. */
    long lastId() {
        return lastId;
    }

    boolean isFollowing() {
        return state == State.FOLLOWING;
    }

    long lastIdBefore(long thenNs) {
        return history.lastIdBefore(thenNs);
    }

    /** Has the session log in once its answer is sure to be seen here. Returns false if its key has too many. */
    boolean add(Session session) {
        Session newest = sessions.get(session.account());
        if (!session.watches()
                && chainOf(newest).stream()
                                .filter(other -> !other.watches() && other.identity.equals(session.identity))
                                .count()
                        >= MAX_SESSIONS_PER_KEY) {
            return false;
        }
        if (session.hearsMarkets() && hearers.add(session) && hearers.size() == 1) {
            reading.add(EVERYBODY);
        }
        session.older = newest;
        sessions.put(session.account(), session);
        reading.add(session.account());
        reviewEarly(session);
        reading.whenPicked(() -> session.guard(session::logIn));
        findTailIfIdle();
        return true;
    }

    /** The same for a broker, which gets only the reports about its login here. */
    boolean add(Leg leg) {
        if (brokersByHandle.size() >= MAX_BROKERS) {
            return false;
        }
        brokersByHandle.put(leg.handle, leg);
        reading.add(AccountRange.BROKERS);
        reading.whenPicked(() -> leg.session.guard(leg::logIn));
        findTailIfIdle();
        return true;
    }

    private void findTailIfIdle() {
        if (state == State.IDLE) {
            state = State.FINDING_TAIL;
            group.call(new OmsCall.GetVenue(), this::follow);
        }
    }

    /**
     * Order management tells a repeated login from a second connection's by its gateway loop, so within a loop it is for
     * the loop to tell.
     */
    boolean hasToken(int account, long token) {
        return chainOf(sessions.get(account)).stream().anyMatch(session -> session.token() == token);
    }

    void remove(Session session) {
        if (hearers.remove(session) && hearers.isEmpty()) {
            reading.remove(EVERYBODY);
        }
        for (Session newer : chainOf(sessions.get(session.account()))) {
            if (session.equals(newer.older)) {
                newer.older = session.older;
            }
        }
        if (session.equals(sessions.get(session.account()))) {
            if (session.older == null) {
                sessions.remove(session.account());
                reading.remove(session.account());
            } else {
                sessions.put(session.account(), session.older);
            }
        }
        reviewEarly(session);
    }

    private void reviewEarly(Session comingOrGoing) {
        if (hearsEarly(comingOrGoing)) {
            int account = comingOrGoing.account();
            early.set(account, chainOf(sessions.get(account)).stream().anyMatch(ReportFeed::hearsEarly));
        }
    }

    private static boolean hearsEarly(Session session) {
        return session.logon.hearsEarly() && !session.watches();
    }

    /** A trader who has reports waiting gains nothing by it. */
    private void onAcceptedEarly(TraderMessage.AcceptedEarly answer, int account) {
        for (Session each = sessions.get(account); each != null; each = each.older) {
            Session session = each;
            if (hearsEarly(session)
                    && session.hasAnsweredLogon()
                    && !session.closed
                    && session.port.queuedBytes() <= Sessions.LEAST_QUEUED_BYTES) {
                session.guard(() -> session.port.send(answer));
            }
        }
    }

    void remove(Leg leg) {
        if (brokersByHandle.remove(leg.handle) != null && brokersByHandle.isEmpty()) {
            reading.remove(AccountRange.BROKERS);
        }
    }

    private void closeAll(String cause) {
        all().forEach(session -> session.close(CloseCause.UNAVAILABLE, cause));
        List.copyOf(brokersByHandle.values()).forEach(leg -> leg.session.close(CloseCause.UNAVAILABLE, cause));
    }

    /** It then finds the stream's end afresh: a member that is forced may hold less than has been read here. */
    void abandon(String cause) {
        if (state == State.FOLLOWING) {
            state = State.IDLE;
        }
        reading.stop();
        closeAll(cause);
    }

    /** Sessions that wait for the stream's end have sent nothing and been sent nothing, and may stay. */
    void abandonIfFollowing(String cause) {
        if (state == State.FOLLOWING) {
            abandon(cause);
        }
    }

    void poll(long nowNs) {
        if (state == State.FOLLOWING) {
            history.note(nowNs, lastId);
        } else if (nowNs - retryNs >= 0) {
            findTailIfIdle();
        }
    }

    @Override
    public void onReports(ReportReader reports) {
        while (reports.next()) {
            lastId = reports.id() - 1;
            if (reports.account() == EVERYBODY) {
                List.copyOf(hearers).forEach(session -> session.onMarket(reports));
            } else if (reports.account() == AccountRange.BROKERS) {
                onBrokersLogin(reports.decode(), reports.id());
            }
            for (Session session = sessions.get(reports.account()); session != null; session = session.older) {
                session.onReport(reports);
            }
        }
        lastId = reading.lastId();
    }

    @Override
    public void onFailure(KestrelException cause) {
        if (!sessions.isEmpty()) {
            platform.log("closing a group's sessions: " + cause.getMessage());
        }
        retryNs = platform.nanoTime() + RETRY_NS;
        state = State.IDLE;
        closeAll(String.valueOf(cause.getMessage()));
    }

    private void onBrokersLogin(Report report, long streamId) {
        Leg leg = brokersByHandle.get(report.token);
        if (leg != null) {
            leg.session.guard(() -> leg.onLogin(report, streamId));
        }
    }

    private void follow(OmsReply reply) {
        if (reply instanceof OmsReply.Venue venue) {
            state = State.FOLLOWING;
            // After a forced admission the IDs that were read here may name later reports, however long the stream is
            // by now.
            history.clear();
            lastId = venue.lastReportId();
            reading.start(lastId);
        } else {
            onFailure(new KestrelException("cannot find the end of the reports stream: " + reply));
        }
    }

    private List<Session> all() {
        List<Session> all = new ArrayList<>();
        sessions.values().forEach(newest -> all.addAll(chainOf(newest)));

        return all;
    }

    private static List<Session> chainOf(@Nullable Session newest) {
        List<Session> chain = new ArrayList<>();
        for (Session session = newest; session != null; session = session.older) {
            chain.add(session);
        }
        return chain;
    }
}
