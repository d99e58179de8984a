package io.kestrel.oms.admin;

import static io.kestrel.oms.tables.RefusedException.refuseIf;

import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.tables.MarketSettings;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.SetTrading;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.Steps;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lists instruments, and changes their states and settings. Each change is checked in full before any of it is made. */
final class MarketDesk {
    private final OmsState state;
    private final VenueTable venue;
    private final MarketSettings markets;
    private final MatchingLink matching;
    private final Reporter reporter;

    MarketDesk(OmsState state, MatchingLink matching, Reporter reporter) {
        this.state = state;
        this.matching = matching;
        this.reporter = reporter;
        venue = state.venue;
        markets = state.markets;
    }

    List<Change.Event> list(List<Instrument> instruments, long timeMs) {
        return admit(instruments.stream(), List.of(), () -> new ListingDraft(state).list(instruments), timeMs);
    }

    List<Change.Event> copy(OmsChange.CopyListings copy, long timeMs) {
        List<Change.Event> listed = admit(
                copy.listings().stream().map(Change.Listed::instrument),
                copy.restrictions(),
                () -> new ListingDraft(state).copy(copy),
                timeMs);
        // The first group is given only listings that it has lost, and it has lost their settings too.
        copy.listings()
                .forEach(each -> matching.settings.onChanged(each.instrument().id()));
        return listed;
    }

    /** States and settings may have come before their listing. */
    private List<Change.Event> admit(
            Stream<Instrument> instruments,
            List<OmsChange.Restriction> restrictions,
            Supplier<List<Change.Event>> listing,
            long timeMs) {
        List<Integer> added = instruments
                .map(Instrument::id)
                .filter(id -> venue.hasRules6() && venue.matchingGroup(id) == 0)
                .distinct()
                .toList();
        List<Change.Event> listed = listing.get();
        matching.openNewStreams();
        Map<Integer, TradingState> given = new HashMap<>();
        restrictions.forEach(each -> given.put(each.instrument(), each.state()));
        for (int id : added) {
            if (markets.isDelisted(id)) {
                venue.delist(id, false);
            }
            matching.states.onListed(id, given.getOrDefault(id, TradingState.OPEN));
            boolean isHeir = state.namesakes.former(id) != 0;
            if (isHeir) {
                markets.makeNews(id);
            }
            if (isHeir || venue.state(id) != TradingState.OPEN || markets.of(id).phase() != Phase.CONTINUOUS) {
                reporter.announce(id, timeMs);
            }
        }
        return listed;
    }

    List<Change.Event> listClosed(OmsChange.ListClosed closed, long timeMs) {
        Instrument instrument = closed.instrument();
        for (OmsChange.OfMarket setting : closed.settings()) {
            matching.requireRules5();
            MarketSettings.requireSound(setting);
        }
        int before = venue.instrumentCount();
        List<Change.Event> listed = list(List.of(instrument), timeMs);
        if (venue.instrumentCount() > before) {
            setTrading(new SetTrading(instrument.id(), TradingState.HALTED), timeMs);
            closed.settings().forEach(setting -> set(setting, timeMs));
        }
        return listed;
    }

    /** An operator's change to one setting. */
    List<Change.Event> change(OmsChange.OfMarket change, long timeMs) {
        int instrument = change.instrument();
        matching.requireRules5();
        if (isLeftToFirst(instrument)) {
            requireAsFirst(change.holdsIn(markets.of(instrument)));
            return List.of();
        }
        refuseIf(
                change instanceof OmsChange.SetBand band
                        && band.bps() != 0
                        && band.reference() == 0
                        && state.settings.lacksLastPrices(),
                "the books lack their last prices since the upgrade; run kestrel setup, or name a reference");
        return set(change, timeMs);
    }

    /** Whether the first group has numbered these settings, so that a change here could only make the groups differ. */
    boolean isLeftToFirst(int instrument) {
        return !matching.settings.decides() && state.settings.version(instrument) != 0;
    }

    static void requireAsFirst(boolean changesNothing) {
        refuseIf(!changesNothing, "oms-1 decides this for all groups; send it there");
    }

    private List<Change.Event> set(OmsChange.OfMarket change, long timeMs) {
        int instrument = change.instrument();
        List<Change.Event> effects = store(change);
        if (!(change instanceof OmsChange.ClearBook)) {
            matching.settings.onChanged(instrument);
        }
        reporter.announce(instrument, timeMs);
        return effects;
    }

    private List<Change.Event> store(OmsChange.OfMarket change) {
        int instrument = change.instrument();
        boolean wasDelisted = markets.isDelisted(instrument);
        Optional<Directive> directive = markets.apply(change);
        List<Change.Event> effects =
                change instanceof OmsChange.Delist ? List.of(venue.delist(instrument, wasDelisted)) : List.of();
        if (change instanceof OmsChange.Delist) {
            // First, so that no order which another group has admitted can rest after the book is cleared.
            matching.states.ask(instrument);
        }
        directive.ifPresent(told -> matching.directIfFirst(instrument, told));
        return effects;
    }

    void setTrading(SetTrading trading, long timeMs) {
        int instrument = trading.instrument();
        requireAllowed(instrument, trading.state());
        venue.setState(instrument, trading.state());
        if (!trading.admissionFirst() || trading.state() == TradingState.OPEN) {
            matching.states.ask(instrument);
        } else if (trading.finishesAlone() && venue.hasRules6()) {
            matching.states.askLater(instrument, timeMs);
        }
        reporter.announce(instrument, timeMs);
    }

    private void requireAllowed(int instrument, TradingState wanted) {
        if (instrument != 0) {
            requireListed(instrument);
        }
        refuseIf(
                wanted == TradingState.OPEN && markets.isDelisted(instrument),
                "instrument " + instrument + " has been delisted");
        refuseIf(
                wanted == TradingState.OPEN && venue.isRetired(instrument),
                "instrument " + instrument + " is retired, because its tick and lot contradict its assets' units");
    }

    private void requireListed(int instrument) {
        refuseIf(venue.matchingGroup(instrument) == 0, "instrument " + instrument + " is not listed");
    }

    void open(OmsChange.Open open, long timeMs) {
        int instrument = open.instrument();
        requireAsFirst(matching.settings.decides());
        requireListed(instrument);
        requireAllowed(instrument, TradingState.OPEN);
        Phase before = markets.of(instrument).phase();
        refuseIf(
                before == Phase.AUCTION && open.phase() == Phase.POST_ONLY,
                "instrument " + instrument + " is in an auction; resume ends it");
        if (before != open.phase()) {
            matching.requireRules5();
            store(new OmsChange.SetPhase(instrument, open.phase()));
            matching.settings.onChanged(instrument);
        }
        setTrading(new SetTrading(instrument, TradingState.OPEN), timeMs);
    }

    /** Prices in the record count ticks, so an instrument's never change: the symbol moves to a new number. */
    List<Change.Event> relist(OmsChange.Relist relist, long timeMs) {
        int id = relist.instrument();
        requireAsFirst(matching.settings.decides());
        requireListed(id);
        ListingDraft.checkSteps("instrument " + id, relist.tick(), relist.lot());
        Instrument old = venue.listing(id).instrument();
        int heir = state.namesakes.latest(id);
        if (heir != id || old.symbol().equals("RETIRED." + id)) {
            refuseIf(
                    venue.isRetired(heir) || !hasSteps(venue.listing(heir).instrument(), relist),
                    "instrument " + id + " has given its symbol to another; see kestrel instruments");
            return List.of();
        }
        refuseIf(hasSteps(old, relist), old.symbol() + " has that tick and lot already");
        int next = venue.highestInstrument() + 1;
        refuseIf(
                next > Instrument.MAX_ID,
                "no number is left after instrument " + Instrument.MAX_ID + "; use delist and add-instrument");
        requireRules6(old.matchingGroup());
        MarketRules rules = markets.of(id);
        Sizes sizes = sizesIn(relist.lot(), old, rules.sizes());
        boolean wasOpen = venue.state(id) == TradingState.OPEN;

        // This is the last step that can refuse.
        List<Change.Event> listed = new ListingDraft(state)
                .replace(
                        id,
                        new Instrument(
                                next,
                                old.symbol(),
                                relist.tick(),
                                relist.lot(),
                                old.matchingGroup(),
                                old.base(),
                                old.quote()));
        set(new OmsChange.Delist(id), timeMs);
        markets.copy(next, new MarketRules(sizes, rules.bandBps(), rules.phase(), false));
        // Only matching knows the old book's reference as it closed.
        var former = new Directive.Former(id, old.tick(), relist.tick());
        matching.directIfFirst(next, new Directive.SetBand(next, rules.bandBps(), 0, List.of(former), 0));
        matching.directIfFirst(next, new Directive.SetPhase(next, rules.phase()));
        matching.settings.onChanged(next);
        markets.makeNews(next);
        setTrading(new SetTrading(next, wasOpen ? TradingState.OPEN : TradingState.HALTED), timeMs);
        return listed;
    }

    private static boolean hasSteps(Instrument instrument, OmsChange.Relist relist) {
        return new BigDecimal(relist.tick()).compareTo(new BigDecimal(instrument.tick())) == 0
                && new BigDecimal(relist.lot()).compareTo(new BigDecimal(instrument.lot())) == 0;
    }

    /** Rounded inwards, so that no order is allowed that was not before. */
    private static Sizes sizesIn(String lot, Instrument old, Sizes sizes) {
        long least = Steps.recount(sizes.minLots(), old.lot(), lot, RoundingMode.UP);
        long most = Steps.recount(sizes.maxLots(), old.lot(), lot, RoundingMode.DOWN);
        refuseIf(
                sizes.maxLots() != 0 && most < Math.max(1, least),
                "no whole number of such lots is within the sizes of " + old.symbol() + "; change those first");
        return new Sizes(least, most, sizes.minValue(), sizes.maxValue());
    }

    private void requireRules6(int matchingGroup) {
        refuseIf(
                matching.isBefore6(matchingGroup),
                "matching-" + matchingGroup + " has not started version 6 of its rules; finish the upgrade first");
    }

    void seed(OmsChange.SeedLastPrices seed) {
        requireAsFirst(matching.settings.decides());
        venue.matchingGroups().forEach(this::requireRules6);
        for (OmsChange.LastPrice last : seed.prices()) {
            requireListed(last.instrument());
            refuseIf(last.price() < 1, "a last price is positive");
        }
        for (OmsChange.LastPrice last : seed.prices()) {
            int id = last.instrument();
            matching.directIfFirst(id, new Directive.SetBand(id, markets.of(id).bandBps(), 0, List.of(), last.price()));
        }
        if (!seed.more()) {
            state.settings.setWantsLastPrices(false);
            state.settings.setLacksLastPrices(false);
            matching.settings.onChanged(0);
        }
    }

    List<Change.Event> copy(OmsChange.CopySettings copy, long timeMs) {
        refuseIf(matching.settings.decides(), "oms-1 decides the settings, and takes no copy");
        for (Settings settings : copy.settings()) {
            refuseIf(!isSound(settings), "no group can have " + AuditText.of(settings));
        }
        return copy.settings().stream()
                .filter(this::isNews)
                .flatMap(settings -> take(settings, timeMs).stream())
                .toList();
    }

    private static boolean isSound(Settings settings) {
        if (settings instanceof Settings.OfVenue all) {
            return FeeRates.areValid(all.fees().maker(), all.fees().taker())
                    && (all.ordersPerSecond() | all.openOrders()) >= 0;
        }
        return settings.instrument() >= 1
                && settings.instrument() <= Instrument.MAX_ID
                && ((Settings.OfMarket) settings).rules().sizes().objection().isEmpty();
    }

    boolean isNews(Settings settings) {
        return settings.version() > state.settings.version(settings.instrument());
    }

    /** Takes the first group's settings in place of this one's. Returns what a ledger needs to know. */
    List<Change.Event> take(Settings settings, long timeMs) {
        int id = settings.instrument();
        state.settings.setVersion(id, settings.version());
        if (settings instanceof Settings.OfVenue all) {
            state.fees.setDefault(all.fees());
            venue.set(VenueTable.RATE_LIMIT, all.ordersPerSecond());
            venue.set(VenueTable.ORDER_LIMIT, all.openOrders());
            venue.setReportsTransfers(all.reportsTransfers());
            state.settings.setLacksLastPrices(all.lacksLastPrices());
            return List.of();
        }
        boolean wasDelisted = markets.isDelisted(id);
        markets.copy(id, ((Settings.OfMarket) settings).rules());
        if (venue.matchingGroup(id) == 0) {
            return List.of();
        }
        List<Change.Event> effects =
                markets.isDelisted(id) && !wasDelisted ? List.of(venue.delist(id, false)) : List.of();
        reporter.announce(id, timeMs);
        return effects;
    }
}
