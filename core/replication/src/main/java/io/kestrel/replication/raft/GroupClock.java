package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.replication.ReplicaSettings;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time that a leader gives its entries: the median of the members' wall clocks. Every member keeps it, so that a
 * new leader's first entry is already right. Each clock is held as its offset from this node's monotonic clock.
 */
final class GroupClock {
    /** A smaller correction backwards is waited out, so that ordinary skew never puts entries' times out of order. */
    private static final long TOLERANCE_MS = 1_000;

    private static final long ASK_EVERY_MS = 500;
    private static final long FORGET_AFTER_MS = 3_000;

    private record Reading(long offsetMs, long takenMs) {}

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Applier applier;
    private final long originNs;
    private final Map<String, Reading> readings = new HashMap<>();
    private long nextAskMs;
    private long offsetMs;
    private long stampedMs;

    /** The offset that a majority's clocks last gave. */
    private OptionalLong agreedOffsetMs = OptionalLong.empty();

    /** Whether that is later news than the log's last entry. */
    private boolean agreedSinceEntry;

    /** An offset that no missing clock could have changed, since the log's last entry. That entry may have been old when it was first seen. */
    private OptionalLong sureOffsetMs = OptionalLong.empty();

    private @Nullable Reading reminder;

    /** The log's last entry, and when this node first saw it. */
    private long seenIndex;

    private long seenMs;

    GroupClock(Platform platform, ReplicaSettings settings, History history, Peers peers, Applier applier) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.applier = applier;
        this.originNs = platform.nanoTime();
    }

    void poll(long nowNs) {
        long nowMs = elapsedMs(nowNs);
        noticeEntries(nowMs);
        if (nowMs >= nextAskMs) {
            nextAskMs = nowMs + ASK_EVERY_MS;
            peers.broadcast(new PeerMessage.AskTime(nowMs));
            agree(nowMs);
        }
    }

    /** This comes before any request for a vote on the link, so a winner has read the clocks of all its voters. */
    void onConnected(String name) {
        peers.tell(name, new PeerMessage.AskTime(nowMs()));
    }

    /** The peer read its clock at some moment of the round trip. Of those, take the one that fits best what was expected. */
    void onTime(String from, PeerMessage.Time time) {
        long nowMs = nowMs();
        if (nowMs - time.askedMs() <= TOLERANCE_MS || !readings.containsKey(from)) {
            long leastMs = time.epochMillis() - nowMs;
            long mostMs = time.epochMillis() - time.askedMs();
            readings.put(from, new Reading(Math.max(leastMs, Math.min(mostMs, expectedOffsetMs())), nowMs));
            agree(nowMs);
        }
    }

    /** See {@link io.kestrel.replication.Leadership#remindOfTime}. */
    void onReminder(long timeMs) {
        long nowMs = nowMs();
        if (timeMs - nowMs > raisedToReminder(offsetMs, nowMs) + 1) {
            reminder = new Reading(timeMs - nowMs, nowMs);
            agree(nowMs);
        }
    }

    void onElected() {
        stampedMs = applier.lastTimeMs();
        agree(nowMs());
    }

    long timeMs() {
        return nowMs() + offsetMs;
    }

    /** The time of the leader's next entry. It is never zero, which stands for no time. */
    long stamp() {
        long agreedMs = timeMs();
        long ownMs = platform.epochMillis();
        // Offsets are whole milliseconds, so an agreed time could otherwise be ahead of every clock.
        long timeMs = Math.max(1, Math.abs(agreedMs - ownMs) <= 1 ? ownMs : agreedMs);
        if (timeMs > stampedMs || timeMs < stampedMs - TOLERANCE_MS) {
            stampedMs = timeMs;
        }
        return stampedMs;
    }

    void measure(Readings out) {
        long aheadMs = ownAheadMs();
        out.add(Metric.CLOCK_OFFSET_SECONDS, TimeUnit.MILLISECONDS.toNanos(aheadMs));
        out.add(Metric.ALARM, "clock_differs", Math.abs(aheadMs) > TOLERANCE_MS);
    }

    /** Zero without a majority of clocks, since nothing then says whose is wrong. */
    private long ownAheadMs() {
        Reading own = readings.get(settings.name());
        return own == null || sortedOffsetsMs().size() < history.membership.majority() ? 0 : own.offsetMs - offsetMs;
    }

    /** The clocks that could be the middle one are told apart by a time that was sure, or else by the log's. While most clocks are unknown, the log's runs on alone, or a time that was agreed since. */
    private void agree(long nowMs) {
        noticeEntries(nowMs);
        readings.values().removeIf(reading -> nowMs - reading.takenMs > FORGET_AFTER_MS);
        readings.put(settings.name(), new Reading(ownOffsetMs(), nowMs));
        List<Long> offsetsMs = sortedOffsetsMs();
        long logOffsetMs = applier.lastTimeMs() - seenMs;
        if (offsetsMs.size() < history.membership.majority()) {
            offsetMs = agreedSinceEntry ? offsetMs : logOffsetMs;
            return;
        }
        long likelyMs = raisedToReminder(sureOffsetMs.orElse(logOffsetMs), nowMs);
        // Each clock that is unknown may lie on either side.
        int spare = offsetsMs.size() - 1 - history.membership.current().size() / 2;
        List<Long> middleMs = offsetsMs.subList(spare, offsetsMs.size() - spare);
        offsetMs = Collections.min(middleMs, Comparator.comparingLong(candidateMs -> Math.abs(candidateMs - likelyMs)));
        if (spare > 0 && Collections.max(middleMs) - Collections.min(middleMs) <= TOLERANCE_MS) {
            sureOffsetMs = OptionalLong.of(offsetMs);
        }
        agreedOffsetMs = OptionalLong.of(offsetMs);
        agreedSinceEntry = true;
    }

    private long raisedToReminder(long ownMs, long nowMs) {
        return reminder == null || nowMs - reminder.takenMs > FORGET_AFTER_MS
                ? ownMs
                : Math.max(ownMs, reminder.offsetMs);
    }

    /** This node's clock, unless that differs from the group's. A late answer would otherwise be a second vote for it. */
    private long expectedOffsetMs() {
        long ownMs = ownOffsetMs();
        long agreedMs = agreedOffsetMs.orElse(ownMs);
        return Math.abs(ownMs - agreedMs) <= TOLERANCE_MS ? ownMs : agreedMs;
    }

    private List<Long> sortedOffsetsMs() {
        return history.membership.current().stream()
                .map(Member::name)
                .map(readings::get)
                .filter(Objects::nonNull)
                .map(Reading::offsetMs)
                .sorted()
                .toList();
    }

    private void noticeEntries(long nowMs) {
        if (seenIndex != history.log.lastIndex()) {
            seenIndex = history.log.lastIndex();
            seenMs = nowMs;
            agreedSinceEntry = false;
            sureOffsetMs = OptionalLong.empty();
        }
    }

    private long ownOffsetMs() {
        return platform.epochMillis() - nowMs();
    }

    private long nowMs() {
        return elapsedMs(platform.nanoTime());
    }

    private long elapsedMs(long nowNs) {
        return (nowNs - originNs) / 1_000_000;
    }
}
