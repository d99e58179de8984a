package io.kestrel.matching.rules;

import io.kestrel.matching.book.Books;
import io.kestrel.matching.book.ClosedOrders;
import io.kestrel.matching.book.Item;
import io.kestrel.matching.book.OrderIndex;
import io.kestrel.matching.book.Orders;
import io.kestrel.matching.book.Owners;
import io.kestrel.matching.book.Queues;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.state.Memory;
import java.util.function.Consumer;

/** Makes each change to an order in all the tables that know it, and writes its result and what market data shows of it. */
final class Executions {
    final OrderIndex index;
    final Owners owners;

    private final Queues queues;
    private final Orders orders;
    private final ClosedOrders closed;
    private final RulesVersion ruleBook;
    private final Ticker ticker;
    private final Consumer<Result> results;

    // One of each kind, so that a reference is seldom stored.
    private final Result filled = result(Result.Kind.FILL);
    private final Result requested = result(Result.Kind.CANCELLED);
    private final Result cancelled = result(Result.Kind.CANCELLED);
    private final Result reduced = result(Result.Kind.REDUCED);
    private final Result amended = result(Result.Kind.AMENDED);
    private final Result missed = result(Result.Kind.MISSED);

    private long timeMs;
    private boolean watched;

    Executions(Memory memory, Queues queues, RulesVersion ruleBook, Ticker ticker, Consumer<Result> results) {
        this.queues = queues;
        this.ruleBook = ruleBook;
        this.ticker = ticker;
        this.results = results;
        orders = queues.orders;
        index = new OrderIndex(memory, orders);
        owners = new Owners(memory, queues);
        closed = new ClosedOrders(orders, index, queues.lines);
    }

    private static Result result(Result.Kind kind) {
        Result result = new Result();
        result.kind = kind;
        return result;
    }

    /** The time of the log entry that the next changes come from. */
    void setTime(long entryTimeMs) {
        ticker.setTime(entryTimeMs);
        timeMs = ruleBook.isFirst() ? 0 : entryTimeMs;
    }

    long timeMs() {
        return timeMs;
    }

    boolean mayBeWatched() {
        return ticker.hasWatched();
    }

    /** Comes before an instrument's changes, if it {@link #mayBeWatched}. */
    void turnTo(int book, int instrument) {
        watched = ticker.begin(book, instrument);
    }

    /** Ends a batch, or other work. */
    void tidy() {
        closed.release();
        queues.mergeThinLeaves();
        index.grow();
        owners.grow();
    }

    void rest(Item item) {
        int order = orders.create(item);
        long record = orders.edit(order);
        index.add(item.bucket, order, record);
        owners.add(item.pile, order, record);
        orders.setPlaceAt(record, queues.add(item.side, item.key, order, -item.node));
        show(BookChange.Kind.ADDED, order, item.quantity);
    }

    void miss(Item item) {
        emit(missed, item, item.number, 0);
    }

    /** Cancels what is left of an order that is not in a book. */
    void turnAway(Item item, CancelReason reason) {
        emit(because(reason), item, item.number, item.quantity);
    }

    void reduceTarget(Item item) {
        takeOff(item.order, item.quantity);
        emit(reduced, item, item.target, item.quantity);
    }

    /** For an order that is {@link Request#CAPPED}, which is like any other from then on. */
    void cap(Item item) {
        item.options &= ~Request.CAPPED;
        emit(reduced, item, item.number, item.price - item.quantity);
    }

    /** Only the result. */
    void amendTarget(Item item, long openBefore, long open) {
        amended.price = item.price;
        amended.open = open;
        emit(amended, item, item.target, Math.max(0, openBefore - open));
    }

    void takeOff(int order, long lots) {
        show(BookChange.Kind.REMOVED, order, lots);
        queues.reduce(order, lots);
    }

    void cancelTarget(Item item, CancelReason reason) {
        emit(because(reason), item, item.target, removeTarget(item));
    }

    /** Returns the lots that were open. */
    long removeTarget(Item item) {
        int order = item.order;
        long record = orders.edit(order);
        long lots = withdraw(order, record);
        index.remove(item.targetBucket, item.previous, record);
        orders.release(order, record);
        return lots;
    }

    /** Cancels a resting order of the item's account and instrument. */
    void cancel(Item by, int order, CancelReason reason) {
        emit(because(reason), by, orders.request(order), withdraw(order, orders.edit(order)));
        closed.add(order);
    }

    private long withdraw(int order, long record) {
        long lots = orders.quantityAt(record);
        show(BookChange.Kind.REMOVED, order, lots);
        owners.remove(order, record);
        queues.remove(record);
        return lots;
    }

    /** Trades up to {@code most} lots of the taker's. Returns how many. */
    long fill(Item taker, int maker, long price, long most) {
        long record = orders.edit(maker);
        long offered = orders.quantityAt(record);
        long lots = Math.min(most, offered);
        filled.auction = false;
        filled.makerRate = orders.makerRateAt(record);
        filled.takerRate = taker.takerRate;
        emitFill(taker, maker, price, lots);
        takeFromFirst(maker, record, lots == offered, lots);
        return lots;
    }

    /** Trades the first orders of both sides, of which the item names the bid. Each pays its rate as a maker, and nobody pays a rebate. */
    void fillInAuction(Item buyer, int bid, int ask, long price) {
        long lots = Math.min(orders.quantity(bid), orders.quantity(ask));
        filled.auction = true;
        filled.makerRate = Math.max(0, orders.makerRateAt(orders.view(ask)));
        filled.takerRate = Math.max(0, orders.makerRateAt(orders.view(bid)));
        show(BookChange.Kind.REMOVED, bid, lots);
        emitFill(buyer, ask, price, lots);
        takeFromFirst(bid, orders.edit(bid), lots == orders.quantity(bid), lots);
        takeFromFirst(ask, orders.edit(ask), lots == orders.quantity(ask), lots);
    }

    private void emitFill(Item taker, int maker, long price, long lots) {
        filled.takerBuys = Books.isBuy(taker.side);
        filled.makerAccount = orders.account(maker);
        filled.makerRequest = orders.request(maker);
        filled.price = price;
        emit(filled, taker, taker.number, lots);
        if (watched) {
            ticker.writeTrade(filled, maker);
        }
    }

    private void takeFromFirst(int order, long record, boolean all, long lots) {
        if (all) {
            owners.remove(order, record);
            queues.takeOut(record);
            closed.add(order);
        } else {
            queues.reduce(order, lots);
        }
    }

    private Result because(CancelReason reason) {
        if (reason == CancelReason.REQUESTED || !ruleBook.hasRules5()) {
            return requested;
        }
        if (cancelled.reason != reason) {
            cancelled.reason = reason;
        }
        return cancelled;
    }

    private void emit(Result result, Item item, long request, long quantity) {
        result.to.indirect = item.indirect;
        boolean byStop = item.indirect && !item.byVenue;
        result.stop = byStop && result.kind == Result.Kind.CANCELLED && ruleBook.hasRules6() ? item.number : 0;
        result.sequence = item.sequence;
        result.instrument = item.instrument;
        result.account = item.account;
        result.request = request;
        result.quantity = quantity;
        result.timeMs = timeMs;
        results.accept(result);
    }

    private void show(BookChange.Kind kind, int order, long lots) {
        if (watched) {
            ticker.write(kind, order, lots);
        }
    }
}
