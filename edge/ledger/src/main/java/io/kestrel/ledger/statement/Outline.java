package io.kestrel.ledger.statement;

import io.kestrel.ledger.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** A first reading of one group's changes, for what a {@link Replay} must know ahead. It also fixes where that ends. */
final class Outline {
    final int group;
    final List<Period> periods = new ArrayList<>();

    /** The time of each {@link Change.Closed}, in the stream's order. */
    final LongArrayList closingsMs = new LongArrayList();

    long lastChangeId;
    long lastTradeId;

    private Long2LongHashMap settled = new Long2LongHashMap(0);

    private Outline(int group, long lastTradeId) {
        this.group = group;
        this.lastTradeId = lastTradeId;
    }

    static List<Outline> read(RecordSource record, int omsGroups) {
        // Trading may go on, so the trades end first: the listings and deposits that they need came before them.
        List<Outline> outlines = IntStream.rangeClosed(1, omsGroups)
                .mapToObj(group -> new Outline(group, record.lastId(Streams.trades(group))))
                .toList();
        outlines.forEach(outline -> outline.readChanges(record));
        return outlines;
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
        return closingsMs.stream().anyMatch(closedMs -> closedMs >= timeMs);
    }

    boolean hasClosedSince(Outline earlier) {
        return closingsMs.size() > earlier.closingsMs.size();
    }

    private void readChanges(RecordSource record) {
        for (var changes = new Messages(record, Streams.changes(group), gap -> {}); changes.next(Long.MAX_VALUE); ) {
            lastChangeId = changes.id();
            Change change = Change.CODEC.read(changes.message);
            lastTradeId = Math.max(lastTradeId, change.afterTradeId());
            if (change.event() instanceof Change.OpeningStarted started) {
                // A group that starts again has been restored from a backup of 0.1.0.
                boolean again = started.cause() == Change.Cause.START && !periods.isEmpty();
                periods.add(new Period(
                        group,
                        changes.id(),
                        change,
                        again ? Change.Cause.RESTORE : started.cause(),
                        periods.isEmpty()));
                settled = new Long2LongHashMap(0);
            } else if (!periods.isEmpty()) {
                note(periods.get(periods.size() - 1), change.event());
            }
            change.marks().forEach(mark -> note(mark, change.timeMs()));
        }
    }

    private static void note(Period period, Change.Event event) {
        if (event instanceof Change.SettledThrough through && through.resultId() != 0) {
            period.included.put(through.matchingGroup(), through.resultId());
        } else if (event instanceof Change.Listed listed) {
            period.listings.putIfAbsent(listed.instrument().id(), listed);
        } else if (event instanceof Change.OpeningBalance balance) {
            period.accounts.add(balance.account());
        } else if (event instanceof Change.Transferred moved) {
            period.accounts.add(moved.account());
        }
    }

    private void note(Change.Mark mark, long timeMs) {
        if (mark instanceof Change.Closed) {
            closingsMs.addLong(timeMs);
        } else if (mark instanceof Change.Settled through && through.resultId() != 0) {
            settled.put(through.matchingGroup(), through.resultId());
        } else if (mark instanceof Change.MarksBegin && !periods.isEmpty()) {
            periods.get(periods.size() - 1).unmarked = new Long2LongHashMap(settled);
        }
    }
}
