package io.kestrel.matching;

import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Result;
import io.kestrel.state.Memory;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The matching rules: what each request does to the books, and which results it gives. A request that visits very many
 * orders pauses when its {@link Effort} is spent. Its item is then left as the request that remains to be done.
 */
final class Matcher {
    private final Batch batch;
    private final Effort effort;
    private final Queues queues;
    private final Books books;
    private final Orders orders;
    private final OrderIndex index;
    private final Owners owners;
    private final LookAhead lookAhead;
    private final ReadAhead readAhead;
    private final ClosedOrders closed;
    private final FillOrKill fillOrKill;
    private final RuleBook ruleBook;
    private final Ticker ticker;
    private final BookStates states;
    private final Consumer<Result> results;

    // One of each kind, so that no reference is ever stored.
    private final Result filled = result(Result.Kind.FILL);
    private final Result cancelled = result(Result.Kind.CANCELLED);
    private final Result reduced = result(Result.Kind.REDUCED);
    private final Result amended = result(Result.Kind.AMENDED);
    private final Result missed = result(Result.Kind.MISSED);

    private long resultTimeMs;
    private int current;
    private boolean watched;
    private boolean anyRestricted;

    /** The instruments on which an order has been barred. Whoever reads it clears it. */
    final NavigableSet<Integer> barred = new TreeSet<>();

    // The part of its ring that a mass cancel has still to walk.
    private int nextOwned;
    private int lastOwned;

    Matcher(
            Memory memory,
            Batch batch,
            Queues queues,
            RuleBook ruleBook,
            Ticker ticker,
            BookStates states,
            Consumer<Result> results) {
        this.states = states;
        this.ruleBook = ruleBook;
        this.batch = batch;
        this.queues = queues;
        this.ticker = ticker;
        effort = queues.effort;
        books = queues.books;
        orders = queues.orders;
        index = new OrderIndex(memory, orders);
        owners = new Owners(memory, queues);
        lookAhead = new LookAhead(batch, queues, index, owners);
        readAhead = new ReadAhead(queues, owners);
        closed = new ClosedOrders(orders, index, queues.lines);
        fillOrKill = new FillOrKill(memory, queues, owners, ruleBook);
        this.results = results;
    }

    private static Result result(Result.Kind kind) {
        Result result = new Result();
        result.kind = kind;
        return result;
    }

    /** The time of the log entry that the next batches come from. */
    void setTime(long timeMs) {
        ticker.setTime(timeMs);
        resultTimeMs = ruleBook.isFirst() ? 0 : timeMs;
    }

    /** The memory that is no part of the replicated state. */
    long cacheBytes() {
        return queues.shortcuts.bytes() + owners.ownQueues.bytes();
    }

    /** Starts on the batch, which has just been filled. */
    void begin() {
        current = 0;
        anyRestricted = states.restrictsAny();
        queues.beginBatch(batch.items[0].sequence);
        lookAhead.run(batch.size);
    }

    /** Goes on with the batch. Returns true, having emptied it, or false for a pause. */
    boolean run() {
        if (!applyRemaining()) {
            return false;
        }
        closed.release();
        queues.mergeThinLeaves();
        index.grow();
        owners.grow();
        batch.size = 0;
        return true;
    }

    private boolean applyRemaining() {
        Item[] items = batch.items;
        boolean anyWatched = ticker.hasWatched();
        for (int at = current, size = batch.size; at < size; at++) {
            Item item = items[at];
            if (anyWatched) {
                watched = ticker.begin(item);
            }
            if (!(item.action() == Item.NEW
                    ? enter(item)
                    : item.action() == Item.CANCEL ? cancel(item) : change(item))) {
                current = at;
                return false;
            }
        }
        return true;
    }

    private boolean cancel(Item item) {
        if (findTarget(item)) {
            cancelTarget(item);
        }
        return true;
    }

    private boolean change(Item item) {
        if (item.action() == Item.CANCEL_ALL) {
            return cancelAll(item);
        }
        return item.action() == Item.AMEND ? amend(item) : reduceOrReplace(item);
    }

    private boolean reduceOrReplace(Item item) {
        boolean replaces = item.action() == Item.REPLACE;
        if (item.quantity <= 0 || (replaces && item.price <= 0)) {
            return miss(item);
        }
        if (!findTarget(item)) {
            return true;
        }
        int order = item.order;
        if (!replaces && item.quantity < orders.quantity(order)) {
            takeOff(order, item.quantity);
            emit(reduced, item, item.target, item.quantity);
            return true;
        }
        cancelTarget(item);
        item.makeNew();
        return !replaces || enter(item);
    }

    private boolean amend(Item item) {
        if (item.quantity <= 0 || item.price <= 0 || item.totalBefore <= 0) {
            return miss(item);
        }
        if (!findTarget(item)) {
            return true;
        }
        int order = item.order;
        long openBefore = orders.quantity(order);
        long open = item.quantity - Math.max(0, item.totalBefore - openBefore);
        if (open <= 0) {
            cancelTarget(item);
            return true;
        }
        amended.price = item.price;
        amended.open = open;
        emit(amended, item, item.target, Math.max(0, openBefore - open));
        int side = orders.side(order);
        if (open > openBefore || Books.key(side, item.price) != queues.keyOf(order)) {
            orders.passOn(order, item);
            removeTarget(item);
            item.becomeTarget(side, open, Owners.pile(item.account, item.book(), owners.piles()));
            return enter(item);
        }
        if (open < openBefore) {
            takeOff(order, openBefore - open);
        }
        return true;
    }

    private void takeOff(int order, long lots) {
        show(BookChange.Kind.REMOVED, order, lots);
        queues.reduce(order, lots);
    }

    /** Whether the target is open on this instrument. Otherwise the request has missed. */
    private boolean findTarget(Item item) {
        index.findTarget(item);
        boolean open = orders.book(item.order) == item.book();
        if (!open) {
            miss(item);
        }
        return open;
    }

    private boolean miss(Item item) {
        emit(missed, item, item.number, 0);
        return true;
    }

    private void cancelTarget(Item item) {
        emit(cancelled, item, item.target, removeTarget(item));
    }

    /** Returns the lots that were open. */
    private long removeTarget(Item item) {
        int order = item.order;
        long record = orders.edit(order);
        long lots = withdraw(order, record);
        index.remove(item.targetBucket, item.previous, record);
        orders.release(order, record);
        return lots;
    }

    private long withdraw(int order, long record) {
        long lots = orders.quantityAt(record);
        show(BookChange.Kind.REMOVED, order, lots);
        owners.remove(order, record);
        queues.remove(record);
        return lots;
    }

    private boolean cancelAll(Item item) {
        if (nextOwned == Orders.NONE) {
            if (!owners.sort(item.account, item.book())) {
                return false;
            }
            nextOwned = owners.oldest(item.account, item.book());
            lastOwned = owners.newestInRing(nextOwned);
        }
        for (int walked = 0; nextOwned != Orders.NONE; walked++) {
            if (effort.isSpent()) {
                return false;
            }
            effort.spend(1);
            int order = nextOwned;
            nextOwned = order == lastOwned ? Orders.NONE : orders.newer(order);
            if (walked % ReadAhead.STRIDE == 0) {
                readAhead.ring(order, lastOwned);
            }
            if (orders.account(order) == item.account && orders.book(order) == item.book()) {
                emit(cancelled, item, orders.request(order), withdraw(order, orders.edit(order)));
                closed.add(order);
            }
        }
        return true;
    }

    private boolean enter(Item item) {
        // Order management refuses these. Should one come anyway, it must not damage a book.
        if (item.price <= 0 || item.quantity <= 0) {
            return miss(item);
        }
        if (item.isLateAt(resultTimeMs)) {
            emit(cancelled, item, item.number, item.quantity);
            return true;
        }
        if (anyRestricted && states.bars(item.instrument)) {
            barred.add(item.instrument);
            emit(cancelled, item, item.number, item.quantity);
            return true;
        }
        int makers = Books.opposite(item.side);
        long limit = Books.key(makers, item.price);
        if (books.bestBound(makers) <= limit) {
            if (!take(item, makers, limit)) {
                return false;
            }
            if (item.quantity == 0) {
                return true;
            }
        }
        if (item.mayRest() != 0) {
            rest(item);
        } else {
            emit(cancelled, item, item.number, item.quantity);
        }
        return true;
    }

    private void rest(Item item) {
        int order = orders.create(item);
        long record = orders.edit(order);
        index.add(item.bucket, order, record);
        owners.add(item.pile, order, record);
        orders.setPlaceAt(record, queues.add(item.side, item.key, order, -item.node));
        show(BookChange.Kind.ADDED, order, item.quantity);
    }

    /** Takes the fills off the item's quantity. If the rest would still cross, makes the item one that cannot rest. */
    private boolean take(Item item, int makers, long limit) {
        if (item.tif() == Item.FOK) {
            FillOrKill.Verdict verdict = fillOrKill.judge(makers, limit, item);
            if (verdict != FillOrKill.Verdict.FILL) {
                return verdict == FillOrKill.Verdict.KILL;
            }
            item.makeImmediate();
        }
        for (int fills = 0; item.quantity > 0; fills++) {
            int leaf = books.front(makers);
            long best = leaf == Queues.NO_LEAF ? Books.NO_KEY : queues.leaves.key(leaf, 0);
            books.setBestBound(makers, best);
            if (best > limit) {
                break;
            }
            int maker = queues.leaves.order(leaf, 0);
            if (item.tif() == Item.POST || orders.account(maker) == item.account) {
                item.makeImmediate();
                break;
            }
            if (effort.isSpent()) {
                return false;
            }
            effort.spend(1);
            if (fills % ReadAhead.STRIDE == Leaves.SLOTS) {
                readAhead.front(makers);
            }
            fill(item, maker, Books.price(makers, best));
        }
        return true;
    }

    private void fill(Item taker, int maker, long price) {
        long record = orders.edit(maker);
        long offered = orders.quantityAt(record);
        long lots = Math.min(taker.quantity, offered);
        taker.quantity -= lots;
        filled.takerBuys = Books.isBuy(taker.side);
        filled.makerAccount = orders.account(maker);
        filled.makerRequest = orders.request(maker);
        filled.price = price;
        filled.makerRate = orders.makerRateAt(record);
        filled.takerRate = taker.takerRate;
        emit(filled, taker, taker.number, lots);
        if (watched) {
            ticker.writeTrade(filled, maker);
        }
        if (lots == offered) {
            owners.remove(maker, record);
            queues.takeOut(record);
            closed.add(maker);
        } else {
            queues.reduce(maker, lots);
        }
    }

    private void emit(Result result, Item item, long request, long quantity) {
        result.sequence = item.sequence;
        result.instrument = item.instrument;
        result.account = item.account;
        result.request = request;
        result.quantity = quantity;
        result.timeMs = resultTimeMs;
        results.accept(result);
    }

    private void show(BookChange.Kind kind, int order, long lots) {
        if (watched) {
            ticker.write(kind, order, lots);
        }
    }
}
