package io.kestrel.ledger;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import java.sql.SQLException;

/** Reads a ledger's database without the ledger, which may be stopped. For one thread. */
public final class StoredRecord implements RecordSource, AutoCloseable {
    private final String name;
    private final Database database;
    private final Tables tables;
    private final Leftovers leftovers;

    public StoredRecord(NodeConfig ledger, String cluster) {
        name = ledger.name();
        database = Database.of(ledger);
        tables = new Tables(database, cluster);
        leftovers = new Leftovers(ledger, cluster);
    }

    @Override
    public Piece read(String stream, long afterId) {
        if (database instanceof SqliteDatabase file && !file.exists() && !leftovers.exist()) {
            throw new KestrelException(name + " has no database on this machine");
        }
        try {
            return leftovers.orBetter(tables.in(stream, posted -> posted.read(afterId)), stream, afterId);
        } catch (SQLException e) {
            throw new KestrelException(name + "'s database: " + Database.explain(e), e);
        }
    }

    @Override
    public void close() {
        tables.close();
    }
}
