package io.kestrel.ledger;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Gives many rows of numbers to an {@code INSERT ... SELECT} that lacks its {@code FROM}, and calls them {@code column1} and
 * so on.
 */
@FunctionalInterface
interface BulkInsert {
    void run(long[][] columns, int rows) throws SQLException;

    /** For SQLite, which keeps a long statement prepared. */
    static BulkInsert ofValues(Connection connection, String insert, int width) throws SQLException {
        int most = 128;
        String row = "(" + repeated("?", width) + ")";
        PreparedStatement many = connection.prepareStatement(insert + " FROM (VALUES " + repeated(row, most) + ")");
        PreparedStatement one = connection.prepareStatement(insert + " FROM (VALUES " + row + ")");
        return (columns, rows) -> {
            for (int next = 0; next < rows; ) {
                int count = rows - next >= most ? most : 1;
                PreparedStatement statement = count == 1 ? one : many;
                for (int parameter = 1; parameter <= count * width; next++) {
                    for (long[] column : columns) {
                        statement.setLong(parameter++, column[next]);
                    }
                }
                statement.addBatch();
            }
            many.executeBatch();
            one.executeBatch();
        };
    }

    /** For PostgreSQL, which parses the statement each time, so it must be short. */
    static BulkInsert ofArrays(Connection connection, String insert, int width) throws SQLException {
        String names =
                IntStream.rangeClosed(1, width).mapToObj(n -> "column" + n).collect(Collectors.joining(", "));
        PreparedStatement statement = connection.prepareStatement(
                insert + " FROM unnest(" + repeated("CAST(? AS bigint[])", width) + ") AS given(" + names + ")");
        return (columns, rows) -> {
            for (int column = 0; column < width; column++) {
                statement.setObject(column + 1, Arrays.copyOf(columns[column], rows));
            }
            statement.executeUpdate();
        };
    }

    private static String repeated(String item, int times) {
        return String.join(", ", Collections.nCopies(times, item));
    }
}
