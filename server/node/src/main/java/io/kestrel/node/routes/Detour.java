package io.kestrel.node.routes;

import io.kestrel.config.Sites;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Platform;
import io.kestrel.replication.Backoff;
import io.kestrel.replication.ReplicaView;
import io.kestrel.replication.raft.Handovers;
import io.kestrel.replication.raft.PeerMessage.Reach;
import io.kestrel.stream.BusAccess;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Hands leadership to a member that is in touch with more of the cluster than this leader is. The leader still has its
 * majority, so nothing else would replace it. What no member reaches causes no handover.
 *
 * <p>Each follower tells the leader whose leaders it hears, which processes it hears, and which of those say that they
 * do not hear the leader.
 */
public final class Detour {
    private static final long LOOK_NS = 50_000_000;

    /** A caller asks every member twice a second. */
    private static final long CALLER_NS = 1_200_000_000;

    /** A stranded caller says so ten times a second. */
    private static final long STRANDED_NS = 250_000_000;

    /** While packets are being lost, a link is often silent for 0.6 s or 1.4 s, and then works again. */
    private static final long LOSSY_PATIENCE_NS = 2_000_000_000;

    private static final long LOSSY_FOR_NS = 10_000_000_000L;

    private final Platform platform;
    private final ReplicaView replica;
    private final Handovers handovers;
    private final Routes routes;
    private final Set<String> distant;
    private final Map<String, Long> callers = new TreeMap<>();
    private final Map<String, Long> stranded = new TreeMap<>();
    private final Backoff backoff = new Backoff();
    private final long timeoutNs;
    private long lookedNs;

    /** What followers say before this may be about another leader, or about a pause of this one. */
    private long settledNs;

    private long lastBestNs;
    private long lostPackets;
    private long lossyUntilNs;

    public Detour(
            Platform platform, ReplicaView replica, Handovers handovers, Routes routes, Sites sites, long timeoutNs) {
        this.platform = platform;
        this.replica = replica;
        this.handovers = handovers;
        this.routes = routes;
        this.distant = sites.namesAtStandby();
        this.timeoutNs = timeoutNs;
        this.lookedNs = platform.nanoTime();
        this.settledNs = lookedNs;
        this.lastBestNs = lookedNs;
        this.lossyUntilNs = lookedNs;
    }

    /** Outsiders have no say in who leads, or any key could cause elections. Nor has the other site, or any stall of the long link could. */
    public void onWatch(Identity caller, boolean isStranded) {
        if (caller.scope().isInside() && !distant.contains(caller.subject())) {
            callers.put(caller.subject(), platform.nanoTime());
            if (isStranded) {
                stranded.put(caller.subject(), platform.nanoTime());
            }
        }
    }

    public void poll(long nowNs) {
        if (nowNs - lookedNs < LOOK_NS) {
            return;
        }
        if (!replica.isLeading() || nowNs - lookedNs > STRANDED_NS) {
            settledNs = nowNs + STRANDED_NS + LOOK_NS;
        }
        lookedNs = nowNs;
        callers.values().removeIf(heardNs -> nowNs - heardNs > CALLER_NS);
        stranded.values().removeIf(heardNs -> nowNs - heardNs > STRANDED_NS);
        if (handovers.lostPackets() > lostPackets) {
            lostPackets = handovers.lostPackets();
            lossyUntilNs = nowNs + LOSSY_FOR_NS;
        }
        Reach own = new Reach(
                routes.outOfSight(),
                List.copyOf(callers.keySet()),
                List.copyOf(stranded.keySet()),
                nowNs - lossyUntilNs < 0);
        handovers.report(own);
        Optional<Map.Entry<String, Reach>> better = nowNs - settledNs < 0 ? Optional.empty() : bestHeir(own);
        if (better.isEmpty()) {
            lastBestNs = nowNs;
        } else if (backoff.allows(nowNs)) {
            consider(better.get().getKey(), better.get().getValue(), own, nowNs);
        }
    }

    /** Only a member that is strictly better off will do, so that leadership cannot go round in a circle. */
    private Optional<Map.Entry<String, Reach>> bestHeir(Reach own) {
        return handovers.reachOfHeirs().entrySet().stream()
                .filter(heir -> BusAccess.includes(own.blind(), heir.getValue().blind()))
                .filter(heir ->
                        !BusAccess.includes(heir.getValue().blind(), own.blind()) || gain(own, heir.getValue()) > 0)
                .max(Comparator.comparing((Map.Entry<String, Reach> heir) ->
                                -heir.getValue().blind().size())
                        .thenComparingLong(heir -> gain(own, heir.getValue())));
    }

    /** How many more of the cluster's processes a follower would serve. One that tells this node too that it is stranded hears it, and means an earlier leader. */
    private static long gain(Reach own, Reach theirs) {
        return theirs.stranded().stream()
                        .filter(caller -> !own.stranded().contains(caller))
                        .count()
                - own.callers().stream()
                        .filter(caller -> !theirs.callers().contains(caller))
                        .count();
    }

    private void consider(String heir, Reach theirs, Reach own, long nowNs) {
        // A cut between two leaders shows at both ends. The sender waits longer, so that one handover is enough.
        boolean called = gain(own, theirs) > 0;
        boolean lossy =
                own.lossy() || handovers.reachOfHeirs().values().stream().anyMatch(Reach::lossy);
        if (nowNs - lastBestNs >= (called ? timeoutNs : 3 * timeoutNs) + (lossy ? LOSSY_PATIENCE_NS : 0)
                && handovers.handOverTo(heir).isEmpty()) {
            platform.log("handing over to " + heir + ", because this node "
                    + (called
                            ? "is not heard by " + theirs.stranded()
                            : "cannot reach the other end of " + own.blind()));
            backoff.onUsed(nowNs);
        }
    }
}
