package io.kestrel.gateway.session;

import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.GroupLink;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The member of an order-management group from which one loop reads reports. They are committed output, the same on every
 * member, so it reads from a follower and spares the leader. All members are asked now and then where their stream ends,
 * and one that stays behind another is left, whether it is frozen, slow or cut off.
 *
 * <p>A move stops the reports for a round trip, so distance alone must not cause one after another. A member that is about
 * as near as any may be behind by its round trip, and a follower that is further away is not chosen.
 */
final class ReportSource implements GroupLink.Members {
    private static final long STALE_NS = 40_000_000;
    private static final long SHUNNED_NS = 2_000_000_000;

    /** Members are asked often when reports have just stopped or seem late, and seldom while they flow or stay away. */
    private static final long LEAST_PROBE_GAP_NS = 10_000_000;

    private static final long MOST_PROBE_GAP_NS = 250_000_000;

    /** A member that is silent need not be asked again. */
    private static final int MOST_UNANSWERED = 2;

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
    private final List<Reading> readings = new ArrayList<>();
    private @Nullable View chosen;
    private long lastSubscription;
    private long movedNs;
    private long probedNs;

    /** The furthest that any member was known to be at the last probe, and at the one before. */
    private long probedId;

    private long floorId;

    /** An ID that another member has had since {@link #owedNs}. */
    private long owedId;

    private long owedNs;

    /** A member with a longer round trip is clearly further away than another. */
    private long nearNs;

    ReportSource(Platform platform, List<Member> members, Key key, String stream) {
        this.platform = platform;
        this.stream = stream;
        this.group = GroupLink.toAll(platform, members, key, this);
        this.movedNs = platform.nanoTime();
        this.probedNs = movedNs;
    }

    Reading newReading(Reading.Sink sink) {
        Reading reading = new Reading(this, sink);
        readings.add(reading);
        return reading;
    }

    /** Returns the new subscription's number. */
    long subscribe(long afterId, List<Integer> accounts) {
        send(new NodeMessage.SubscribeAccounts(++lastSubscription, stream, afterId, accounts));
        return lastSubscription;
    }

    void send(NodeMessage message) {
        if (chosen != null) {
            group.send(chosen.link, message);
        }
    }

    void poll(long nowNs) {
        group.poll(nowNs);
        boolean watched = false;
        for (int i = 0; i < readings.size(); i++) {
            Reading reading = readings.get(i);
            if (reading.isRunning() && !watched) {
                watched = true;
                watch(nowNs);
            }
            if (reading.isRunning() && !group.refusal().isEmpty()) {
                reading.fail(new KestrelException("reading " + stream + " was refused: " + group.refusal()));
            } else if (reading.isRunning() && chosen != null) {
                reading.poll();
            }
        }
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
        if (message instanceof NodeMessage.Picked picked) {
            Reading reading = readingOf(picked.subscription());
            if (reading != null) {
                reading.onExcerpt(stream, picked.excerpt());
                from.endId = Math.max(from.endId, picked.excerpt().last().id());
                movedNs = platform.nanoTime();
            }
        } else if (message instanceof NodeMessage.End end) {
            onEnd(from, end.lastId());
        } else if (message instanceof NodeMessage.AccountsChanged changed) {
            Reading reading = readingOf(changed.subscription());
            if (reading != null) {
                reading.onAccountsChanged();
            }
        } else if (message instanceof NodeMessage.Unavailable absent) {
            onUnavailable(from, absent);
        } else if (message instanceof NodeMessage.Rejected rejected) {
            throw new IllegalStateException("order management does not give this gateway reports: " + rejected.cause());
        }
    }

    @Override
    public void onClose(Link member) {
        View gone = views.remove(member);
        if (gone != null && gone.equals(chosen)) {
            moveTo(best(platform.nanoTime()));
        }
    }

    private void watch(long nowNs) {
        boolean late = chosen != null && chosen.endId < owedId;
        if (chosen != null && late && nowNs - owedNs > STALE_NS + Math.min(chosen.roundTripNs, nearNs)) {
            shun(chosen, nowNs);
            moveTo(best(nowNs));
        }
        long stillNs = nowNs - movedNs;
        boolean hurried = chosen == null || (late && nowNs - owedNs >= LEAST_PROBE_GAP_NS);
        long gapNs = hurried ? 0 : stillNs < LEAST_PROBE_GAP_NS ? MOST_PROBE_GAP_NS : stillNs / 2;
        if (nowNs - probedNs >= Math.max(LEAST_PROBE_GAP_NS, Math.min(MOST_PROBE_GAP_NS, gapNs))) {
            if (chosen == null || group.isLeader(chosen.link)) {
                moveTo(best(nowNs));
            }
            probe(nowNs);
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

    private void onUnavailable(View from, NodeMessage.Unavailable absent) {
        Reading reading = readingOf(absent.subscription());
        if (reading != null && absent.cause() == NodeMessage.Absence.TRIMMED) {
            reading.fail(new RangeUnavailableException(stream, absent.cause(), absent.trimmedId(), absent.lastId()));
        } else if (reading != null) {
            shun(from, platform.nanoTime());
            moveTo(null);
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
        return !group.isLeader(view.link)
                && nowNs - view.shunnedUntilNs >= 0
                && view.unanswered < MOST_UNANSWERED
                && view.roundTripNs <= nearNs
                && view.endId >= floorId;
    }

    private void moveTo(@Nullable View member) {
        if (member == null || !member.equals(chosen)) {
            readings.forEach(Reading::unsubscribe);
            chosen = member;
            owedId = 0;
        }
    }

    private @Nullable Reading readingOf(long subscription) {
        for (int i = 0; i < readings.size(); i++) {
            if (readings.get(i).has(subscription)) {
                return readings.get(i);
            }
        }
        return null;
    }
}
