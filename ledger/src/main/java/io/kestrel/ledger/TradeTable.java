package io.kestrel.ledger;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;

/** One stream's rows and cursor in the database. After any exception, close it and open another. */
final class TradeTable implements AutoCloseable {
    private static final int FORMAT = 1;
    private static final String COLUMNS = "id, matching_group, result_id, instrument, buyer, seller, price, quantity";
    private static final int COLUMN_COUNT = 8;
    private static final int ROWS_A_STATEMENT = 128;
    private static final int AUDIT_FETCH_ROWS = 10_000;
    private static final int QUERY_TIMEOUT_MS = 60_000;

    private final Connection connection;
    private final int omsGroup;
    private final PreparedStatement moveCursor;
    private final PreparedStatement insertMany;
    private final PreparedStatement insertOne;
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Trade trade = new Trade();

    private TradeTable(Connection connection, int omsGroup) throws SQLException {
        this.connection = connection;
        this.omsGroup = omsGroup;
        moveCursor = connection.prepareStatement(
                "UPDATE cursors SET id = ?, checksum = ? WHERE oms_group = ? AND id = ? AND checksum = ?");
        insertMany = prepareInsert(ROWS_A_STATEMENT);
        insertOne = prepareInsert(1);
    }

    /** Creates whatever is missing. One at a time, because neither database lets two sessions create one table. */
    static synchronized TradeTable open(Database database, String cluster, int omsGroup) throws SQLException {
        Connection connection = database.connect();
        try {
            connection.setNetworkTimeout(Runnable::run, QUERY_TIMEOUT_MS);
            create(connection, database.tableOptions(), cluster, omsGroup);
            requireOwner(connection, cluster);
            connection.commit();
            return new TradeTable(connection, omsGroup);
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
    }

    /** Where the posted trades end. */
    Position cursor() throws SQLException {
        Position cursor = readCursor();
        connection.commit();
        return cursor;
    }

    /**
     * Durably posts consecutive blocks and moves the cursor past them, or does neither.
     *
     * @return false if the cursor was not at the start of the blocks, because another ledger has moved it
     */
    boolean post(List<Block> blocks) throws SQLException {
        Position after = blocks.get(0).after();
        Position last = blocks.get(blocks.size() - 1).last();
        // The cursor goes first: its row lock makes a second ledger wait, and then find that it has lost.
        if (!moveCursor(after, last)) {
            connection.rollback();
            return false;
        }
        insert(blocks, after.id(), last.id() - after.id());
        connection.commit();
        return true;
    }

    /** Moves the cursor over IDs that no longer exist anywhere, and records the gap. */
    void skip(Position from, Position to) throws SQLException {
        if (!moveCursor(from, to)) {
            throw new SQLException("another ledger has moved the cursor of " + Streams.trades(omsGroup));
        }
        new Gaps(connection, omsGroup).add(new Gaps.Gap(from, to));
        connection.commit();
    }

    /** Encodes every row through the cursor again, to see whether the rows give the stream's running checksum. */
    Audit audit() throws SQLException {
        Position cursor = readCursor();
        Position from = Position.START;
        String fault = "";
        for (Gaps.Gap gap : new Gaps(connection, omsGroup).through(cursor.id())) {
            fault = fault.isEmpty() ? faultBetween(from, gap.from()) : fault;
            from = gap.to();
        }
        fault = fault.isEmpty() ? faultBetween(from, cursor) : fault;
        connection.commit();
        return new Audit(Streams.trades(omsGroup), cursor, fault);
    }

    private String faultBetween(Position from, Position to) throws SQLException {
        Writer encoded = new Writer();
        long id = from.id();
        int checksum = from.checksum();
        try (PreparedStatement select = connection.prepareStatement(
                "SELECT " + COLUMNS + " FROM trades WHERE oms_group = ? AND id > ? AND id <= ? ORDER BY id")) {
            select.setInt(1, omsGroup);
            select.setLong(2, from.id());
            select.setLong(3, to.id());
            select.setFetchSize(AUDIT_FETCH_ROWS);
            try (ResultSet row = select.executeQuery()) {
                while (row.next() && row.getLong(1) == id + 1) {
                    read(row).write(encoded.beginMessage());
                    encoded.endMessage();
                    if (++id % AUDIT_FETCH_ROWS == 0) {
                        checksum = Checksum.extend(checksum, encoded.view());
                        encoded.clear();
                    }
                }
            }
        }
        if (id != to.id()) {
            return "trade " + (id + 1) + " is missing";
        }
        return Checksum.extend(checksum, encoded.view()) == to.checksum()
                ? ""
                : "the " + (id - from.id()) + " rows do not give the stream's checksum";
    }

    private boolean moveCursor(Position from, Position to) throws SQLException {
        moveCursor.setLong(1, to.id());
        moveCursor.setLong(2, Integer.toUnsignedLong(to.checksum()));
        moveCursor.setInt(3, omsGroup);
        moveCursor.setLong(4, from.id());
        moveCursor.setLong(5, Integer.toUnsignedLong(from.checksum()));
        return moveCursor.executeUpdate() > 0;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private void insert(List<Block> blocks, long afterId, long count) throws SQLException {
        long inFullStatements = count - count % ROWS_A_STATEMENT;
        long row = 0;
        for (Block block : blocks) {
            messages.wrap(block.messages());
            for (; messages.nextMessage(message); row++) {
                trade.read(message);
                if (row < inFullStatements) {
                    int slot = (int) (row % ROWS_A_STATEMENT);
                    bind(insertMany, slot * COLUMN_COUNT, afterId + row + 1);
                    if (slot == ROWS_A_STATEMENT - 1) {
                        insertMany.addBatch();
                    }
                } else {
                    bind(insertOne, 0, afterId + row + 1);
                    insertOne.addBatch();
                }
            }
        }
        insertMany.executeBatch();
        insertOne.executeBatch();
    }

    private void bind(PreparedStatement insert, int offset, long id) throws SQLException {
        insert.setLong(offset + 1, id);
        insert.setInt(offset + 2, trade.matchingGroup);
        insert.setLong(offset + 3, trade.resultId);
        insert.setInt(offset + 4, trade.instrument);
        insert.setInt(offset + 5, trade.buyer);
        insert.setInt(offset + 6, trade.seller);
        insert.setLong(offset + 7, trade.price);
        insert.setLong(offset + 8, trade.quantity);
    }

    private Trade read(ResultSet row) throws SQLException {
        trade.matchingGroup = row.getInt(2);
        trade.resultId = row.getLong(3);
        trade.instrument = row.getInt(4);
        trade.buyer = row.getInt(5);
        trade.seller = row.getInt(6);
        trade.price = row.getLong(7);
        trade.quantity = row.getLong(8);
        return trade;
    }

    private Position readCursor() throws SQLException {
        try (PreparedStatement select =
                connection.prepareStatement("SELECT id, checksum FROM cursors WHERE oms_group = ?")) {
            select.setInt(1, omsGroup);
            try (ResultSet row = select.executeQuery()) {
                if (!row.next()) {
                    throw new SQLException("the cursor of " + Streams.trades(omsGroup) + " has been deleted");
                }
                return new Position(row.getLong(1), (int) row.getLong(2));
            }
        }
    }

    private PreparedStatement prepareInsert(int rows) throws SQLException {
        String row = "(" + omsGroup + ", ?".repeat(COLUMN_COUNT) + ")";
        return connection.prepareStatement("INSERT INTO trades (oms_group, " + COLUMNS + ") VALUES "
                + String.join(", ", Collections.nCopies(rows, row)));
    }

    private static void create(Connection connection, String options, String cluster, int omsGroup)
            throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    CREATE TABLE IF NOT EXISTS cursors (
                        oms_group INTEGER PRIMARY KEY, id BIGINT NOT NULL, checksum BIGINT NOT NULL,
                        cluster TEXT NOT NULL, format INTEGER NOT NULL)""");
            statement.execute("""
                    CREATE TABLE IF NOT EXISTS trades (
                        oms_group INTEGER NOT NULL, id BIGINT NOT NULL,
                        matching_group INTEGER NOT NULL, result_id BIGINT NOT NULL, instrument INTEGER NOT NULL,
                        buyer INTEGER NOT NULL, seller INTEGER NOT NULL, price BIGINT NOT NULL, quantity BIGINT NOT NULL,
                        PRIMARY KEY (oms_group, id))""" + options);
            statement.execute(Gaps.CREATE);
        }
        // SQLite waits for another writer only if the transaction has not yet read.
        connection.commit();
        try (PreparedStatement insert =
                connection.prepareStatement("INSERT INTO cursors VALUES (?, 0, 0, ?, ?) ON CONFLICT DO NOTHING")) {
            insert.setInt(1, omsGroup);
            insert.setString(2, cluster);
            insert.setInt(3, FORMAT);
            insert.executeUpdate();
        }
    }

    private static void requireOwner(Connection connection, String cluster) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT cluster, format FROM cursors")) {
            while (row.next()) {
                if (row.getInt(2) != FORMAT) {
                    throw new SQLException("the database has format " + row.getInt(2) + ", not " + FORMAT);
                }
                if (!cluster.equals(row.getString(1))) {
                    throw new SQLException("the database belongs to cluster " + row.getString(1) + ", not " + cluster);
                }
            }
        }
    }
}
