package io.kestrel.ledger.database;

import static io.kestrel.ledger.database.BulkInsert.Type.BIGINT;
import static io.kestrel.ledger.database.BulkInsert.Type.INTEGER;
import static io.kestrel.ledger.database.BulkInsert.Type.SIDE;

import io.kestrel.ledger.database.BulkInsert.Column;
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
    /** A trade of 0.1.0 has no time, and none of the other optional columns. */
    private static final List<Column> COLUMNS = List.of(
            new Column("id", BIGINT, false, false),
            new Column("matching_group", INTEGER, false, true),
            new Column("result_id", BIGINT, false, false),
            new Column("instrument", INTEGER, false, false),
            new Column("buyer", INTEGER, false, false),
            new Column("seller", INTEGER, false, false),
            new Column("price", BIGINT, false, false),
            new Column("quantity", BIGINT, false, false),
            new Column("time_ms", BIGINT, true, false),
            new Column("generation", INTEGER, true, true),
            new Column("taker_side", SIDE, true, false),
            new Column("buyer_request", BIGINT, true, false),
            new Column("seller_request", BIGINT, true, false),
            new Column("maker_fee", BIGINT, false, true),
            new Column("taker_fee", BIGINT, false, true),
            new Column("auction", INTEGER, false, true),
            new Column("oms_group", INTEGER, false, true));

    /** Leaves out a row with a value that reading would round, cut or make up. SQLite stores anything in any column. */
    private static final String EXACT =
            whole("id", "result_id", "price", "quantity", "maker_fee", "taker_fee") + " AND "
                    + small("matching_group", "instrument", "buyer", "seller")
                    + " AND ((time_ms IS NULL AND generation IS NULL AND taker_side IS NULL"
                    + " AND buyer_request IS NULL AND seller_request IS NULL AND maker_fee = 0 AND taker_fee = 0"
                    + " AND auction = 0)"
                    + " OR (time_ms <> 0 AND taker_side IN ('buy', 'sell') AND auction IN (0, 1) AND "
                    + whole("time_ms", "buyer_request", "seller_request") + " AND " + small("generation") + "))";

    private static final int ROWS_AN_INSERT = 4096;

    private final int omsGroup;
    private final BulkInsert insert;
    private final PreparedStatement select;
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Trade trade = new Trade();

    TradeRows(Connection connection, Database database, int omsGroup) throws SQLException {
        this.omsGroup = omsGroup;
        insert = database.bulkInsert(connection, "trades", COLUMNS);
        select = connection.prepareStatement("SELECT "
                + Column.namesOf(COLUMNS.subList(0, COLUMNS.size() - 1))
                        .replace("taker_side", "CASE taker_side WHEN 'buy' THEN 1 ELSE 0 END")
                + " FROM trades WHERE oms_group = ? AND id > ? AND id <= ? AND " + EXACT + " ORDER BY id");
    }

    @Override
    public void insert(List<Block> blocks) throws SQLException {
        long id = blocks.get(0).after().id();
        long lastId = blocks.get(blocks.size() - 1).last().id();
        boolean[] bare = new boolean[(int) Math.min(ROWS_AN_INSERT, lastId - id)];
        long[][] columns = new long[COLUMNS.size()][bare.length];
        int rows = 0;
        for (Block block : blocks) {
            for (messages.wrap(block.messages()); messages.nextMessage(message); ) {
                trade.read(message);
                bare[rows] = trade.timeMs == 0;
                put(columns, rows++, ++id);
                if (rows == ROWS_AN_INSERT || id == lastId) {
                    insert.run(columns, bare, rows);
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
        columns[15][row] = trade.auction ? 1 : 0;
        columns[16][row] = omsGroup;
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
        trade.auction = row.getInt(16) == 1;
        return trade;
    }
}
