package io.kestrel.ledger;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.database.Audit;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This ledger's gaps that every other has said it has too, so that a backup need not ask one that has since gone away. A ledger may
 * come back with more rows, so that ends all this knowledge, and none of it is stored.
 */
final class CommonGaps {
    private static final long REST_NS = 2_000_000_000;

    private record Place(String stream, Gap gap) {}

    private final OtherLedgers peers;
    private final RecordSource others;

    /** For each, {@link OtherLedgers#arrivals} before the others were asked. */
    private final Map<Place, Long> compared = new ConcurrentHashMap<>();

    private long dueNs = System.nanoTime();

    CommonGaps(OtherLedgers peers) {
        this.peers = peers;
        others = peers.source();
    }

    /** Asks the others about the gaps that are not known to be common, if that is due. It blocks, and is for one thread. */
    void compare(Tables tables, List<String> streams) {
        if (System.nanoTime() - dueNs < 0) {
            return;
        }
        long arrivals = peers.arrivals();
        try {
            for (String stream : streams) {
                for (Gap gap : Audit.extent(tables, stream).gaps()) {
                    if (!isCommon(stream, gap) && othersLack(stream, gap)) {
                        compared.put(new Place(stream, gap), arrivals);
                    }
                }
            }
        } catch (SQLException | KestrelException away) {
            // A backup then asks them all itself.
        }
        dueNs = System.nanoTime() + REST_NS;
    }

    /** This ledger's piece, with what is known of the others. For any thread. */
    Piece marked(String stream, Piece own) {
        return own instanceof Piece.Missing missing && own.unanswered().isEmpty() && isCommon(stream, missing.gap())
                ? new Piece.Missing(missing.gap(), "", true)
                : own;
    }

    private boolean isCommon(String stream, Gap gap) {
        return compared.getOrDefault(new Place(stream, gap), -1L) == peers.arrivals();
    }

    private boolean othersLack(String stream, Gap gap) {
        return others.read(stream, gap.from().id()) instanceof Piece.Missing theirs
                && theirs.unanswered().isEmpty()
                && theirs.gap().equals(gap);
    }
}
