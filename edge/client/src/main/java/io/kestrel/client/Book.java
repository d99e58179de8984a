package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Uncrossing;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One instrument's price levels, in ticks and lots. It is joined from pages, each of which shows a range of prices at a
 * different place in the book stream, and from the changes that come after each page.
 */
public final class Book {
    private static final int MAX_HELD_CHANGES = 1 << 16;

    private record Held(long id, long price, long signedLots) {}

    private final int instrument;
    private final NavigableMap<Long, BigInteger> bids = new TreeMap<>(Comparator.reverseOrder());
    private final NavigableMap<Long, BigInteger> asks = new TreeMap<>();

    /** Where the loaded part ends: bids come first, then asks. Null once the book is whole. */
    private BookCall.@Nullable GetLevels next;
    /** While a page is awaited, the changes that may be newer than it. */
    private @Nullable ArrayDeque<Held> held;
    /** The last change that there was no room for. An older page is of no use. */
    private long forgottenId;

    private BookCall.Standing standing = BookCall.Standing.PLAIN;

    public Book(int instrument) {
        this.instrument = instrument;
        next = new BookCall.GetLevels(instrument, true, 0);
    }

    public int instrument() {
        return instrument;
    }

    public boolean isWhole() {
        return next == null;
    }

    /** A live view of the lots at each price, best first. */
    public NavigableMap<Long, BigInteger> levels(boolean buy) {
        return Collections.unmodifiableNavigableMap(side(buy));
    }

    public int size() {
        return bids.size() + asks.size();
    }

    /** As of the latest page, or {@link BookFeed#askStanding}. */
    public BookCall.Standing standing() {
        return standing;
    }

    void setStanding(BookCall.Standing now) {
        standing = now;
    }

    /** What would trade if an auction ended now. */
    public Uncrossing indicative() {
        Uncrossing uncrossing = new Uncrossing(standing.reference(), standing.bandBps());
        var nextBids = bids.entrySet().iterator();
        var nextAsks = asks.entrySet().iterator();
        while (!uncrossing.isDone()) {
            var side = uncrossing.wantsBid() ? nextBids : nextAsks;
            if (side.hasNext()) {
                var level = side.next();
                uncrossing.add(
                        level.getKey(),
                        level.getValue().min(BigInteger.valueOf(Long.MAX_VALUE)).longValue());
            } else {
                uncrossing.add(0, 0);
            }
        }
        return uncrossing;
    }

    /** The query to send now. */
    public BookCall.GetLevels beginPage() {
        held = new ArrayDeque<>();
        return requireNonNull(next);
    }

    /** Takes the query's answer, once the stream has been read at least to its ID. */
    public void endPage(BookCall.Page page) {
        BookCall.GetLevels asked = requireNonNull(next);
        ArrayDeque<Held> changes = requireNonNull(held);
        held = null;
        standing = page.standing();
        if (page.streamId() < forgottenId || (page.more() && page.levels().isEmpty())) {
            return;
        }
        List<BookCall.Level> levels = page.levels();
        levels.forEach(level -> side(asked.buy()).put(level.price(), level.lots()));
        next = page.more()
                ? new BookCall.GetLevels(
                        instrument, asked.buy(), levels.get(levels.size() - 1).price())
                : asked.buy() ? new BookCall.GetLevels(instrument, false, 0) : null;
        for (Held change : changes) {
            if (change.id > page.streamId() && isLoaded(asked.buy(), change.price)) {
                add(asked.buy(), change.price, change.signedLots);
            }
        }
    }

    /** Takes the instrument's next change. One beyond the loaded part is left to the page that will show it. */
    public void apply(long id, BookChange change) {
        if (isLoaded(change.buy, change.price)) {
            add(change.buy, change.price, change.signedLots());
        } else if (held != null && change.buy == requireNonNull(next).buy()) {
            if (held.size() == MAX_HELD_CHANGES) {
                forgottenId = held.remove().id;
            }
            held.add(new Held(id, change.price, change.signedLots()));
        }
    }

    private boolean isLoaded(boolean buy, long price) {
        if (next == null || buy != next.buy()) {
            return next == null || buy;
        }
        return next.afterPrice() != 0 && (buy ? price >= next.afterPrice() : price <= next.afterPrice());
    }

    private void add(boolean buy, long price, long lots) {
        side(buy).compute(price, (same, before) -> {
            BigInteger total =
                    Objects.requireNonNullElse(before, BigInteger.ZERO).add(BigInteger.valueOf(lots));
            if (total.signum() < 0) {
                throw new IllegalStateException("instrument " + instrument + " has " + total + " lots at " + price);
            }
            return total.signum() == 0 ? null : total;
        });
    }

    private NavigableMap<Long, BigInteger> side(boolean buy) {
        return buy ? bids : asks;
    }
}
