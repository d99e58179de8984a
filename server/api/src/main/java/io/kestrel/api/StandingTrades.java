package io.kestrel.api;

import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.record.RecordedCutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Which of the record's trades no restore has undone. A restore says so in its cutoff. One by 0.6.0 has only told order management, and
 * of an earlier one nobody knows. For one reading.
 */
final class StandingTrades {
    /** Without what the cutoffs have undone. */
    final CountedRecord rows;

    final Undone undone;

    /** The IDs to which restores have jumped. A promotion's interim generation is none of them. */
    private final NavigableSet<Long> restores = new TreeSet<>();

    StandingTrades(RecordSource record, Undone undone) {
        this.undone = undone;
        rows = CountedRecord.withoutUndone(record);
        int newest = CountedRecord.newestGeneration(record);
        for (int generation = newest; generation > 1; generation--) {
            if (generation == newest || RecordedCutoff.hasOpening(rows, generation)) {
                restores.add(Generations.start(generation));
            }
        }
    }

    /** For a trade of this group's {@link #rows}. */
    boolean mayStand(int omsGroup, Trade trade) {
        return !undone.includes(omsGroup, trade);
    }

    /** Whether nothing says where the next restore cut off the stream that has this trade at this ID. */
    boolean isInDoubt(int omsGroup, long id, Trade trade) {
        Long restoreId = restores.ceiling(id);
        return restoreId != null
                && !rows.hides(Streams.trades(omsGroup), restoreId - 1, restoreId)
                && !undone.reaches(omsGroup, trade.matchingGroup, restoreId);
    }

    /** Changes whenever the answers may. */
    Position mark() {
        Position lost = undone.mark();
        return restores.isEmpty()
                ? lost
                : new Position(
                        lost.id(),
                        List.of(lost, restores, rows.hidden(1)).toString().hashCode());
    }
}
