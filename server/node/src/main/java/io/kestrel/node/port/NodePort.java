package io.kestrel.node.port;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Rights;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.raft.PeerInbox;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Keeps a session for each caller, checks its key, and passes its messages on in that key's own time. */
public final class NodePort implements Link.Listener {
    private static final int MAX_REQUEST_BYTES = 16 << 10;
    private static final String UNKNOWN = "this node hears no leader, so it " + NodeStatus.CANNOT_TELL
            + ". Only status, restore, force-admission, members and sync work here, with the cluster's secret and no --key-file";

    public interface Listener {
        void onMessage(CallerSession session, NodeMessage message);

        void onClose(CallerSession session);
    }

    private final Platform platform;
    private final PeerInbox peers;
    private final KnownRevocations revocations;
    private final KeyShares shares;
    private final OldCallers oldCallers;
    private final OutdatedNodes outdated;
    private final Listener listener;
    private final Writer out = new Writer();
    private final Map<Link, CallerSession> sessions = new LinkedHashMap<>();
    private int startedRules;

    public NodePort(
            Platform platform,
            PeerInbox peers,
            MachineAdapter adapter,
            KnownRevocations revocations,
            OutdatedNodes outdated,
            Listener listener) {
        this.platform = platform;
        this.peers = peers;
        this.revocations = revocations;
        this.shares = new KeyShares(platform, adapter::appliedIndex);
        this.oldCallers = new OldCallers(adapter);
        this.outdated = outdated;
        this.listener = listener;
        adapter.onRules(this::onRules);
    }

    public Collection<CallerSession> sessions() {
        return sessions.values();
    }

    /** Runs last in a turn, so that orders go first. Returns whether work is left. */
    public boolean poll(long nowNs, boolean machineAtRest) {
        if (revocations.poll(nowNs)) {
            for (CallerSession session : sessions.values()) {
                session.release();
                if (revocations.contains(session.link)) {
                    session.closeAsRevoked();
                }
            }
        }
        return shares.poll(nowNs, machineAtRest);
    }

    /** Whether to {@link #poll} again before the machine is next lent out. */
    public boolean awaitsRest() {
        return shares.awaitsRest();
    }

    @Override
    public void onOpen(Link link) {
        if (!Rights.CALLERS.include(link.identity().scope())) {
            link.fail(new MalformedException("a " + link.identity().scope() + " key may not talk to a replica"));
        } else {
            CallerSession session = new CallerSession(link, out, shares);
            sessions.put(link, session);
            outdated.check(session, startedRules);
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        CallerSession session = requireNonNull(sessions.get(link));
        if (frame.capacity() > 0 && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG) {
            session.require(Rights.NODES.include(session.scope()), "take part in replication");
            session.replicating = true;
            peers.onFrame(link, frame);
        } else if (session.scope().isInside() && !Codec.isOfKind(frame, NodeMessage.Vouch.class)) {
            // The log's thread may be reading such a link, while the loop applies.
            session.require(!session.replicating, "call on a link that carries its log");
            handle(session, frame, platform.nanoTime());
        } else {
            // Decoding a long list would stop the loop for longer than an election timeout.
            session.require(
                    frame.capacity() <= MAX_REQUEST_BYTES
                            || session.scope() == Scope.ADMIN
                            || Codec.isOfKind(frame, NodeMessage.Append.class),
                    "send more than " + MAX_REQUEST_BYTES + " bytes, except in a block");
            long nowNs = platform.nanoTime();
            session.heardNs = nowNs;
            session.defer(frame, kept -> handle(session, kept, nowNs));
        }
    }

    private void onRules(int version) {
        startedRules = version;
        sessions.values().forEach(session -> outdated.check(session, version));
    }

    private void handle(CallerSession session, DirectBuffer frame, long arrivedNs) {
        if (revocations.contains(session.link)) {
            session.closeAsRevoked();
            return;
        }
        NodeMessage message = NodeMessage.CODEC.decode(frame);
        String objection = Rights.toSend(message).objectionTo(session.link.identity());
        if (!objection.isEmpty()) {
            refuse(session, message, objection);
            return;
        }
        if (oldCallers.refuses(session, message)) {
            return;
        }
        // The cluster's own work is never held back here. Its subscriptions wait where they are served, and its
        // questions go to another member.
        boolean inside = session.scope().isInside();
        boolean passes = inside && (message instanceof NodeMessage.Subscribe || message instanceof NodeMessage.Call);
        if (passes || !revocations.holdsUp(session.link.identity(), message, arrivedNs)) {
            listener.onMessage(session, message);
        } else if (!inside && !revocations.isAlone()) {
            session.holdBack(frame, kept -> handle(session, kept, arrivedNs));
        } else if (message instanceof NodeMessage.Control control) {
            session.send(new NodeMessage.Rejected(control.call(), UNKNOWN));
        } else if (message instanceof NodeMessage.Subscribe range && range.lastId() != Long.MAX_VALUE) {
            session.send(new NodeMessage.Rejected(range.subscription(), UNKNOWN));
        } else if (message instanceof NodeMessage.GetStatus) {
            session.send(new NodeMessage.Rejected(NodeMessage.Rejected.WHOLE_LINK, UNKNOWN));
            session.close();
        } else {
            // A reader that follows the stream looks for another member.
            session.close();
        }
    }

    /** A message that has no number to reject costs the link. */
    private static void refuse(CallerSession session, NodeMessage message, String objection) {
        if (message instanceof NodeMessage.Control control) {
            session.send(new NodeMessage.Rejected(control.call(), objection));
        } else if (message instanceof NodeMessage.Subscribe subscribe) {
            session.send(new NodeMessage.Rejected(subscribe.subscription(), objection));
        } else {
            throw new MalformedException(message.getClass().getSimpleName() + ": " + objection);
        }
    }

    @Override
    public void onClose(Link link, String cause) {
        CallerSession session = sessions.remove(link);
        if (session != null) {
            session.onClosed();
            listener.onClose(session);
            peers.onClose(link);
        }
    }
}
