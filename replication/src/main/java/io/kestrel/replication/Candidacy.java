package io.kestrel.replication;

import io.kestrel.protocol.Pressure;
import java.util.Map;

/** How fit this node is to lead, whatever its role. That decides who stands first or takes over, and never a vote. */
public final class Candidacy {
    private static final long RETIRE_NS = 2_000_000_000;

    final Backoff givingWay = new Backoff();

    private final Replica replica;
    private Pressure diskPressure = Pressure.NONE;
    private long lostPackets;
    private boolean retiring;
    private long retiredNs;
    private boolean standsIn;
    private long standsInUntilNs;

    Candidacy(Replica replica) {
        this.replica = replica;
    }

    /** Says how near this node's disk is to being full. A leader gives way to a follower that has more room. */
    public void setDiskPressure(Pressure pressure) {
        diskPressure = pressure;
    }

    /** What the group's disks allow, as far as this node knows. One member that is short of room limits nothing. */
    public Pressure groupDiskPressure() {
        return replica.role() instanceof Leader leader ? leader.succession.diskPressure() : ownDiskPressure();
    }

    /** A count that rises while packets from this node's leader are being lost. */
    public long lostPackets() {
        return lostPackets;
    }

    /**
     * Tells the leader, if this node hears one. It goes by both links: this node's own makes it a second sign of life,
     * and the leader's works when nobody can dial the leader.
     */
    public void report(PeerMessage.Reach reach) {
        if (replica.role() instanceof Follower follower && replica.hasLeader()) {
            replica.peers.tell(follower.leader(), reach);
            follower.reply(reach);
        }
    }

    /** By name, the reach of each follower that could take over from this node now. */
    public Map<String, PeerMessage.Reach> reachOfHeirs() {
        return replica.role() instanceof Leader leader ? leader.succession.reachOfHeirs() : Map.of();
    }

    /** Gives up the lead for good, or tries to for two seconds. Call it until it returns true, then end the process. */
    public boolean retire() {
        long nowNs = replica.platform.nanoTime();
        if (!retiring) {
            retiring = true;
            retiredNs = nowNs + (replica.role() instanceof Leader ? RETIRE_NS : 0);
        }
        // A former leader stays until there is another, who may need its vote, or until nobody could be elected.
        return nowNs - retiredNs >= 0
                || (replica.role() instanceof Leader leader
                        ? !leader.succession.seekHeir()
                        : replica.hasLeader() || !reachesMajority());
    }

    private boolean reachesMajority() {
        return replica.members().stream()
                        .filter(member ->
                                member.name().equals(replica.name()) || replica.peers.link(member.name()) != null)
                        .count()
                >= replica.membership.majority();
    }

    boolean canStand(long nowNs) {
        return !retiring
                && !replica.installer.isBusy()
                && !replica.isDiskStuck(nowNs)
                && replica.membership.placeOf(replica.name()) >= 0;
    }

    /** Whether it has much to apply that needs no leader. */
    boolean isReplaying() {
        return replica.applier.committedBacklogNs() > replica.settings.electionTimeoutNs() / 2;
    }

    /** A node replays first, so that once elected it serves at once. */
    boolean shouldStand(long nowNs) {
        standsIn &= nowNs - standsInUntilNs < 0;
        return canStand(nowNs) && (standsIn || !isReplaying());
    }

    /**
     * A member that stands has replayed its log. If it lacks only the end of this node's, it cannot win, and the soonest
     * way to output is for this node to win, send it the rest and hand over.
     */
    void onRivalRefused(long rivalsLastIndex, long nowNs) {
        if (!replica.applier.isFarFromEnd(rivalsLastIndex)) {
            standsIn = true;
            standsInUntilNs = nowNs + 3 * replica.settings.electionTimeoutNs();
        }
    }

    /** How much later than others this node stands, because it could not serve at once. */
    long reluctanceNs() {
        long timeoutNs = replica.settings.electionTimeoutNs();
        return Math.min(replica.applier.backlogNs() / 2, 2 * timeoutNs)
                + (diskPressure == Pressure.NONE ? 0 : timeoutNs);
    }

    PeerMessage.Fitness fitness() {
        Applier applier = replica.applier;
        return new PeerMessage.Fitness(
                applier.appliedIndex(),
                applier.backlogNs(),
                replica.store.worstRecentSyncNs(replica.platform.nanoTime()),
                ownDiskPressure());
    }

    Pressure ownDiskPressure() {
        return replica.isLogFull() ? Pressure.FULL : diskPressure;
    }

    void onPacketLost() {
        lostPackets++;
    }
}
