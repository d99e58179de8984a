package io.kestrel.node.port;

import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.ReplicaView;
import java.util.Collection;
import java.util.List;

/**
 * Notices when this node wins or loses the lead, and tells the clients that watch it. A key that may have been revoked learns only
 * whom it has called, and that it cannot be served here.
 */
public final class Lead {
    public interface Listener {
        /** The lead may have been lost and won again since the last call. */
        void onLeadChanged(boolean wasHeld);
    }

    private final ReplicaView replica;
    private final Collection<CallerSession> sessions;
    private final KnownRevocations revocations;
    private final Listener listener;
    private final NodeMessage.Leadership nameOnly;
    /** Whether a watcher has yet to be told that this node leads. */
    private boolean owed;

    private NodeMessage.Leadership announced = new NodeMessage.Leadership(0, false, List.of());

    public Lead(
            ReplicaView replica,
            Member self,
            Collection<CallerSession> sessions,
            KnownRevocations revocations,
            Listener listener) {
        this.replica = replica;
        this.sessions = sessions;
        this.revocations = revocations;
        this.listener = listener;
        this.nameOnly = new NodeMessage.Leadership(0, false, List.of(self));
    }

    public boolean isHeld() {
        return announced.leading();
    }

    public void onWatch(CallerSession session) {
        session.watching = true;
        tell(session, replica.isFollowing());
    }

    /** Called before anything that a leader alone may do, so that nothing is done under a term that has ended. */
    public void notice() {
        boolean changed =
                announced.leading() ? !replica.isLeading() || announced.term() != replica.term() : replica.isLeading();
        if (!changed && announced.members().equals(replica.members())) {
            if (owed) {
                tellThoseCleared();
            }
            return;
        }
        if (changed) {
            listener.onLeadChanged(announced.leading());
        }
        announced = new NodeMessage.Leadership(replica.term(), replica.isLeading(), replica.members());
        sessions.stream().filter(session -> session.watching).forEach(session -> tell(session, false));
    }

    private void tellThoseCleared() {
        owed = false;
        for (CallerSession session : sessions) {
            if (session.watching && !announced.equals(session.told)) {
                if (revocations.clears(session.link)) {
                    tell(session, false);
                } else {
                    owed = announced.leading();
                }
            }
        }
    }

    private void tell(CallerSession session, boolean following) {
        boolean cleared = revocations.clears(session.link);
        NodeMessage.Leadership told = session.told == null ? nameOnly : session.told;
        if (cleared) {
            told = announced;
        } else if (!told.equals(announced)) {
            told = new NodeMessage.Leadership(
                    told.term(),
                    told.leading() && announced.leading() && told.term() == announced.term(),
                    told.members());
            owed |= announced.leading();
        }
        session.told = told;
        session.send(new NodeMessage.Leadership(told.term(), told.leading(), told.members(), cleared && following));
    }
}
