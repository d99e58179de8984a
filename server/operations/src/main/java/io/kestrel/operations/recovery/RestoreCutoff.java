package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.CutoffPlanner;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives the {@link CutoffPlanner} what a restore has found. */
record RestoreCutoff(Cluster cluster, Backup backup, StandbyLedger standby, Verdict verdict) {
    Cutoff decide(long generation) throws IOException {
        if (Ledgers.all(cluster.config()).isEmpty()) {
            return decide(standby.rows(), generation);
        }
        try (LedgerRecord ledgers = new LedgerRecord(cluster)) {
            // The standby's comes second, since after a forced admission it may have other messages than were
            // published.
            return decide(
                    (stream, afterId) -> new Copies(List.of(orNothing(ledgers), standby.rows())).read(stream, afterId),
                    generation);
        }
    }

    private Cutoff decide(RecordSource rows, long generation) {
        Wiring wiring = new Wiring(cluster.config());
        Map<String, Position> saved = new HashMap<>();
        Map<String, Long> lastIds = new HashMap<>();
        for (String stream : Ledgers.streams(cluster.config())) {
            saved.put(stream, backup.published(stream).last());
            verdict.end(wiring.senderOf(stream)).ifPresent(end -> lastIds.put(stream, end.lastId(stream)));
        }
        return CutoffPlanner.ofRestore(rows, saved, new CutoffPlanner.Ends(lastIds, verdict.isAtRest()), generation);
    }

    /** A restore needs no ledger. Rows that it cannot read do not count. */
    private static RecordSource orNothing(RecordSource ledgers) {
        return (stream, afterId) -> {
            try {
                return ledgers.read(stream, afterId);
            } catch (KestrelException unreadable) {
                return new Piece.End(0, String.valueOf(unreadable.getMessage()));
            }
        };
    }
}
