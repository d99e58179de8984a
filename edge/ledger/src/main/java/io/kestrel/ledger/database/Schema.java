package io.kestrel.ledger.database;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Generations;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The ledger's tables. A new database takes the same steps as one of 0.1.0, so there is one way to reach them. */
public enum Schema {
    SQLITE(" WITHOUT ROWID", "BLOB", "VIRTUAL", "SELECT 1 FROM pragma_table_info(?)"),
    POSTGRESQL("", "BYTEA", "STORED", "SELECT 1 WHERE to_regclass(?) IS NOT NULL");

    private static final int REWRITE_TIMEOUT_MS = 3_600_000;

    private static final String CURSORS = """
            oms_group INTEGER PRIMARY KEY, id BIGINT NOT NULL, checksum BIGINT NOT NULL,
            cluster TEXT NOT NULL, format INTEGER NOT NULL""";
    private static final String GAPS = """
            oms_group INTEGER NOT NULL, from_id BIGINT NOT NULL, from_checksum BIGINT NOT NULL,
            to_id BIGINT NOT NULL, to_checksum BIGINT NOT NULL, PRIMARY KEY (oms_group, from_id)""";
    private static final String MARKS = """
            oms_group INTEGER NOT NULL, id BIGINT NOT NULL, checksum BIGINT NOT NULL, PRIMARY KEY (oms_group, id)""";
    private static final String TRADES = """
            oms_group INTEGER NOT NULL, id BIGINT NOT NULL,
            matching_group INTEGER NOT NULL, result_id BIGINT NOT NULL, instrument INTEGER NOT NULL,
            buyer INTEGER NOT NULL, seller INTEGER NOT NULL, price BIGINT NOT NULL, quantity BIGINT NOT NULL,
            PRIMARY KEY (oms_group, id)""";
    private static final String CHANGES = """
            oms_group INTEGER NOT NULL, id BIGINT NOT NULL,
            time_ms BIGINT NOT NULL, after_trade_id BIGINT NOT NULL, number BIGINT NOT NULL, kind TEXT NOT NULL,
            name TEXT, account INTEGER, asset INTEGER, units BIGINT, instrument INTEGER,
            quote_asset INTEGER, quote_units BIGINT, detail TEXT, message %s NOT NULL,
            PRIMARY KEY (oms_group, id)""";

    /** A trade from 0.1.0 has the generation that its result ID is in, as in {@link TradeId}. */
    private static final String TRADE_ID = "CAST(COALESCE(generation, result_id / " + Generations.start(2)
            + " + 1) AS TEXT) || '-' || CAST(matching_group AS TEXT) || '-' || CAST(result_id AS TEXT)";

    private final String tableOptions;
    private final String bytesType;
    private final String generated;
    private final String existsQuery;

    Schema(String tableOptions, String bytesType, String generated, String existsQuery) {
        this.tableOptions = tableOptions;
        this.bytesType = bytesType;
        this.generated = generated;
        this.existsQuery = existsQuery;
    }

    /** The statement that gives a table one of its columns. */
    private record Step(String table, String column, String sql) {}

    /** What makes today's tables from none, from those of 0.1.0, or from today's. For a database's administrator. */
    public static List<String> forPostgresql() {
        return POSTGRESQL.steps().stream()
                .map(step -> step.sql.replaceFirst("CREATE TABLE|ADD COLUMN", "$0 IF NOT EXISTS"))
                .toList();
    }

    List<String> tables() {
        return steps().stream().map(Step::table).distinct().toList();
    }

    /** Runs only the steps that are missing, so a database that has them all needs no right to create or alter. */
    void complete(Connection connection, Database database) throws SQLException {
        database.begin(connection);
        Map<String, List<String>> columns = new HashMap<>();
        List<Step> missing = new ArrayList<>();
        for (Step step : steps()) {
            if (!columns.containsKey(step.table)) {
                columns.put(step.table, columnsOf(connection, step.table));
            }
            if (!requireNonNull(columns.get(step.table)).contains(step.column)) {
                missing.add(step);
            }
        }
        if (!missing.isEmpty()) {
            database.beforeWriting(connection);
            run(connection, missing);
        }
        connection.commit();
    }

    /** It asks the table itself, since the role may not read the catalog. */
    private List<String> columnsOf(Connection connection, String table) throws SQLException {
        List<String> names = new ArrayList<>();
        if (!Sql.list(connection, existsQuery, row -> true, table).isEmpty()) {
            try (Statement select = connection.createStatement();
                    ResultSet none = select.executeQuery("SELECT * FROM " + table + " LIMIT 0")) {
                for (int column = 1; column <= none.getMetaData().getColumnCount(); column++) {
                    names.add(none.getMetaData().getColumnLabel(column));
                }
            }
        }
        return names;
    }

    private void run(Connection connection, List<Step> steps) throws SQLException {
        int timeoutMs = connection.getNetworkTimeout();
        // PostgreSQL rewrites a table that gains a generated column.
        connection.setNetworkTimeout(Runnable::run, REWRITE_TIMEOUT_MS);
        for (Step step : steps) {
            try {
                Sql.update(connection, step.sql);
            } catch (SQLException e) {
                throw new SQLException(
                        "cannot create or alter the table " + step.table + ": " + e.getMessage()
                                + (this == POSTGRESQL ? ". Its owner can run what 'kestrel ledger-schema' prints" : ""),
                        e.getSQLState(),
                        e.getErrorCode(),
                        e);
            }
        }
        connection.commit();
        connection.setNetworkTimeout(Runnable::run, timeoutMs);
    }

    private List<Step> steps() {
        String cause = "TEXT NOT NULL DEFAULT 'restore'";
        return List.of(
                table("cursors", CURSORS, ""),
                table("trades", TRADES, tableOptions),
                table("gaps", GAPS, ""),
                column("trades", "time_ms", "BIGINT"),
                column("trades", "generation", "INTEGER"),
                column("trades", "taker_side", "TEXT"),
                column("trades", "buyer_request", "BIGINT"),
                column("trades", "seller_request", "BIGINT"),
                column("trades", "trade_id", "TEXT GENERATED ALWAYS AS (" + TRADE_ID + ") " + generated),
                column("gaps", "cause", cause),
                table("marks", MARKS, tableOptions),
                table("changes", CHANGES.formatted(bytesType), tableOptions),
                table("change_cursors", CURSORS, ""),
                table("change_gaps", GAPS, ""),
                column("change_gaps", "cause", cause),
                table("change_marks", MARKS, tableOptions),
                column("trades", "maker_fee", "BIGINT NOT NULL DEFAULT 0"),
                column("trades", "taker_fee", "BIGINT NOT NULL DEFAULT 0"),
                column("trades", "auction", "INTEGER NOT NULL DEFAULT 0"));
    }

    private static Step table(String name, String columns, String options) {
        return new Step(name, "oms_group", "CREATE TABLE " + name + " (\n" + columns.indent(4) + ")" + options);
    }

    private static Step column(String table, String name, String type) {
        return new Step(table, name, "ALTER TABLE " + table + " ADD COLUMN " + name + " " + type);
    }
}
