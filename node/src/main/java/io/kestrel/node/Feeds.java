package io.kestrel.node;

import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.stream.Feed;
import io.kestrel.stream.MessageBuffer;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;

/** The subscriptions that a node serves. */
final class Feeds {
    private static final int MAX_A_LINK = 64;

    private final Parts parts;
    private final Set<Session> readers = new LinkedHashSet<>();

    Feeds(Parts parts) {
        this.parts = parts;
    }

    void onSubscribe(Session session, NodeMessage.Subscribe request) {
        open(session, request, buffer -> new Feed(request, buffer, session::send));
    }

    void onSubscribe(Session session, NodeMessage.SubscribeFor request) {
        open(session, request.whole(), buffer -> new Feed(request, buffer, session::send));
    }

    private void open(Session session, NodeMessage.Subscribe request, Function<MessageBuffer, Feed> feedOf) {
        long number = request.subscription();
        MessageBuffer buffer = parts.buffers().find(request.stream());
        // Whatever a buffer holds is committed, so peers may repair from a node that is itself recovering.
        boolean repair = session.scope() == Scope.NODE && request.lastId() != Long.MAX_VALUE;
        if (session.scope() == Scope.PUBLISH) {
            session.send(new NodeMessage.Rejected(number, "this needs a read key"));
        } else if (request.afterId() < 0 || request.lastId() < request.afterId()) {
            session.send(new NodeMessage.Rejected(number, "the range ends before it starts"));
        } else if (session.feeds.size() >= MAX_A_LINK) {
            session.send(new NodeMessage.Rejected(number, "a link has at most " + MAX_A_LINK + " subscriptions"));
        } else if (parts.replica().isRecovering() && !repair) {
            session.send(new NodeMessage.Unavailable(number, NodeMessage.Absence.RECOVERING, 0, 0));
        } else if (buffer == null) {
            session.send(new NodeMessage.Unavailable(number, NodeMessage.Absence.UNKNOWN_STREAM, 0, 0));
        } else {
            session.feeds.put(number, feedOf.apply(buffer));
            readers.add(session);
        }
    }

    void onCredit(Session session, NodeMessage.Credit credit) {
        Feed feed = session.feeds.get(credit.subscription());
        if (feed != null) {
            feed.credit(credit.bytes());
        }
    }

    void forget(Session session) {
        readers.remove(session);
    }

    /** Readers follow the leader, and cannot unsubscribe from a node that they have left. */
    void onLeadLost() {
        for (Session session : readers) {
            session.feeds.values().stream()
                    .filter(Feed::follows)
                    .forEach(feed -> feed.end(NodeMessage.Absence.RECOVERING));
        }
    }

    /** Returns whether more could be sent at once. */
    boolean poll() {
        boolean more = false;
        for (Session session : readers) {
            for (Iterator<Feed> feeds = session.feeds.values().iterator(); feeds.hasNext(); ) {
                Feed feed = feeds.next();
                more |= feed.poll();
                if (feed.isOver()) {
                    feeds.remove();
                }
            }
        }
        return more;
    }
}
