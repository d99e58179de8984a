package io.kestrel.operations.recovery;

import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.util.Map;

/** Whether a restore still has all the rows with which a statement can have been given. The ledgers alone prove nothing, as they may be old copies. */
record RecordProof(Cluster cluster, Remains remains, StandbyLedger standby) {
    /** {@code busTails} is empty if the bus is lost. */
    boolean holds(Map<String, LastWord.Heard> heard, Map<String, Position> busTails) throws IOException {
        for (String stream : Ledgers.streams(cluster.config())) {
            LastWord.Heard sender = heard.get(senderOf(stream));
            Position end = sender == null
                    ? busTails.get(stream)
                    : sender.positions().output(stream).last();
            if (end == null || Math.max(remains.postedId(stream), standby.lastId(stream)) < end.id()) {
                return false;
            }
        }
        return true;
    }

    private String senderOf(String stream) {
        return new Wiring(cluster.config()).senderOf(stream);
    }
}
