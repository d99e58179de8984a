package io.kestrel.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WholeNumberRowsTest {
    @Test
    void everyWholeNumberComesBack() throws SQLException {
        assertThat(read("(0, -7), (9223372036854775807, -9223372036854775808)"))
                .containsExactly(List.of(0L, -7L), List.of(Long.MAX_VALUE, Long.MIN_VALUE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "5.0", "1e19", "9e999", "'5'", "'5],[6,7'"})
    void theRowsEndBeforeAnyOtherValue(String other) throws SQLException {
        assertThat(read("(1, 2), (3, " + other + "), (5, 6)")).containsExactly(List.of(1L, 2L));
        assertThat(read("(" + other + ", 2)")).isEmpty();
    }

    @Test
    void aBlobLeavesNone() throws SQLException {
        assertThat(read("(1, 2), (3, CAST(5 AS BLOB))")).isEmpty();
    }

    private static List<List<Long>> read(String values) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:")) {
            WholeNumberRows rows =
                    WholeNumberRows.select(connection, "column1, column2", "FROM (VALUES " + values + ")");
            List<List<Long>> found = new ArrayList<>();
            for (long[] row = new long[2]; rows.next(row); ) {
                found.add(List.of(row[0], row[1]));
            }
            return found;
        }
    }
}
