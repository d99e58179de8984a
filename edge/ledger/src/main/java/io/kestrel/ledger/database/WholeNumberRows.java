package io.kestrel.ledger.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;

/**
 * Rows of whole numbers that SQLite has handed over as one text, since a call through JDBC for each value costs twice as much. They end
 * before the first row with any other value. See journal/record-at-size.md.
 */
final class WholeNumberRows {
    private static final int SQLITE_ERROR = 1;
    private static final byte[] NONE = new byte[0];

    private final byte[] text;
    private int at;

    private WholeNumberRows(byte[] text) {
        this.text = text;
    }

    /** {@code from} is the rest of the query. SQLite does not promise the rows' order. */
    static WholeNumberRows select(Connection connection, String columns, String from, Object... values)
            throws SQLException {
        String query = "SELECT group_concat(json_array(" + columns + "), '') " + from;
        try {
            return new WholeNumberRows(
                    Sql.list(connection, query, row -> Objects.requireNonNullElse(row.getBytes(1), NONE), values)
                            .get(0));
        } catch (SQLException e) {
            // JSON cannot hold a BLOB.
            if (e.getErrorCode() == SQLITE_ERROR) {
                return new WholeNumberRows(NONE);
            }
            throw e;
        }
    }

    /** Returns false at the end, after which it must not be called again. */
    boolean next(long[] row) {
        if (at == text.length) {
            return false;
        }
        for (int column = 0; column < row.length; column++) {
            boolean negative = text[++at] == '-';
            at += negative ? 1 : 0;
            long value = 0;
            for (; text[at] >= '0' && text[at] <= '9'; at++) {
                value = 10 * value + text[at] - '0';
            }
            if (text[at] != (column + 1 < row.length ? ',' : ']')) {
                return false;
            }
            row[column] = negative ? -value : value;
        }
        at++;
        return true;
    }
}
