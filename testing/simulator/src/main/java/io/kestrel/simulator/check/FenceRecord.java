package io.kestrel.simulator.check;

import io.kestrel.simulator.check.Violation.Rule;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The tails that a stream's receiver has reported to each term. A fence shuts out older terms before it reads the
 * tail, so no older term may ever be told of a tail beyond one that a newer term was told.
 */
final class FenceRecord {
    private record Told(long lowestId, long highestId) {}

    private final String stream;
    private final NavigableMap<Long, Told> toldByTerm = new TreeMap<>();

    FenceRecord(String stream) {
        this.stream = stream;
    }

    void onTail(long term, long tailId) {
        Told told = toldByTerm.merge(
                term,
                new Told(tailId, tailId),
                (old, ignored) -> new Told(Math.min(old.lowestId(), tailId), Math.max(old.highestId(), tailId)));
        Map.Entry<Long, Told> older = toldByTerm.lowerEntry(term);
        Map.Entry<Long, Told> newer = toldByTerm.higherEntry(term);
        if (older != null) {
            requireOrder(older.getKey(), older.getValue(), term, told);
        }
        if (newer != null) {
            requireOrder(term, told, newer.getKey(), newer.getValue());
        }
    }

    private void requireOrder(long olderTerm, Told older, long newerTerm, Told newer) {
        if (older.highestId() > newer.lowestId()) {
            throw new Violation(
                    Rule.FENCING,
                    stream + " acknowledged ID " + older.highestId() + " to term " + olderTerm + ", but told term "
                            + newerTerm + " that its tail was " + newer.lowestId());
        }
    }
}
