package io.kestrel.matching.rules;

import io.kestrel.matching.book.Books;
import io.kestrel.matching.book.Effort;
import io.kestrel.matching.book.Item;
import io.kestrel.matching.book.Orders;
import io.kestrel.matching.book.Queues;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.protocol.Band;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Uncrossing;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.state.Pool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What the venue itself does to books, between batches: it ends auctions, cancels orders that are beyond a band or have expired, and
 * clears books. Each is a list of steps, any of which may pause when the {@link Effort} is spent.
 */
public final class VenueActions {
    private final Queues queues;
    private final Effort effort;
    private final Books books;
    private final Orders orders;
    private final Executions executions;
    private final Arrivals arrivals;
    private final BookStates states;
    private final Markets markets;
    private final PriceCeilings ceilings;
    private final RulesVersion ruleBook;

    /** Each returns false for a pause, and is then run again. */
    private final Deque<BooleanSupplier> steps = new ArrayDeque<>();

    /** Names the order that a result is about. */
    private final Item subject = new Item();

    VenueActions(
            Queues queues,
            Executions executions,
            Arrivals arrivals,
            BookStates states,
            Markets markets,
            PriceCeilings ceilings,
            RulesVersion ruleBook) {
        this.ruleBook = ruleBook;
        this.queues = queues;
        this.executions = executions;
        this.arrivals = arrivals;
        this.states = states;
        this.markets = markets;
        this.ceilings = ceilings;
        effort = queues.effort;
        books = queues.books;
        orders = queues.orders;
        subject.indirect = true;
        subject.byVenue = true;
    }

    public boolean isBusy() {
        return !steps.isEmpty();
    }

    /** Returns false for a pause. */
    public boolean run() {
        for (; isBusy(); steps.remove()) {
            if (!steps.element().getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    public void setBand(Directive.SetBand band, long sequence) {
        int book = open(band.instrument());
        markets.setBand(book, band);
        if (ruleBook.hasRules6()) {
            band.former().forEach(former -> markets.inheritReference(book, books.find(former.instrument()), former));
            markets.seedLastPrice(book, band.lastPrice());
        }
        if (ruleBook.has(Feature.BOUNDING_MARKET_BUYS)) {
            ceilings.tell(band.instrument(), markets.reference(book), markets.bandBps(book), executions.timeMs());
        }
        settle(band.instrument(), sequence);
    }

    public void setPhase(Directive.SetPhase change, long sequence) {
        int book = open(change.instrument());
        if (ruleBook.hasRules6()) {
            markets.noteAuction(book);
        }
        markets.setPhase(book, change.phase());
        settle(change.instrument(), sequence);
    }

    /** The {@link Ticker} must see each new book before the next is made. */
    private int open(int instrument) {
        int book = books.book(instrument);
        turnTo(book);
        return book;
    }

    /** Does what a new band or phase calls for, unless a state bars it for now. Instrument 0 stands for all. */
    public void settle(int instrument, long sequence) {
        (instrument == 0 ? markets.books() : IntStream.of(books.find(instrument)))
                .filter(markets::isUnsettled)
                .map(books::instrument)
                .filter(unsettled -> !states.bars(unsettled))
                .sorted()
                .forEach(unsettled -> plan(sequence, () -> settleBook(books.find(unsettled))));
    }

    private List<BooleanSupplier> settleBook(int book) {
        Auction auction = new Auction(book);
        return List.of(
                () -> turnTo(book),
                auction::findPrice,
                auction::fill,
                () -> cancelBeyondBand(book),
                auction::end,
                () -> cancelBeyondBand(book),
                () -> !arrivals.hasStopsDue() || arrivals.triggerStops());
    }

    public void clear(int instrument, long sequence) {
        int book = books.find(instrument);
        if (book != Pool.NONE) {
            int stops = markets.stopBook(book);
            plan(
                    sequence,
                    () -> List.of(
                            () -> turnTo(book),
                            () -> cancelFirst(book, CancelReason.OPERATOR, order -> true),
                            () -> stops == Pool.NONE || cancelFirst(stops, CancelReason.OPERATOR, order -> true)));
        }
    }

    public void expire(long timeMs, long sequence) {
        if (orders.extras.hasExpired(timeMs)) {
            plan(sequence, () -> List.of(() -> cancelExpired(timeMs)));
        }
    }

    private void plan(long sequence, Supplier<List<BooleanSupplier>> work) {
        subject.sequence = sequence;
        arrivals.begin();
        queues.beginBatch(sequence);
        steps.addAll(work.get());
        steps.add(() -> {
            executions.tidy();
            return true;
        });
    }

    private boolean turnTo(int book) {
        subject.instrument = books.instrument(book);
        if (executions.mayBeWatched()) {
            executions.turnTo(books.find(subject.instrument), subject.instrument);
        }
        return true;
    }

    private boolean cancelExpired(long timeMs) {
        while (orders.extras.hasExpired(timeMs)) {
            if (!spend()) {
                return false;
            }
            int order = orders.extras.takeFirst();
            turnTo(orders.book(order));
            cancel(order, CancelReason.EXPIRED);
        }
        return true;
    }

    private boolean cancelBeyondBand(int book) {
        return cancelFirst(book, CancelReason.PRICE_BAND, order -> {
            boolean buys = Books.isBuy(orders.side(order));
            return Band.isBeyond(queues.priceOf(order), markets.edge(book, buys), buys);
        });
    }

    /** Cancels from the front of each side, sells first, for as long as the orders pass a test. */
    private boolean cancelFirst(int book, CancelReason reason, IntPredicate test) {
        for (int side = Books.side(book, false); side <= Books.side(book, true); side++) {
            for (int order = queues.first(side); order != Orders.NONE && test.test(order); order = queues.first(side)) {
                if (!spend()) {
                    return false;
                }
                cancel(order, reason);
            }
        }
        return true;
    }

    private void cancel(int order, CancelReason reason) {
        subject.account = orders.account(order);
        executions.cancel(subject, order, reason);
    }

    private boolean spend() {
        boolean may = !effort.isSpent();
        effort.spend(1);
        return may;
    }

    /** One book's uncrossing, which does nothing to a book that is not crossed. */
    private final class Auction {
        private final int book;
        private final Uncrossing uncrossing;
        private int nextBid;
        private int nextAsk;

        Auction(int book) {
            this.book = book;
            uncrossing = new Uncrossing(markets.reference(book), markets.bandBps(book));
            nextBid = first(true);
            nextAsk = first(false);
        }

        boolean findPrice() {
            while (!uncrossing.isDone()) {
                if (!spend()) {
                    return false;
                }
                if (uncrossing.wantsBid()) {
                    nextBid = add(nextBid);
                } else {
                    nextAsk = add(nextAsk);
                }
            }
            return true;
        }

        /** Returns the order after it. */
        private int add(int order) {
            if (order == Orders.NONE) {
                uncrossing.add(0, 0);
                return Orders.NONE;
            }
            uncrossing.add(queues.priceOf(order), orders.quantity(order));
            return queues.after(order);
        }

        boolean fill() {
            long price = uncrossing.price();
            while (price != 0 && first(true) != Orders.NONE && first(false) != Orders.NONE) {
                int bid = first(true);
                int ask = first(false);
                if (queues.priceOf(bid) < price || queues.priceOf(ask) > price) {
                    break;
                }
                if (!spend()) {
                    return false;
                }
                subject.account = orders.account(bid);
                subject.number = orders.request(bid);
                subject.side = Books.side(book, true);
                executions.fillInAuction(subject, bid, ask, price);
            }
            return true;
        }

        /** The band moves to the auction's price. */
        boolean end() {
            markets.onSettled(book);
            if (uncrossing.price() != 0) {
                arrivals.onTraded(book, uncrossing.price(), subject);
            } else if (ruleBook.hasRules6() && markets.lastPrice(book) != 0) {
                // A last price that has been seeded may have reached stops.
                arrivals.noteReached(book, markets.lastPrice(book), subject);
            }
            return true;
        }

        private int first(boolean buy) {
            return queues.first(Books.side(book, buy));
        }
    }
}
