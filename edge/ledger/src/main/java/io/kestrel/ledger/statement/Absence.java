package io.kestrel.ledger.statement;

import io.kestrel.ledger.record.RecordSource;
import java.util.Collection;
import java.util.Comparator;

/** A gap that a daybook has passed over. The daybook holds only for as long as nobody has rows for it. */
record Absence(String stream, long afterId, long lastId) {
    /** Whether they have, between them, all of a stream's IDs after one through another. */
    static boolean cover(Collection<Absence> absences, String stream, long afterId, long lastId) {
        return afterId >= lastId
                || absences.stream()
                        .filter(gap -> gap.stream.equals(stream) && gap.afterId <= afterId && afterId < gap.lastId)
                        .max(Comparator.comparingLong(Absence::lastId))
                        .filter(gap -> cover(absences, stream, gap.lastId, lastId))
                        .isPresent();
    }

    boolean isFilledIn(RecordSource record) {
        return record.hasAnyRow(stream, afterId, lastId);
    }
}
