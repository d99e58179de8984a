package io.kestrel.stream.intake;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.routing.GroupLink;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks matching's leader where its results end, and reads one order-management group's share of them from its buffer.
 *
 * <p>The bus's fence keeps out a leader from before a restore, a forced admission or a change of members. Results that come
 * this way get the same check, against the fence of the receipts.
 */
public final class MatchingSource implements GroupLink.Listener {
    private static final int CREDIT_STEP_BYTES = NodeMessage.Subscribe.WINDOW_BYTES / 8;

    interface Sink {
        /** The excerpt is valid only during the call. */
        void onExcerpt(Excerpt excerpt, ResultQueue.Sender sender);
    }

    private final Function<GroupLink.Listener, GroupLink> dial;
    private final String stream;
    private final String receipts;
    private final int omsGroup;
    private final long generation;
    private final MachineAdapter adapter;
    private @Nullable GroupLink link;
    private @Nullable Feed feed;
    private Lineage proof = Lineage.NONE;
    private long subscriptions;
    private long endId;
    private long deliveredId;

    public MatchingSource(
            Function<GroupLink.Listener, GroupLink> dial,
            String stream,
            int omsGroup,
            long generation,
            MachineAdapter adapter) {
        this.dial = dial;
        this.stream = stream;
        this.receipts = Streams.receipts(Streams.source(stream), omsGroup);
        this.omsGroup = omsGroup;
        this.generation = generation;
        this.adapter = adapter;
    }

    /** Only a leader keeps links to matching for this. */
    void lead(boolean leading) {
        if (link != null) {
            link.close();
        }
        link = leading ? dial.apply(this) : null;
        onLeaderChange();
    }

    void askForEnd() {
        send(new NodeMessage.GetEnd(stream));
    }

    /** The last answer to {@link #askForEnd}. */
    long endId() {
        return endId;
    }

    /** Does nothing while it is reading, or while matching has no leader. */
    void readAfter(long id, Sink sink) {
        if (feed == null && link != null && link.hasLeader()) {
            feed = new Feed(++subscriptions, sink);
            send(new NodeMessage.SubscribeFor(feed.number, stream, id, omsGroup));
        }
    }

    void release() {
        if (feed != null) {
            send(new NodeMessage.Unsubscribe(feed.number));
        }
        feed = null;
    }

    void poll(long nowNs) {
        if (link != null) {
            link.poll(nowNs);
        }
    }

    /** It waits for a machine that is lent out. */
    void lookAtMachine() {
        if (feed != null || deliveredId > adapter.inlet(stream).tail().id()) {
            proof = adapter.senderOf(receipts, generation);
        }
    }

    /** The orders' own link speaks up about a leader that is out of sight. */
    @Override
    public boolean needsLeader() {
        return false;
    }

    /** Only this link can tell that the bus is late, so it cannot wait until then. It carries no call that a redial would lose. */
    @Override
    public boolean redialsSoon() {
        return true;
    }

    @Override
    public void onLeaderChange() {
        feed = null;
    }

    @Override
    public void onMessage(NodeMessage message) {
        if (message instanceof NodeMessage.End end) {
            endId = end.lastId();
        } else if (feed != null) {
            feed.onMessage(message);
        }
    }

    private void send(NodeMessage message) {
        if (link != null) {
            link.send(message);
        }
    }

    /** One subscription, which ends with its leader. */
    private final class Feed implements ResultQueue.Sender {
        private final long number;
        private final Sink sink;

        /** A leader of 0.6.0 shows none. It gets no credit, so it soon stops sending. */
        private @Nullable Origin origin;

        private long appliedBytes;
        private long creditedBytes;

        Feed(long number, Sink sink) {
            this.number = number;
            this.sink = sink;
        }

        @Override
        public boolean isTrusted() {
            return origin != null
                    && origin.epoch().generation() == generation
                    && !origin.epoch().isBefore(adapter.inlet(receipts).state().fence())
                    && !proof.outdates(origin.lineage(), origin.epoch().term());
        }

        @Override
        public void onApplied(int windowBytes) {
            appliedBytes += windowBytes;
            if (this.equals(feed) && appliedBytes - creditedBytes >= CREDIT_STEP_BYTES) {
                creditedBytes = appliedBytes;
                send(new NodeMessage.Credit(number, creditedBytes));
            }
        }

        void onMessage(NodeMessage message) {
            if (message instanceof NodeMessage.Reply reply && reply.call() == number) {
                origin = Origin.CODEC.decode(reply.body());
                lookAtMachine();
            } else if (message instanceof NodeMessage.Picked picked && picked.subscription() == number) {
                onExcerpt(picked.excerpt());
            } else if ((message instanceof NodeMessage.Unavailable absent && absent.subscription() == number)
                    || (message instanceof NodeMessage.Rejected rejected && rejected.call() == number)) {
                feed = null;
            }
        }

        private void onExcerpt(Excerpt excerpt) {
            if (!excerpt.isIntact()) {
                throw new MalformedException("an excerpt of " + stream + " is damaged");
            } else if (isTrusted()) {
                deliveredId = Math.max(deliveredId, excerpt.last().id());
                sink.onExcerpt(excerpt, this);
            } else if (origin != null) {
                release();
            }
        }
    }
}
