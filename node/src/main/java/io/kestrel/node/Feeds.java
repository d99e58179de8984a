package io.kestrel.node;

import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.AccountFeed;
import io.kestrel.stream.Feed;
import io.kestrel.stream.MessageBuffer;
import io.kestrel.stream.ReportSorter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The subscriptions that a node serves. */
final class Feeds {
    private static final int MAX_A_LINK = 64;

    /** @param number boxed once, for looking it up at every turn */
    private record Served(Session session, Long number, Feed feed) {
        boolean hasEnded() {
            return !feed.equals(session.feeds.get(number));
        }
    }

    private final Parts parts;
    private final Set<Session> readers = new LinkedHashSet<>();
    private final List<Served> served = new ArrayList<>();

    private @Nullable ReportSorter sorter;
    private long rewinds;

    Feeds(Parts parts) {
        this.parts = parts;
    }

    void onSubscribe(Session session, NodeMessage.Subscribe request) {
        open(
                session,
                request,
                buffer -> add(session, request.subscription(), new Feed(request, buffer, session::send)));
    }

    void onSubscribe(Session session, NodeMessage.SubscribeFor request) {
        session.require(session.scope() == Scope.NODE, "pick one group's results from a stream");
        open(
                session,
                request.whole(),
                buffer -> add(
                        session,
                        request.subscription(),
                        new Feed(request, buffer, parts.relay(request.stream()), session::send)));
    }

    void onSubscribe(Session session, NodeMessage.SubscribeAccounts request) {
        long number = request.subscription();
        session.require(
                session.scope() == Scope.NODE
                        && parts.kind().equals("oms")
                        && request.stream().equals(Streams.reports(Streams.source(parts.group()))),
                "pick accounts from this stream");
        onUnsubscribe(session, new NodeMessage.Unsubscribe(number));
        open(session, request.whole(), buffer -> {
            sorter = sorter != null
                    ? sorter
                    : new ReportSorter(buffer, parts.platform().nanoTime());
            session.accountFeeds.put(number, sorter.open(request, session::send));
            readers.add(session);
        });
    }

    void onChange(Session session, NodeMessage.ChangeAccounts change) {
        AccountFeed feed = session.accountFeeds.get(change.subscription());
        if (feed != null) {
            feed.change(change);
        }
    }

    void onGetEnd(Session session, NodeMessage.GetEnd question) {
        session.require(session.scope() == Scope.NODE, "ask where a stream ends");
        MessageBuffer buffer = parts.buffers().find(question.stream());
        session.send(new NodeMessage.End(buffer == null || parts.replica().isRecovering() ? 0 : buffer.lastId()));
    }

    void onUnsubscribe(Session session, NodeMessage.Unsubscribe request) {
        session.feeds.remove(request.subscription());
        AccountFeed feed = session.accountFeeds.remove(request.subscription());
        if (feed != null) {
            feed.close();
        }
    }

    private void add(Session session, long number, Feed feed) {
        session.feeds.put(number, feed);
        served.add(new Served(session, number, feed));
        readers.add(session);
        // It may start with a segment from disk.
        session.share.onFed(parts.platform().nanoTime(), parts.config().tuning().streamSegmentBytes());
    }

    private void open(Session session, NodeMessage.Subscribe request, Consumer<MessageBuffer> serve) {
        long number = request.subscription();
        MessageBuffer buffer = parts.buffers().find(request.stream());
        // Whatever a buffer holds is committed, so peers may repair from a node that is itself recovering.
        boolean repair = session.scope() == Scope.NODE && request.lastId() != Long.MAX_VALUE;
        if (session.scope() == Scope.PUBLISH) {
            session.send(new NodeMessage.Rejected(number, "this needs a read key"));
        } else if (request.afterId() < 0 || request.lastId() < request.afterId()) {
            session.send(new NodeMessage.Rejected(number, "the range ends before it starts"));
        } else if (session.feeds.size() + session.accountFeeds.size() >= MAX_A_LINK) {
            session.send(new NodeMessage.Rejected(number, "a link has at most " + MAX_A_LINK + " subscriptions"));
        } else if (session.scope() != Scope.NODE && session.share.subscriptions() >= Share.MAX_SUBSCRIPTIONS) {
            session.send(new NodeMessage.Rejected(
                    number, "a key has at most " + Share.MAX_SUBSCRIPTIONS + " subscriptions on a node"));
        } else if (parts.replica().isRecovering() && !repair) {
            session.send(new NodeMessage.Unavailable(number, NodeMessage.Absence.RECOVERING, 0, 0));
        } else if (buffer == null) {
            session.send(new NodeMessage.Unavailable(number, NodeMessage.Absence.UNKNOWN_STREAM, 0, 0));
        } else {
            serve.accept(buffer);
        }
    }

    void onCredit(Session session, NodeMessage.Credit credit) {
        Feed feed = session.feeds.get(credit.subscription());
        if (feed != null) {
            feed.credit(credit.bytes());
        }
        AccountFeed picked = session.accountFeeds.get(credit.subscription());
        if (picked != null) {
            picked.credit(credit.bytes());
        }
    }

    void forget(Session session) {
        if (readers.remove(session)) {
            served.removeIf(each -> each.session.equals(session));
        }
        session.accountFeeds.values().forEach(AccountFeed::close);
    }

    /** Readers of whole streams follow the leader, and cannot unsubscribe from a node that they have left. */
    void onLeadLost() {
        for (Session session : readers) {
            session.feeds.values().stream()
                    .filter(Feed::follows)
                    .forEach(feed -> feed.end(NodeMessage.Absence.RECOVERING));
        }
    }

    /** Returns whether more could be sent at once. */
    boolean poll(long nowNs) {
        if (rewinds != parts.buffers().rewinds()) {
            rewinds = parts.buffers().rewinds();
            readers.forEach(Session::close);
            readers.clear();
            served.clear();
            sorter = null;
        }
        boolean more = sorter != null && sorter.poll(nowNs);
        served.removeIf(Served::hasEnded);
        for (int i = 0; i < served.size(); i++) {
            Served each = served.get(i);
            more |= each.session.scope() == Scope.NODE ? each.feed.poll() : pollInShare(each.session, each.feed, nowNs);
            if (each.feed.isOver()) {
                each.session.feeds.remove(each.number);
            }
        }
        return more;
    }

    private static boolean pollInShare(Session session, Feed feed, long nowNs) {
        Share share = session.share;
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
