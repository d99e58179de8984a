package io.kestrel.ledger.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.core.BaseConnection;

/**
 * A database on a PostgreSQL server. A pooler may give each transaction another session, or even another server, so
 * nothing is left in one.
 */
final class PostgresDatabase extends Database {
    static final String PREFIX = "jdbc:postgresql:";

    private static final int DEFAULT_PORT = 5432;
    private static final int QUERY_TIMEOUT_MS = 60_000;

    private static final String LOCK_NOT_AVAILABLE = "55P03";

    private static final Map<String, String> DRIVER_DEFAULTS = Map.of(
            // Otherwise the driver takes the first host that answers, although a standby can post nothing.
            "targetServerType", "primary",
            // In seconds, for the login at a frozen host, whose kernel still takes the connection.
            "socketTimeout", "5",
            // So that the timeouts hold for writes too.
            "socketFactory", TimedSockets.class.getName(),
            // A statement that is prepared on the server belongs to one session.
            "prepareThreshold", "0",
            // So that the server plans one statement for many changes.
            "reWriteBatchedInserts", "true");

    /**
     * Stricter isolation would make the posters of different streams fail each other. The timeouts free a cursor's row
     * from a frozen ledger, so that a second one can carry on.
     */
    private static final String BEGIN = """
            SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
            SET LOCAL synchronous_commit = on;
            SET LOCAL idle_in_transaction_session_timeout = '10s';
            SET LOCAL lock_timeout = '5s'""";

    /** SQL_ASCII stores any bytes as they come. */
    private static final List<String> ENCODINGS = List.of("UTF8", "SQL_ASCII");

    private static final String HOST = "(?:[\\w.-]+|\\[[\\w:.%]+])(?::\\d{1,5})?";
    private static final String VALUE = "(?:[^&%]|%\\p{XDigit}{2})*+";
    private static final String SETTING =
            "(?:(?:ssl)?password=" + VALUE + "|\\w+(?:=(?![^&]*(?i:password)\\W)" + VALUE + ")?)?";

    /**
     * The driver logs a URL that it cannot parse, and both it and the server repeat a wrong host, database or setting. So
     * they get only a URL in which a password cannot have run into one of those.
     */
    private static final Pattern WELL_FORMED = Pattern.compile(PREFIX + "(?://(?:" + HOST + "(?:," + HOST
            + ")*/|(?![^?])))?" + "(?:[^/?&=;:@%]|%\\p{XDigit}{2})*+(?:\\?" + SETTING + "(?:&" + SETTING + ")*)?");

    /**
     * Ends the session of a ledger that holds a cursor and has stopped talking. If that was in the middle of a batch, no
     * timeout of the server's applies, and it would keep the lock until TCP gave up, or for good behind a proxy.
     */
    private static final String END_SILENT_LEDGERS = """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE datname = current_database() AND usename = session_user
              AND application_name = current_setting('application_name')
              AND wait_event IN ('ClientRead', 'ClientWrite') AND state_change < now() - interval '5s'
              AND pid IN (SELECT pid FROM pg_locks WHERE mode = 'RowExclusiveLock'
                          AND relation IN (to_regclass('cursors'), to_regclass('change_cursors')))""";

    private static final Pattern SEVERAL_HOSTS = Pattern.compile(PREFIX + "//(" + HOST + "(?:," + HOST + ")+)/");

    private final String url;

    /** That of the latest connection. A former primary may return as one, and all threads must go on seeing the same rows. */
    private volatile String host = "";

    PostgresDatabase(String url) {
        this.url = url;
    }

    @Override
    Connection connect() throws SQLException {
        if (!WELL_FORMED.matcher(url).matches()) {
            throw new SQLException(
                    "jdbc_url must look like " + PREFIX + "//HOST[:PORT][,HOST...]/DATABASE?user=NAME&...,"
                            + " with a % only before two hex digits. It is not shown, as it may hold a password");
        }
        Connection connection = openAtTheLastHostOrAny();
        try {
            connection.setNetworkTimeout(Runnable::run, QUERY_TIMEOUT_MS);
            requireUnicode(connection);
            connection.setAutoCommit(false);
            host = hostOf(connection);
            return connection;
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    @Override
    boolean isCurrent(Connection connection) throws SQLException {
        return hostOf(connection).equals(host);
    }

    /** The driver gets one host at a time. It would look a whole list up in the password file, and keep only the last error. */
    private Connection openAtTheLastHostOrAny() throws SQLException {
        Matcher several = SEVERAL_HOSTS.matcher(url);
        if (!several.lookingAt()) {
            return open(url, DRIVER_DEFAULTS);
        }
        List<String> errors = new ArrayList<>();
        for (String each : Stream.concat(
                        Stream.of(host), Stream.of(several.group(1).split(",")))
                .filter(each -> !each.isEmpty())
                .map(each -> each.matches(".*:\\d+") ? each : each + ":" + DEFAULT_PORT)
                .distinct()
                .toList()) {
            try {
                return open(url.substring(0, several.start(1)) + each + url.substring(several.end(1)), DRIVER_DEFAULTS);
            } catch (SQLException e) {
                errors.add(each + ": " + e.getMessage());
            }
        }
        throw new SQLException(String.join(" ", errors));
    }

    private static String hostOf(Connection connection) throws SQLException {
        return connection
                .unwrap(BaseConnection.class)
                .getQueryExecutor()
                .getHostSpec()
                .toString();
    }

    @Override
    void begin(Connection connection) throws SQLException {
        Sql.update(connection, BEGIN);
    }

    /** Only this needs more than the rights to the ledger's tables, so it waits until a lock is in the way. */
    @Override
    void onFailure(Connection connection, SQLException error) throws SQLException {
        if (LOCK_NOT_AVAILABLE.equals(error.getSQLState())) {
            try {
                connection.rollback();
                Sql.list(connection, END_SILENT_LEDGERS, row -> row.getBoolean(1));
            } catch (SQLException e) {
                throw new SQLException(
                        "another session holds a lock on the ledger's tables, and the ledger cannot end it: "
                                + e.getMessage(),
                        e);
            }
        }
    }

    private static void requireUnicode(Connection connection) throws SQLException {
        String encoding = Sql.list(connection, "SHOW server_encoding", row -> row.getString(1))
                .get(0);
        if (!ENCODINGS.contains(encoding)) {
            throw new SQLException(
                    "the database's encoding is " + encoding
                            + ", which cannot hold every ID and name; give the ledger one that is created with ENCODING 'UTF8'");
        }
    }

    @Override
    BulkInsert bulkInsert(Connection connection, String table, List<BulkInsert.Column> columns) {
        return new PostgresCopy(connection, table, columns);
    }

    @Override
    Schema schema() {
        return Schema.POSTGRESQL;
    }

    @Override
    String server(Connection connection) throws SQLException {
        return PostgresServer.nameOf(connection);
    }
}
