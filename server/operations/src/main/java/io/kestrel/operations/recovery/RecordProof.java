package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Whether a restore still has all the rows with which a statement can have been given. */
record RecordProof(Cluster cluster, Backup backup, Remains remains, StandbyLedger standby) {
    /** {@code busTails} is empty if the bus is lost. */
    boolean holds(Map<String, LastWord.Heard> heard, Map<String, Position> busTails) throws IOException {
        for (String stream : Ledgers.streams(cluster.config())) {
            LastWord.Heard sender = heard.get(senderOf(stream));
            Position end = sender == null
                    ? busTails.get(stream)
                    : sender.positions().output(stream).last();
            if (end == null || Math.max(remains.postedId(stream), standby.lastId(stream)) < end.id()) {
                return everyLedgerHasOutlivedTheBackup();
            }
        }
        return true;
    }

    /** One that ends just where the backup does may have been filled from it. */
    private boolean everyLedgerHasOutlivedTheBackup() throws IOException {
        Set<NodeConfig> unproved = new HashSet<>();
        Set<NodeConfig> beyond = new HashSet<>();
        try {
            for (String stream : Ledgers.streams(cluster.config())) {
                long savedId = backup.positionsOf(senderOf(stream))
                        .output(stream)
                        .last()
                        .id();
                for (NodeConfig ledger : Ledgers.posting(cluster.config(), stream)) {
                    (LedgerRecord.endIn(cluster, ledger, stream).id() > savedId ? beyond : unproved).add(ledger);
                }
            }
        } catch (KestrelException unreadable) {
            return false;
        }
        return beyond.containsAll(unproved);
    }

    private String senderOf(String stream) {
        return new Wiring(cluster.config()).senderOf(stream);
    }
}
