package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Sorts a day's entries by holding and time, in a temporary SQLite file, as they need not fit in memory. */
final class SortedEntries implements AutoCloseable {
    private static final int BATCH_ROWS = 10_000;

    private final Connection connection = DriverManager.getConnection("jdbc:sqlite:");
    private final PreparedStatement insert;
    private final LongHashSet holdings = new LongHashSet();
    private long rows;
    private @Nullable ResultSet sorted;
    private boolean more;

    SortedEntries() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE entries"
                    + " (holding, time_ms, rank, units, kind, reference, instrument, price, quantity, request)");
        }
        connection.setAutoCommit(false);
        insert = connection.prepareStatement("INSERT INTO entries VALUES (?" + ", ?".repeat(9) + ")");
    }

    static KestrelException failure(SQLException cause) {
        return new KestrelException("cannot sort the day's entries in a temporary file: " + cause.getMessage(), cause);
    }

    void add(Entry entry) {
        long holding = Entry.holding(entry.account(), entry.asset());
        holdings.add(holding);
        Entry.Reason reason = entry.reason().get();
        try {
            insert.setLong(1, holding);
            insert.setLong(2, entry.timeMs());
            insert.setInt(3, reason.kind().rank());
            insert.setLong(4, entry.units());
            insert.setString(5, reason.kind().name());
            insert.setString(6, reason.reference());
            insert.setString(7, reason.instrument());
            insert.setString(8, reason.price());
            insert.setString(9, reason.quantity());
            insert.setString(10, reason.order());
            insert.addBatch();
            if (++rows % BATCH_ROWS == 0) {
                insert.executeBatch();
            }
        } catch (SQLException e) {
            throw failure(e);
        }
    }

    Set<Long> holdings() {
        return holdings;
    }

    /** A holding's next entry, or null. Ask for the holdings in rising order, and add nothing afterwards. */
    @Nullable
    Entry next(long holding) throws SQLException {
        if (sorted == null) {
            insert.executeBatch();
            sorted = connection
                    .createStatement()
                    .executeQuery("SELECT * FROM entries ORDER BY holding, time_ms, rank, rowid");
            more = sorted.next();
        }
        if (!more || sorted.getLong(1) != holding) {
            return null;
        }
        var reason = new Entry.Reason(
                Entry.Kind.valueOf(sorted.getString(5)),
                sorted.getString(6),
                sorted.getString(7),
                sorted.getString(8),
                sorted.getString(9),
                sorted.getString(10));
        var entry = new Entry(
                sorted.getLong(2), Entry.account(holding), Entry.asset(holding), sorted.getLong(4), () -> reason);
        more = sorted.next();
        return entry;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
