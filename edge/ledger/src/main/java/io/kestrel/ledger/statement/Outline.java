package io.kestrel.ledger.statement;

import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * A first reading of one group's changes, for what a {@link Replay} must know ahead. It also fixes where that ends.
 *
 * <p>Several threads may read it at once. So no part of it may be one of Agrona's collections, whose readers share an iterator.
 */
final class Outline {
    /** How far ahead of a closing, or of the reader's clock, a time may be and still be right. */
    static final long SKEW_MS = 600_000;

    final int group;
    final List<Period> periods = new ArrayList<>();

    /** The time of each {@link Change.Closed}, in the stream's order. */
    private final List<Long> closingsMs = new ArrayList<>();

    private final List<Change.Basis> bases = new ArrayList<>();

    /** How many closings there are through the last one of a reader. */
    private int finalClosings;

    long lastChangeId;
    long lastTradeId;

    /** The highest that {@link #lastTradeId} has been, and so the furthest that anything made with it can have read. */
    private long reachedTradeId;

    /** The highest that any change names. */
    private long namedTradeId;

    private Map<Long, Long> settled = new HashMap<>();

    /** By matching group and gap, since each takes a reading of all the changes. It is not stored, and only replays use it. */
    private final Map<List<Object>, MissingTrades> missingTrades = new HashMap<>();

    private record Stored(
            long lastChangeId,
            long namedTradeId,
            List<Change.SettledThrough> settled,
            List<Long> closingsMs,
            List<Period.Stored> periods,
            @Since(6) List<Change.Basis> bases,
            @Since(7) long reachedTradeId) {
        static final Codec<Stored> CODEC = Codec.of(Stored.class);
    }

    Outline(int group) {
        this.group = group;
    }

    static Outline decode(int group, DirectBuffer bytes) {
        Stored stored = Stored.CODEC.decode(Deflated.expand(bytes));
        var outline = new Outline(group);
        outline.lastChangeId = stored.lastChangeId;
        outline.namedTradeId = stored.namedTradeId;
        outline.reachedTradeId = stored.reachedTradeId;
        outline.settled = Place.mapOf(stored.settled);
        for (int at = 0; at < stored.closingsMs.size(); at++) {
            outline.addClosing(
                    stored.closingsMs.get(at), stored.bases.isEmpty() ? Change.Basis.READER : stored.bases.get(at));
        }
        stored.periods.forEach(period -> outline.periods.add(new Period(group, period)));
        return outline;
    }

    DirectBuffer encode() {
        return Deflated.compress(Stored.CODEC.encode(new Stored(
                lastChangeId,
                namedTradeId,
                Place.listOf(settled),
                closingsMs,
                periods.stream().map(Period::stored).toList(),
                bases,
                reachedTradeId)));
    }

    /**
     * Reads on, by so many changes at most. Trading may go on, so {@code postedTradeId} must be from before: the listings and
     * deposits that trades need came before them.
     *
     * @return the lowest trade that any of those changes follows, or the highest number if there were none
     */
    long extend(RecordSource record, long postedTradeId, long mostChanges) {
        long lowestTradeId = Long.MAX_VALUE;
        var changes = new Messages(record, Streams.changes(group), lastChangeId);
        for (long count = 0; count < mostChanges && changes.next(Long.MAX_VALUE); count++) {
            Change change = Change.CODEC.read(changes.message);
            lowestTradeId = Math.min(lowestTradeId, change.afterTradeId());
            note(changes.id(), change);
        }
        lastTradeId = Math.max(postedTradeId, namedTradeId);
        reachedTradeId = Math.max(reachedTradeId, lastTradeId);
        return lowestTradeId;
    }

    /**
     * Whether a daybook with this outline and these absences has read rows which the record lacks where it gives this piece. Its replay
     * would take one opening or closing for another, or count rows that an earlier release's restore has left out.
     */
    boolean hasOutlived(String stream, long afterId, Piece piece, Collection<Absence> absences) {
        long lastId = lastChangeId;
        if (piece instanceof Piece.Missing missing) {
            Gap gap = missing.gap();
            if (gap.cause().isRestore()
                    && !Absence.cover(absences, stream, gap.from().id(), afterId)) {
                return true;
            }
            lastId = Math.min(lastId, gap.to().id());
        }
        return !(piece instanceof Piece.Held)
                && stream.equals(Streams.changes(group))
                && !Absence.cover(absences, stream, afterId, lastId);
    }

    /** Whether it, or a replay that went by it, may have read any of a range. */
    boolean reaches(Cutoff.Range range) {
        return Streams.source(range.stream()) == group
                && range.afterId() < (range.stream().equals(Streams.changes(group)) ? lastChangeId : reachedTradeId);
    }

    /** Whether a restore has jumped beyond a result. Ask the first group: one that is added after a lossless restore has higher IDs, with no jump of the results. */
    boolean hasJumpedOver(long resultId) {
        return !periods.isEmpty() && Generations.of(resultId) < periods.get(periods.size() - 1).generation;
    }

    /** Whether the changes say that the group has passed a result, with no trade beyond this ID before it. */
    boolean hasPassed(int matchingGroup, long resultId, long tradeId, Outline firstGroup) {
        Period last = periods.isEmpty() ? null : periods.get(periods.size() - 1);
        return last != null
                && tradeId >= namedTradeId
                && (resultId
                                <= Math.max(
                                        settled.getOrDefault((long) matchingGroup, 0L),
                                        last.includedThrough(matchingGroup))
                        || (hasJumpedOver(resultId) && firstGroup.hasJumpedOver(resultId)));
    }

    /** Empty if a gap in the group's trades has none that count. */
    Optional<MissingTrades> tradesIn(Piece.Missing missing, int matchingGroup, RecordSource record) {
        Gap gap = missing.gap();
        boolean beforeItsStart = !periods.isEmpty()
                && !periods.get(0).lacksPast
                && gap.to().id() <= periods.get(0).start.afterTradeId();
        if (gap.isJump()
                && (beforeItsStart
                        || (gap.cause().isRestore() && missing.unanswered().isEmpty()))) {
            return Optional.empty();
        }
        return Optional.of(missingTrades.computeIfAbsent(
                List.of(matchingGroup, missing), unused -> MissingTrades.find(record, this, matchingGroup, missing)));
    }

    boolean knows(int account) {
        for (Period period : periods) {
            if (period.accounts.contains(account)) {
                return true;
            }
        }
        return false;
    }

    boolean isClosedThrough(long timeMs) {
        return closingsMs.stream().limit(finalClosings).anyMatch(closedMs -> closedMs >= timeMs);
    }

    boolean hasClosedSince(Outline earlier) {
        return finalClosings > earlier.finalClosings;
    }

    /** Whether a reader's closing comes after so many, so that {@link #latestRightMs} can no longer change. */
    boolean isFinalAfter(int closings) {
        return closings < finalClosings;
    }

    /** The time of the last reader's closing among the first so many, or zero. No later entry is on an earlier day. */
    long closedMs(int closings) {
        for (int at = closings - 1; at >= 0; at--) {
            if (bases.get(at) != Change.Basis.RETURN) {
                return closingsMs.get(at);
            }
        }
        return 0;
    }

    /** How many closings there are through the one of this time, or through the last earlier one if a restore has lost that. */
    int closingsThrough(long closedMs) {
        int count = closingsMs.indexOf(closedMs) + 1;
        for (int at = closingsMs.size(); count == 0 && at > 0; at--) {
            count = closingsMs.get(at - 1) < closedMs ? at : 0;
        }
        return count;
    }

    /** Whether a time that follows so many closings is overruled for good. */
    boolean overrules(long timeMs, int closings) {
        return isFinalAfter(closings) && timeMs > latestRightMs(closings);
    }

    /** The latest time that counts as right after so many closings. */
    long latestRightMs(int closings) {
        long latestMs = Long.MAX_VALUE;
        for (int at = closings; at < closingsMs.size(); at++) {
            long ownMs = closingsMs.get(at) + SKEW_MS;
            latestMs = bases.get(at) == Change.Basis.READER_AGAINST_RETURNS ? ownMs : Math.min(latestMs, ownMs);
            if (bases.get(at) != Change.Basis.RETURN) {
                break;
            }
        }
        return latestMs;
    }

    private void addClosing(long timeMs, Change.Basis basis) {
        closingsMs.add(timeMs);
        bases.add(basis);
        finalClosings = basis == Change.Basis.RETURN ? finalClosings : bases.size();
    }

    private void note(long id, Change change) {
        lastChangeId = id;
        namedTradeId = Math.max(namedTradeId, change.afterTradeId());
        if (change.event() instanceof Change.OpeningStarted started) {
            // A group that starts again has been restored from a backup of 0.1.0.
            boolean again = started.cause() == Change.Cause.START && !periods.isEmpty();
            periods.add(
                    new Period(group, id, change, again ? Change.Cause.RESTORE : started.cause(), periods.isEmpty()));
            settled = new HashMap<>();
        } else {
            periodOf(id).ifPresent(period -> note(period, change.event()));
        }
        change.marks().forEach(mark -> note(id, mark, change.timeMs()));
    }

    /** Empty if a gap has taken the start of this generation's opening. What is left of that says nothing about the period before. */
    private Optional<Period> periodOf(long id) {
        return periods.isEmpty()
                ? Optional.empty()
                : Optional.of(periods.get(periods.size() - 1)).filter(last -> last.generation == Generations.of(id));
    }

    private static void note(Period period, Change.Event event) {
        // A forced admission's opening has no generation of its own, and may have lost its start too.
        if (event instanceof Change.SettledThrough through && through.resultId() != 0 && !period.opened) {
            period.included.put((long) through.matchingGroup(), through.resultId());
        } else if (event instanceof Change.Listed listed) {
            period.listings.putIfAbsent(listed.instrument().id(), listed);
        } else if (event instanceof Change.OpeningBalance balance) {
            period.accounts.add(balance.account());
        } else if (event instanceof Change.Transferred moved) {
            period.accounts.add(moved.account());
        } else if (event instanceof Change.OpeningEnded) {
            period.opened = true;
        }
    }

    private void note(long id, Change.Mark mark, long timeMs) {
        if (mark instanceof Change.Closed closed) {
            addClosing(timeMs, closed.basis());
        } else if (mark instanceof Change.Settled through && through.resultId() != 0) {
            settled.put((long) through.matchingGroup(), through.resultId());
        } else if (mark instanceof Change.MarksBegin) {
            periodOf(id)
                    .filter(period -> period.unmarked == null)
                    .ifPresent(period -> period.unmarked = new HashMap<>(settled));
        }
    }
}
