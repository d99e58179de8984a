package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Pressure;
import io.kestrel.replication.ReplicaSettings;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's handing over, because it was asked to or because a follower would serve better. It goes on serving until
 * its heir could do so at once. Whoever is chosen still has to win an election.
 */
final class Succession {
    static final String OUTSIDE_ZONE = "leaders prefer another zone";

    /** How long a follower in a better zone must have been as well off as the leader. */
    private static final long STEADY_NS = 30_000_000_000L;

    /** How long an heir may take to work off its backlog. */
    private static final long CATCH_UP_NS = 10_000_000_000L;

    private static final int MOST_UNSYNCED_BYTES = 8 << 20;

    private static final long MOST_LAG_NS = 1_000_000_000;
    private static final long FRESH_REACH_NS = 200_000_000;

    /** Until it has led for so long, a leader's {@link Stamina} may show a replay, which its followers have not had to do. */
    private static final long OWN_READINGS_NS = 1_000_000_000;

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Applier applier;
    private final Candidacy candidacy;
    private final List<Progress> followers;
    private final long firstIndex;
    private final long timeoutNs;
    private final long electedNs;
    private final Vigil chase;
    /** What a follower had applied when {@link #chase} began. */
    private long chasedIndex;

    private @Nullable Progress heir;
    private boolean yielding;
    private long endNs;
    private long nextLookNs;

    Succession(
            Platform platform,
            ReplicaSettings settings,
            History history,
            Peers peers,
            Applier applier,
            Candidacy candidacy,
            List<Progress> followers,
            long firstIndex) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.applier = applier;
        this.candidacy = candidacy;
        this.followers = followers;
        this.firstIndex = firstIndex;
        this.timeoutNs = settings.electionTimeoutNs();
        this.electedNs = platform.nanoTime();
        this.nextLookNs = electedNs;
        this.chase = new Vigil(platform, settings);
    }

    /** Whether the leader has stopped serving, so that its heir can have the whole log. */
    boolean isYielding() {
        return yielding;
    }

    /** Returns whether a handover is under way. */
    boolean seekHeir() {
        return heir != null || begin("").isEmpty();
    }

    /** Returns why leadership cannot go to that member, or empty once the handover has begun. */
    String begin(String name) {
        Optional<Progress> chosen = best(follower -> name.isEmpty() || follower.name.equals(name));
        chosen.ifPresent(this::appoint);
        return chosen.isPresent()
                ? ""
                : (name.isEmpty() ? "no member is" : name + " is not")
                        + " an admitted follower that is keeping up and has room on its disk, with a majority that keeps up too";
    }

    /** Digests come by the links that followers dial, which a leader can be elected without. */
    void onUnconfirmed(long nowNs) {
        if (heir == null && candidacy.givingWay.allows(nowNs)) {
            giveWayTo(follower -> follower.fitness.appliedIndex() >= firstIndex, "nobody confirms this node's state");
        }
    }

    void poll(long nowNs) {
        if (heir != null && (nowNs - endNs >= 0 || peers.link(heir.name) == null)) {
            platform.log(heir.name + " did not take over");
            heir = null;
            yielding = false;
        }
        if (!yielding && nowNs - nextLookNs >= 0) {
            nextLookNs = nowNs + settings.heartbeatNs() / 2;
            compareApplying(nowNs);
            if (heir == null) {
                compareZones(nowNs);
                giveWay(nowNs);
            } else {
                yieldIfReady(heir);
            }
        }
        if (heir != null && yielding && heir.syncedIndex == history.log.lastIndex()) {
            peers.tell(heir.name, new PeerMessage.TakeOver(history.term()));
        }
    }

    /** Whether it is admitted, live and has nearly all of the log. What the leader no longer keeps is not nearly all. */
    boolean isHealthy(Progress follower) {
        return follower.standing.admitted()
                && platform.nanoTime() - follower.heardNs < timeoutNs
                && follower.syncedIndex >= history.log.baseIndex()
                && history.log.bytesAfter(follower.syncedIndex) < MOST_UNSYNCED_BYTES;
    }

    /** Whether it has also applied nearly as much as this node. Output waits for that, and not only for the commit. */
    boolean canConfirm(Progress follower) {
        return lagsLessThan(follower, applier.backlogNs() + MOST_LAG_NS);
    }

    private boolean lagsLessThan(Progress follower, long mostNs) {
        return isHealthy(follower) && follower.fitness.appliedIndex() >= 0 && backlogNs(follower) < mostNs;
    }

    /** What each follower that could take over now has just said of its reach. */
    Map<String, PeerMessage.Reach> reachOfHeirs() {
        long nowNs = platform.nanoTime();
        Map<String, PeerMessage.Reach> heirs = new LinkedHashMap<>();
        for (Progress follower : followers) {
            if (follower.reach != null && nowNs - follower.reachNs < FRESH_REACH_NS && isReady(follower)) {
                heirs.put(follower.name, follower.reach);
            }
        }
        return heirs;
    }

    /** Whether it could take over now, and would be no worse off than this node. */
    private boolean isReady(Progress follower) {
        return isEligible(follower) && backlogNs(follower) < applier.backlogNs() + timeoutNs / 2;
    }

    boolean isAFollowersDiskShort() {
        return followers.stream()
                .anyMatch(follower -> !follower.fitness.equals(PeerMessage.Fitness.UNKNOWN)
                        && follower.fitness.disk() != Pressure.NONE);
    }

    /** What the disks allow: those of a majority, and this node's own unless a follower with more room can lead. */
    Pressure diskPressure() {
        Pressure own = candidacy.ownDiskPressure();
        long majorityHeardNs = majorityHeardNs();
        for (Pressure level : Pressure.values()) {
            int members = own.compareTo(level) <= 0 ? 1 : 0;
            boolean led = members > 0;
            for (Progress follower : followers) {
                // One that has not told this leader may have been stopped by a full disk. One that answers is about to.
                boolean heard = !follower.fitness.equals(PeerMessage.Fitness.UNKNOWN) || isHealthy(follower);
                boolean gone = majorityHeardNs - follower.heardNs > timeoutNs;
                if (heard && !gone && follower.fitness.disk().compareTo(level) <= 0) {
                    members++;
                    led = led || isHealthy(follower);
                }
            }
            if (led && members >= history.membership.majority()) {
                return level;
            }
        }
        return Pressure.FULL;
    }

    /** When a majority was last heard. Silence is measured against this, so that the leader's own pause counts against nobody. */
    private long majorityHeardNs() {
        long latestNs = electedNs;
        for (Progress follower : followers) {
            int members = 1;
            for (Progress other : followers) {
                members += other.heardNs - follower.heardNs >= 0 ? 1 : 0;
            }
            if (members >= history.membership.majority() && follower.heardNs - latestNs > 0) {
                latestNs = follower.heardNs;
            }
        }
        return latestNs;
    }

    private void giveWay(long nowNs) {
        // Until this term has a commit, too few members may be admitted to elect anyone else.
        if (history.commitIndex() < firstIndex || !candidacy.givingWay.allows(nowNs)) {
            return;
        }
        Pressure disk = candidacy.ownDiskPressure();
        long syncNs = history.store.usualSyncNs();
        Stamina stamina = candidacy.stamina;
        if (candidacy.isDiskStuck(nowNs)) {
            giveWayTo(follower -> true, "this node's disk is stuck");
        } else if (chase.isOverdue()) {
            giveWayTo(
                    follower -> follower.fitness.appliedIndex() >= chasedIndex,
                    "this node applies the log far later than a follower");
        } else if (applier.appliedIndex() < firstIndex) {
            giveWayTo(this::hasMuchLessToReplay, "this node has much to replay");
        } else if (disk != Pressure.NONE) {
            giveWayTo(follower -> follower.fitness.disk().compareTo(disk) < 0, "this node is short of room");
        } else if (stamina.isShortOfTime()) {
            giveWayTo(
                    follower -> isAbreast(follower) && stamina.getsMuchMoreTime(follower.fitness),
                    "this node is short of processor time: " + stamina.share.describe());
        } else if (syncNs > timeoutNs / 2) {
            giveWayTo(
                    follower -> isReady(follower) && follower.fitness.syncNs() < syncNs / 4,
                    "this node's disk is slow");
        } else if (stamina.isLabouring() && nowNs - electedNs >= OWN_READINGS_NS) {
            giveWayTo(
                    follower -> isAbreast(follower) && stamina.isMuchQuicker(follower.fitness),
                    "this node applies the log several times more slowly");
        } else if (settings.zoneRankOf(settings.name()) > 1) {
            giveWayTo(
                    follower -> nowNs - follower.unpreferredNs >= STEADY_NS
                            && isAbreast(follower)
                            && follower.fitness.syncNs() <= timeoutNs / 2,
                    OUTSIDE_ZONE);
        }
    }

    /** Whatever holds this node up, it shows here, and an overload that slows all members does not. */
    private void compareApplying(long nowNs) {
        boolean reached = applier.appliedIndex() >= chasedIndex;
        chase.onLook(nowNs, reached ? 0 : Long.MAX_VALUE);
        for (int i = 0; reached && i < followers.size(); i++) {
            chasedIndex = Math.max(chasedIndex, followers.get(i).fitness.appliedIndex());
        }
    }

    /** Each node gives its own rank, so files that differ cannot send the lead round in a circle. */
    private void compareZones(long nowNs) {
        int bestRank = settings.zoneRankOf(settings.name()) - 1;
        for (int i = 0; i < followers.size(); i++) {
            if (asksForLead(followers.get(i), bestRank)) {
                bestRank = followers.get(i).fitness.zoneRank();
            }
        }
        for (int i = 0; i < followers.size(); i++) {
            if (!asksForLead(followers.get(i), bestRank)) {
                followers.get(i).unpreferredNs = nowNs;
            }
        }
    }

    /** One that is in touch with less of the cluster would only have to hand over again. */
    private boolean asksForLead(Progress follower, int worstRank) {
        PeerMessage.Reach own = candidacy.reach;
        PeerMessage.Reach theirs = follower.reach;
        return follower.fitness.zoneRank() > 0
                && follower.fitness.zoneRank() <= worstRank
                && follower.standing.admitted()
                && follower.isHeard(platform.nanoTime())
                && own != null
                && theirs != null
                && own.blind().containsAll(theirs.blind())
                && theirs.callers().containsAll(own.callers());
    }

    /** Whether it has done the same work as this node, and has a disk that would not have it give way in turn. */
    private boolean isAbreast(Progress follower) {
        return isReady(follower) && follower.fitness.syncNs() < Math.max(timeoutNs, history.store.usualSyncNs());
    }

    private void giveWayTo(Predicate<Progress> better, String reason) {
        best(better).ifPresent(follower -> {
            platform.log("handing over to " + follower.name + ", because " + reason);
            candidacy.onGivingWay(follower.name, reason);
            appoint(follower);
        });
    }

    /** The estimates of two cold processes can differ widely, so the follower must be ahead by this node's too. */
    private boolean hasMuchLessToReplay(Progress follower) {
        long ownNs = applier.backlogNs();
        long theirsNs = applier.cost.estimateNs(history.log.bytesAfter(follower.fitness.appliedIndex()));
        return ownNs - Math.max(theirsNs, backlogNs(follower)) > timeoutNs;
    }

    private Optional<Progress> best(Predicate<Progress> allowed) {
        return followers.stream()
                .filter(follower -> isEligible(follower) && allowed.test(follower))
                .min(Comparator.comparing((Progress follower) -> !isReady(follower))
                        .thenComparing(follower -> follower.fitness.disk())
                        .thenComparingLong(
                                follower -> isReady(follower) ? -follower.syncedIndex : backlogNs(follower)));
    }

    private boolean isEligible(Progress follower) {
        return isHealthy(follower)
                && peers.link(follower.name) != null
                && follower.fitness.appliedIndex() >= 0
                && !follower.fitness.diskStuck()
                && (isHeldUp() || follower.fitness.disk().compareTo(candidacy.ownDiskPressure()) <= 0)
                && wouldBeConfirmed(follower);
    }

    /** A handover has no pre-vote, which would have waited until a majority could compute the heir's state. */
    private boolean wouldBeConfirmed(Progress follower) {
        long mostNs = backlogNs(follower) + MOST_LAG_NS;
        int ready = !candidacy.retiring && applier.backlogNs() < mostNs ? 1 : 0;
        for (int i = 0; i < followers.size(); i++) {
            ready += lagsLessThan(followers.get(i), mostNs) ? 1 : 0;
        }
        return ready >= history.membership.majority();
    }

    private boolean isHeldUp() {
        return chase.isOverdue() || candidacy.isDiskStuck(platform.nanoTime());
    }

    /** What it holds and has not applied, by its own measure, and then what it has yet to receive. */
    private long backlogNs(Progress follower) {
        return follower.fitness.backlogNs() + applier.cost.estimateNs(history.log.bytesAfter(follower.syncedIndex));
    }

    private void appoint(Progress follower) {
        heir = follower;
        yielding = false;
        endNs = platform.nanoTime() + CATCH_UP_NS;
        yieldIfReady(follower);
    }

    private void yieldIfReady(Progress follower) {
        if (isReady(follower)) {
            yielding = true;
            endNs = platform.nanoTime() + 3 * timeoutNs;
        }
    }
}
