package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.replication.log.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** What the members' wall clocks have lately shown, each as its offset from this host's monotonic clock. */
final class WallClocks {
    private static final long SLOW_ANSWER_MS = 1_000;
    private static final long FORGET_AFTER_MS = 3_000;

    private record Reading(long offsetMs, long takenMs) {}

    private final Platform platform;
    private final String name;
    private final Membership membership;
    private final Map<String, Reading> readings = new HashMap<>();

    WallClocks(Platform platform, String name, Membership membership) {
        this.platform = platform;
        this.name = name;
        this.membership = membership;
    }

    long ownOffsetMs() {
        return platform.epochMillis() - nowMs();
    }

    /** The peer read its clock at some moment of the round trip. Of those, this takes the one that fits best what was expected. */
    void onAnswer(String from, PeerMessage.Time time, long expectedMs) {
        long nowMs = nowMs();
        if (nowMs - time.askedMs() <= SLOW_ANSWER_MS || !readings.containsKey(from)) {
            var offsets = new Offsets(time.epochMillis() - nowMs, time.epochMillis() - time.askedMs());
            readings.put(from, new Reading(offsets.nearestTo(expectedMs), nowMs));
        }
    }

    /** Where the median can be, whatever the unknown clocks show. Empty unless a majority is known. */
    Optional<Offsets> median() {
        List<Long> offsetsMs = sortedOffsetsMs();
        int majority = membership.majority();
        return offsetsMs.size() < majority
                ? Optional.empty()
                : Optional.of(new Offsets(offsetsMs.get(offsetsMs.size() - majority), offsetsMs.get(majority - 1)));
    }

    /** The middle of a majority of clocks that lie within so much of each other. */
    Optional<Long> agreedOffsetMs(long withinMs) {
        List<Long> offsetsMs = sortedOffsetsMs();
        int majority = membership.majority();
        return IntStream.rangeClosed(majority, offsetsMs.size())
                .mapToObj(end -> offsetsMs.subList(end - majority, end))
                .filter(some -> some.get(majority - 1) - some.get(0) <= withinMs)
                .findFirst()
                .map(some -> new Offsets(some.get(0), some.get(majority - 1))
                        .nearestTo(offsetsMs.get(offsetsMs.size() / 2)));
    }

    boolean areAllKnown() {
        return sortedOffsetsMs().size() == membership.current().size();
    }

    List<Long> sortedOffsetsMs() {
        long nowMs = nowMs();
        readings.values().removeIf(reading -> nowMs - reading.takenMs > FORGET_AFTER_MS);
        readings.put(name, new Reading(ownOffsetMs(), nowMs));
        return membership.current().stream()
                .map(Member::name)
                .map(readings::get)
                .filter(Objects::nonNull)
                .map(Reading::offsetMs)
                .sorted()
                .toList();
    }

    private long nowMs() {
        return GroupClock.millisOf(platform.nanoTime());
    }
}
