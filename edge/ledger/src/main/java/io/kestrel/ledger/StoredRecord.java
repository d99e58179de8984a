package io.kestrel.ledger;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.RetiredFiles;
import io.kestrel.ledger.database.SqliteDatabase;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.ledger.statement.DaybookVolumes;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Reads a ledger's database without the ledger, which may be stopped. For one thread. */
public final class StoredRecord implements RecordSource, Daybook, AutoCloseable {
    private final String name;
    private final Database database;
    private final Tables tables;
    private final RetiredFiles leftovers;
    private final List<Path> folders;
    private final Map<Integer, DaybookVolumes> shelves = new HashMap<>();

    public StoredRecord(NodeConfig ledger, String cluster) {
        name = ledger.name();
        database = Database.of(ledger);
        tables = new Tables(database, cluster);
        leftovers = new RetiredFiles(ledger, cluster, database.archive());
        folders = Bookkeeping.foldersOf(ledger);
    }

    @Override
    public DirectBuffer ask(int omsGroup, Question question) {
        return shelves.computeIfAbsent(omsGroup, group -> DaybookVolumes.stored(folders, group))
                .answer(question);
    }

    public boolean exists() {
        return !(database instanceof SqliteDatabase file) || file.exists() || leftovers.exist();
    }

    @Override
    public Piece read(String stream, long afterId) {
        if (!exists()) {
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
