package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Pressure;
import io.kestrel.replication.ReplicaSettings;
import java.util.Map;

/** A node's say in who leads: what it knows of its own disk and reach, what its followers say of theirs, and giving way. */
public final class Handovers {
    private static final long RETIRE_NS = 2_000_000_000;

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Candidacy candidacy;
    private final Roles roles;
    private long retiredNs;

    Handovers(
            Platform platform,
            ReplicaSettings settings,
            History history,
            Peers peers,
            Candidacy candidacy,
            Roles roles) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.candidacy = candidacy;
        this.roles = roles;
    }

    /** Says how near this node's disk is to being full. A leader gives way to a follower that has more room. */
    public void setDiskPressure(Pressure pressure) {
        candidacy.diskPressure = pressure;
    }

    /**
     * Says that this node durably knows what a forced admission needs logged, as of a term. Only such a node stands until
     * a leader has logged it.
     */
    public void setPreparedIn(long term) {
        candidacy.preparedTerm = term;
    }

    /** What the group's disks allow, as far as this node knows. One member that is short of room limits nothing. */
    public Pressure groupDiskPressure() {
        return roles.current() instanceof Leader leader
                ? leader.succession.diskPressure()
                : candidacy.ownDiskPressure();
    }

    /** Whether any member is short of room, as far as this node knows. */
    public boolean isAnyDiskShort() {
        return candidacy.ownDiskPressure() != Pressure.NONE
                || (roles.current() instanceof Leader leader && leader.succession.isAFollowersDiskShort());
    }

    /** A count that rises while packets from this node's leader are being lost. */
    public long lostPackets() {
        return candidacy.lostPackets;
    }

    /**
     * Tells the leader, if this node hears one. It goes by both links: this node's own makes it a second sign of life,
     * and the leader's works when nobody can dial the leader.
     */
    public void report(PeerMessage.Reach reach) {
        candidacy.reach = reach;
        if (roles.current() instanceof Follower follower && roles.hasLeader()) {
            peers.tell(follower.leader(), reach);
            follower.reply(reach);
        }
    }

    /** By name, the reach of each follower that could take over from this node now. */
    public Map<String, PeerMessage.Reach> reachOfHeirs() {
        return roles.current() instanceof Leader leader ? leader.succession.reachOfHeirs() : Map.of();
    }

    /** Returns why this node cannot hand over to that member, or empty once it has begun to. */
    public String handOverTo(String name) {
        if (!(roles.current() instanceof Leader leader && leader.isReady())) {
            return settings.name() + " is not the leader";
        }
        return name.equals(settings.name()) ? "" : leader.succession.begin(name);
    }

    /** Gives up the lead for good, or tries to for two seconds. Call it until it returns true, then end the process. */
    public boolean retire() {
        long nowNs = platform.nanoTime();
        if (!candidacy.retiring) {
            candidacy.retiring = true;
            retiredNs = nowNs + (roles.current() instanceof Leader ? RETIRE_NS : 0);
        }
        // A former leader stays until there is another, who may need its vote, or until nobody could be elected.
        return nowNs - retiredNs >= 0
                || (roles.current() instanceof Leader leader
                        ? !leader.succession.seekHeir()
                        : roles.hasLeader() || !reachesMajority());
    }

    private boolean reachesMajority() {
        return peers.members().stream()
                        .filter(member -> member.name().equals(settings.name()) || peers.link(member.name()) != null)
                        .count()
                >= history.membership.majority();
    }
}
