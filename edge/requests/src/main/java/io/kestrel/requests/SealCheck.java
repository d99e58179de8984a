package io.kestrel.requests;

import io.kestrel.requests.parquet.Column;
import io.kestrel.requests.parquet.ParquetReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Compares a new Parquet file with a second reading of its spool. A bit that flips before the file's checksums are made would
 * otherwise last for good, since the spool is then deleted.
 */
final class SealCheck {
    /** It is odd, so a change of any one value changes its column's hash. */
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private SealCheck() {}

    static boolean hasSameRows(Path file, PartTable table, SpooledRows spool) throws IOException {
        List<Column> columns = table.columns();
        long[] spooled = new long[columns.size()];
        spool.read(table, 0, row -> {
            for (int column = 0; column < row.length; column++) {
                spooled[column] = extend(spooled[column], row[column]);
            }
            return true;
        });
        long[] stored = new long[columns.size()];
        try (ParquetReader reader = ParquetReader.open(file)) {
            for (int group = 0; group < reader.groups(); group++) {
                for (Column column : columns) {
                    stored[column.index()] =
                            Arrays.stream(reader.read(group, column)).reduce(stored[column.index()], SealCheck::extend);
                }
            }
        }
        return Arrays.equals(spooled, stored);
    }

    private static long extend(long hash, long value) {
        return (hash + value + 1) * MULTIPLIER;
    }
}
