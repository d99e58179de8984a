package io.kestrel.ledger;

import java.sql.Connection;
import java.sql.SQLException;

/** A database on a PostgreSQL server. */
final class PostgresDatabase extends Database {
    static final String PREFIX = "jdbc:postgresql:";

    private static final int QUERY_TIMEOUT_MS = 60_000;

    private final String url;

    PostgresDatabase(String url) {
        this.url = url;
    }

    @Override
    Connection connect() throws SQLException {
        Connection connection = open(url);
        try {
            connection.setNetworkTimeout(Runnable::run, QUERY_TIMEOUT_MS);
            // The timeout frees the cursor's row from a frozen ledger, so that a second one can carry on.
            configure(connection, "SET synchronous_commit = on", "SET idle_in_transaction_session_timeout = '10s'");
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    @Override
    Schema schema() {
        return Schema.POSTGRESQL;
    }

    /** The microsecond at which the server started names it whatever the URL is, and any role may ask. */
    @Override
    String server(Connection connection) throws SQLException {
        return Sql.list(
                        connection,
                        "SELECT CAST(EXTRACT(EPOCH FROM pg_postmaster_start_time()) AS TEXT)",
                        row -> row.getString(1))
                .get(0);
    }
}
