package io.kestrel.node;

import io.kestrel.config.ClusterConfig;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.Replica;
import io.kestrel.stream.Relay;
import java.util.Collection;
import java.util.List;

/** Starts and stops what only a leader does, and tells the clients that watch this node. */
final class Lead {
    private final Parts parts;
    private final Replica replica;
    private final Routes routes;
    private final Duties duties;
    private final Collection<Session> sessions;
    private NodeMessage.Leadership announced = new NodeMessage.Leadership(0, false, List.of());

    Lead(Parts parts, Routes routes, Duties duties, Collection<Session> sessions) {
        this.parts = parts;
        this.replica = parts.replica();
        this.routes = routes;
        this.duties = duties;
        this.sessions = sessions;
    }

    boolean isHeld() {
        return announced.leading();
    }

    void onWatch(Session session, NodeMessage.Watch watch) {
        session.watching = true;
        duties.detour().onWatch(session.link.identity(), watch.stranded());
        session.send(new NodeMessage.Leadership(
                announced.term(), announced.leading(), announced.members(), replica.isFollowing()));
    }

    /** Called before anything that a leader alone may do, so that nothing is done under a term that has ended. */
    void notice() {
        boolean changed =
                announced.leading() ? !replica.isLeading() || announced.term() != replica.term() : replica.isLeading();
        if (!changed && announced.members().equals(replica.members())) {
            return;
        }
        if (changed) {
            parts.proposer().forget();
            parts.relays().values().forEach(Relay::forget);
            duties.requests().forgetAll(sessions);
            if (announced.leading()) {
                duties.feeds().onLeadLost();
                sessions.stream().filter(session -> session.submitting).forEach(session -> session.link.close());
            }
            if (replica.isLeading()) {
                duties.upkeep().onLeadWon();
            }
            ClusterConfig config = parts.config();
            routes.lead(replica.isLeading() ? new Epoch(config.id(), config.generation(), replica.term()) : null);
            parts.platform().log(replica.isLeading() ? "leading in term " + replica.term() : "no longer leading");
        }
        announced = new NodeMessage.Leadership(replica.term(), replica.isLeading(), replica.members());
        sessions.stream().filter(session -> session.watching).forEach(session -> session.send(announced));
    }
}
