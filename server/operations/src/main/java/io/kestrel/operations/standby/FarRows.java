package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.requests.RequestSource;
import io.kestrel.requests.Shelf;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the rows and the requests of the standby site's first ledger, on its host. For one thread. */
public final class FarRows implements RecordSource, AutoCloseable {
    private final NodeConfig ledger;
    private final String cluster;
    private final Tables tables;

    FarRows(NodeConfig ledger, Database database, String cluster) {
        this.ledger = ledger;
        this.cluster = cluster;
        tables = new Tables(database, cluster);
    }

    /** The keeper must be stopped. This first posts whatever it would at its next start. */
    public static FarRows ofStoppedKeeper(ClusterConfig config) throws IOException {
        NodeConfig ledger = Keeper.ledgerAmong(config.sites().waiting());
        PrivateFiles.folder(ledger.dataDir());
        Database database = Database.of(ledger);
        Optional<Path> folder =
                new KeeperFolder(config.sites().keeperAt(config.sites().standby())).resumable();
        if (folder.isPresent()) {
            try {
                postTheRest(folder.get(), ledger, database, config.id());
            } catch (SQLException e) {
                throw unreadable(e);
            }
        }
        return new FarRows(ledger, database, config.id());
    }

    @Override
    public Piece read(String stream, long afterId) {
        try {
            return tables.in(stream, posted -> posted.read(afterId));
        } catch (SQLException | MalformedException e) {
            throw unreadable(e);
        }
    }

    /** It answers from the files as they are when this is called. */
    public RequestSource requests(int omsGroup) {
        try {
            return new Shelf(ledger.dataDir(), cluster, omsGroup).stopped();
        } catch (IOException e) {
            throw new KestrelException("its record of requests cannot be read: " + e, e);
        }
    }

    @Override
    public void close() {
        tables.close();
    }

    @SuppressWarnings("try") // The keeper's folder is only held, against the keeper.
    private static void postTheRest(Path folder, NodeConfig ledger, Database database, String cluster)
            throws IOException, SQLException {
        try (FileDisk locked = FileDisk.lock(requireNonNull(folder.getParent()))) {
            Copy copy = replay(folder);
            if (copy != null) {
                try (FarRecord record = new FarRecord(copy, ledger, database, cluster)) {
                    if (!record.mayHaveAnotherHistory()) {
                        record.finish();
                    }
                } finally {
                    copy.discard();
                }
            }
        }
    }

    private static @Nullable Copy replay(Path folder) {
        Copy copy = null;
        try {
            copy = Copy.open(folder);
            copy.advanceToTheEnd();
        } catch (IOException | IllegalArgumentException damaged) {
            // The keeper would get no further either.
        }
        return copy;
    }

    private static KestrelException unreadable(Exception cause) {
        return new KestrelException("its database cannot be used: " + Database.explain(cause), cause);
    }
}
