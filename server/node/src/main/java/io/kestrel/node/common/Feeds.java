package io.kestrel.node.common;

import io.kestrel.client.Subscription;
import io.kestrel.node.port.CallerSession;
import io.kestrel.node.port.KeyShare;
import io.kestrel.node.port.KnownRevocations;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.StreamExtent;
import io.kestrel.replication.raft.Replica;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.serve.AccountFeed;
import io.kestrel.stream.serve.Feed;
import io.kestrel.stream.serve.ReportSorter;
import io.kestrel.stream.serve.ResultRelay;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The subscriptions that a node serves. */
public final class Feeds {
    private static final int MAX_A_LINK = 64;

    private final Platform platform;
    private final Replica replica;
    private final Buffers buffers;
    private final int segmentBytes;
    private final List<CallerSession> readers = new ArrayList<>();

    private @Nullable ReportSorter sorter;
    private long rewinds;

    public Feeds(Platform platform, Replica replica, Buffers buffers, int segmentBytes) {
        this.platform = platform;
        this.replica = replica;
        this.buffers = buffers;
        this.segmentBytes = segmentBytes;
    }

    public void onSubscribe(CallerSession session, NodeMessage.Subscribe request, LongSupplier releasedId) {
        open(session, request, buffer -> {
            Feed feed = new Feed(request, buffer, session::send);
            add(session, session.scope() == Scope.NODE && !feed.follows() ? feed.inBulk() : feed.through(releasedId));
        });
    }

    /** Only the bus has a relay. */
    public void onSubscribe(CallerSession session, NodeMessage.SubscribeFor request, @Nullable ResultRelay relay) {
        open(session, request.whole(), buffer -> add(session, new Feed(request, buffer, relay, session::send)));
    }

    public void onSubscribe(CallerSession session, NodeMessage.SubscribeAccounts request) {
        long number = request.subscription();
        onUnsubscribe(session, new NodeMessage.Unsubscribe(number));
        open(session, request.whole(), buffer -> {
            sorter = sorter != null ? sorter : new ReportSorter(buffer, platform.nanoTime()).sortingBy(replica::aside);
            session.accountFeeds.put(number, sorter.open(request, session::send));
            addReader(session);
        });
    }

    public void onChange(CallerSession session, NodeMessage.ChangeAccounts change) {
        AccountFeed feed = session.accountFeeds.get(change.subscription());
        if (feed != null) {
            feed.change(change);
        }
    }

    public void onGetEnd(CallerSession session, NodeMessage.GetEnd question, KnownRevocations revocations) {
        boolean serves =
                !replica.isRecovering() && revocations.areKnownFor(session.link.identity(), platform.nanoTime());
        MessageBuffer buffer = buffers.find(question.stream());
        session.send(new NodeMessage.End(buffer == null || !serves ? 0 : buffer.lastId()));
    }

    void onGetExtent(CallerSession session, NodeMessage.GetExtent question) {

        MessageBuffer buffer = buffers.find(question.stream());
        session.send(
                buffer == null || replica.isRecovering() || replica.isDisputed()
                        ? new NodeMessage.Rejected(question.call(), "it cannot serve that stream now")
                        : new NodeMessage.Reply(
                                question.call(),
                                StreamExtent.CODEC.encode(
                                        new StreamExtent(buffer.last(), replica.isFollowing(), replica.members()))));
    }

    public void onUnsubscribe(CallerSession session, NodeMessage.Unsubscribe request) {
        session.feeds.removeIf(feed -> feed.number() == request.subscription());
        AccountFeed feed = session.accountFeeds.remove(request.subscription());
        if (feed != null) {
            feed.close();
        }
    }

    private void add(CallerSession session, Feed feed) {
        session.feeds.removeIf(old -> old.number() == feed.number());
        session.feeds.add(feed);
        addReader(session);
        // It may start with a segment from disk.
        session.share.onFed(platform.nanoTime(), segmentBytes);
    }

    private void addReader(CallerSession session) {
        if (!readers.contains(session)) {
            readers.add(session);
        }
    }

    private void open(CallerSession session, NodeMessage.Subscribe request, Consumer<MessageBuffer> serve) {
        long number = request.subscription();
        MessageBuffer buffer = buffers.find(request.stream());
        // Whatever a buffer holds is committed, so peers may repair from a node that is itself recovering.
        boolean repair = session.scope() == Scope.NODE && request.lastId() != Long.MAX_VALUE;
        if (request.afterId() < 0 || request.lastId() < request.afterId()) {
            session.send(new NodeMessage.Rejected(number, "the range ends before it starts"));
        } else if (session.feeds.size() + session.accountFeeds.size() >= MAX_A_LINK) {
            session.send(new NodeMessage.Rejected(number, "a link has at most " + MAX_A_LINK + " subscriptions"));
        } else if (!session.scope().isInside() && !session.share.hasRoomToSubscribe(session)) {
            session.send(new NodeMessage.Rejected(number, Subscription.TOO_MANY));
        } else if (replica.isRecovering() && !repair) {
            session.send(new NodeMessage.Unavailable(number, NodeMessage.Absence.RECOVERING, 0, 0));
        } else if (buffer == null) {
            session.send(new NodeMessage.Unavailable(number, NodeMessage.Absence.UNKNOWN_STREAM, 0, 0));
        } else {
            serve.accept(buffer);
        }
    }

    public void onCredit(CallerSession session, NodeMessage.Credit credit) {
        for (Feed feed : session.feeds) {
            if (feed.number() == credit.subscription()) {
                feed.credit(credit.bytes());
            }
        }
        AccountFeed picked = session.accountFeeds.get(credit.subscription());
        if (picked != null) {
            picked.credit(credit.bytes());
        }
    }

    public void forget(CallerSession session) {
        readers.remove(session);
        session.accountFeeds.values().forEach(AccountFeed::close);
    }

    /** Readers of whole streams follow the leader, and cannot unsubscribe from a node that they have left. */
    public void onLeadLost() {
        for (CallerSession session : readers) {
            session.feeds.stream().filter(Feed::follows).forEach(feed -> feed.end(NodeMessage.Absence.RECOVERING));
        }
    }

    /** Returns whether more could be sent at once. */
    public boolean poll(long nowNs, KnownRevocations revocations) {
        if (rewinds != buffers.rewinds()) {
            rewinds = buffers.rewinds();
            readers.forEach(CallerSession::close);
            readers.clear();
            sorter = null;
        }
        replica.setHasReaders(!readers.isEmpty());
        // A peer that repairs its buffers is served even so, since it may be the one that has to decide.
        boolean disputed = replica.isDisputed();
        boolean more = sorter != null && !disputed && revocations.areKnown() && sortReports(sorter, nowNs);
        // By index, since an iterator would be garbage at every turn.
        for (int i = 0; i < readers.size(); i++) {
            CallerSession session = readers.get(i);
            boolean served = session.scope() == Scope.NODE
                    || revocations.areKnownFor(session.link.identity(), platform.nanoTime());
            for (int j = 0; served && j < session.feeds.size(); j++) {
                Feed feed = session.feeds.get(j);
                if (session.scope().isInside()) {
                    more |= !(disputed && feed.follows()) && feed.hasGathered(nowNs) && feed.poll();
                } else {
                    more |= !disputed && pollInShare(session, feed, nowNs);
                }
            }
            session.feeds.removeIf(Feed::isOver);
        }
        return more;
    }

    private boolean sortReports(ReportSorter reports, long nowNs) {
        boolean more = reports.poll(nowNs);
        if (reports.isHoldingBack()) {
            platform.wakeBy(reports.nextSendNs());
        }
        return more;
    }

    private static boolean pollInShare(CallerSession session, Feed feed, long nowNs) {
        KeyShare share = session.share;
        if (share.isOverfed(nowNs)) {
            return false;
        }
        if (share.isFedInTurn(nowNs)) {
            return true;
        }
        long before = session.sentBytes;
        boolean more = feed.poll();
        share.onFed(nowNs, session.sentBytes - before);
        return more;
    }
}
