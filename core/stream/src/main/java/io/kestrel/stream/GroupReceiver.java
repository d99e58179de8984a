package io.kestrel.stream;

import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.routing.GroupLink;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A receiver that is one of the cluster's own groups: the built-in bus, matching or order management. */
public final class GroupReceiver implements Receiver, GroupLink.Listener {
    private final Platform platform;
    private final GroupLink link;
    private final String stream;
    private final long timeoutNs;
    private @Nullable Session session;
    private Epoch epoch = new Epoch("", 0, 0);
    private Lineage shown = Lineage.NONE;
    private long attempt;
    private boolean fenced;

    public GroupReceiver(Platform platform, List<Member> members, Key key, String stream, long timeoutNs) {
        this.link = new GroupLink(platform, members, key, this);
        this.platform = platform;
        this.stream = stream;
        this.timeoutNs = timeoutNs;
    }

    @Override
    public void fence(Epoch newEpoch, Session newSession) {
        epoch = newEpoch;
        session = newSession;
        fenced = false;
        shown = newSession.lineage().brief();
        link.send(new NodeMessage.Fence(stream, ++attempt, epoch, shown));
    }

    @Override
    public void append(Block block) {
        long timeMs = session == null ? 0 : session.timeMsFor(block);
        long steadyMs = timeMs > 0 ? Math.floorDiv(platform.nanoTime(), 1_000_000) : 0;
        link.send(new NodeMessage.Append(stream, attempt, epoch, block, timeMs, steadyMs));
    }

    @Override
    public void release() {
        session = null;
    }

    @Override
    public void poll(long nowNs) {
        link.poll(nowNs);
        if (session != null && !shown.isSameRoll(session.lineage())) {
            session.onFailure("it has yet to learn of this group's new members");
        }
    }

    @Override
    public boolean isInSight() {
        return link.isInSight();
    }

    @Override
    public long timeoutNs() {
        return timeoutNs;
    }

    @Override
    public boolean needsLeader() {
        return session != null;
    }

    @Override
    public void onLeaderChange() {
        if (session != null && fenced) {
            session.onFailure("its leader changed");
        } else if (session != null) {
            fence(epoch, session);
        }
    }

    @Override
    public void onMessage(NodeMessage message) {
        if (session != null && message instanceof NodeMessage.Tail tail && tail.attempt() == attempt) {
            fenced = true;
            session.onTail(tail.tail(), tail.consumedId(), tail.pressure());
        } else if (session != null && message instanceof NodeMessage.Refused refused && refused.attempt() == attempt) {
            session.onProof(refused.proof());
            session.onFailure("refused, " + refused.cause().name().toLowerCase(Locale.ROOT));
        }
    }
}
