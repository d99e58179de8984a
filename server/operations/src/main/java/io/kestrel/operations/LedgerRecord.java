package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.StoredRecord;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.recovery.SiteFolders;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The record as an operator reads it. For one thread. */
public final class LedgerRecord implements RecordSource, AutoCloseable {
    private static final Duration START = Duration.ofSeconds(30);

    private final List<StoredRecord> stored = new ArrayList<>();
    private final List<Daybook> daybooks = new ArrayList<>();
    private final Copies copies;

    /** Reads from any ledger that answers, and from the databases of this machine's stopped ones. */
    public LedgerRecord(Cluster cluster) throws IOException {
        if (Ledgers.all(cluster.config()).isEmpty()) {
            throw new IllegalArgumentException("the cluster has no ledger");
        }
        List<RecordSource> sources = new ArrayList<>();
        for (NodeConfig ledger : Ledgers.all(cluster.config())) {
            if (isStoppedHere(cluster, ledger)) {
                stored.add(new StoredRecord(ledger, cluster.config().id()));
            } else {
                var client = new LedgerClient(cluster.node(ledger.name()));
                sources.add(client);
                daybooks.add(client);
            }
        }
        sources.addAll(stored);
        daybooks.addAll(stored);
        copies = new Copies(sources);
    }

    public List<Daybook> daybooks() {
        return daybooks;
    }

    /** Where one ledger's copy of a stream ends. Throws a {@link KestrelException} if it cannot be read. */
    public static Position endIn(Cluster cluster, NodeConfig ledger, String stream) throws IOException {
        // One that is starting gets time to listen.
        Await.until(START, () -> !cluster.process(ledger.name()).isRunning() || Ports.isListening(ledger));
        if (!isStoppedHere(cluster, ledger)) {
            return endIn(new LedgerClient(cluster.node(ledger.name())), stream);
        }
        try (StoredRecord database = new StoredRecord(ledger, cluster.config().id())) {
            return endIn(database, stream);
        }
    }

    /** Whether a ledger is stopped on this machine, and has no database that anyone may read. */
    public static boolean isEmptyHere(Cluster cluster, NodeConfig ledger) throws IOException {
        if (!isStoppedHere(cluster, ledger)) {
            return cluster.isLocal(ledger) && new SiteFolders(cluster).isOutdated(ledger);
        }
        try (StoredRecord database = new StoredRecord(ledger, cluster.config().id())) {
            return !database.exists();
        }
    }

    public static Position endIn(RecordSource source, String stream) {
        long lastId = source.lastId(stream);
        if (lastId == 0) {
            return Position.START;
        }
        Piece last = source.read(stream, lastId - 1);
        if (last instanceof Piece.Held held) {
            return held.block().last();
        }
        if (last instanceof Piece.Missing missing) {
            return missing.gap().to();
        }
        throw new KestrelException("its database has gone back from ID " + lastId + " of " + stream);
    }

    /** One whose folder has trades that a promotion gave up is only asked, like one on another host. */
    static boolean isStoppedHere(Cluster cluster, NodeConfig ledger) throws IOException {
        return cluster.isLocal(ledger)
                && !cluster.process(ledger.name()).isRunning()
                && !Ports.isListening(ledger)
                && !new SiteFolders(cluster).isOutdated(ledger);
    }

    @Override
    public Piece read(String stream, long afterId) {
        return copies.read(stream, afterId);
    }

    @Override
    public void close() {
        stored.forEach(StoredRecord::close);
    }
}
