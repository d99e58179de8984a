package io.kestrel.oms.tables;

import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.machine.FlatResult;
import io.kestrel.protocol.shared.ClosedOrder;
import io.kestrel.protocol.shared.OrderFees;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;

/** What the orders of {@link RequestIds} have paid in fees, and how those that are closed have ended. A row lasts as long as its ID's. */
public final class SharedOrders {
    /** A row with its part of the index. */
    static final int BYTES_EACH = 120;

    private static final CancelReason[] REASONS = CancelReason.values();

    private static final int ID_ROW = 0;
    private static final int ID_LOW = 1;
    private static final int FEE = 2;
    private static final int REBATE = 3;

    /** The low half has the flags and the code of the reason. The high half has the instrument, once it is closed. */
    private static final int FLAGS = 4;

    // Of one that is closed.
    private static final int PRICE = 5;
    private static final int FILLED = 6;
    private static final int IMPROVEMENT = 7;
    private static final int UNFILLED = 8;
    private static final int CLOSED_MS = 9;
    private static final int FIELDS = 10;

    private static final long REASON_MASK = 0xFF;
    private static final long OPEN = 1 << 8;
    private static final long BUYS = 1 << 9;
    private static final long BY_CASH_ALONE = 1 << 10;
    private static final long OVERDRAWN = 1 << 11;
    private static final long HAD_CANCEL = 1 << 12;
    private static final long REQUEUED = 1 << 13;

    private final RequestIds ids;

    /** By slot and request. */
    private final Table rows;

    private final VenueTable venue;

    /** How many closed orders have put their IDs back into the queue for being forgotten. */
    private final LongArray requeued;

    SharedOrders(Memory sinceRules7, Memory sinceRules8, VenueTable venue, RequestIds ids) {
        this.venue = venue;
        requeued = sinceRules8.array(1);
        this.ids = ids;
        rows = new Table(sinceRules7, FIELDS);
    }

    public void open(int slot, int idRow, RequestId id, boolean byCashAlone) {
        int row = rows.insert(slot, ids.number(idRow));
        rows.set(row, ID_ROW, idRow);
        rows.set(row, ID_LOW, id.low());
        rows.set(row, FLAGS, OPEN | (byCashAlone ? BY_CASH_ALONE : 0));
        ids.setOrder(idRow, row);
    }

    /** The cursor's order, or {@link Pool#NONE} if it is gone or came with a number. */
    public int find(OrderCursor order, long request) {
        return Accounts.hasAny(order.account.address(), Accounts.DESCRIBES_ORDERS) && order.exists()
                ? rows.find(order.account.slot(), request)
                : Pool.NONE;
    }

    boolean exists(int slot, long request) {
        return rows.find(slot, request) != Pool.NONE;
    }

    boolean hasHadCancel(int row) {
        return has(row, HAD_CANCEL);
    }

    void noteCancel(int row) {
        rows.set(row, FLAGS, rows.get(row, FLAGS) | HAD_CANCEL);
    }

    long requeued() {
        return requeued.get(0);
    }

    public boolean isOpen(int row) {
        return has(row, OPEN);
    }

    /** Returns true once for each order: one cancel of it may go beyond the room for IDs. */
    public boolean overdraw(int row) {
        boolean first = !has(row, OVERDRAWN);
        rows.set(row, FLAGS, rows.get(row, FLAGS) | OVERDRAWN);
        return first;
    }

    /** A negative fee is a rebate. */
    public void charge(int row, long fee) {
        rows.add(row, fee < 0 ? REBATE : FEE, Math.abs(fee));
    }

    /** Called once the order has counted its last result, but before its lots are taken off. */
    public void close(int row, OrderCursor order, FlatResult result, long timeMs) {
        long reason = result.kind == FlatResult.CANCELLED ? result.reason : 0;
        long flags = (rows.get(row, FLAGS) & BY_CASH_ALONE) | (order.buys() ? BUYS : 0) | reason;
        if (venue.has(Feature.DISCOUNTING_CLOSED_IDS) && !ids.isRecent((int) rows.get(row, ID_ROW))) {
            flags |= REQUEUED;
            requeued.add(0, 1);
        }
        rows.set(row, FLAGS, (long) order.instrument() << Integer.SIZE | flags);
        rows.set(row, PRICE, order.price());
        rows.set(row, FILLED, order.filled());
        rows.set(row, IMPROVEMENT, order.improvement());
        rows.set(row, UNFILLED, result.kind == FlatResult.FILL ? 0 : order.open());
        rows.set(row, CLOSED_MS, result.timeMs);
        ids.makeRecent((int) rows.get(row, ID_ROW), timeMs);
    }

    public OrderFees fees(int row) {
        return new OrderFees(rows.get(row, FEE), rows.get(row, REBATE));
    }

    public ClosedOrder closed(int row) {
        return new ClosedOrder(
                (int) (rows.get(row, FLAGS) >>> Integer.SIZE),
                has(row, BUYS),
                rows.get(row, PRICE),
                rows.get(row, FILLED),
                rows.get(row, IMPROVEMENT),
                rows.get(row, UNFILLED),
                REASONS[(int) (rows.get(row, FLAGS) & REASON_MASK)],
                has(row, BY_CASH_ALONE),
                rows.get(row, CLOSED_MS));
    }

    /** Gives a closed order's last event what the record needs to answer for it. {@link Pool#NONE} takes that away again. */
    public void sumUp(int row, OrderEvent last) {
        last.idHigh = ids.high((int) rows.get(row, ID_ROW));
        last.idLow = rows.get(row, ID_LOW);
        last.improvement = rows.get(row, IMPROVEMENT);
        last.fee = rows.get(row, FEE);
        last.rebate = rows.get(row, REBATE);
    }

    void forget(int row) {
        if (has(row, REQUEUED)) {
            requeued.add(0, -1);
        }
        if (row != Pool.NONE) {
            rows.remove(row);
        }
    }

    long bytes() {
        return (long) rows.size() * BYTES_EACH;
    }

    private boolean has(int row, long flag) {
        return (rows.get(row, FLAGS) & flag) != 0;
    }
}
