package io.kestrel.lab.check;

import io.kestrel.lab.csv.Column;
import io.kestrel.protocol.Trade;
import java.util.List;

/** The columns of {@code trades-N.csv}. */
public final class TradeRow {
    public static final List<Column> COLUMNS = List.of(
            Column.number("id"),
            Column.number("prev_id"),
            Column.small("group"),
            Column.number("result_id"),
            Column.small("instrument"),
            Column.small("buyer"),
            Column.small("seller"),
            Column.number("price"),
            Column.number("quantity"),
            Column.number("seen_us"));

    public static final int ID = 0;
    public static final int PREV_ID = 1;
    public static final int GROUP = 2;
    public static final int RESULT_ID = 3;
    public static final int INSTRUMENT = 4;
    public static final int BUYER = 5;
    public static final int SELLER = 6;
    public static final int PRICE = 7;
    public static final int QUANTITY = 8;
    public static final int SEEN_US = 9;

    private TradeRow() {}

    public static void fill(long[] row, long previousId, Trade trade, long seenUs) {
        row[ID] = previousId + 1;
        row[PREV_ID] = previousId;
        row[GROUP] = trade.matchingGroup;
        row[RESULT_ID] = trade.resultId;
        row[INSTRUMENT] = trade.instrument;
        row[BUYER] = trade.buyer;
        row[SELLER] = trade.seller;
        row[PRICE] = trade.price;
        row[QUANTITY] = trade.quantity;
        row[SEEN_US] = seenUs;
    }
}
