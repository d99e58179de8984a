package io.kestrel.matching.rules;

import io.kestrel.matching.book.Books;
import io.kestrel.matching.book.Effort;
import io.kestrel.matching.book.Item;
import io.kestrel.matching.book.Leaves;
import io.kestrel.matching.book.OrderIndex;
import io.kestrel.matching.book.Orders;
import io.kestrel.matching.book.Owners;
import io.kestrel.matching.book.Queues;
import io.kestrel.matching.book.ReadAhead;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.protocol.Band;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SelfTrade;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * What becomes of an order that arrives at its book: it is turned away, waits for its stop price, trades or rests. A method that
 * returns false has spent the {@link Effort}. The item is then the order that remains, and the same call goes on with it.
 */
@SuppressWarnings("EnumOrdinal") // As on the wire.
public final class Arrivals {
    private static final int CANCEL_NEWEST = SelfTrade.CANCEL_NEWEST.ordinal();
    private static final int CANCEL_OLDEST = SelfTrade.CANCEL_OLDEST.ordinal();

    /** The instruments on which an order has been barred. Whoever reads it clears it. */
    public final NavigableSet<Integer> barred = new TreeSet<>();

    private final Queues queues;
    private final Effort effort;
    private final Books books;
    private final Orders orders;
    private final Owners owners;
    private final Executions executions;
    private final ReadAhead readAhead;
    private final FillOrKill fillOrKill;
    private final RulesVersion ruleBook;
    private final BookStates states;
    private final Markets markets;

    /** Hears of each stop that waits no longer, since one that then rests has no result. */
    private final Consumer<Item> triggered;

    private final Item stop = new Item();

    private boolean anyRestricted;
    private long deadlinesTimeMs;
    private long expiriesDateMs;

    /** Of the last fill of the order that is sweeping. The band moves only when it has finished. */
    private long sweptPrice;

    /** A book that has traded, and whose stops have yet to be looked at. */
    private int stopsDue;

    /** The extremes of the last price since {@link #stopsDue} was set, so that a stop which has been reached stays due. */
    private long lowestLast;

    private long highestLast;

    private boolean stopIsEntering;

    Arrivals(
            Memory memory,
            Queues queues,
            Executions executions,
            ReadAhead readAhead,
            RulesVersion ruleBook,
            BookStates states,
            Markets markets,
            Consumer<Item> triggered) {
        this.triggered = triggered;
        this.queues = queues;
        this.executions = executions;
        this.readAhead = readAhead;
        this.ruleBook = ruleBook;
        this.states = states;
        this.markets = markets;
        effort = queues.effort;
        books = queues.books;
        orders = queues.orders;
        owners = executions.owners;
        fillOrKill = new FillOrKill(memory, queues, owners, ruleBook);
        stop.indirect = true;
    }

    /** Call it after anything that may have changed a setting. */
    void begin() {
        anyRestricted = states.restrictsAny() || markets.mayRestrictAny();
    }

    /** For the next block. */
    public void judgeDeadlinesAt(long timeMs) {
        deadlinesTimeMs = timeMs;
    }

    /** For the next block. */
    public void judgeExpiriesAt(long dateMs) {
        expiriesDateMs = dateMs;
    }

    boolean enter(Item item) {
        // Order management refuses these. Should one come anyway, it must not damage a book.
        if (item.quantity <= 0 || (item.price <= 0 && !item.isMarket())) {
            executions.miss(item);
            return true;
        }
        if ((item.options & Request.CAPPED) != 0 && ruleBook.hasRules6()) {
            executions.cap(item);
        }
        if (item.isLateAt(deadlinesTimeMs)) {
            return turnAway(item, CancelReason.DEADLINE);
        }
        return (anyRestricted || item.hasTerms()) ? screen(item) : trade(item, item.price, false);
    }

    private boolean screen(Item item) {
        int book = item.book();
        boolean buys = Books.isBuy(item.side);
        if (item.expiryMs != 0 && item.expiryMs <= Math.max(executions.timeMs(), expiriesDateMs)) {
            return turnAway(item, CancelReason.EXPIRED);
        }
        if (states.restrictsAny() && states.bars(item.instrument)) {
            barred.add(item.instrument);
            return turnAway(item, CancelReason.HALTED);
        }
        if (item.stopPrice > 0 && !isTriggered(book, buys, item.stopPrice)) {
            park(item);
            return true;
        }
        if (item.stopPrice > 0) {
            triggered.accept(item);
        }
        item.stopPrice = 0;
        Phase phase = markets.phase(book);
        if (phase != Phase.CONTINUOUS && (item.mayRest() == 0 || item.isMarket())) {
            return turnAway(item, CancelReason.MARKET_PHASE);
        } else if (phase == Phase.AUCTION) {
            return collect(item);
        } else if (phase == Phase.POST_ONLY) {
            item.setTif(Item.POST);
        }
        long edge = markets.edge(book, buys);
        if (!item.isMarket() && !Band.isBeyond(item.price, edge, buys)) {
            return trade(item, item.price, false);
        }
        return (edge == 0 || item.tif() == Item.POST)
                ? turnAway(item, CancelReason.PRICE_BAND)
                : trade(item, edge, true);
    }

    /** An order that is {@code clipped} trades up to the band's edge in place of its own price, and cannot rest. */
    private boolean trade(Item item, long worstPrice, boolean clipped) {
        int makers = Books.opposite(item.side);
        long limit = Books.key(makers, worstPrice);
        if (books.bestBound(makers) <= limit && !take(item, makers, limit)) {
            return false;
        }
        if (sweptPrice != 0) {
            endSweep(item);
            // The band has moved with its fills.
            boolean buys = Books.isBuy(item.side);
            clipped |= anyRestricted
                    && item.mayRest() != 0
                    && Band.isBeyond(item.price, markets.edge(item.book(), buys), buys);
        }
        if (item.quantity == 0) {
            return true;
        } else if (clipped || item.mayRest() == 0) {
            return turnAway(item, clipped ? CancelReason.PRICE_BAND : CancelReason.UNFILLED);
        }
        executions.rest(item);
        return true;
    }

    /** Takes the fills off the item's quantity, and the rest too if that has had to be cancelled. */
    private boolean take(Item item, int makers, long limit) {
        if (item.tif() == Item.FOK) {
            FillOrKill.Verdict verdict = fillOrKill.judge(makers, limit, item);
            if (verdict != FillOrKill.Verdict.FILL) {
                return verdict == FillOrKill.Verdict.KILL;
            }
            item.makeImmediate();
        }
        boolean paysCash = paysCash(item);
        for (int fills = 0; item.quantity > 0; fills++) {
            int leaf = books.front(makers);
            long best = leaf == Queues.NO_LEAF ? Books.NO_KEY : queues.leaves.key(leaf, 0);
            books.setBestBound(makers, best);
            if (best > limit) {
                break;
            }
            int maker = queues.leaves.order(leaf, 0);
            long price = Books.price(makers, best);
            if (item.tif() == Item.POST || (paysCash && item.price < price)) {
                return turnAway(item, item.tif() == Item.POST ? CancelReason.POST_ONLY : CancelReason.CASH_SPENT);
            }
            if (effort.isSpent()) {
                return false;
            }
            effort.spend(1);
            if (fills % ReadAhead.STRIDE == Leaves.SLOTS) {
                readAhead.front(makers);
            }
            if (orders.account(maker) == item.account) {
                preventSelfTrade(item, maker);
            } else {
                long lots = executions.fill(
                        item, maker, price, paysCash ? Math.min(item.quantity, item.price / price) : item.quantity);
                item.quantity -= lots;
                item.price -= paysCash ? lots * price : 0;
                sweptPrice = price;
            }
        }
        return true;
    }

    private static boolean paysCash(Item item) {
        return item.isMarket() && Books.isBuy(item.side);
    }

    private void endSweep(Item item) {
        if (item.quantity > 0 && paysCash(item) && item.price < sweptPrice) {
            turnAway(item, CancelReason.CASH_SPENT);
        }
        if (ruleBook.hasRules5()) {
            onTraded(item.book(), sweptPrice, item);
        }
        sweptPrice = 0;
    }

    private void preventSelfTrade(Item item, int own) {
        int rule = item.options & Request.SELF_TRADE;
        if (rule != CANCEL_NEWEST) {
            executions.cancel(item, own, CancelReason.SELF_TRADE);
        }
        if (rule != CANCEL_OLDEST) {
            turnAway(item, CancelReason.SELF_TRADE);
        }
    }

    /** In an auction no account's orders may cross each other, since any two that cross might be paired. */
    private boolean collect(Item item) {
        int others = Books.opposite(item.side);
        long limit = Books.key(others, item.price);
        while (item.quantity > 0 && books.bestBound(others) <= limit) {
            if (effort.isSpent() || !owners.sort(item.account, item.book())) {
                return false;
            }
            int oldest = owners.oldest(item.account, item.book());
            if (oldest != Orders.NONE && !owners.ownQueues.addRing(oldest)) {
                return false;
            }
            int own = owners.ownQueues.first(item.account, others);
            if (own == Orders.NONE || queues.keyOf(own) > limit) {
                break;
            }
            effort.spend(1);
            preventSelfTrade(item, own);
        }
        if (item.quantity > 0) {
            executions.rest(item);
        }
        return true;
    }

    private boolean turnAway(Item item, CancelReason reason) {
        executions.turnAway(item, reason);
        item.quantity = 0;
        return true;
    }

    private boolean isTriggered(int book, boolean buys, long stopPrice) {
        long last = markets.lastPrice(book);
        return last != 0 && (buys ? last >= stopPrice : last <= stopPrice);
    }

    /** Buy stops are reached from the lowest up, as asks are, so each stop waits on the side opposite to its own. */
    private void park(Item item) {
        int book = item.book();
        if (markets.stopBook(book) == Pool.NONE) {
            markets.setStopBook(book, books.openStopBook(item.instrument));
        }
        item.moveTo(Books.side(markets.stopBook(book), !Books.isBuy(item.side)), item.stopPrice, owners.piles());
        executions.rest(item);
    }

    /** {@link #triggerStops} must follow, if it {@link #hasStopsDue}. */
    void onTraded(int book, long price, Item cause) {
        markets.onTraded(book, price);
        noteReached(book, price, cause);
    }

    /** The same for a last price that the book has already. */
    void noteReached(int book, long price, Item cause) {
        if (markets.stopBook(book) != Pool.NONE) {
            lowestLast = hasStopsDue() ? Math.min(lowestLast, price) : price;
            highestLast = hasStopsDue() ? Math.max(highestLast, price) : price;
            stopsDue = book;
            stop.sequence = cause.sequence;
            stop.instrument = cause.instrument;
        }
    }

    boolean hasStopsDue() {
        return stopsDue != Pool.NONE;
    }

    /** Enters the stops that the last price has reached, one at a time and buys first, until there is none. */
    boolean triggerStops() {
        while (!effort.isSpent()) {
            if (!stopIsEntering && !takeStop(true) && !takeStop(false)) {
                stopsDue = Pool.NONE;
                return true;
            }
            stopIsEntering = !enter(stop);
            effort.spend(1);
        }
        return false;
    }

    private boolean takeStop(boolean buys) {
        int order = queues.first(Books.side(markets.stopBook(stopsDue), !buys));
        if (order == Orders.NONE || (buys ? highestLast < queues.priceOf(order) : lowestLast > queues.priceOf(order))) {
            return false;
        }
        int row = orders.extraRow(order);
        stop.account = orders.account(order);
        stop.target = orders.request(order);
        stop.price = orders.extras.price(row);
        stop.options = orders.extras.options(row);
        stop.setTif(orders.extras.tif(row));
        stop.protection = 0;
        orders.passOn(order, stop);
        stop.order = order;
        stop.targetBucket = OrderIndex.bucket(orders.shortName(order), executions.index.buckets());
        stop.previous = executions.index.previous(stop.targetBucket, order);
        stop.becomeTarget(Books.side(stopsDue, buys), executions.removeTarget(stop), owners.piles());
        triggered.accept(stop);
        return true;
    }
}
