package io.kestrel.node;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Inbox;
import io.kestrel.stream.Host;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;

/** Keeps a session for each caller, checks its key, and passes its messages on in that key's own time. */
final class Port implements Link.Listener {
    interface Listener {
        void onMessage(Session session, NodeMessage message);

        void onClose(Session session);
    }

    private final Inbox peers;
    private final Host host;
    private final Shares shares;
    private final Listener listener;
    private final Writer out = new Writer();
    private final Map<Link, Session> sessions = new LinkedHashMap<>();
    private int revocationsEnforced;
    private volatile Set<Identity> refused = Set.of();

    Port(Platform platform, Inbox peers, Host host, Listener listener) {
        this.peers = peers;
        this.host = host;
        this.shares = new Shares(platform, host::appliedIndex);
        this.listener = listener;
    }

    Collection<Session> sessions() {
        return sessions.values();
    }

    boolean refuses(Identity key) {
        return refused.contains(key);
    }

    /** Runs last in a turn, so that orders go first. Returns whether work is left. */
    boolean poll(long nowNs) {
        enforceRevocations();
        return shares.poll(nowNs);
    }

    private void enforceRevocations() {
        Set<Identity> revoked = host.revoked();
        if (revoked.size() != revocationsEnforced) {
            revocationsEnforced = revoked.size();
            refused = revoked;
            sessions.values().stream()
                    .filter(session -> revoked.contains(session.link.identity()))
                    .forEach(Session::closeAsRevoked);
        }
    }

    @Override
    public void onOpen(Link link) {
        if (link.identity().scope() == Scope.TRADE || link.identity().scope() == Scope.METRICS) {
            link.fail(new MalformedException("a " + link.identity().scope() + " key may not talk to a replica"));
        } else {
            sessions.put(link, new Session(link, out, shares));
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        Session session = requireNonNull(sessions.get(link));
        if (frame.capacity() > 0 && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG) {
            session.require(session.scope() == Scope.NODE, "take part in replication");
            peers.onFrame(link, frame);
        } else if (session.scope() == Scope.NODE) {
            handle(session, frame);
        } else {
            session.defer(frame, kept -> handle(session, kept));
        }
    }

    private void handle(Session session, DirectBuffer frame) {
        NodeMessage message = NodeMessage.CODEC.decode(frame);
        if (revocationsEnforced > 0 && host.revoked().contains(session.link.identity())) {
            session.closeAsRevoked();
            return;
        }
        listener.onMessage(session, message);
    }

    @Override
    public void onClose(Link link, String cause) {
        Session session = sessions.remove(link);
        if (session != null) {
            session.onClosed();
            listener.onClose(session);
            peers.onClose(link);
        }
    }
}
