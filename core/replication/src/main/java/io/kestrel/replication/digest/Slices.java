package io.kestrel.replication.digest;

import io.kestrel.replication.log.Membership;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;

/**
 * Compares digests within a command that pauses, so that its output need not wait for its end. Replicas nearly always pause at the
 * same places. Where they do not, nothing matches until the command is finished, so a difference here proves nothing.
 */
public final class Slices {
    private record Own(long index, long digest, long delivery) {}

    private record Theirs(long index, LongHashSet digests) {}

    private final String name;
    private final Membership membership;
    private final Deque<Own> own = new ArrayDeque<>();
    private final Map<String, Theirs> byPeer = new HashMap<>();

    Slices(String name, Membership membership) {
        this.name = name;
        this.membership = membership;
    }

    /** A delivery of that number has ended at a pause. */
    public void onOwn(long index, long digest, long delivery) {
        own.addLast(new Own(index, digest, delivery));
    }

    public void onPeer(String peer, long index, List<Long> digests) {
        Theirs theirs = byPeer.get(peer);
        if (theirs == null || theirs.index != index) {
            theirs = new Theirs(index, new LongHashSet());
            byPeer.put(peer, theirs);
        }
        theirs.digests.addAll(digests);
    }

    /** The last delivery that a majority has newly come to agree with, or 0. A digest covers the slices before it too. */
    public long takeAgreed(long releasedIndex) {
        long delivery = 0;
        if (own.isEmpty()) {
            return delivery;
        }
        for (Own slice : own) {
            delivery = slice.index <= releasedIndex || isAgreed(slice) ? slice.delivery : delivery;
        }
        while (!own.isEmpty() && own.getFirst().delivery <= delivery) {
            own.removeFirst();
        }
        return delivery;
    }

    private boolean isAgreed(Own slice) {
        return membership.current().stream()
                        .filter(member -> hasHad(member.name(), slice))
                        .count()
                >= membership.majority();
    }

    private boolean hasHad(String member, Own slice) {
        Theirs theirs = byPeer.get(member);
        return member.equals(name)
                || (theirs != null && theirs.index == slice.index && theirs.digests.contains(slice.digest));
    }
}
