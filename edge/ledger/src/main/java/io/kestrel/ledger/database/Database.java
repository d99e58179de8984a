package io.kestrel.ledger.database;

import io.kestrel.config.NodeConfig;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** Where a ledger keeps the record, and what differs between the kinds of database. */
public abstract sealed class Database permits SqliteDatabase, PostgresDatabase {
    /** Held while rows are counted, so that none moves to the archive meanwhile. */
    final Object counting = new Object();

    private Archive archive = Archive.NONE;

    /** The database that a ledger is configured with, or else a SQLite file in its data folder. */
    public static Database of(NodeConfig ledger) {
        Database database = ledger.jdbcUrl().isEmpty()
                ? new SqliteDatabase(SqliteDatabase.defaultFile(ledger))
                : at(ledger.jdbcUrl());
        database.archive = Archive.of(ledger);
        return database;
    }

    /** The URL may hold a password, so no message repeats it. */
    static Database at(String jdbcUrl) {
        if (jdbcUrl.startsWith(SqliteDatabase.PREFIX)) {
            return new SqliteDatabase(SqliteFile.named(jdbcUrl));
        }
        if (jdbcUrl.startsWith(PostgresDatabase.PREFIX)) {
            return new PostgresDatabase(jdbcUrl);
        }
        throw new IllegalArgumentException(
                "a ledger's jdbc_url must start with " + SqliteDatabase.PREFIX + " or " + PostgresDatabase.PREFIX);
    }

    public Archive archive() {
        return archive;
    }

    /** A connection on which each transaction must be committed. */
    abstract Connection connect() throws SQLException;

    /** Comes first in each transaction, which is then durable once it is committed. */
    void begin(Connection connection) throws SQLException {}

    /** Comes before the first write of a transaction that has read. */
    void beforeWriting(Connection connection) throws SQLException {}

    /** Clears away the cause of an error, where it can, before the connection is closed. */
    abstract void onFailure(Connection connection, SQLException error) throws SQLException;

    abstract Schema schema();

    abstract BulkInsert bulkInsert(Connection connection, String table, List<BulkInsert.Column> columns)
            throws SQLException;

    /** Equal for two databases that one failure could take together. Empty if only this ledger uses it. Throws if its rows might not last. */
    abstract String server(Connection connection) throws SQLException;

    /** Closes every connection if they no longer lead to the stored data. */
    void checkStorage() throws SQLException {}

    /** False if a later connection has had to go to another host. */
    boolean isCurrent(Connection connection) throws SQLException {
        return true;
    }

    /** A writer calls it between transactions. It may wait for readers, though not for long. */
    void keepLogShort(Connection connection) throws SQLException {}

    /** What an operator must see to before it fills the disk, or empty. */
    public String hazard() {
        return "";
    }

    /** Whether an error means that the storage is beyond repair, so that only {@link #setAside} helps. */
    boolean isCorruption(SQLException error) {
        return false;
    }

    /** Keeps the storage that a connection found corrupt under another name, so that the next one starts empty. */
    void setAside(Connection finder) throws SQLException {}

    static Connection open(String url, Map<String, String> defaults) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(defaults);
        return DriverManager.getDriver(url).connect(url, properties);
    }

    static void configure(Connection connection, String... settings) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String setting : settings) {
                statement.execute(setting);
            }
            connection.setAutoCommit(false);
        }
    }

    /** One line. A failed batch repeats its whole statement, while its cause says what went wrong. */
    public static String explain(Exception error) {
        Throwable cause = error instanceof BatchUpdateException && error.getCause() != null ? error.getCause() : error;
        return String.valueOf(cause.getMessage()).replaceAll("\\s+", " ");
    }
}
