package io.kestrel.requests;

import static io.kestrel.requests.parquet.Column.Form.REPEATING;
import static io.kestrel.requests.parquet.Column.Form.RISING;

import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.requests.parquet.Column;
import java.util.List;

/** The table with a row for each {@link OrderEvent}. docs/operating/requests.md describes its columns. */
public final class Results {
    private static final Columns TABLE = new Columns();

    // These two are where the other table has them.
    public static final Column ACCOUNT = TABLE.number("account", RISING);
    public static final Column INSTRUMENT = TABLE.number("instrument", REPEATING);

    public static final Column REQUEST = TABLE.number("request", RISING);
    public static final Column TIME = TABLE.number("time", Column.Form.TIME);
    public static final Column KIND = TABLE.text("kind", (Object[]) OrderEvent.Kind.values());
    public static final Column MATCHING_GROUP = TABLE.number("matching_group", REPEATING);
    public static final Column SEQUENCE = TABLE.number("sequence", RISING);
    public static final Column RESULT_ID = TABLE.number("result_id", RISING);
    public static final Column PRICE = TABLE.number("price", REPEATING);
    public static final Column QUANTITY = TABLE.number("quantity", REPEATING);
    public static final Column LIQUIDITY = TABLE.text("liquidity", "taker", "maker", "auction");
    public static final Column FEE_RATE = TABLE.number("fee_rate", REPEATING);
    public static final Column REASON = TABLE.text("reason", (Object[]) CancelReason.values());
    public static final Column SIDE = TABLE.text("side", "buy", "sell");
    public static final Column ORDER_PRICE = TABLE.number("order_price", REPEATING);
    public static final Column OPEN = TABLE.number("open", REPEATING);
    public static final Column FILLED = TABLE.number("filled", REPEATING);

    public static final Column ID_HIGH = TABLE.number(RequestTable.ID_HIGH.name(), RISING);
    public static final Column ID_LOW = TABLE.number(RequestTable.ID_LOW.name(), REPEATING);
    public static final Column IMPROVEMENT = TABLE.number("improvement", REPEATING);
    public static final Column FEE = TABLE.number("fee", REPEATING);
    public static final Column REBATE = TABLE.number("rebate", REPEATING);
    public static final List<Column> COLUMNS = TABLE.list();

    private static final OrderEvent.Kind[] KINDS = OrderEvent.Kind.values();

    private Results() {}

    public static OrderEvent.Kind kindOf(long[] row) {
        return KINDS[(int) KIND.of(row) - 1];
    }

    /** Only the last row of a shared account's order has a valid one. */
    public static RequestId idOf(long[] row) {
        return new RequestId(ID_HIGH.of(row), ID_LOW.of(row));
    }

    static boolean isCensus(long[] row) {
        return isCensusKind(KIND.of(row));
    }

    static boolean isCensusKind(long code) {
        return code == Columns.code(OrderEvent.Kind.OPEN) || code == Columns.code(OrderEvent.Kind.WAITING);
    }

    /** Whether it is an order's last. */
    static boolean closes(long[] row) {
        return RESULT_ID.isIn(row) && QUANTITY.isIn(row) && !OPEN.isIn(row);
    }

    static boolean isAmong(long[] row, List<OmsReply.LostResults> lost) {
        return lost.stream().anyMatch(range -> range.include((int) MATCHING_GROUP.of(row), RESULT_ID.of(row)));
    }

    @EveryField(of = OrderEvent.class)
    static void set(OrderEvent event, long[] row) {
        row[ACCOUNT.index()] = event.account;
        row[INSTRUMENT.index()] = event.instrument;
        row[REQUEST.index()] = event.request;
        row[TIME.index()] = event.timeMs;
        row[KIND.index()] = Columns.code(event.kind);
        row[MATCHING_GROUP.index()] = event.matchingGroup;
        row[SEQUENCE.index()] = event.sequence;
        row[RESULT_ID.index()] = event.resultId;
        row[PRICE.index()] = event.price;
        row[QUANTITY.index()] = event.quantity;
        row[LIQUIDITY.index()] = event.kind != OrderEvent.Kind.FILL ? 0 : event.auction ? 3 : event.maker ? 2 : 1;
        row[FEE_RATE.index()] = event.feeRate;
        row[REASON.index()] = event.kind == OrderEvent.Kind.CANCELLED ? event.reason + 1L : 0;
        row[SIDE.index()] = (event.open | event.quantity) == 0 ? 0 : event.buy ? RequestTable.BUY : RequestTable.SELL;
        row[ORDER_PRICE.index()] = event.orderPrice;
        row[OPEN.index()] = event.open;
        row[FILLED.index()] = event.filled;
        row[ID_HIGH.index()] = event.idHigh;
        row[ID_LOW.index()] = event.idLow;
        row[IMPROVEMENT.index()] = event.improvement;
        row[FEE.index()] = event.fee;
        row[REBATE.index()] = event.rebate;
    }
}
