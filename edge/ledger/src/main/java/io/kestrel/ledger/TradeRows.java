package io.kestrel.ledger;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One group's rows in {@code trades}. */
final class TradeRows implements Rows {
    private static final String COLUMNS = "id, matching_group, result_id, instrument, buyer, seller, price, quantity,"
            + " time_ms, generation, taker_side, buyer_request, seller_request";
    /** Leaves out a row with a value that reading would round, cut or make up. SQLite stores anything in any column. */
    private static final String EXACT = whole("id", "result_id", "price", "quantity") + " AND "
            + small("matching_group", "instrument", "buyer", "seller")
            + " AND ((time_ms IS NULL AND generation IS NULL AND taker_side IS NULL"
            + " AND buyer_request IS NULL AND seller_request IS NULL)"
            + " OR (time_ms <> 0 AND taker_side IN ('buy', 'sell') AND "
            + whole("time_ms", "buyer_request", "seller_request") + " AND " + small("generation") + "))";

    private static final int COLUMN_COUNT = 13;
    private static final int ROWS_A_STATEMENT = 128;

    private final Connection connection;
    private final int omsGroup;
    private final PreparedStatement insertMany;
    private final PreparedStatement insertOne;
    private final PreparedStatement select;
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Trade trade = new Trade();

    TradeRows(Connection connection, int omsGroup) throws SQLException {
        this.connection = connection;
        this.omsGroup = omsGroup;
        insertMany = prepareInsert(ROWS_A_STATEMENT);
        insertOne = prepareInsert(1);
        select = connection.prepareStatement(
                "SELECT " + COLUMNS.replace("taker_side", "CASE taker_side WHEN 'buy' THEN 1 ELSE 0 END")
                        + " FROM trades WHERE oms_group = ? AND id > ? AND id <= ? AND " + EXACT + " ORDER BY id");
    }

    @Override
    public void insert(List<Block> blocks) throws SQLException {
        long afterId = blocks.get(0).after().id();
        long count = blocks.get(blocks.size() - 1).last().id() - afterId;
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

    @Override
    public int encode(long afterId, long lastId, Writer out) throws SQLException {
        int count = 0;
        try (ResultSet row = Sql.bound(select, omsGroup, afterId, lastId).executeQuery()) {
            for (; row.next() && row.getLong(1) == afterId + count + 1; count++) {
                read(row).write(out.beginMessage());
                out.endMessage();
            }
        }
        return count;
    }

    private static String whole(String... columns) {
        return each("%1$s = CAST(%1$s AS BIGINT)", columns);
    }

    private static String small(String... columns) {
        return whole(columns) + " AND " + each("%s BETWEEN 0 AND " + Integer.MAX_VALUE, columns);
    }

    private static String each(String condition, String... columns) {
        return Stream.of(columns).map(condition::formatted).collect(Collectors.joining(" AND "));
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
        if (trade.timeMs == 0) {
            for (int column = 9; column <= COLUMN_COUNT; column++) {
                insert.setNull(offset + column, Types.INTEGER);
            }
        } else {
            insert.setLong(offset + 9, trade.timeMs);
            insert.setInt(offset + 10, trade.generation);
            insert.setInt(offset + 11, trade.takerBuys ? 1 : 0);
            insert.setLong(offset + 12, trade.buyerRequest);
            insert.setLong(offset + 13, trade.sellerRequest);
        }
    }

    private Trade read(ResultSet row) throws SQLException {
        trade.matchingGroup = row.getInt(2);
        trade.resultId = row.getLong(3);
        trade.instrument = row.getInt(4);
        trade.buyer = row.getInt(5);
        trade.seller = row.getInt(6);
        trade.price = row.getLong(7);
        trade.quantity = row.getLong(8);
        trade.timeMs = row.getLong(9);
        trade.generation = row.getInt(10);
        trade.takerBuys = row.getInt(11) == 1;
        trade.buyerRequest = row.getLong(12);
        trade.sellerRequest = row.getLong(13);
        return trade;
    }

    private PreparedStatement prepareInsert(int rows) throws SQLException {
        // The database turns the side into text, which spares each row a string's conversion.
        String row = "(" + omsGroup + ", ?".repeat(10) + ", CASE ? WHEN 1 THEN 'buy' WHEN 0 THEN 'sell' END, ?, ?)";
        return connection.prepareStatement("INSERT INTO trades (oms_group, " + COLUMNS + ") VALUES "
                + String.join(", ", Collections.nCopies(rows, row)));
    }
}
