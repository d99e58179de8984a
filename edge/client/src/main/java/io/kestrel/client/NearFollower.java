package io.kestrel.client;

import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.routing.GroupLink;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The member of a group from which one loop reads a stream. That is committed output, the same on every member, so it
 * reads from a follower and spares the leader. All members are asked now and then where their stream ends, which needs a node's
 * key, and one that stays behind another is left, whether it is frozen, slow or cut off.
 *
 * <p>A reader that cannot wait also reads from a second member. That is the leader if it is the nearest, since it has everything a
 * message sooner. Where all are equally near, that gains less than its sends cost: see journal/second-follower.md.
 *
 * <p>A move stops the stream for a round trip, so distance alone must not cause one after another. A member that is about
 * as near as any may be behind by its round trip, and a follower that is further away is not chosen.
 */
public final class NearFollower implements GroupLink.Members {
    private static final long STALE_NS = 40_000_000;
    private static final long SHUNNED_NS = 2_000_000_000;

    /** Members are asked often when messages have just stopped or seem late, and seldom while they flow or stay away. */
    private static final long LEAST_PROBE_GAP_NS = 10_000_000;

    private static final long MOST_PROBE_GAP_NS = 250_000_000;

    /** The leader is read once its round trip is so much shorter than any follower's, and until it is no shorter by half of that. */
    private static final long NEARER_NS = 500_000;

    /** A subscription costs a member milliseconds, so a reader that has lost the leader makes none for one to two of these. */
    private static final long SETTLING_NS = 1_200_000_000;

    /** A member that is silent need not be asked again. */
    private static final int MOST_UNANSWERED = 2;

    /** Whoever reads the stream. */
    public interface Listener {
        /** What is sent during this call still goes to the member that is being left. */
        void onLeaving();

        /** The same for the {@link NearFollower#hasSecond second}. */
        default void onLeavingSecond() {}

        /** The second is the chosen member once this returns, so what has been asked of it may stand. */
        default void onLeavingForSecond() {
            onLeavingSecond();
            onLeaving();
        }

        /** From any member, so check the subscription's number. Buffers in it are valid only during this call. */
        void onMessage(NodeMessage message);
    }

    /** What is known of one member. */
    private static final class View {
        final Link link;

        /** Random, so that loops spread over the followers. */
        final int rank;

        long endId;
        int unanswered;
        long shunnedUntilNs;

        /** When the first and the second of the unanswered probes were sent. */
        final long[] askedNs = new long[MOST_UNANSWERED];

        /** Of the last probe that it answered, or zero. */
        long roundTripNs;

        final RecentLeast leastRoundTripNs = new RecentLeast();

        View(Link link, int rank, long nowNs) {
            this.link = link;
            this.rank = rank;
            this.shunnedUntilNs = nowNs;
        }
    }

    private final Platform platform;
    private final String stream;
    private final GroupLink group;
    private final Map<Link, View> views = new LinkedHashMap<>();
    private final Listener listener;
    private @Nullable View chosen;
    private @Nullable View second;
    private boolean secondLeads;
    private long settledNs;
    private long movedNs;
    private long expectedNs;
    private long probedNs;

    /** The furthest that any member was known to be at the last probe, and at the one before. */
    private long probedId;

    private long floorId;

    /** An ID that another member has had since {@link #owedNs}. */
    private long owedId;

    private long owedNs;

    /** A member with a longer round trip is clearly further away than another. */
    private long nearNs;

    public NearFollower(Platform platform, List<Member> members, Key key, String stream, Listener listener) {
        this.platform = platform;
        this.stream = stream;
        this.listener = listener;
        this.group = GroupLink.toAll(platform, members, key, this);
        this.movedNs = platform.nanoTime();
        this.probedNs = movedNs;
        this.settledNs = movedNs;
        this.expectedNs = movedNs;
    }

    /** The links to all members, which the reader polls. */
    public GroupLink group() {
        return group;
    }

    public boolean isChosen() {
        return chosen != null;
    }

    /** Does nothing while no member is chosen. */
    public void send(NodeMessage message) {
        if (chosen != null) {
            group.send(chosen.link, message);
        }
    }

    /** Whether another member keeps up too. A reader that asks both waits only for the quicker. */
    public boolean hasSecond() {
        return second != null;
    }

    public void sendToSecond(NodeMessage message) {
        if (second != null) {
            group.send(second.link, message);
        }
    }

    /** Avoids the second for a while. */
    public void leaveSecond() {
        if (second != null) {
            second.shunnedUntilNs = platform.nanoTime() + SHUNNED_NS;
        }
        dropSecond();
    }

    /** The chosen member has delivered the stream through this ID. */
    public void onRead(long lastId) {
        if (chosen != null) {
            chosen.endId = Math.max(chosen.endId, lastId);
        }
        movedNs = platform.nanoTime();
    }

    /** The reader has begun to wait for something, so a stream that has long stood still is watched closely again. */
    public void onExpected() {
        expectedNs = platform.nanoTime();
    }

    /** Avoids the chosen member for a while. */
    public void leave() {
        if (chosen != null) {
            shun(chosen, platform.nanoTime());
        }
        moveTo(null);
    }

    /** Where the leader last said that the stream ends, or zero. */
    public long leadersEndId() {
        return views.values().stream()
                .filter(view -> group.isLeader(view.link))
                .mapToLong(view -> view.endId)
                .max()
                .orElse(0);
    }

    @Override
    public void onOpen(Link member) {
        views.put(member, new View(member, platform.random().nextInt(), platform.nanoTime()));
    }

    @Override
    public void onMessage(Link member, NodeMessage message) {
        View from = views.get(member);
        if (from == null) {
            return;
        }
        if (message instanceof NodeMessage.End end) {
            onEnd(from, end.lastId());
        } else {
            listener.onMessage(message);
        }
    }

    @Override
    public void onClose(Link member) {
        View gone = views.remove(member);
        if (gone != null && gone.equals(chosen)) {
            moveTo(best(platform.nanoTime()));
        } else if (gone != null && gone.equals(second)) {
            if (secondLeads) {
                settledNs =
                        platform.nanoTime() + SETTLING_NS + platform.random().nextLong(SETTLING_NS);
            }
            dropSecond();
        }
    }

    /** Chooses a member, and checks on it. Call it at each turn while something is being read. */
    public void watch(long nowNs) {
        watch(nowNs, true);
    }

    /** The same for a reader that may have nobody waiting for the stream. It then takes no silence for a sign of trouble. */
    public void watch(long nowNs, boolean awaited) {
        boolean late = chosen != null && chosen.endId < owedId;
        if (chosen != null && late && nowNs - owedNs > STALE_NS + Math.min(chosen.roundTripNs, nearNs)) {
            shun(chosen, nowNs);
            moveTo(best(nowNs));
        }
        long stillNs = nowNs - movedNs;
        boolean hurried = chosen == null || (late && nowNs - owedNs >= LEAST_PROBE_GAP_NS);
        long gapNs = hurried
                ? 0
                : !awaited || stillNs < LEAST_PROBE_GAP_NS
                        ? MOST_PROBE_GAP_NS
                        : Math.min(stillNs, nowNs - expectedNs) / 2;
        if (nowNs - probedNs >= Math.max(LEAST_PROBE_GAP_NS, Math.min(MOST_PROBE_GAP_NS, gapNs))) {
            boolean settled = nowNs - settledNs >= 0;
            if (chosen == null || (settled && group.isLeader(chosen.link)) || isSilent(chosen, nowNs)) {
                moveTo(best(nowNs));
            }
            if (settled || (chosen != null && chosen.unanswered == MOST_UNANSWERED)) {
                chooseSecond(nowNs);
            }
            probe(nowNs);
        }
    }

    /** While the stream stands still no member falls behind, but the reader may be waiting for an answer all the same. */
    private boolean isSilent(View member, long nowNs) {
        return second != null
                && second.unanswered == 0
                && member.unanswered == MOST_UNANSWERED
                && nowNs - member.askedNs[0] > STALE_NS + member.roundTripNs;
    }

    private void chooseSecond(long nowNs) {
        View best = views.values().stream()
                .filter(view -> !view.equals(chosen) && (isFitFollower(view, nowNs) || isNearestLeader(view, nowNs)))
                .max(Comparator.<View, Boolean>comparing(view -> group.isLeader(view.link))
                        .thenComparing(view -> view.equals(second))
                        .thenComparingInt(view -> view.rank))
                .orElse(null);
        if (!Objects.equals(best, second)) {
            dropSecond();
            second = best;
        }
        secondLeads = best != null && group.isLeader(best.link);
    }

    private boolean isNearestLeader(View member, long nowNs) {
        long farNs = member.leastRoundTripNs.get() + (member.equals(second) ? NEARER_NS / 2 : NEARER_NS);
        return group.isLeader(member.link)
                && isFit(member, nowNs)
                && member.leastRoundTripNs.isKnown()
                && views.values().stream()
                        .allMatch(other -> other.equals(member) || other.leastRoundTripNs.get() >= farNs);
    }

    private void dropSecond() {
        if (second != null) {
            listener.onLeavingSecond();
            second = null;
        }
    }

    private void probe(long nowNs) {
        probedNs = nowNs;
        floorId = probedId;
        probedId = 0;
        for (View view : views.values()) {
            probedId = Math.max(probedId, view.endId);
            if (view.unanswered < MOST_UNANSWERED) {
                view.askedNs[view.unanswered++] = nowNs;
                group.send(view.link, new NodeMessage.GetEnd(stream));
            }
        }
    }

    private void onEnd(View from, long endId) {
        from.unanswered--;
        from.endId = endId;
        from.roundTripNs = platform.nanoTime() - from.askedNs[0];
        from.leastRoundTripNs.add(from.roundTripNs);
        from.askedNs[0] = from.askedNs[1];
        nearNs = from.roundTripNs + STALE_NS;
        for (View view : views.values()) {
            if (view.roundTripNs > 0) {
                nearNs = Math.min(nearNs, view.roundTripNs + STALE_NS);
            }
        }
        if (chosen != null && chosen.endId >= owedId && endId > chosen.endId) {
            owedId = endId;
            owedNs = platform.nanoTime();
        }
    }

    private void shun(View member, long nowNs) {
        member.shunnedUntilNs = nowNs + SHUNNED_NS;
        owedId = 0;
    }

    /** A follower that keeps up, or else the leader, or else whoever has the most. */
    private @Nullable View best(long nowNs) {
        Comparator<View> order = Comparator.<View, Boolean>comparing(view -> isFitFollower(view, nowNs))
                .thenComparing(view -> group.isLeader(view.link))
                .thenComparingLong(view -> isFitFollower(view, nowNs) ? view.rank : view.endId);
        return views.values().stream().max(order).orElse(null);
    }

    private boolean isFitFollower(View view, long nowNs) {
        return !group.isLeader(view.link) && isFit(view, nowNs);
    }

    private boolean isFit(View view, long nowNs) {
        return nowNs - view.shunnedUntilNs >= 0
                && view.unanswered < MOST_UNANSWERED
                && view.roundTripNs <= nearNs
                && view.endId >= floorId;
    }

    private void moveTo(@Nullable View member) {
        if (member == null || !member.equals(chosen)) {
            if (member != null && member.equals(second)) {
                listener.onLeavingForSecond();
                second = null;
            } else {
                dropSecond();
                listener.onLeaving();
            }
            chosen = member;
            owedId = 0;
        }
    }
}
