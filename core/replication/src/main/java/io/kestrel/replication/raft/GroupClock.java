package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.replication.ReplicaSettings;
import java.util.concurrent.TimeUnit;

/**
 * The date that a leader gives its entries. It runs on monotonic clocks, and is handed from leader to leader. The leader
 * lets it follow the median of the members' wall clocks, but not in a jump: that is a dispute, which an operator ends.
 * See journal/time-without-jumps.md.
 */
public final class GroupClock {
    /** The longest step that the date follows: a leap second, and the error of the readings. */
    public static final long FOLLOWED_MS = 1_250;

    /** A date that is taken from the clocks further past the log than this is a guess. */
    private static final long SHORT_OUTAGE_MS = 600_000;

    private static final long DIFFERS_MS = 1_000;
    private static final long ASK_EVERY_MS = 500;

    private final Platform platform;
    private final History history;
    private final Peers peers;
    private final Applier applier;
    private final WallClocks clocks;
    private final KeptDate date;
    private boolean leading;
    private long nextAskMs;
    private long stampedMs;

    /** How far the source is ahead of the date, in a dispute. Otherwise zero. */
    private long disputedMs;

    GroupClock(
            Platform platform,
            ReplicaSettings settings,
            History history,
            Peers peers,
            Applier applier,
            Scratchpad pad) {
        this.platform = platform;
        this.history = history;
        this.peers = peers;
        this.applier = applier;
        clocks = new WallClocks(platform, settings.name(), history.membership);
        date = new KeptDate(pad, history.term());
        nextAskMs = nowMs();
    }

    static long millisOf(long nanoTime) {
        return Math.floorDiv(nanoTime, 1_000_000);
    }

    void poll(long nowNs, boolean leads) {
        leading = leads;
        long nowMs = millisOf(nowNs);
        if (nowMs >= nextAskMs) {
            nextAskMs = nowMs + ASK_EVERY_MS;
            peers.broadcast(new PeerMessage.AskTime(nowMs));
            steer();
        }
    }

    /** This comes before any request for a vote on the link, so a winner has read the dates and clocks of all its voters. */
    void onConnected(String name) {
        peers.tell(name, new PeerMessage.AskTime(nowMs()));
    }

    PeerMessage.Time answer(PeerMessage.AskTime ask, PeerMessage.Tick tick) {
        return new PeerMessage.Time(ask.askedMs(), platform.epochMillis(), date.at(nowMs()), tick);
    }

    void onTime(String from, PeerMessage.Time time) {
        if (!leading) {
            date.learn(time.date(), time.askedMs(), nowMs(), expectedOffsetMs());
        }
        clocks.onAnswer(from, time, expectedOffsetMs());
        steer();
    }

    void onElected() {
        leading = true;
        disputedMs = 0;
        stampedMs = applier.lastTimeMs();
        long logOffsetMs = stampedMs - nowMs();
        if (!date.isKnown()) {
            takeClocks(logOffsetMs);
        } else if (date.offsetMs() < logOffsetMs - FOLLOWED_MS) {
            date.replace(history.term(), logOffsetMs, Offsets.exactly(logOffsetMs), date.isGuess());
        }
        steer();
    }

    /** About the date now. */
    public long timeMs() {
        return nowMs() + (date.isKnown() ? date.offsetMs() : clocks.ownOffsetMs());
    }

    /** On a leader: the latest that the date can be. In a dispute, that is by the clocks if they are ahead. */
    public long latestMs() {
        return timeMs() + Math.max(0, disputedMs);
    }

    /** The time of the leader's next entry. It stands still after a step back, and is never zero, which stands for no time. */
    long stamp() {
        long dateMs = timeMs();
        long ownMs = platform.epochMillis();
        // Offsets are whole milliseconds, so the date could otherwise be ahead of every clock.
        stampedMs = Math.max(Math.max(1, stampedMs), Math.abs(dateMs - ownMs) <= 1 ? ownMs : dateMs);
        return stampedMs;
    }

    void measure(Readings out) {
        long aheadMs = date.isKnown() ? clocks.ownOffsetMs() - date.offsetMs() : 0;
        out.add(Metric.CLOCK_OFFSET_SECONDS, TimeUnit.MILLISECONDS.toNanos(aheadMs));
        out.add(Metric.ALARM, "clock_differs", Math.abs(aheadMs) > DIFFERS_MS);
    }

    private void steer() {
        if (leading) {
            clocks.median().ifPresent(this::follow);
            date.renew(history.term());
        }
    }

    private void follow(Offsets source) {
        long aheadMs = date.possible().distanceTo(source);
        disputedMs = Math.abs(aheadMs) > FOLLOWED_MS ? aheadMs : 0;
        if (disputedMs == 0) {
            date.moveInto(history.term(), source);
        }
    }

    /** Of the clocks that could be the median, this takes the earliest that is not behind the log. A later answer may still move it. */
    private void takeClocks(long logOffsetMs) {
        Offsets median = clocks.median().orElse(Offsets.exactly(clocks.ownOffsetMs()));
        long offsetMs = clocks.sortedOffsetsMs().stream()
                .map(median::nearestTo)
                .filter(each -> each >= logOffsetMs - FOLLOWED_MS)
                .findFirst()
                .orElse(logOffsetMs);
        long trustedMs = stampedMs == 0 ? Long.MAX_VALUE : logOffsetMs + SHORT_OUTAGE_MS;
        long mostMs = Math.max(offsetMs, Math.min(median.mostMs(), trustedMs));
        date.replace(history.term(), offsetMs, new Offsets(offsetMs, mostMs), offsetMs > trustedMs);
    }

    /** This host's clock, unless that differs from the date. A late answer would otherwise be a second vote for it. */
    private long expectedOffsetMs() {
        long ownMs = clocks.ownOffsetMs();
        return date.isKnown() && Math.abs(ownMs - date.offsetMs()) > DIFFERS_MS ? date.offsetMs() : ownMs;
    }

    private long nowMs() {
        return millisOf(platform.nanoTime());
    }
}
