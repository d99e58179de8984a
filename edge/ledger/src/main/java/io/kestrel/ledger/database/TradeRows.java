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

    private static final String VALUES = Column.namesOf(COLUMNS.subList(0, COLUMNS.size() - 1))
            .replace("taker_side", "CASE taker_side WHEN 'buy' THEN 1 WHEN 'sell' THEN 0 END");

    private static final String RANGE = "FROM trades WHERE oms_group = ? AND id > ? AND id <= ?";

    private static final int ROWS_AN_INSERT = 4096;

    private final Connection connection;
    private final boolean onSqlite;
    private final int omsGroup;
    private final BulkInsert insert;
    private final PreparedStatement select;
    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Trade trade = new Trade();
    private final long[] values = new long[COLUMNS.size() - 1];

    TradeRows(Connection connection, Database database, int omsGroup) throws SQLException {
        this.connection = connection;
        this.onSqlite = database instanceof SqliteDatabase;
        this.omsGroup = omsGroup;
        insert = database.bulkInsert(connection, "trades", COLUMNS);
        select = connection.prepareStatement("SELECT " + VALUES + " " + RANGE + " AND " + EXACT + " ORDER BY id");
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
        int count = onSqlite ? encodeUsual(afterId, lastId, out) : 0;
        try (ResultSet row =
                Sql.bound(select, omsGroup, afterId + count, lastId).executeQuery()) {
            for (; row.next() && row.getLong(1) == afterId + count + 1; count++) {
                for (int column = 1; column < values.length; column++) {
                    values[column] = row.getLong(column + 1);
                }
                encodeValues(out);
            }
        }
        return count;
    }

    /** Stops at the first row that is not plainly {@link #EXACT}, and leaves that to be judged by the query. */
    private int encodeUsual(long afterId, long lastId, Writer out) throws SQLException {
        WholeNumberRows rows = WholeNumberRows.select(connection, VALUES, RANGE, omsGroup, afterId, lastId);
        int count = 0;
        for (; rows.next(values) && values[0] == afterId + count + 1 && isUsual(); count++) {
            encodeValues(out);
        }
        return count;
    }

    private boolean isUsual() {
        long small = values[1] | values[3] | values[4] | values[5] | values[9];
        return small >>> (Integer.SIZE - 1) == 0 && values[8] != 0 && values[15] >>> 1 == 0;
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
    private void encodeValues(Writer out) {
        trade.matchingGroup = (int) values[1];
        trade.resultId = values[2];
        trade.instrument = (int) values[3];
        trade.buyer = (int) values[4];
        trade.seller = (int) values[5];
        trade.price = values[6];
        trade.quantity = values[7];
        trade.timeMs = values[8];
        trade.generation = (int) values[9];
        trade.takerBuys = values[10] == 1;
        trade.buyerRequest = values[11];
        trade.sellerRequest = values[12];
        trade.makerFee = values[13];
        trade.takerFee = values[14];
        trade.auction = values[15] == 1;
        trade.write(out.beginMessage());
        out.endMessage();
    }
}
