package io.kestrel.oms.tables;

import static io.kestrel.oms.tables.RefusedException.refuseIf;

import io.kestrel.oms.runs.Incoming;
import io.kestrel.protocol.Band;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.util.Optional;
import java.util.stream.IntStream;

/** Each instrument's {@link MarketRules}. This group applies the sizes. It only shows the band and the phase, which matching applies. */
@SuppressWarnings("EnumOrdinal") // Stored as on the wire.
public final class MarketSettings {
    private static final Phase[] PHASES = Phase.values();

    private static final int MIN_LOTS = 0;
    private static final int MAX_LOTS = 1;
    private static final int MIN_VALUE = 2;
    private static final int MAX_VALUE = 3;
    private static final int BAND_BPS = 4;
    private static final int PHASE = 5;
    private static final int DELISTED = 6;
    /** The state above the phase, as traders were last told them. */
    private static final int ANNOUNCED = 7;

    private final VenueTable venue;

    /** At most a row for each instrument. None is removed, so they are numbered from 1. */
    private final Table rows;

    /** One once any sizes have been set. */
    private final LongArray anySizes;

    /** By instrument, matching's latest word on the highest price that a market buy may meet. Zero if there is none. */
    private final Table ceilings;

    MarketSettings(Memory memory, VenueTable venue) {
        this.venue = venue;
        rows = new Table(memory, 8);
        anySizes = memory.array(1);
        ceilings = new Table(memory.since(OmsState.LAYOUT_OF_RULES_7), 1);
    }

    public MarketRules of(int instrument) {
        int row = rows.find(instrument, 0);
        Sizes sizes = new Sizes(
                rows.get(row, MIN_LOTS), rows.get(row, MAX_LOTS), rows.get(row, MIN_VALUE), rows.get(row, MAX_VALUE));
        return new MarketRules(
                sizes, (int) rows.get(row, BAND_BPS), PHASES[(int) rows.get(row, PHASE)], isDelisted(instrument));
    }

    public boolean isDelisted(int instrument) {
        return rows.get(rows.find(instrument, 0), DELISTED) != 0;
    }

    /** Whether an instrument's state or phase, or the venue's state for 0, has changed since this was last asked. */
    public boolean takeNews(int instrument) {
        int row = rows.find(instrument, 0);
        long now = (long) shownState(instrument).ordinal() << Byte.SIZE | rows.get(row, PHASE);
        // The venue's own notice covers an instrument that has not changed.
        long own = (long) venue.state(instrument).ordinal() << Byte.SIZE | rows.get(row, PHASE);
        boolean news = now != rows.get(row, ANNOUNCED) && own != rows.get(row, ANNOUNCED);
        if (news) {
            rows.set(rows.findOrInsert(instrument, 0), ANNOUNCED, now);
        }
        return news;
    }

    /** A listing that takes over a symbol is news in any state, since traders last heard of that symbol's delisting. */
    public void makeNews(int instrument) {
        rows.set(rows.findOrInsert(instrument, 0), ANNOUNCED, -1);
    }

    public TradingState shownState(int instrument) {
        return venue.hasRules6() ? venue.effectiveState(instrument) : venue.state(instrument);
    }

    /** The listed instruments of which traders were last told a stricter state than now applies. */
    public IntStream shownTooStrictly() {
        return instruments()
                .filter(instrument -> venue.matchingGroup(instrument) != 0)
                .filter(instrument -> rows.get(rows.find(instrument, 0), ANNOUNCED) >> Byte.SIZE
                        > shownState(instrument).ordinal());
    }

    /** Those that have ever had a setting or a notice, by number. */
    public IntStream instruments() {
        return IntStream.rangeClosed(1, rows.size())
                .map(row -> (int) rows.key1(row))
                .filter(instrument -> instrument != 0)
                .sorted();
    }

    /** Takes the first group's rules, even for an instrument that is not yet listed here. A delisting is never undone. */
    public void copy(int instrument, MarketRules rules) {
        int row = rows.findOrInsert(instrument, 0);
        if (!rules.sizes().equals(of(instrument).sizes())) {
            setSizes(row, rules.sizes());
        }
        rows.set(row, BAND_BPS, rules.bandBps());
        rows.set(row, PHASE, rules.phase().ordinal());
        rows.set(row, DELISTED, rules.delisted() || isDelisted(instrument) ? 1 : 0);
    }

    private void setSizes(int row, Sizes sizes) {
        rows.set(row, MIN_LOTS, sizes.minLots());
        rows.set(row, MAX_LOTS, sizes.maxLots());
        rows.set(row, MIN_VALUE, sizes.minValue());
        rows.set(row, MAX_VALUE, sizes.maxValue());
        anySizes.set(0, 1);
    }

    public boolean hasBand(int instrument) {
        return rows.get(rows.find(instrument, 0), BAND_BPS) != 0;
    }

    public static void requireSound(OmsChange.OfMarket change) {
        if (change instanceof OmsChange.SetSizes set) {
            refuseIf(!set.sizes().objection().isEmpty(), set.sizes().objection());
        } else if (change instanceof OmsChange.SetBand band) {
            refuseIf(band.bps() < 0 || band.bps() > Band.MOST_BPS, "a band is from 0 to " + Band.MOST_BPS + " bps");
            refuseIf(band.reference() < 0, "the reference price is negative");
        }
    }

    /** Returns what matching must be told. */
    public Optional<Directive> apply(OmsChange.OfMarket change) {
        int instrument = change.instrument();
        refuseIf(venue.matchingGroup(instrument) == 0, "instrument " + instrument + " is not listed");
        requireSound(change);
        if (change instanceof OmsChange.SetSizes set) {
            setSizes(rows.findOrInsert(instrument, 0), set.sizes());
            return Optional.empty();
        } else if (change instanceof OmsChange.SetBand band) {
            rows.set(rows.findOrInsert(instrument, 0), BAND_BPS, band.bps());
            return Optional.of(new Directive.SetBand(instrument, band.bps(), band.reference()));
        } else if (change instanceof OmsChange.SetPhase set) {
            rows.set(rows.findOrInsert(instrument, 0), PHASE, set.phase().ordinal());
            return Optional.of(new Directive.SetPhase(instrument, set.phase()));
        } else if (change instanceof OmsChange.Delist) {
            rows.set(rows.findOrInsert(instrument, 0), DELISTED, 1);
            return Optional.of(new Directive.ClearBook(instrument));
        } else if (change instanceof OmsChange.ClearBook) {
            return Optional.of(new Directive.ClearBook(instrument));
        }
        throw new NoOtherCase(change);
    }

    /** Judges an order, or an amend's new terms. A market order has a value only if it names its cash. */
    public Outcome judgeSize(Incoming request) {
        int row = anySizes.get(0) == 0 ? Pool.NONE : rows.find(request.instrument, 0);
        if (row == Pool.NONE) {
            return Outcome.ACCEPTED;
        }
        boolean capped = request.isMarket() && request.cappedLots != 0;
        Outcome lots = judge(capped ? request.cappedLots : request.quantity, row, MIN_LOTS, MAX_LOTS);
        if (lots != Outcome.ACCEPTED || request.price == 0) {
            return lots;
        }
        long value =
                venue.amountPaid(request.instrument, true, request.price, request.isMarket() ? 1 : request.quantity);
        return judge(value < 0 ? Long.MAX_VALUE : value, row, MIN_VALUE, MAX_VALUE);
    }

    /** For a buy by cash alone: the greatest quantity if it has more lots, or else zero. */
    public long capFor(Incoming market) {
        long most = rows.get(rows.find(market.instrument, 0), MAX_LOTS);
        return market.quantity > most ? most : 0;
    }

    /** The most units of the quote that one order may be worth. */
    private long mostValue(int instrument) {
        long most = rows.get(rows.find(instrument, 0), MAX_VALUE);
        return most == 0 ? Long.MAX_VALUE : most;
    }

    public void setCeiling(int instrument, long price) {
        ceilings.set(ceilings.findOrInsert(instrument, 0), 0, price);
    }

    /** The most units of the quote that a market buy of so many lots may need, and may be worth. */
    public long mostCost(int instrument, long lots) {
        long ceiling = ceilings.get(ceilings.find(instrument, 0), 0);
        long cost = ceiling == 0 ? -1 : venue.amountPaid(instrument, true, ceiling, lots);
        return Math.min(cost < 0 ? Long.MAX_VALUE : cost, mostValue(instrument));
    }

    private Outcome judge(long size, int row, int least, int most) {
        if (size < rows.get(row, least)) {
            return Outcome.TOO_SMALL;
        }
        return rows.get(row, most) != 0 && size > rows.get(row, most) ? Outcome.TOO_LARGE : Outcome.ACCEPTED;
    }
}
