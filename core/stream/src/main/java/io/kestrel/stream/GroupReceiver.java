package io.kestrel.stream;

import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.RemoteClock;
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
    private final RemoteClock receiversClock = new RemoteClock();
    private @Nullable Session session;
    private Epoch epoch = new Epoch("", 0, 0);
    private Lineage shown = Lineage.NONE;
    private long attempt;
    private long fencedNs;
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
        fencedNs = platform.nanoTime();
        receiversClock.forget();
        shown = newSession.lineage().brief();
        link.send(new NodeMessage.Fence(stream, ++attempt, epoch, shown));
    }

    @Override
    public void append(Block block) {
        SendersTime time = session == null ? SendersTime.NONE : session.time();
        // Read first, so that a pause before the sender's time is read cannot hide a wait.
        long nowNs = platform.nanoTime();
        long timeMs = time.timeMs();
        if (timeMs == 0) {
            link.send(new NodeMessage.Append(stream, attempt, epoch, block));
            return;
        }
        long tokenMs = receiversClock.isKnown() ? RemoteClock.nonZero(receiversClock.leastMs(nowNs)) : 0;
        link.send(new NodeMessage.Append(
                stream,
                attempt,
                epoch,
                block,
                timeMs,
                RemoteClock.millisOf(nowNs),
                time.isTick(),
                tokenMs,
                time.dateMs(),
                time.doubtMs()));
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
            if (tail.steadyMs() != 0) {
                receiversClock.onReading(tail.steadyMs(), fencedNs, platform.nanoTime());
            }
            session.time().onAnswer(tail.disputesDate());
            session.onTail(tail.tail(), tail.consumedId(), tail.pressure());
        } else if (session != null && message instanceof NodeMessage.Refused refused && refused.attempt() == attempt) {
            session.onProof(refused.proof());
            session.onFailure("refused, " + refused.cause().name().toLowerCase(Locale.ROOT));
        }
    }
}
