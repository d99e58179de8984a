package io.kestrel.matching.rules;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.matching.book.Books;
import io.kestrel.matching.book.Levels;
import io.kestrel.matching.book.Queues;
import io.kestrel.matching.book.RulesVersion;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Rights;
import io.kestrel.protocol.TradeId;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.stream.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the changes of watched books to the group's book stream, and reads their levels a page at a time. */
public final class Ticker {
    /**
     * A lease runs in two halves, and the second starts only when a request finds the first over. So a step forward of
     * the log's time leaves a watcher time to renew.
     */
    private static final long HALF_LEASE_MS = BookCall.Watch.LEASE_MS / 2;

    private final Queues queues;
    private final Levels levels;
    private final Outbox results;
    private final Supplier<Outbox> stream;
    private final RulesVersion ruleBook;

    /** For each book, the log's time at which its watch is due, or zero. Negative in the second half of its lease. */
    private final LongArray watchedUntilMs;

    /**
     * From the third rules on, a bit for each instrument that was watched while it had no book. Only order management knows
     * what is listed, so a watch must take no row here. These instruments share the lease of {@link Pool#NONE}.
     */
    private final LongArray awaited;

    private final BookChange change = new BookChange();
    private @Nullable Outbox outbox;
    private long timeMs;

    /** The stream is not made until a book is watched. */
    public Ticker(Memory memory, Queues queues, RulesVersion ruleBook, Outbox results, Supplier<Outbox> stream) {
        this.ruleBook = ruleBook;
        this.results = results;
        this.queues = queues;
        levels = new Levels(queues);
        this.stream = stream;
        watchedUntilMs = memory.array(0);
        awaited = memory.since(MatchingMachine.LAYOUT_OF_RULES_3).array(0);
    }

    /** Why a call is refused, or empty. */
    public static String objection(Identity caller, boolean query, BookCall call) {
        if (!Rights.BOOKS.include(caller.scope())) {
            return "market data needs a read key here; traders get it from a gateway";
        }
        if (call.instrument() < 1 || call.instrument() > Instrument.MAX_ID) {
            return "instruments go from 1 to " + Instrument.MAX_ID + ", not " + call.instrument();
        }
        if (call instanceof BookCall.GetLevels levels && levels.afterPrice() < 0) {
            return "a price cannot be negative";
        }
        return query == (call instanceof BookCall.GetLevels) ? "" : "a watch is a command, and levels are a query";
    }

    void setTime(long timeMs) {
        this.timeMs = timeMs;
    }

    public BookCall.Page watch(int instrument, long timeMs) {
        int book = ruleBook.hasRules3() ? queues.books.find(instrument) : queues.books.book(instrument);
        if (ruleBook.hasRules6() && !hasWatch(book, instrument)) {
            change.instrument = instrument;
            change.timeMs = Math.max(1, timeMs);
            write(BookChange.Kind.WATCHED, false, 0, 0);
        }
        if (book == Pool.NONE) {
            int word = instrument / Long.SIZE;
            awaited.grow(word + 1);
            awaited.set(word, awaited.get(word) | 1L << instrument);
        }
        watchedUntilMs.grow(book + 1);
        watchedUntilMs.set(book, timeMs + (ruleBook.isFirst() ? BookCall.Watch.LEASE_MS : HALF_LEASE_MS));
        return page(List.of(), false, BookCall.Standing.PLAIN);
    }

    /** Whether it has been watched, and no lapse has been written since. */
    private boolean hasWatch(int book, int instrument) {
        return (book != Pool.NONE && book < watchedUntilMs.length())
                ? watchedUntilMs.get(book) != 0
                : isAwaited(instrument);
    }

    private boolean isAwaited(int instrument) {
        int word = instrument / Long.SIZE;
        return word < awaited.length() && (awaited.get(word) & 1L << instrument) != 0;
    }

    /** Whether any book has ever been watched. */
    boolean hasWatched() {
        return watchedUntilMs.length() > 0;
    }

    /** Starts a request, and returns whether its changes are wanted. */
    boolean begin(int book, int instrument) {
        boolean watched =
                book < watchedUntilMs.length() ? watchedUntilMs.get(book) != 0 : takeOverWatch(book, instrument);
        return watched && isStillWatched(book, instrument);
    }

    /** Books are numbered in the order of their first requests, so each new one comes here. */
    private boolean takeOverWatch(int book, int instrument) {
        if (!isAwaited(instrument)) {
            return false;
        }
        watchedUntilMs.grow(book + 1);
        watchedUntilMs.set(book, watchedUntilMs.get(Pool.NONE));
        return true;
    }

    private boolean isStillWatched(int book, int instrument) {
        change.instrument = instrument;
        long due = watchedUntilMs.get(book);
        long leftMs = Math.abs(due) - timeMs;
        if (leftMs >= 0) {
            if (leftMs > BookCall.Watch.LEASE_MS) {
                // The log's time has stepped back.
                watchedUntilMs.set(book, Long.signum(due) * (timeMs + HALF_LEASE_MS));
            }
            return true;
        }
        if (due > 0 && !ruleBook.isFirst()) {
            watchedUntilMs.set(book, -(timeMs + HALF_LEASE_MS));
            return true;
        }
        watchedUntilMs.set(book, 0);
        write(BookChange.Kind.LAPSED, false, 0, 0);
        return false;
    }

    /** Call it while the order is in the book. */
    void write(BookChange.Kind kind, int order, long lots) {
        int side = queues.orders.side(order);
        if (!queues.books.holdsStops(Books.bookOf(side))) {
            write(kind, Books.isBuy(side), queues.priceOf(order), lots);
        }
    }

    /** For the result that has just been written. */
    void writeTrade(Result fill, int maker) {
        change.timeMs = fill.timeMs;
        change.resultId = results.lastId();
        change.generation = TradeId.generationOf(change.resultId, fill.sequence, fill.timeMs);
        if (fill.auction && queues.priceOf(maker) != fill.price) {
            // A trade takes lots off the level of its price, so they move there first.
            write(BookChange.Kind.REMOVED, maker, fill.quantity);
            write(BookChange.Kind.ADDED, false, fill.price, fill.quantity);
        }
        write(BookChange.Kind.TRADED, !fill.takerBuys, fill.price, fill.quantity);
    }

    public void writeBust(Bust bust) {
        int book = queues.books.find(bust.instrument());
        if (book != Pool.NONE && begin(book, bust.instrument())) {
            change.timeMs = bust.timeMs();
            change.resultId = bust.id().resultId();
            change.generation = bust.id().generation();
            change.bustedLots = bust.quantity();
            write(BookChange.Kind.BUSTED, !bust.takerBuys(), bust.price(), 0);
        }
    }

    public BookCall.Page levels(BookCall.GetLevels query, BookCall.Standing standing) {
        List<BookCall.Level> found = new ArrayList<>();
        boolean more = levels.read(query, found);
        return page(found, more, standing);
    }

    /** So many levels, whatever the effort, or fewer if the side ends first. */
    public BookCall.Page levels(BookCall.GetLevels query, int count, BookCall.Standing standing) {
        List<BookCall.Level> found = new ArrayList<>();
        for (boolean more = true; more && found.size() < count; ) {
            long afterPrice = found.isEmpty()
                    ? query.afterPrice()
                    : found.get(found.size() - 1).price();
            more = levels.read(new BookCall.GetLevels(query.instrument(), query.buy(), afterPrice), found);
        }
        return page(found.subList(0, Math.min(count, found.size())), found.size() >= count, standing);
    }

    private BookCall.Page page(List<BookCall.Level> levels, boolean more, BookCall.Standing standing) {
        return new BookCall.Page(hasWatched() ? outbox().lastId() : 0, levels, more, standing);
    }

    private void write(BookChange.Kind kind, boolean buy, long price, long lots) {
        change.kind = kind;
        change.buy = buy;
        change.price = price;
        change.lots = lots;
        Outbox out = outbox();
        change.write(out.begin());
        out.end();
    }

    private Outbox outbox() {
        if (outbox == null) {
            outbox = stream.get();
        }
        return outbox;
    }
}
