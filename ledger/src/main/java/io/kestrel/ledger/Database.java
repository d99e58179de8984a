package io.kestrel.ledger;

import io.kestrel.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;

/** Where a ledger keeps its trades, and what that kind of database needs so that a commit is durable. */
final class Database {
    private static final String SQLITE = "jdbc:sqlite:";
    private static final String POSTGRESQL = "jdbc:postgresql:";

    private final String url;
    private final List<String> settings;
    private final String tableOptions;

    private Database(String url, List<String> settings, String tableOptions) {
        this.url = url;
        this.settings = settings;
        this.tableOptions = tableOptions;
    }

    /** The database that a ledger is configured with, or else a SQLite file in its data folder. */
    static Database of(NodeConfig ledger) {
        return ledger.jdbcUrl().isEmpty() ? embedded(ledger.dataDir()) : at(ledger.jdbcUrl());
    }

    private static Database embedded(Path dataDir) {
        try {
            return at(SQLITE
                    + Files.createDirectories(dataDir).resolve("ledger.db").toUri());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create the ledger's folder " + dataDir, e);
        }
    }

    /** A SQLite or PostgreSQL database. The URL may hold a password, so no message repeats it. */
    static Database at(String jdbcUrl) {
        if (jdbcUrl.startsWith(SQLITE)) {
            return new Database(
                    jdbcUrl,
                    List.of(
                            "PRAGMA busy_timeout = 10000",
                            "PRAGMA journal_mode = WAL",
                            "PRAGMA synchronous = FULL",
                            "PRAGMA wal_autocheckpoint = 4000"),
                    " WITHOUT ROWID");
        }
        if (jdbcUrl.startsWith(POSTGRESQL)) {
            // The timeout frees the cursor's row from a frozen ledger, so that a second one can carry on.
            return new Database(
                    jdbcUrl,
                    List.of("SET synchronous_commit = on", "SET idle_in_transaction_session_timeout = '10s'"),
                    "");
        }
        throw new IllegalArgumentException("the ledger's database URL must start with " + SQLITE + " or " + POSTGRESQL);
    }

    /** A connection on which each transaction must be committed. */
    Connection connect() throws SQLException {
        Connection connection = DriverManager.getDriver(url).connect(url, new Properties());
        try (Statement statement = connection.createStatement()) {
            for (String setting : settings) {
                statement.execute(setting);
            }
            connection.setAutoCommit(false);
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    String tableOptions() {
        return tableOptions;
    }
}
