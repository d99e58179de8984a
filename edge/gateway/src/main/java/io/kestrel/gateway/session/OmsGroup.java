package io.kestrel.gateway.session;

import io.kestrel.client.Caller;
import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.gateway.session.reports.ReportSource;
import io.kestrel.gateway.session.submit.Lease;
import io.kestrel.gateway.session.submit.SharedSubmitter;
import io.kestrel.gateway.session.submit.Submitter;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OldRelease;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Everything that one loop has to do with one order-management group. No part of it waits for another group. */
final class OmsGroup {
    /**
     * Far longer than a failover. After it this gateway may be the one that is cut off, so traders try another. A leader
     * stays in sight for 0.4 s after its last word, which makes 3 s in all.
     */
    private static final long OUT_OF_SIGHT_NS = 2_600_000_000L;

    final int number;
    final Submitter submitter;
    final SharedSubmitter shared;
    final ReportSource source;
    final ReportFeed feed;
    final CatchUp catchUp;
    final GracePeriods gracePeriods;
    final Listings listings = new Listings(this::call);
    final TraderQueries queries = new TraderQueries(this);

    private final String name;
    private final Caller caller;
    private final Lease lease;
    private final Saves saves;
    private final Consumer<OmsGroup> onRecovery;
    private long recovery;
    private long ledNs;
    private boolean judgesKeys;

    /** {@code onRecovery} is told that the group may have lost accounts, before anybody gets the answer that shows it. */
    OmsGroup(Platform platform, ClusterConfig config, int number, Key nodeKey, Consumer<OmsGroup> onRecovery) {
        this.onRecovery = onRecovery;
        this.number = number;
        this.name = "oms-" + number;
        List<Member> members = config.members(name);
        this.source = new ReportSource(platform, members, nodeKey, Streams.reports(number));
        this.caller = new Caller(platform, members, nodeKey);
        this.saves = new Saves(this::send, caller::cancel, platform::nanoTime, platform::wakeBy);
        this.submitter = new Submitter(
                platform,
                members,
                nodeKey,
                config.tuning().logSegmentBytes(),
                config.gatewayAddresses().size() / config.groups("oms"));
        this.shared = new SharedSubmitter(
                (call, answer) -> {
                    long id = send(call, answer);
                    return () -> cancel(id);
                },
                platform::nanoTime,
                platform::wakeBy);
        this.feed = new ReportFeed(platform, this, source);
        this.catchUp = new CatchUp(platform, feed, source);
        this.ledNs = platform.nanoTime();
        this.lease = new Lease(platform.random().nextLong(), submitter, this::call, ledNs);
        submitter.onStartingOver(cause -> {
            feed.abandonIfFollowing(cause);
            lease.dropLogins();
        });
        this.gracePeriods = new GracePeriods(lease, ledNs);
    }

    void logIn(
            int account,
            long token,
            int keySerial,
            long secret,
            int options,
            long lastReport,
            long streamId,
            long openedNs) {
        long unseenId = feed.lastIdBefore(openedNs) + 1;
        Writer login = new Writer();
        Submission.login(login, account, token, keySerial, lease.id, options, lastReport, unseenId, streamId, secret);
        lease.logIn(account, token, login.view());
    }

    void logOut(int account, long token) {
        lease.logOut(account, token);
    }

    /** Order management knows this loop by it. */
    long leaseId() {
        return lease.id;
    }

    boolean isHeldUp() {
        return lease.isHeldUp();
    }

    /** A session that was sent away keeps its token until it is logged out, which would end a successor that shared it. */
    boolean hasToken(int account, long token) {
        return feed.hasToken(account, token) || lease.isHeldBy(account, token);
    }

    /** Returns a number for {@link #cancel}, which is negative for a save. A refused call is answered with {@link OmsReply.Failed}. */
    long call(OmsCall call, Consumer<OmsReply> answer) {
        return call instanceof OmsCall.StoreNotes store ? -saves.add(store, answer) : send(call, answer);
    }

    /** Asks on a session's behalf. Under earlier rules, only the reports tell of a revocation. */
    void askAs(BaseSession session, OmsCall.Query query, Consumer<OmsReply> then) {
        Consumer<OmsReply> answer = reply -> session.whenShowable(reply, then);
        var judged = new OmsCall.AskAs(session.identity, session.secret, OmsCall.CODEC.encode(query));
        if (judgesKeys) {
            send(judged, answer);
        } else {
            send(new OmsCall.GetVenue(), venue -> send(judgesKeys ? judged : query, answer));
        }
    }

    private long send(OmsCall call, Consumer<OmsReply> answer) {
        return caller.call(call instanceof OmsCall.Query, OmsCall.CODEC.encode(call), new Caller.Answer() {
            @Override
            public void onReply(DirectBuffer body) {
                OmsReply reply = OmsReply.CODEC.decode(body);
                if (reply instanceof OmsReply.Venue && OldRelease.sent(OmsReply.CODEC, reply, body)) {
                    throw new MalformedException(OldRelease.refusal("order management's leader"));
                }
                if (reply instanceof OmsReply.Venue venue) {
                    judgesKeys = Feature.JUDGING_KEYS_OF_QUERIES.isIn(venue.rulesVersion());
                    noteRecovery(venue.recovery());
                }
                // This link may find a new leader before the submitter's does.
                submitter.onTerm(caller.term());
                answer.accept(reply);
            }

            @Override
            public void onRejected(String cause) {
                answer.accept(new OmsReply.Failed(cause));
            }
        });
    }

    private void noteRecovery(long latest) {
        if (latest != recovery) {
            recovery = latest;
            onRecovery.accept(this);
        }
    }

    void cancel(long call) {
        if (call < 0) {
            saves.cancel(-call);
        } else {
            caller.cancel(call);
        }
    }

    void poll(long nowNs) {
        saves.poll(nowNs, submitter.clock.isCurrent());
        caller.poll(nowNs);
        shared.poll(nowNs);
        feed.poll(nowNs);
        catchUp.poll(nowNs);
        listings.poll(nowNs);
        source.poll(nowNs);
        if (submitter.isInSight()) {
            ledNs = nowNs;
        } else if (nowNs - ledNs > OUT_OF_SIGHT_NS) {
            ledNs = nowNs;
            feed.abandon("this gateway sees no leader of " + name);
        }
        gracePeriods.poll(nowNs, submitter.isInSight() && feed.isFollowing(), submitter.everConfirmedBytes());
        lease.poll(nowNs);
        submitter.poll(nowNs);
    }

    String describe() {
        return name + " has no leader (" + submitter.describe() + ")";
    }
}
