package io.kestrel.matching.rules;

import io.kestrel.protocol.Band;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Steps;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import java.math.RoundingMode;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** What each book has besides its orders: its last price, its band, its phase and its book of waiting stops. Only under the fifth rules. */
@SuppressWarnings("EnumOrdinal") // Stored as on the wire.
final class Markets {
    private static final Phase[] PHASES = Phase.values();

    private static final int LAST_PRICE = 0;
    private static final int REFERENCE = 1;
    private static final int BAND_BPS = 2;
    private static final int PHASE = 3;
    private static final int STOP_BOOK = 4;
    /** One while the book may be crossed, or have orders beyond its band. */
    private static final int UNSETTLED = 5;

    /** One from the end of an auction's phase until its orders have traded. Only under the sixth rules. */
    private static final int UNCROSSING_DUE = 6;

    private static final int WORDS = 8;

    private final LongArray byBook;

    /** One once any band or phase has been set. */
    private final LongArray anySet;

    /** Hears of each trade in a book that has a band. */
    private final IntConsumer bandMoved;

    Markets(Memory memory, IntConsumer bandMoved) {
        this.bandMoved = bandMoved;
        byBook = memory.array(0);
        anySet = memory.array(1);
    }

    boolean mayRestrictAny() {
        return anySet.get(0) != 0;
    }

    /** Zero before the first trade. */
    long lastPrice(int book) {
        return get(book, LAST_PRICE);
    }

    /** The last price, unless an operator has set another since. */
    long reference(int book) {
        return get(book, REFERENCE);
    }

    int bandBps(int book) {
        return (int) get(book, BAND_BPS);
    }

    /** See {@link Band#edge}. */
    long edge(int book, boolean buy) {
        return Band.edge(reference(book), bandBps(book), buy);
    }

    Phase phase(int book) {
        return PHASES[(int) get(book, PHASE)];
    }

    /** Or {@link Pool#NONE}. */
    int stopBook(int book) {
        return (int) get(book, STOP_BOOK);
    }

    void setStopBook(int book, int stopBook) {
        set(book, STOP_BOOK, stopBook);
    }

    void onTraded(int book, long price) {
        set(book, LAST_PRICE, price);
        set(book, REFERENCE, price);
        if (bandBps(book) != 0) {
            bandMoved.accept(book);
        }
    }

    void setBand(int book, Directive.SetBand band) {
        set(book, BAND_BPS, Math.max(0, Math.min(band.bps(), Band.MOST_BPS)));
        if (band.reference() > 0) {
            set(book, REFERENCE, band.reference());
        }
        unsettle(book);
    }

    /** For a book that takes over from one with another tick. A reference never becomes zero, which stands for none. */
    void inheritReference(int book, int formerBook, Directive.Former former) {
        if (reference(formerBook) != 0) {
            long ticks = Steps.recount(reference(formerBook), former.tick(), former.nextTick(), RoundingMode.HALF_EVEN);
            set(book, REFERENCE, Math.max(1, ticks));
        }
    }

    /** A price that the book knows itself, or that an operator has set, is later than this one. */
    void seedLastPrice(int book, long price) {
        if (price > 0 && lastPrice(book) == 0) {
            set(book, LAST_PRICE, price);
            set(book, REFERENCE, reference(book) == 0 ? price : reference(book));
        }
    }

    /** Call it before a change of phase. */
    void noteAuction(int book) {
        if (phase(book) == Phase.AUCTION) {
            set(book, UNCROSSING_DUE, 1);
        }
    }

    void setPhase(int book, Phase phase) {
        set(book, PHASE, phase.ordinal());
        unsettle(book);
    }

    private void unsettle(int book) {
        set(book, UNSETTLED, 1);
        anySet.set(0, 1);
    }

    void onSettled(int book) {
        set(book, UNSETTLED, 0);
        if (get(book, UNCROSSING_DUE) != 0) {
            set(book, UNCROSSING_DUE, 0);
        }
    }

    /** Whether it must be uncrossed and brought within its band before it takes another order. */
    boolean isUnsettled(int book) {
        boolean waits =
                phase(book) == Phase.AUCTION || (phase(book) == Phase.POST_ONLY && get(book, UNCROSSING_DUE) != 0);
        return get(book, UNSETTLED) != 0 && !waits;
    }

    IntStream books() {
        return IntStream.range(1, byBook.length() / WORDS);
    }

    private long get(int book, int word) {
        return book * WORDS < byBook.length() ? byBook.get(book * WORDS + word) : 0;
    }

    private void set(int book, int word, long value) {
        byBook.grow((book + 1) * WORDS);
        byBook.set(book * WORDS + word, value);
    }
}
