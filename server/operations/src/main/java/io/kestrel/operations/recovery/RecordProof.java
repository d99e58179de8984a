package io.kestrel.operations.recovery;

import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Whether a restore still has all the rows with which a statement can have been given. The ledgers alone prove nothing, as they may be old copies. */
record RecordProof(Cluster cluster, Remains remains, StandbyLedger standby) {
    /** Where the rows end, and whether that is known to be all. */
    record Verdict(List<Plan.RecordEnd> ends, boolean proved) {}

    /** {@code busTails} is empty if the bus is lost. */
    Verdict judge(Backup backup, Map<String, LastWord.Heard> heard, Map<String, Position> busTails) throws IOException {
        List<Plan.RecordEnd> ends = new ArrayList<>();
        boolean proved = true;
        for (String stream : Ledgers.streams(cluster.config())) {
            LastWord.Heard sender = heard.get(senderOf(stream));
            Position end = sender == null
                    ? busTails.get(stream)
                    : sender.positions().output(stream).last();
            long postedId = Math.max(remains.postedId(stream), standby.lastId(stream));
            long savedId = backup.published(stream).last().id();
            // A witness that is behind the backup has lost its disk, and so does not know the end.
            proved &= end != null && end.id() >= savedId && postedId >= end.id();
            ends.add(new Plan.RecordEnd(stream, Math.max(postedId, savedId)));
        }
        return new Verdict(ends, proved);
    }

    private String senderOf(String stream) {
        return new Wiring(cluster.config()).senderOf(stream);
    }
}
