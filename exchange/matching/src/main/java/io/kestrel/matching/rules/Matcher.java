package io.kestrel.matching.rules;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.matching.book.Batch;
import io.kestrel.matching.book.Books;
import io.kestrel.matching.book.Effort;
import io.kestrel.matching.book.Item;
import io.kestrel.matching.book.LookAhead;
import io.kestrel.matching.book.Orders;
import io.kestrel.matching.book.Owners;
import io.kestrel.matching.book.Queues;
import io.kestrel.matching.book.ReadAhead;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TradingState;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import java.util.function.Consumer;

/**
 * The matching rules: what each request does to the books, and which results it gives. A request that visits very many
 * orders pauses when its {@link Effort} is spent. Its item is then left as the request that remains to be done.
 */
public final class Matcher {
    public final Arrivals arrivals;
    public final VenueActions upkeep;
    public final PriceCeilings ceilings;

    private final Batch batch;
    private final Effort effort;
    private final Queues queues;
    private final Orders orders;
    private final Owners owners;
    private final Markets markets;
    private final RulesVersion ruleBook;
    private final Executions executions;
    private final LookAhead lookAhead;
    private final ReadAhead readAhead;

    private int current;

    // The part of its ring that a mass cancel has still to walk, and whether that is in the book of stops.
    private int nextOwned;
    private int lastOwned;
    private boolean cancellingStops;

    public Matcher(
            Memory memory,
            Batch batch,
            Queues queues,
            RulesVersion ruleBook,
            Ticker ticker,
            BookStates states,
            Consumer<Result> results,
            Consumer<Item> triggered,
            PriceCeilings.Listener ceilingListener) {
        this.batch = batch;
        this.ruleBook = ruleBook;
        this.queues = queues;
        effort = queues.effort;
        orders = queues.orders;
        executions = new Executions(memory, queues, ruleBook, ticker, results);
        owners = executions.owners;
        lookAhead = new LookAhead(batch, queues, executions.index, owners);
        readAhead = new ReadAhead(queues, owners);
        markets = new Markets(memory.since(MatchingMachine.LAYOUT_OF_RULES_5), this::onBandMoved);
        ceilings = new PriceCeilings(memory.since(MatchingMachine.LAYOUT_OF_RULES_7), ceilingListener);
        arrivals = new Arrivals(memory, queues, executions, readAhead, ruleBook, states, markets, triggered);
        upkeep = new VenueActions(queues, executions, arrivals, states, markets, ceilings, ruleBook);
    }

    private void onBandMoved(int book) {
        if (ruleBook.has(Feature.BOUNDING_MARKET_BUYS)) {
            ceilings.onTraded(
                    queues.books.instrument(book), markets.reference(book), markets.bandBps(book), executions.timeMs());
        }
    }

    /** The time of the log entry that the next batches come from. */
    public void setTime(long timeMs) {
        executions.setTime(timeMs);
    }

    /** The memory that is no part of the replicated state. */
    public long cacheBytes() {
        return queues.shortcuts.bytes() + owners.ownQueues.bytes();
    }

    /** Starts on the batch, which has just been filled. */
    public void begin() {
        current = 0;
        arrivals.begin();
        queues.beginBatch(batch.items[0].sequence);
        lookAhead.run(batch.size);
    }

    /** Goes on with the batch. Returns true, having emptied it, or false for a pause. */
    public boolean run() {
        if (!applyRemaining()) {
            return false;
        }
        executions.tidy();
        batch.size = 0;
        return true;
    }

    private boolean applyRemaining() {
        if (arrivals.hasStopsDue()) {
            if (!arrivals.triggerStops()) {
                return false;
            }
            current++;
        }
        Item[] items = batch.items;
        boolean anyWatched = executions.mayBeWatched();
        for (int at = current, size = batch.size; at < size; at++) {
            Item item = items[at];
            if (anyWatched) {
                executions.turnTo(item.book(), item.instrument);
            }
            boolean done = item.action() == Item.NEW
                    ? arrivals.enter(item)
                    : item.action() == Item.CANCEL ? cancel(item) : change(item);
            if (!done || (arrivals.hasStopsDue() && !arrivals.triggerStops())) {
                current = at;
                return false;
            }
        }
        return true;
    }

    private boolean cancel(Item item) {
        if (findTarget(item)) {
            executions.cancelTarget(item, reasonOf(item));
        }
        return true;
    }

    /** Order management's own cancels have no positive number. */
    private static CancelReason reasonOf(Item cancel) {
        return cancel.number > 0
                ? CancelReason.REQUESTED
                : cancel.number == 0 ? CancelReason.DISCONNECT : CancelReason.OPERATOR;
    }

    private boolean change(Item item) {
        if (item.action() == Item.CANCEL_ALL) {
            return cancelAll(item);
        }
        return item.action() == Item.AMEND ? amend(item) : reduceOrReplace(item);
    }

    private boolean reduceOrReplace(Item item) {
        boolean replaces = item.action() == Item.REPLACE;
        if (item.quantity <= 0 || (replaces && item.price <= 0 && !item.isMarket())) {
            return miss(item);
        }
        if (!findTarget(item)) {
            return true;
        }
        if (!replaces && item.quantity < orders.quantity(item.order)) {
            executions.reduceTarget(item);
            return true;
        }
        executions.cancelTarget(item, CancelReason.REQUESTED);
        item.makeNew();
        return !replaces || arrivals.enter(item);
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
            executions.cancelTarget(item, CancelReason.REQUESTED);
            return true;
        }
        executions.amendTarget(item, openBefore, open);
        boolean waits = orders.book(order) != item.book();
        if (open > openBefore
                || item.price != (waits ? orders.extras.price(orders.extraRow(order)) : queues.priceOf(order))) {
            int side = Books.side(item.book(), Books.isBuy(orders.side(order)) != waits);
            orders.passOn(order, item);
            item.stopPrice = waits ? queues.priceOf(order) : 0;
            if (waits) {
                keepTif(item, orders.extras.tif(orders.extraRow(order)));
            }
            executions.removeTarget(item);
            item.becomeTarget(side, open, owners.piles());
            return arrivals.enter(item);
        }
        if (waits && ruleBook.hasRules6()) {
            keepTif(item, orders.extras.tif(orders.extraRow(order)));
            orders.extras.setTif(orders.extraRow(order), item.tif());
        }
        if (open < openBefore) {
            executions.takeOff(order, openBefore - open);
        }
        return true;
    }

    /** An amend may make a waiting stop post-only, unless the stop was not to rest at all. */
    private void keepTif(Item amend, int stopsTif) {
        boolean post = amend.tif() == Item.POST;
        amend.setTif(stopsTif);
        if (post && (amend.mayRest() != 0 || !ruleBook.hasRules6())) {
            amend.setTif(Item.POST);
        }
    }

    /** Whether the target is open on this instrument, if only as a waiting stop. Otherwise the request has missed. */
    private boolean findTarget(Item item) {
        executions.index.findTarget(item);
        int book = orders.book(item.order);
        boolean open = book == item.book() || (item.order != Orders.NONE && book == markets.stopBook(item.book()));
        if (!open) {
            miss(item);
        }
        return open;
    }

    private boolean miss(Item item) {
        executions.miss(item);
        return true;
    }

    private boolean cancelAll(Item item) {
        int stops = markets.stopBook(item.book());
        if (!cancellingStops && !cancelAll(item, item.book())) {
            return false;
        }
        cancellingStops = stops != Pool.NONE && !cancelAll(item, stops);
        return !cancellingStops;
    }

    private boolean cancelAll(Item item, int book) {
        if (nextOwned == Orders.NONE) {
            if (!owners.sort(item.account, book)) {
                return false;
            }
            nextOwned = owners.oldest(item.account, book);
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
            if (orders.account(order) == item.account && orders.book(order) == book) {
                executions.cancel(item, order, reasonOf(item));
            }
        }
        return true;
    }

    public BookCall.Standing standing(int instrument, TradingState state) {
        int book = queues.books.find(instrument);
        return new BookCall.Standing(state, markets.phase(book), markets.bandBps(book), markets.reference(book));
    }
}
