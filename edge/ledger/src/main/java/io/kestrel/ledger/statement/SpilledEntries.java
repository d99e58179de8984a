package io.kestrel.ledger.statement;

import io.kestrel.ledger.statement.SortedEntries.Run;
import io.kestrel.protocol.Writer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The runs of {@link SortedEntries} in a temporary SQLite file. */
final class SpilledEntries implements AutoCloseable {
    private final Connection connection = DriverManager.getConnection("jdbc:sqlite:");
    private final PreparedStatement insert;
    private @Nullable ResultSet sorted;

    SpilledEntries() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE runs (holding, generation, entries)");
            // Sorting the rows themselves would hold a run of each spill in memory at once.
            statement.execute("CREATE INDEX in_order ON runs (holding, generation)");
        }
        connection.setAutoCommit(false);
        insert = connection.prepareStatement("INSERT INTO runs VALUES (?, ?, ?)");
    }

    void add(Run run) throws SQLException {
        insert.setLong(1, run.key().holding());
        insert.setInt(2, run.key().generation());
        insert.setBytes(3, Writer.copyOf(run.entries()).byteArray());
        insert.execute();
    }

    /** By key, and then as they were added. Null at the end. */
    @Nullable
    Run next() throws SQLException {
        if (sorted == null) {
            sorted =
                    connection.createStatement().executeQuery("SELECT * FROM runs ORDER BY holding, generation, rowid");
        }
        return sorted.next()
                ? new Run(
                        new SortedEntries.Key(sorted.getLong(1), sorted.getInt(2)),
                        new UnsafeBuffer(sorted.getBytes(3)))
                : null;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
