package io.kestrel.requests;

import static io.kestrel.requests.parquet.Column.Form.REPEATING;
import static io.kestrel.requests.parquet.Column.Form.RISING;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Recorded.SizedBy;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SelfTrade;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.requests.parquet.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The table with a row for each request. docs/operating/requests.md describes its columns. */
public final class RequestTable {
    private static final Columns TABLE = new Columns();

    public static final Column ACCOUNT = TABLE.number("account", RISING);
    public static final Column INSTRUMENT = TABLE.number("instrument", REPEATING);
    public static final Column REQUEST = TABLE.number("request", RISING);
    public static final Column TIME = TABLE.number("time", Column.Form.TIME);
    public static final Column ACTION = TABLE.text("action", (Object[]) Action.values());
    public static final Column SIDE = TABLE.text("side", "buy", "sell");
    public static final Column TIF = TABLE.text("tif", (Object[]) TimeInForce.values());
    public static final Column PRICE = TABLE.number("price", REPEATING);
    public static final Column QUANTITY = TABLE.number("quantity", REPEATING);
    public static final Column TARGET = TABLE.number("target", RISING);
    public static final Column OUTCOME = TABLE.text(
            "outcome",
            Stream.concat(Stream.of("pending"), Stream.of(Outcome.values())).toArray());
    public static final Column MATCHING_GROUP = TABLE.number("matching_group", REPEATING);
    public static final Column SEQUENCE = TABLE.number("sequence", RISING);
    public static final Column MATCHED_AFTER_MS = TABLE.interval("matched_after_ms");
    public static final Column KEY_SERIAL = TABLE.number("key_serial", REPEATING);
    public static final Column BROKER_FIRST = TABLE.number("broker_first", REPEATING);
    public static final Column BROKER_LAST = TABLE.number("broker_last", REPEATING);
    public static final Column TYPE = TABLE.text("type", "market");
    public static final Column SELF_TRADE =
            TABLE.text("self_trade", SelfTrade.CANCEL_OLDEST, SelfTrade.CANCEL_BOTH, "invalid");
    public static final Column STOP_PRICE = TABLE.number("stop_price", REPEATING);
    public static final Column EXPIRY_MS = TABLE.number("expiry_ms", RISING);
    public static final Column DEADLINE_AFTER_MS = TABLE.interval("deadline_after_ms");

    public static final Column ID_HIGH = TABLE.number("client_order_id_high", RISING);
    public static final Column ID_LOW = TABLE.number("client_order_id_low", REPEATING);
    public static final Column SIZED_BY = TABLE.text("sized_by", SizedBy.LOTS, SizedBy.CASH);
    public static final List<Column> COLUMNS = TABLE.list();

    /** In either table's side. */
    public static final long BUY = 1;

    static final long SELL = 2;
    static final long PENDING = 1;

    /** What a resend repeats. Its deadline may differ. */
    static final List<Column> TERMS =
            List.of(INSTRUMENT, ACTION, SIDE, TIF, PRICE, QUANTITY, TARGET, TYPE, SELF_TRADE, STOP_PRICE, EXPIRY_MS);

    private RequestTable() {}

    /** In one course of events, only one row uses each of an account's numbers. */
    static boolean usesItsNumber(long[] row) {
        long outcome = OUTCOME.of(row);
        return outcome != code(Outcome.TOO_OLD)
                && outcome != code(Outcome.SKIPS_AHEAD)
                && outcome != code(Outcome.OTHER_CONTENT);
    }

    /** Empty for a market buy with as many lots as cash, if it was recorded before the seventh rules. */
    static Optional<SizedBy> sizedBy(long[] row) {
        if (!TYPE.isIn(row) || PRICE.of(row) != QUANTITY.of(row)) {
            return Optional.of(SizedBy.LOTS);
        }
        return Stream.of(SizedBy.values())
                .filter(size -> Columns.code(size) == SIZED_BY.of(row))
                .findFirst();
    }

    /** Empty if it was accepted, or is pending. */
    static Optional<Outcome> refusalIn(long[] row) {
        return Stream.of(Outcome.values())
                .filter(outcome -> outcome != Outcome.ACCEPTED && code(outcome) == OUTCOME.of(row))
                .findFirst();
    }

    static long code(Outcome outcome) {
        return PENDING + Columns.code(outcome);
    }

    @EveryField(
            of = Request.class,
            except = {"totalBefore", "makerRate", "takerRate"})
    static void setTerms(Request request, long timeMs, long tickMs, long[] row) {
        row[ACCOUNT.index()] = request.account;
        row[INSTRUMENT.index()] = request.instrument;
        row[REQUEST.index()] = request.number;
        row[TIME.index()] = timeMs;
        row[ACTION.index()] = Columns.code(request.action);
        row[SIDE.index()] = !request.entersOrder() ? 0 : request.buy ? BUY : SELL;
        row[TIF.index()] = request.hasPrice() ? Columns.code(request.tif) : 0;
        row[PRICE.index()] = request.price;
        row[QUANTITY.index()] = request.quantity;
        row[TARGET.index()] = request.target;
        row[TYPE.index()] = request.isMarket() ? 1 : 0;
        row[SELF_TRADE.index()] =
                Math.min(Integer.toUnsignedLong(request.options & ~Request.MARKET), Request.SELF_TRADE);
        row[STOP_PRICE.index()] = request.stopPrice;
        row[EXPIRY_MS.index()] = request.expiryMs;
        row[DEADLINE_AFTER_MS.index()] =
                request.deadlineMs == 0 ? DEADLINE_AFTER_MS.absent() : request.deadlineMs - tickMs;
    }

    /**
     * Returns whether two parts' rows are of the same message, and if so leaves the fuller one in {@code known}. A part lacks the receipt
     * if it ends before that, and the time if it starts in the middle of a batch.
     */
    static boolean merge(long[] known, long[] other) {
        List<Column> lacking = new ArrayList<>();
        if (OUTCOME.of(known) == PENDING || OUTCOME.of(other) == PENDING) {
            lacking.addAll(List.of(OUTCOME, MATCHING_GROUP, SEQUENCE, MATCHED_AFTER_MS));
        }
        if (!TIME.isIn(known) || !TIME.isIn(other)) {
            lacking.addAll(List.of(TIME, MATCHED_AFTER_MS, DEADLINE_AFTER_MS));
        }
        if (COLUMNS.stream().anyMatch(column -> column.of(known) != column.of(other) && !lacking.contains(column))) {
            return false;
        }
        if (OUTCOME.of(known) == PENDING && SEQUENCE.isIn(other)) {
            accept(known, MATCHING_GROUP.of(other), SEQUENCE.of(other), TIME.of(other) + MATCHED_AFTER_MS.of(other));
        }
        return true;
    }

    static void accept(long[] row, long matchingGroup, long sequence, long matchedMs) {
        row[OUTCOME.index()] = code(Outcome.ACCEPTED);
        row[MATCHING_GROUP.index()] = matchingGroup;
        row[SEQUENCE.index()] = sequence;
        row[MATCHED_AFTER_MS.index()] = matchedMs - TIME.of(row);
    }
}
