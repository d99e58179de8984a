package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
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
 *
 * <p>A day that is not over stops where the record no longer proves that nothing is missing before an entry.
 */
final class GroupDay implements Replay.Visitor {
    /** How far ahead of a closing, or of the reader's clock, a time may be and still be right. */
    private static final long SKEW_MS = 600_000;

    private final Outline outline;
    private final Replay replay;
    private final Day day;
    private final List<Replay> takers;
    private final Consumer<Entry> earlier;
    private final Consumer<Entry> entries;

    private int closings;
    private boolean dated;
    private boolean started;
    private boolean ended;

    /** A change has followed the first midnight, so nothing before that is still to be posted. */
    private boolean opened;

    private boolean stopped;
    private boolean leftOut;
    private Replay.@Nullable Lack lack;
    private @Nullable Accounts accounts;

    /** The first time in the reader's future that would have ended the day, and that no closing has overruled. */
    private long futureMs;

    private boolean futureIsClosed;

    /** By matching group, a result beyond which the day has no fill. Null until a change has followed the day. */
    private @Nullable Long2LongHashMap lastResults;

    /** From one midnight to the next, and the reader's time. */
    record Day(long startMs, long endMs, long nowMs) {
        boolean isFinished() {
            return nowMs >= endMs;
        }
    }

    /** {@code takers} are the other groups' replays, run to their ends. Only a day that is not over needs them. */
    GroupDay(
            RecordSource record,
            List<Outline> groups,
            Outline outline,
            Day day,
            List<Replay> takers,
            Consumer<Entry> earlier,
            Consumer<Entry> entries) {
        this.outline = outline;
        this.day = day;
        this.takers = takers;
        this.earlier = earlier;
        this.entries = entries;
        replay = new Replay(record, groups, outline, this);
    }

    /** Throws a {@link KestrelException} if the record lacks something that the day's balances depend on. */
    void read() {
        replay.run();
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

    /** Why a later reading might give another day, or empty. All groups must have been read. */
    String doubt(List<GroupDay> groups) {
        if (futureMs != 0 && (day.isFinished() || futureIsClosed || !opened)) {
            return "oms-" + outline.group + " has an entry dated " + Instant.ofEpochMilli(futureMs)
                    + ", which is after this machine's time";
        }
        if (!day.isFinished()) {
            return opened ? "" : unposted(day.startMs);
        }
        if (lastResults == null) {
            return unposted(day.endMs);
        }
        for (GroupDay takers : groups) {
            for (var last : lastResults.entrySet()) {
                if (!takers.equals(this) && !takers.replay.hasPassed(last.getKey(), last.getValue())) {
                    return "no ledger that could be read has posted the trades of oms-" + takers.outline.group
                            + " through ID " + last.getValue() + " of results-" + last.getKey();
                }
            }
        }
        return "";
    }

    /** Those of the day's end, for their names. Null if the group had not begun. */
    @Nullable
    Accounts accounts() {
        return accounts;
    }

    @Override
    public void onTime(long timeMs) {
        boolean closed = closings < outline.closingsMs.size();
        if (ended || (closed && timeMs > outline.closingsMs.getLong(closings) + SKEW_MS)) {
            return;
        }
        started |= timeMs >= day.startMs;
        ended = timeMs >= day.endMs;
        dated |= !ended;
        if (ended) {
            futureMs = timeMs > day.nowMs + (closed ? SKEW_MS : 0) ? timeMs : 0;
            futureIsClosed = closed;
            takeStock();
        }
    }

    @Override
    public void onResult(int matchingGroup, long resultId) {
        for (Replay other : takers) {
            stopped |= resultId != 0 && !Generations.isStart(resultId) && !other.hasPassed(matchingGroup, resultId);
        }
    }

    @Override
    public void onUnproved() {
        stopped |= !day.isFinished();
    }

    @Override
    public void onEntry(Entry entry) {
        leftOut |= stopped && !ended;
        if (!stopped && !ended) {
            (started ? entries : earlier).accept(entry);
        }
    }

    @Override
    public void onChange(Change change) {
        opened |= started && !stopped && futureMs == 0;
        if (change.marks().contains(new Change.Closed())) {
            closings++;
        }
        if (ended && lastResults == null && replay.hasPlacedAll(change)) {
            lastResults = replay.settled();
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
