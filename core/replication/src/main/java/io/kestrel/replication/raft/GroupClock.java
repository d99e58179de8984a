package io.kestrel.replication.raft;

import io.kestrel.platform.Platform;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.replication.ReplicaSettings;
import java.time.Instant;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/**
 * The date that a leader gives its entries. It runs on monotonic clocks, and is handed from leader to leader. The leader
 * lets it follow its source, but not in a jump: that is a dispute, which lasts until the source returns or an operator
 * has it taken. The source is the median of the members' wall clocks, or the date of the groups that send to this one.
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
    private final SendersDates senders = new SendersDates();
    private Predicate<DirectBuffer> setsDate = command -> false;

    /** The matching groups whose last answers to this leader have disputed its date. */
    private final BitSet disputers = new BitSet();

    private boolean followsSenders;
    private boolean heardUndated;
    private boolean leading;
    private long nextAskMs;
    private long askedTerm;
    private long stampedMs;

    /** How far the source is ahead of the date, in a dispute. Otherwise zero. */
    private long disputedMs;

    /** See {@link #heedOwnClocks}. */
    private long clocksAheadMs;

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
        date = new KeptDate(pad, history.log, history.term());
        nextAskMs = nowMs();
    }

    static long millisOf(long nanoTime) {
        return Math.floorDiv(nanoTime, 1_000_000);
    }

    void poll(long nowNs, boolean leads) {
        leading = leads;
        long nowMs = millisOf(nowNs);
        // A tick from beyond this member's term is ignored, so one that has restarted asks again once it knows the
        // term.
        if (nowMs >= nextAskMs || askedTerm != history.term()) {
            askedTerm = history.term();
            nextAskMs = nowMs + ASK_EVERY_MS;
            peers.broadcast(new PeerMessage.AskTime(nowMs));
            senders.forgetSilent(nowMs);
            steer();
        }
    }

    /** Makes the senders' dates the source. Without a date, the entries then keep the log's last time until a sender calls. */
    public void followSenders() {
        followsSenders = true;
    }

    /** Says which command is logged right after {@link #takeSource}. */
    public void markSettingsBy(Predicate<DirectBuffer> command) {
        setsDate = command;
    }

    /**
     * On a leader: another group's call.
     *
     * @param dateMs its date at the sending, or zero from 0.6.0, and then this group's clocks stand for it
     * @param doubtMs how much later it thinks that the date may be
     */
    public void onSender(String sender, long dateMs, long doubtMs, long longestWaitMs) {
        if (!followsSenders) {
            return;
        }
        long nowMs = nowMs();
        if (dateMs == 0) {
            if (!date.isKnown()) {
                takeClocks(stampedMs - nowMs);
            }
            heardUndated = true;
            return;
        }
        var told = new Offsets(dateMs - nowMs, dateMs + longestWaitMs - nowMs);
        senders.put(sender, told, doubtMs, nowMs);
        if (!date.isKnown()) {
            Offsets taken = told.later(Offsets.exactly(stampedMs - nowMs - FOLLOWED_MS));
            date.replace(history.term(), taken.nearestTo(clocks.ownOffsetMs()), taken, true);
            heedOwnClocks();
        }
        followTheSenders();
    }

    /** On a leader: a matching group's answer. It may have kept the true date while this group rebooted onto wrong clocks. */
    public void onReceiver(int matchingGroup, boolean disputesDate) {
        disputers.set(matchingGroup, disputesDate);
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

    /**
     * What a member without a date waits for before it stands. Of two clocks that differ, only a further one can say which is right. A
     * group of even size may have none left to ask.
     */
    Optional<String> objectionToLeading() {
        if (date.isKnown() || followsSenders || clocks.areAllKnown()) {
            return Optional.empty();
        }
        long logOffsetMs = applier.lastTimeMs() - nowMs();
        return clocks.median()
                .map(median -> median.mostMs() - earliestClockMs(median, logOffsetMs))
                .filter(apartMs -> apartMs > FOLLOWED_MS)
                .map(apartMs -> "a date, since the clocks of the members that answer are " + apartMs / 1_000
                        + " s apart. Start the other members, or correct the clock that is wrong");
    }

    void onElected() {
        leading = true;
        disputedMs = 0;
        senders.clear();
        disputers.clear();
        stampedMs = applier.lastTimeMs();
        long logOffsetMs = stampedMs - nowMs();
        if (date.isKnown() && mayHaveBeenSetSince()) {
            platform.log(
                    "dropping the date that a member has kept, since it may have been set while that member was away");
            date.forget();
        }
        if (!date.isKnown() && !followsSenders) {
            takeClocks(logOffsetMs);
        } else if (date.isKnown() && date.offsetMs() < logOffsetMs - FOLLOWED_MS) {
            date.replace(history.term(), logOffsetMs, Offsets.exactly(logOffsetMs), date.isGuess());
        }
        steer();
    }

    /**
     * The only date that is left may be that of a member which has missed {@code set-time}. The clocks then differ from it. Where the log
     * no longer shows that, a date that is ahead of them goes too, since what it expired or misdated could not be undone.
     */
    private boolean mayHaveBeenSetSince() {
        long aheadMs = clocks.median()
                .map(median -> median.distanceTo(date.possible()))
                .orElse(0L);
        return Math.abs(aheadMs) > FOLLOWED_MS && ((aheadMs > 0 && date.precedesTheLog()) || date.precedes(setsDate));
    }

    /** About the date now. */
    public long timeMs() {
        return nowMs() + (date.isKnown() ? date.offsetMs() : clocks.ownOffsetMs());
    }

    /** On a leader: the latest that the date can be. It is later than {@link #timeMs} only in a dispute, here or at a sender. */
    public long latestMs() {
        return timeMs() + doubtMs();
    }

    /** The same if it is later, and otherwise zero. */
    public long laterMs() {
        long doubtMs = doubtMs();
        return doubtMs == 0 ? 0 : timeMs() + doubtMs;
    }

    /** How much later it is. */
    public long doubtMs() {
        return followsSenders
                ? Math.max(clocksAheadMs, senders.latestOffsetMs(date.offsetMs()) - date.offsetMs())
                : Math.max(0, disputedMs);
    }

    /** Whether the date was taken from the clocks after a long outage, and no operator has confirmed it. */
    public boolean isGuess() {
        return date.isGuess();
    }

    public boolean isDisputed() {
        return leading && disputedMs != 0;
    }

    /** On a leader whose date a matching group disputes: what an operator must see to. */
    public Optional<String> disputeAtMatching() {
        return disputers.stream()
                .mapToObj(group -> "matching-" + group
                        + " disputes the date; correct any clock that is wrong, and run kestrel set-time")
                .findFirst();
    }

    /** On a leader in a dispute: what an operator must see to. */
    public Optional<String> dispute() {
        return !isDisputed()
                ? Optional.empty()
                : Optional.of("its date, " + Instant.ofEpochMilli(timeMs()) + ", is " + Math.abs(disputedMs) / 1_000
                        + " s " + (disputedMs > 0 ? "behind " : "ahead of ")
                        + (followsSenders ? "order management's" : "most of its hosts' clocks")
                        + "; correct any clock that is wrong, and run kestrel set-time if they are right");
    }

    /**
     * On a leader: takes the source whole, on an operator's word. Nothing else puts the date before the log's last.
     *
     * @return how far the date has moved, or empty if there is no one source
     */
    public OptionalLong takeSource() {
        long beforeMs = timeMs();
        if (followsSenders && !date.isKnown()) {
            return OptionalLong.of(0);
        }
        Optional<Offsets> source = followsSenders
                ? senders.latestNear(date.possible(), Long.MAX_VALUE)
                        .filter(latest -> Math.abs(senders.furthestFrom(latest)) <= FOLLOWED_MS)
                : clocks.agreedOffsetMs(FOLLOWED_MS).map(Offsets::exactly);
        if (source.isEmpty()) {
            return OptionalLong.empty();
        }
        date.replace(history.term(), source.get().nearestTo(clocks.ownOffsetMs()), source.get(), false);
        if (timeMs() < stampedMs - FOLLOWED_MS) {
            stampedMs = timeMs();
        }
        noteDispute(0);
        clocksAheadMs = 0;
        return OptionalLong.of(timeMs() - beforeMs);
    }

    public String whyNoSource() {
        return followsSenders
                ? "it hears no order-management group, or their dates differ"
                : "no majority of its hosts' clocks agree to within a second";
    }

    /** The time of the leader's next entry. It stands still after a step back, and is never zero, which stands for no time. */
    long stamp() {
        long dateMs = date.isKnown() ? timeMs() : stampedMs;
        long ownMs = platform.epochMillis();
        // Offsets are whole milliseconds, so the date could otherwise be ahead of every clock.
        stampedMs = Math.max(Math.max(1, stampedMs), Math.abs(dateMs - ownMs) <= 1 ? ownMs : dateMs);
        return stampedMs;
    }

    /** For an entry that no machine sees. A guess must not enter the log ahead of the command that says it is one. */
    long stampUnseen() {
        return date.isGuess() ? Math.max(1, stampedMs) : stamp();
    }

    void measure(Readings out) {
        long aheadMs = date.isKnown() ? clocks.ownOffsetMs() - date.offsetMs() : 0;
        out.add(Metric.CLOCK_OFFSET_SECONDS, TimeUnit.MILLISECONDS.toNanos(aheadMs));
        out.add(Metric.ALARM, "clock_differs", Math.abs(aheadMs) > DIFFERS_MS);
        out.add(Metric.ALARM, "date_disputed", dispute().isPresent());
    }

    private void steer() {
        if (!leading || !date.isKnown()) {
            return;
        }
        if (followsSenders) {
            if (heardUndated) {
                heardUndated = false;
                clocks.median().ifPresent(median -> senders.put("its own clocks", median, 0, nowMs()));
            }
            followTheSenders();
            heedOwnClocks();
        } else {
            followClocks();
        }
        date.renew(history.term());
    }

    private void followClocks() {
        clocks.median().ifPresent(median -> {
            noteDispute(date.possible().distanceTo(median));
            if (disputedMs == 0) {
                date.moveInto(history.term(), median);
            }
        });
    }

    private void followTheSenders() {
        senders.latestNear(date.possible(), FOLLOWED_MS).ifPresent(latest -> date.moveInto(history.term(), latest));
        noteDispute(senders.furthestFrom(date.possible()));
    }

    /** A sender may have rebooted onto slow clocks. So a date that was taken from it is a guess for as long as this group's are ahead. */
    private void heedOwnClocks() {
        if (!date.isGuess()) {
            clocksAheadMs = 0;
            return;
        }
        clocks.median().ifPresent(median -> {
            clocksAheadMs = date.possible().distanceTo(median);
            if (clocksAheadMs <= FOLLOWED_MS) {
                clocksAheadMs = 0;
                date.replace(history.term(), date.offsetMs(), date.possible(), false);
            }
        });
    }

    private void noteDispute(long sourceAheadMs) {
        boolean was = disputedMs != 0;
        disputedMs = Math.abs(sourceAheadMs) > FOLLOWED_MS ? sourceAheadMs : 0;
        if (was != (disputedMs != 0)) {
            platform.log(dispute().map(what -> "ALARM: " + what).orElse("the date is no longer disputed"));
        }
    }

    /** A later answer may still move it. */
    private void takeClocks(long logOffsetMs) {
        Offsets median = clocks.median().orElse(Offsets.exactly(clocks.ownOffsetMs()));
        long offsetMs = earliestClockMs(median, logOffsetMs);
        long trustedMs = stampedMs == 0 ? Long.MAX_VALUE : logOffsetMs + SHORT_OUTAGE_MS;
        long mostMs = Math.max(offsetMs, Math.min(median.mostMs(), trustedMs));
        date.replace(history.term(), offsetMs, new Offsets(offsetMs, mostMs), offsetMs > trustedMs);
    }

    /** Of the clocks that could be the median, the earliest that is not behind the log. */
    private long earliestClockMs(Offsets median, long logOffsetMs) {
        return clocks.sortedOffsetsMs().stream()
                .map(median::nearestTo)
                .filter(each -> each >= logOffsetMs - FOLLOWED_MS)
                .findFirst()
                .orElse(logOffsetMs);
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
