package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.requests.parquet.Column;
import io.kestrel.requests.parquet.ParquetReader;
import io.kestrel.requests.parquet.ParquetWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files as another program reads them. */
final class ParquetTest {
    @TempDir
    Path folder;

    @Test
    void duckDbReadsTheRecordAsItIs() throws SQLException {
        var venue = new TestVenue(1, 5);
        venue.trade(1_000);
        venue.drain();
        venue.command(1, new OmsCall.SealRequests());
        TestCopy copy = new TestCopy(venue, folder, 1).catchUp();
        String requests = "'" + folder + "/requests-*/*/*.requests.parquet'";
        String results = requests.replace(".requests.", ".results.");

        assertThat(query("FROM " + results + " WHERE account = 3", Results.COLUMNS))
                .containsExactlyInAnyOrderElementsOf(copy.rows(3, PartTable.RESULTS));
        // As in the manual.
        assertThat(query(
                        "SELECT r.* REPLACE (coalesce(r.sequence, a.sequence) AS sequence) FROM " + requests
                                + " r LEFT JOIN " + results
                                + " a ON r.outcome = 'pending' AND a.kind = 'accepted' AND a.account = r.account AND a.request = r.request"
                                + " WHERE r.account = 3 ORDER BY r.request",
                        RequestTable.COLUMNS))
                .anyMatch(row -> RequestTable.OUTCOME.of(row) == RequestTable.PENDING)
                .zipSatisfy(copy.rows(3, PartTable.REQUESTS), (theirs, own) -> {
                    assertThat(RequestTable.SEQUENCE.of(theirs)).isEqualTo(RequestTable.SEQUENCE.of(own));
                    if (RequestTable.OUTCOME.of(theirs) != RequestTable.PENDING) {
                        assertThat(theirs).isEqualTo(own);
                    }
                });
    }

    @Test
    void timesAreInstantsInAnyZone() throws SQLException {
        var venue = new TestVenue(1, 5);
        venue.trade(100);
        venue.command(1, new OmsCall.SealRequests());
        new TestCopy(venue, folder, 1).catchUp();
        for (PartTable table : PartTable.values()) {
            assertThat(query(
                            "FROM '" + folder + "/requests-*/*/*" + table.suffix()
                                    + "' WHERE typeof(time) = 'TIMESTAMP WITH TIME ZONE'",
                            table.columns()))
                    .isNotEmpty();
        }
    }

    @Test
    void everyWidthAndPatternOfNullsComesBack() throws IOException, SQLException {
        Columns table = new Columns();
        table.text("label", "a", "b", "c");
        for (int bits = 1; bits <= Long.SIZE; bits += 7) {
            table.number("rising" + bits, Column.Form.RISING);
            table.number("repeating" + bits, Column.Form.REPEATING);
        }
        List<Column> columns = table.list();
        var random = new SplittableRandom(1);
        for (int count : new int[] {0, 1, 2, 9, 513, 514, 70_000}) {
            List<long[]> rows = new ArrayList<>();
            Path file = folder.resolve(count + ".parquet");
            try (var out = new ParquetWriter(file, columns)) {
                while (rows.size() < count) {
                    // The first row group has few nulls, the second many, and the third nothing else.
                    int nulls = rows.size() / 32_768;
                    long[] row = new long[columns.size()];
                    Arrays.setAll(
                            row,
                            at -> random.nextInt(2) < nulls
                                    ? 0
                                    : at == 0 ? random.nextInt(4) : random.nextLong() >> (63 - (at - 1) / 2 * 7));
                    rows.add(row);
                    out.add(row);
                }
                out.finish(new byte[] {1});
            }
            assertThat(Arrays.deepEquals(query("FROM '" + file + "'", columns).toArray(), rows.toArray()))
                    .as("%d rows", count)
                    .isTrue();
            try (ParquetReader in = ParquetReader.open(file)) {
                in.check();
                for (Column column : columns) {
                    LongStream values = LongStream.empty();
                    for (int group = 0; group < in.groups(); group++) {
                        values = LongStream.concat(values, LongStream.of(in.read(group, column)));
                    }
                    assertThat(values.toArray())
                            .isEqualTo(rows.stream().mapToLong(column::of).toArray());
                }
            }
        }
    }

    private static List<long[]> query(String sql, List<Column> columns) throws SQLException {
        String plain = columns.stream()
                .map(column -> column.form() == Column.Form.TIME ? "epoch_ms(time)" : '"' + column.name() + '"')
                .collect(Collectors.joining(", ", "SELECT ", " FROM (" + sql + ")"));
        List<long[]> rows = new ArrayList<>();
        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duckDb.createStatement();
                ResultSet found = statement.executeQuery(plain)) {
            while (found.next()) {
                long[] row = new long[columns.size()];
                for (Column column : columns) {
                    Object value = found.getObject(column.index() + 1);
                    row[column.index()] = value == null
                            ? column.absent()
                            : value instanceof Long number
                                    ? number
                                    : column.labels().indexOf((String) value) + 1;
                }
                rows.add(row);
            }
        }
        return rows;
    }
}
