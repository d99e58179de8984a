package io.kestrel.gateway.session;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscription;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Follows a group's reports stream while this loop serves any of its accounts, and hands each report to its session. */
final class ReportFeed implements Subscription.Sink {
    private static final long LINGER_NS = 10_000_000_000L;
    private static final int MAX_SESSIONS_PER_ACCOUNT = 16;

    private enum State {
        IDLE,
        FINDING_TAIL,
        FOLLOWING
    }

    private final Platform platform;
    private final OmsGroup group;
    private final Subscription subscription;
    /** The newest of each account's sessions, which leads to the older. Only one of them is ever logged on. */
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();

    private final ReportReader reports = new ReportReader();
    private State state = State.IDLE;
    private long lastId;
    private long usedNs;

    ReportFeed(Platform platform, OmsGroup group, Subscription subscription) {
        this.platform = platform;
        this.group = group;
        this.subscription = subscription;
    }

    /** Every report through this ID has been handed over. */
    long lastId() {
        return lastId;
    }

    /** Has the session log in once its answer is sure to be seen here. Returns false if its account has too many. */
    boolean add(Session session) {
        Session newest = sessions.get(session.account());
        if (chainOf(newest).size() >= MAX_SESSIONS_PER_ACCOUNT) {
            return false;
        }
        session.older = newest;
        sessions.put(session.account(), session);
        if (state == State.FOLLOWING) {
            session.logIn();
        } else if (state == State.IDLE) {
            state = State.FINDING_TAIL;
            group.call(new OmsCall.GetVenue(), this::follow);
        }
        return true;
    }

    void remove(Session session) {
        for (Session newer : chainOf(sessions.get(session.account()))) {
            if (session.equals(newer.older)) {
                newer.older = session.older;
            }
        }
        if (session.equals(sessions.get(session.account()))) {
            if (session.older == null) {
                sessions.remove(session.account());
            } else {
                sessions.put(session.account(), session.older);
            }
        }
    }

    void closeAll(String cause) {
        all().forEach(session -> session.close(CloseCause.UNAVAILABLE, cause));
    }

    void poll(long nowNs) {
        subscription.poll(nowNs);
        if (!sessions.isEmpty()) {
            usedNs = nowNs;
        } else if (state == State.FOLLOWING && nowNs - usedNs > LINGER_NS) {
            state = State.IDLE;
            subscription.release();
        }
    }

    @Override
    public void onBlock(Block block) {
        for (reports.wrap(block); reports.next(); lastId = reports.id()) {
            for (Session session = sessions.get(reports.account()); session != null; session = session.older) {
                session.onReport(reports);
            }
        }
        subscription.credit(block.messages().capacity());
    }

    @Override
    public void onFailure(KestrelException cause) {
        platform.log("closing a group's sessions: " + cause.getMessage());
        state = State.IDLE;
        closeAll(String.valueOf(cause.getMessage()));
    }

    private void follow(OmsReply reply) {
        if (reply instanceof OmsReply.Venue venue) {
            state = State.FOLLOWING;
            lastId = venue.lastReportId();
            usedNs = platform.nanoTime();
            subscription.read(Chain.after(lastId), this);
            all().forEach(Session::logIn);
        } else {
            onFailure(new KestrelException("cannot find the end of the reports stream: " + reply));
        }
    }

    /** Each account's oldest first, so that its newest logon wins. */
    private List<Session> all() {
        List<Session> all = new ArrayList<>();
        sessions.values().forEach(newest -> all.addAll(chainOf(newest)));
        Collections.reverse(all);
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
