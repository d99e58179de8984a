package io.kestrel.ledger;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One group's rows in {@code trades}. */
final class TradeRows implements Rows {
    private static final String COLUMNS = "id, matching_group, result_id, instrument, buyer, seller, price, quantity,"
            + " time_ms, generation, taker_side, buyer_request, seller_request, maker_fee, taker_fee";
    /** Leaves out a row with a value that reading would round, cut or make up. SQLite stores anything in any column. */
    private static final String EXACT =
            whole("id", "result_id", "price", "quantity", "maker_fee", "taker_fee") + " AND "
                    + small("matching_group", "instrument", "buyer", "seller")
                    + " AND ((time_ms IS NULL AND generation IS NULL AND taker_side IS NULL"
                    + " AND buyer_request IS NULL AND seller_request IS NULL AND maker_fee = 0 AND taker_fee = 0)"
                    + " OR (time_ms <> 0 AND taker_side IN ('buy', 'sell') AND "
                    + whole("time_ms", "buyer_request", "seller_request") + " AND " + small("generation") + "))";

    /** A trade of 0.1.0 has no time, and none of what follows it. */
    private static final String INSERT = """
            INSERT INTO trades (oms_group, %s)
            SELECT %s, column1, column2, column3, column4, column5, column6, column7, column8, NULLIF(column9, 0),
                CASE WHEN column9 <> 0 THEN column10 END,
                CASE WHEN column9 = 0 THEN NULL WHEN column11 = 1 THEN 'buy' ELSE 'sell' END,
                CASE WHEN column9 <> 0 THEN column12 END, CASE WHEN column9 <> 0 THEN column13 END, column14, column15""";

    private static final int COLUMN_COUNT = 15;
    private static final int ROWS_AN_INSERT = 4096;

    private final int omsGroup;
    private final BulkInsert insert;
    private final PreparedStatement select;
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Trade trade = new Trade();

    TradeRows(Connection connection, Database database, int omsGroup) throws SQLException {
        this.omsGroup = omsGroup;
        insert = database.bulkInsert(connection, INSERT.formatted(COLUMNS, omsGroup), COLUMN_COUNT);
        select = connection.prepareStatement(
                "SELECT " + COLUMNS.replace("taker_side", "CASE taker_side WHEN 'buy' THEN 1 ELSE 0 END")
                        + " FROM trades WHERE oms_group = ? AND id > ? AND id <= ? AND " + EXACT + " ORDER BY id");
    }

    @Override
    public void insert(List<Block> blocks) throws SQLException {
        long id = blocks.get(0).after().id();
        long lastId = blocks.get(blocks.size() - 1).last().id();
        long[][] columns = new long[COLUMN_COUNT][(int) Math.min(ROWS_AN_INSERT, lastId - id)];
        int rows = 0;
        for (Block block : blocks) {
            for (messages.wrap(block.messages()); messages.nextMessage(message); ) {
                trade.read(message);
                put(columns, rows++, ++id);
                if (rows == ROWS_AN_INSERT || id == lastId) {
                    insert.run(columns, rows);
                    rows = 0;
                }
            }
        }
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

    @EveryField(of = Trade.class)
    private void put(long[][] columns, int row, long id) {
        columns[0][row] = id;
        columns[1][row] = trade.matchingGroup;
        columns[2][row] = trade.resultId;
        columns[3][row] = trade.instrument;
        columns[4][row] = trade.buyer;
        columns[5][row] = trade.seller;
        columns[6][row] = trade.price;
        columns[7][row] = trade.quantity;
        columns[8][row] = trade.timeMs;
        columns[9][row] = trade.generation;
        columns[10][row] = trade.takerBuys ? 1 : 0;
        columns[11][row] = trade.buyerRequest;
        columns[12][row] = trade.sellerRequest;
        columns[13][row] = trade.makerFee;
        columns[14][row] = trade.takerFee;
    }

    @EveryField(of = Trade.class)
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
        trade.makerFee = row.getLong(14);
        trade.takerFee = row.getLong(15);
        return trade;
    }
}
