package io.kestrel.ledger.database;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/**
 * Names the PostgreSQL server of a transaction, once it has shown that the ledger's rows would outlast a power cut there.
 * Each transaction asks, since an administrator can change all of this under an open connection.
 */
final class PostgresServer {
    /** No transaction can turn these on for itself. */
    private static final List<String> SETTINGS = List.of("fsync", "full_page_writes");

    /** Finds unlogged and temporary tables, and views and foreign tables, whose rows are elsewhere. Partitions of both kinds inherit. */
    private static final String UNSAFE_TABLES = """
            WITH RECURSIVE family(member) AS (
                SELECT CAST(to_regclass(name) AS oid) FROM unnest(ARRAY['%s']) name
                UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = member)
            SELECT string_agg(relname, ', ' ORDER BY relname) FROM pg_class
            WHERE (relpersistence <> 'p' OR relkind NOT IN ('r', 'p')) AND oid = ANY (ARRAY(TABLE family))""".formatted(String.join("', '", Schema.POSTGRESQL.tables()));

    /** One round trip. The microsecond at which the server started names it whatever the URL is, and any role may ask. */
    private static final String QUESTIONS = "SHOW " + String.join("; SHOW ", SETTINGS) + "; " + UNSAFE_TABLES
            + "; SELECT CAST(EXTRACT(EPOCH FROM pg_postmaster_start_time()) AS TEXT), pg_is_in_recovery()";

    private PostgresServer() {}

    static String nameOf(Connection connection) throws SQLException {
        try (Statement answers = connection.createStatement()) {
            answers.execute(QUESTIONS);
            for (String setting : SETTINGS) {
                if (!rowOf(answers).getBoolean(1)) {
                    throw noCopy("its server has " + setting + " off, so a power cut could lose rows; turn it on");
                }
                answers.getMoreResults();
            }
            String unsafe = rowOf(answers).getString(1);
            if (unsafe != null) {
                throw noCopy("these must be ordinary tables, not unlogged, temporary, foreign or views: " + unsafe);
            }
            answers.getMoreResults();
            ResultSet server = rowOf(answers);
            if (server.getBoolean(2)) {
                throw noCopy("its server is a standby, which has only what another one has; name a primary");
            }
            return server.getString(1);
        }
    }

    private static ResultSet rowOf(Statement answers) throws SQLException {
        ResultSet row = answers.getResultSet();
        row.next();
        return row;
    }

    private static SQLException noCopy(String cause) {
        return new SQLException("the database of jdbc_url cannot count as a copy: " + cause);
    }
}
