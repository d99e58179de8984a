package io.kestrel.ledger.database;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A SQLite file, which may be deleted, replaced or corrupted under its open connections. */
public final class SqliteDatabase extends Database {
    static final String PREFIX = "jdbc:sqlite:";

    /** Starts the name of a folder that holds a corrupt file. */
    static final String SET_ASIDE = "damaged-";

    private static final List<String> SIDE_FILES = List.of("-wal", "-shm");
    private static final Set<Integer> CORRUPTION_CODES = Set.of(11, 26);

    /** A checkpoint syncs this much at once, and a replica's log on the same disk waits behind it. See journal/seating.md. */
    private static final int CHECKPOINT_PAGES = 200;

    /** More than the largest transaction writes to the write-ahead log. It is cut back to this. */
    private static final long USUAL_LOG_BYTES = 32 << 20;

    private static final String BUSY_TIMEOUT = "PRAGMA busy_timeout = 10000";

    /** Longer than any of the ledger's own readings, and well within the time for which its copy counts unseen. */
    private static final String TIMEOUT_FOR_READERS = "PRAGMA busy_timeout = 500";

    private final Path file;
    private final boolean leftOver;
    private final List<Connection> connections = new ArrayList<>();
    private @Nullable Object inode;
    private long bytes;

    /** The log's length when its readers were last waited for, or zero if it has been short since. */
    private volatile long awaitedLogBytes;

    SqliteDatabase(Path file) {
        this(file, false);
    }

    private SqliteDatabase(Path file, boolean leftOver) {
        this.file = file;
        this.leftOver = leftOver;
    }

    /** One of the {@link RetiredFiles}, which stays where it is whatever is wrong with it. */
    static SqliteDatabase leftOver(Path file) {
        return new SqliteDatabase(file, true);
    }

    static Path defaultFile(NodeConfig ledger) {
        return ledger.dataDir().resolve("ledger.db").toAbsolutePath();
    }

    Path file() {
        return file;
    }

    public boolean exists() {
        return Files.exists(file);
    }

    @Override
    synchronized Connection connect() throws SQLException {
        if (leftOver && !exists()) {
            throw new SQLException("it is out of this user's reach, or a link that leads nowhere");
        }
        checkStorage();
        try {
            Files.createDirectories(file.getParent());
            // SQLite gives new side files the permissions of the database.
            PrivateFiles.file(file);
            for (String suffix : SIDE_FILES) {
                if (Files.exists(sideFile(suffix))) {
                    PrivateFiles.file(sideFile(suffix));
                }
            }
            inode = currentInode();
        } catch (IOException e) {
            throw new SQLException("cannot create " + file + ": " + e, e);
        }
        Connection connection = open(PREFIX + file.toUri(), Map.of());
        connections.add(connection);
        try {
            configure(
                    connection,
                    BUSY_TIMEOUT,
                    "PRAGMA journal_mode = WAL",
                    "PRAGMA synchronous = FULL",
                    "PRAGMA wal_autocheckpoint = " + CHECKPOINT_PAGES,
                    "PRAGMA journal_size_limit = " + USUAL_LOG_BYTES);
            return connection;
        } catch (SQLException e) {
            if (isCorruption(e)) {
                setAside(connection);
            }
            connection.close();
            throw e;
        }
    }

    /** SQLite waits for another writer only if the transaction has not yet read. */
    @Override
    void beforeWriting(Connection connection) throws SQLException {
        connection.commit();
    }

    @Override
    void onFailure(Connection connection, SQLException error) throws SQLException {
        if (isCorruption(error)) {
            setAside(connection);
        }
    }

    @Override
    BulkInsert bulkInsert(Connection connection, String table, List<BulkInsert.Column> columns) throws SQLException {
        return new SqliteInsert(connection, table, columns);
    }

    @Override
    Schema schema() {
        return Schema.SQLITE;
    }

    @Override
    String server(Connection connection) {
        return "";
    }

    /** SQLite would go on committing to a deleted file, and answer from its cache for one that has been cut short. */
    @Override
    synchronized void checkStorage() throws SQLException {
        for (Connection connection : List.copyOf(connections)) {
            if (connection.isClosed()) {
                connections.remove(connection);
            }
        }
        try {
            long bytesBefore = bytes;
            bytes = file.toFile().length();
            if (!Objects.equals(inode, currentInode()) || bytes < bytesBefore) {
                closeAll();
            }
        } catch (IOException e) {
            throw new SQLException("cannot read " + file + ": " + e, e);
        }
    }

    /**
     * SQLite starts its log again only at a moment when nobody reads from it, and short readings that overlap never leave one. So this
     * waits for them. Another program's may last for hours, so each wait that fails is followed by a quarter more log.
     */
    @Override
    void keepLogShort(Connection connection) throws SQLException {
        long logBytes = sideFile("-wal").toFile().length();
        if (logBytes <= 2 * USUAL_LOG_BYTES) {
            awaitedLogBytes = 0;
        } else if (logBytes > awaitedLogBytes + awaitedLogBytes / 4) {
            awaitedLogBytes = logBytes;
            configure(connection, TIMEOUT_FOR_READERS, "PRAGMA wal_checkpoint(RESTART)", BUSY_TIMEOUT);
        }
    }

    /** No checkpoint can pass a reader's open transaction, and nothing but that reader can end it. */
    @Override
    public String hazard() {
        Path log = sideFile("-wal");
        long logBytes = log.toFile().length();
        return logBytes > 4 * USUAL_LOG_BYTES
                ? log + " has grown to " + (logBytes >> 20)
                        + " MiB; end the program that holds a transaction open on the database"
                : "";
    }

    @Override
    boolean isCorruption(SQLException error) {
        return CORRUPTION_CODES.contains(error.getErrorCode());
    }

    @Override
    synchronized void setAside(Connection finder) throws SQLException {
        // If the finder is closed, another thread has found it first.
        if (leftOver || finder.isClosed()) {
            return;
        }
        closeAll();
        try {
            Path folder = Files.createTempDirectory(file.getParent(), SET_ASIDE);
            for (String suffix : SIDE_FILES) {
                if (Files.exists(sideFile(suffix))) {
                    Files.move(sideFile(suffix), folder.resolve(file.getFileName() + suffix));
                }
            }
            Files.move(file, folder.resolve(file.getFileName()));
        } catch (IOException e) {
            throw new SQLException("cannot set the damaged " + file + " aside: " + e, e);
        }
    }

    /** Connections to two files of one name would share the side files. */
    private void closeAll() throws SQLException {
        while (!connections.isEmpty()) {
            connections.remove(0).close();
        }
    }

    private @Nullable Object currentInode() throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    private Path sideFile(String suffix) {
        return file.resolveSibling(file.getFileName() + suffix);
    }
}
