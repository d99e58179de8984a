package io.kestrel.node;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.Replica;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** Checks each caller's key, and passes its messages to the part of the node that they are for. */
final class Port implements Link.Listener {
    final Lead lead;

    private final Parts parts;
    private final Replica replica;
    private final Requests requests;
    private final Feeds feeds;
    private final Upkeep upkeep;
    private final Shares shares;
    private final Supplier<NodeStatus> status;
    private final Writer out = new Writer();
    private final Map<Link, Session> sessions = new LinkedHashMap<>();
    private int revocationsEnforced;
    private volatile Set<Identity> refused = Set.of();

    Port(Parts parts, Routes routes, Duties duties, Supplier<NodeStatus> status) {
        this.parts = parts;
        this.replica = parts.replica();
        this.requests = duties.requests();
        this.feeds = duties.feeds();
        this.upkeep = duties.upkeep();
        this.status = status;
        this.shares = new Shares(parts);
        this.lead = new Lead(parts, routes, duties, sessions.values());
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

    void enforceRevocations() {
        Set<Identity> revoked = parts.host().revoked();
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
            replica.inbox().onFrame(link, frame);
        } else if (session.scope() == Scope.NODE) {
            handle(session, frame);
        } else {
            session.defer(frame, kept -> handle(session, kept));
        }
    }

    private void handle(Session session, DirectBuffer frame) {
        NodeMessage message = NodeMessage.CODEC.decode(frame);
        if (revocationsEnforced > 0 && parts.host().revoked().contains(session.link.identity())) {
            session.closeAsRevoked();
            return;
        }
        lead.notice();
        dispatch(session, message);
    }

    private void dispatch(Session session, NodeMessage message) {
        if (message instanceof NodeMessage.Submit submit) {
            requests.onSubmit(session, submit.batch());
        } else if (message instanceof NodeMessage.Append append) {
            requests.onAppend(session, append);
        } else if (message instanceof NodeMessage.Fence fence) {
            requests.onFence(session, fence);
        } else if (message instanceof NodeMessage.Call call) {
            requests.onCall(session, call);
        } else if (message instanceof NodeMessage.Upkeep request) {
            upkeep.onRequest(session, request);
        } else if (message instanceof NodeMessage.Control control) {
            requests.onControl(session, control);
        } else if (message instanceof NodeMessage.Subscribe subscribe) {
            feeds.onSubscribe(session, subscribe);
        } else if (message instanceof NodeMessage.SubscribeFor subscribe) {
            feeds.onSubscribe(session, subscribe);
        } else if (message instanceof NodeMessage.Credit credit) {
            feeds.onCredit(session, credit);
        } else if (message instanceof NodeMessage.Unsubscribe unsubscribe) {
            feeds.onUnsubscribe(session, unsubscribe);
        } else if (message instanceof NodeMessage.SubscribeAccounts subscribe) {
            feeds.onSubscribe(session, subscribe);
        } else if (message instanceof NodeMessage.ChangeAccounts change) {
            feeds.onChange(session, change);
        } else if (message instanceof NodeMessage.GetEnd question) {
            feeds.onGetEnd(session, question);
        } else if (message instanceof NodeMessage.Watch watch) {
            lead.onWatch(session, watch);
        } else if (message instanceof NodeMessage.GetStatus) {
            session.send(new NodeMessage.Status(status.get()));
        } else {
            throw new MalformedException(
                    "a node does not take " + message.getClass().getSimpleName());
        }
    }

    @Override
    public void onClose(Link link, String cause) {
        Session session = sessions.remove(link);
        if (session != null) {
            session.onClosed();
            requests.forget(session);
            feeds.forget(session);
            upkeep.forget(session);
            replica.inbox().onClose(link);
        }
    }
}
