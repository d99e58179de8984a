package io.kestrel.node;

import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.AccountFeed;
import io.kestrel.stream.Feed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** One client's link to this node, and what is queued for it. */
final class Session {
    /** A client that reads nothing is dropped at this point. It is well above every window. */
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    final Link link;
    final Map<Long, Feed> feeds = new LinkedHashMap<>();
    final Map<Long, AccountFeed> accountFeeds = new LinkedHashMap<>();

    /** A gateway's batches that are waiting for room in the log. */
    final Deque<DirectBuffer> batches = new ArrayDeque<>();

    boolean watching;
    boolean submitting;

    /** Bytes of its batches, blocks and calls that are not yet answered. */
    long unansweredBytes;

    private final Writer out;

    Session(Link link, Writer out) {
        this.link = link;
        this.out = out;
    }

    void send(NodeMessage message) {
        if (link.queuedBytes() > MAX_QUEUED_BYTES) {
            link.close();
        } else {
            link.send(NodeMessage.CODEC
                    .write(message, out.clear(), link.version())
                    .view());
        }
    }

    void closeAsRevoked() {
        send(NodeMessage.Rejected.REVOKED);
        link.close();
    }

    Scope scope() {
        return link.identity().scope();
    }

    /** Closes the link of a caller whose key does not allow what it sent. */
    void require(boolean allowed, String what) {
        if (!allowed) {
            throw new MalformedException("a " + scope() + " key may not " + what);
        }
    }
}
