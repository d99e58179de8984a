package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Change;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a day out of one group's {@link Replay}, and says whether that cut is final.
 *
 * <p>A midnight falls before the first change or trade that is dated at or after it, so nothing that comes later can move
 * it. Only a date that is well beyond the next {@link Change.Closed} does not count: two clocks agreed on that one.
 * So a midnight is final only once such a closing follows it.
 *
 * <p>A day that is not over stops where the record no longer proves that nothing is missing before an entry.
 */
final class GroupDay implements Replay.Visitor {
    private final RecordView reading;
    private final Outline outline;
    private final Replay replay;
    private final Day day;
    private final List<Replay> takers;
    private final Consumer<Movement> earlier;
    private final Consumer<Movement> entries;

    private boolean dated;
    private boolean started;
    private boolean ended;

    /** A change has followed the first midnight, so nothing before that is still to be posted. */
    private boolean opened;

    private boolean stopped;
    private boolean leftOut;
    private Replay.@Nullable Lack lack;
    private @Nullable PeriodAccounts accounts;

    /** The first time in the reader's future that would have ended the day, and that no closing has overruled. */
    private long futureMs;

    /** A reader's closing follows the entry that has ended the day, so that entry's date can no longer be overruled. */
    private boolean endIsClosed;

    /** A date that would move a midnight has been overruled only by the clocks' return. */
    private boolean undecided;

    /** The day's end rests on a guess. */
    private boolean guessed;

    /** By matching group, a result beyond which the day has no fill. Null until a change has followed the day. */
    private @Nullable Long2LongHashMap lastResults;

    /** From one midnight to the next, and the reader's time. */
    record Day(long startMs, long endMs, long nowMs) {
        boolean isFinished() {
            return nowMs >= endMs;
        }
    }

    /** {@code takers} are the other groups' replays, run to their ends. */
    GroupDay(
            RecordView reading,
            Outline outline,
            Day day,
            List<Replay> takers,
            Consumer<Movement> earlier,
            Consumer<Movement> entries) {
        this.reading = reading;
        this.outline = outline;
        this.day = day;
        this.takers = takers;
        this.earlier = earlier;
        this.entries = entries;
        replay = reading.replayOf(outline, this);
    }

    /** Throws a {@link KestrelException} if the record lacks something that the day's balances depend on. */
    void read(int account) {
        reading.run(replay, account, day.startMs, Integer.MAX_VALUE);
        if (!ended) {
            takeStock();
        }
        if (lack != null) {
            throw new KestrelException(lack.text());
        }
    }

    /** Whether the group's first balances are from before the day's end. */
    boolean hasBegun() {
        return dated || !ended || futureMs != 0;
    }

    /** Whether a day that is not over has posted entries, or may have, which it cannot vouch for. */
    boolean stopsShort() {
        return !day.isFinished() && (leftOut || futureMs != 0);
    }

    /** Why a later reading might give another day, or empty. */
    String doubt() {
        if (futureMs != 0 && (day.isFinished() || endIsClosed || !opened)) {
            return "oms-" + outline.group + " has an entry dated " + Instant.ofEpochMilli(futureMs)
                    + ", which is after this machine's time";
        }
        if (undecided) {
            return "the time of oms-" + outline.group
                    + " has gone back across midnight, and no reader has confirmed it";
        }
        if (!day.isFinished()) {
            return opened ? "" : unposted(day.startMs);
        }
        if (lastResults == null) {
            return unposted(day.endMs);
        }
        if (guessed) {
            return "the date of oms-" + outline.group + " is a guess, until kestrel set-time confirms it";
        }
        // A group that was added after the day needs no closing of its own: it has taken a date that the first group's
        // follows.
        if (!endIsClosed && !reading.endsAtRestore && (dated || outline.group == 1)) {
            return "no ledger that could be read has a closing of oms-" + outline.group + " after the day's end";
        }
        for (Replay other : takers) {
            for (var last : lastResults.entrySet()) {
                if (!other.hasPassed(last.getKey(), last.getValue())) {
                    return "no ledger that could be read has posted the trades of oms-" + other.group() + " through ID "
                            + last.getValue() + " of results-" + last.getKey();
                }
            }
        }
        return "";
    }

    /** Those of the day's end, for their names. Null if the group had not begun. */
    @Nullable
    PeriodAccounts accounts() {
        return accounts;
    }

    @Override
    public void onTime(long publishedMs) {
        boolean closed = outline.isFinalAfter(replay.closings());
        if (ended) {
            return;
        }
        long timeMs = dated ? publishedMs : reading.firstTimeMs(outline, publishedMs, replay.closings());
        if (timeMs > outline.latestRightMs(replay.closings())) {
            boolean mayBeRight = !closed && (day.isFinished() || timeMs <= day.nowMs + Outline.SKEW_MS);
            undecided |= mayBeRight && timeMs >= (started ? day.endMs : day.startMs);
            return;
        }
        if (!started && timeMs >= day.startMs && replay.hasMetUnproved()) {
            // It opens with what the day before cannot prove.
            lack = replay.lack();
        }
        started |= timeMs >= day.startMs;
        ended = timeMs >= day.endMs;
        dated |= !ended;
        if (ended) {
            futureMs = timeMs > day.nowMs + (closed ? Outline.SKEW_MS : 0) ? timeMs : 0;
            endIsClosed = closed;
            takeStock();
        }
    }

    @Override
    public void onResult(int matchingGroup, long resultId) {
        for (Replay other : takers) {
            stopped |= !day.isFinished() && Replay.isResult(resultId) && !other.hasPassed(matchingGroup, resultId);
        }
    }

    @Override
    public void onSkip(PeriodAccounts skipped) {
        dated = true;
        skipped.enterBalances();
    }

    /** The first opening must have ended too, since it may show that the day lacks the whole group. */
    @Override
    public boolean hasEnough() {
        return lastResults != null && replay.accounts() != null;
    }

    @Override
    public void onUnproved() {
        stopped |= !day.isFinished();
    }

    @Override
    public void onEntry(Movement entry) {
        leftOut |= stopped && !ended;
        if (!stopped && !ended) {
            if (started && lack == null && replay.hasMetHole()) {
                // A later opening mends the closing balance, but not this entry's.
                lack = replay.lack();
            }
            (started ? entries : earlier).accept(entry);
        }
    }

    @Override
    public void onChange(Change change) {
        opened |= started && !stopped && futureMs == 0;
        guessed |= ended && lastResults == null && change.guessed() && !outline.isFinalAfter(replay.closings());
        if (ended && lastResults == null && replay.hasPlacedAll(change)) {
            lastResults = replay.settled();
        }
    }

    /** The missing rows may have had fills of other groups' makers, whose replays cannot tell which of their entries followed those. */
    @Override
    public void beforeOpening(Period period) {
        if (started && !ended && lack == null && !takers.isEmpty() && replay.hasMetHole()) {
            lack = replay.lack();
        }
    }

    /** The opening's entries make up for the gap, so they would change if it were filled. An earlier day would lack the whole group. */
    @Override
    public void onOpening(Period period, long differences, Replay.@Nullable Lack gap) {
        if (started && gap != null && (ended ? period.lacksPast : gap.fillable())) {
            lack = gap;
        }
    }

    private String unposted(long midnightMs) {
        return "no ledger that could be read has posted all that oms-" + outline.group + " applied before "
                + Instant.ofEpochMilli(midnightMs);
    }

    private void takeStock() {
        lack = lack == null ? replay.lack() : lack;
        accounts = replay.accounts();
        if (accounts != null) {
            accounts.keepNames();
        }
    }
}
