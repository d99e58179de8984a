package io.kestrel.oms.admin;

import static io.kestrel.oms.tables.RefusedException.refuseIf;
import static java.util.Objects.requireNonNull;

import io.kestrel.oms.tables.Assets;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.RecordShare;
import io.kestrel.oms.tables.RefusedException;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Change.Listed;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Terms;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One change to the assets and instruments. It is checked and drafted in full before any of it is stored, and returns what it has stored.
 *
 * <p>An instrument's factors never change, so every group settles a fill alike, whenever it hears of a change. One whose
 * factors contradict its assets' units is retired instead.
 */
public final class ListingDraft {
    private static final Pattern SYMBOL = Pattern.compile("[A-Za-z0-9._/-]{1,32}");
    private static final Pattern POSITIVE_DECIMAL = Pattern.compile("(?=.*[1-9])[0-9]{1,18}(\\.[0-9]{1,18})?");

    /** As long as a tick times a lot can be. */
    private static final Pattern UNIT = Pattern.compile("(?=.*[1-9])[0-9]{1,36}(\\.[0-9]{1,36})?");

    /** The most that an asset or an instrument takes, apart from the arrays by ID, which the highest ID bounds. */
    private static final int ROW_BYTES = 176;

    private final OmsState state;
    private final VenueTable venue;
    private final Assets assets;
    private final Map<Integer, Asset> draftAssets = new LinkedHashMap<>();
    private final Map<Integer, Listed> draftListings = new LinkedHashMap<>();
    private final Set<String> draftAssetSymbols = new HashSet<>();
    private final Set<String> draftSymbols = new HashSet<>();

    /** By instrument, the one that takes its symbol. */
    private final Map<Integer, Integer> draftHeirs = new LinkedHashMap<>();

    public ListingDraft(OmsState state) {
        this.state = state;
        venue = state.venue;
        assets = state.assets;
    }

    List<Change.Event> list(List<Instrument> instruments) {
        for (Instrument instrument : instruments) {
            checkForm(instrument);
            Listed listed = listing(instrument.id());
            if (listed == null) {
                add(instrument, venue.hasRules2() ? exactTerms(instrument) : Terms.PLAIN);
            } else if (state.markets.isDelisted(instrument.id())) {
                throw new RefusedException(
                        "instrument " + instrument.id() + " has been delisted; list the pair under an unused number");
            } else if (listed.terms().retired()) {
                throw new RefusedException("instrument " + instrument.id() + " is retired, because its tick and lot "
                        + "contradict its assets' units; list the pair under an unused number, with base "
                        + listed.instrument().base());
            } else if (!listed.instrument().equals(instrument)) {
                throw listedAlready(listed);
            }
        }
        return storeIfRoom();
    }

    /** Retires an instrument, and gives its symbol to a new one. */
    List<Change.Event> replace(int oldId, Instrument next) {
        Listed old = venue.listing(oldId);
        draftListings.put(
                oldId,
                new Listed(
                        old.instrument(),
                        new Terms(old.terms().baseUnits(), old.terms().quoteUnits(), true)));
        return list(List.of(next));
    }

    List<Change.Event> name(OmsChange.AddAsset add) {
        refuseIf(add.asset().symbol().isEmpty(), "asset " + add.asset().id() + " needs a symbol");
        define(add.asset(), add.revalue());
        return storeIfRoom();
    }

    List<Change.Event> copy(OmsChange.CopyListings copy) {
        copy.assets().forEach(asset -> define(asset, true));
        for (Listed theirs : copy.listings()) {
            Instrument instrument = theirs.instrument();
            checkForm(instrument);
            refuseIf(
                    asset(instrument.base()) == null || asset(instrument.quote()) == null,
                    "instrument " + instrument.id() + " was copied before its assets");
            refuseIf(
                    theirs.terms().baseUnits() < 1 || theirs.terms().quoteUnits() < 1,
                    "instrument " + instrument.id() + " needs positive factors");
            Listed own = listing(instrument.id());
            if (own == null) {
                add(instrument, (theirs.terms().retired() && venue.hasRules5() ? theirs : judged(theirs)).terms());
            } else if (!own.equals(judged(theirs))) {
                throw listedAlready(own);
            }
        }
        return storeIfRoom();
    }

    /**
     * Under the first rules every factor was 1, and nothing had a unit. The lowest number counts as the first listing,
     * since groups may have been given the instruments in different orders.
     */
    public void startRules2() {
        listings().forEach(listed -> {
            implyUnits(listed.instrument());
            rejudge(listed);
        });
        store();
    }

    private void define(Asset given, boolean revalue) {
        String name = "asset " + given.id();
        refuseIf(given.id() < 0 || given.id() > Asset.MAX_ID, name + " is not from 0 to " + Asset.MAX_ID);
        refuseIf(
                !given.symbol().isEmpty() && !SYMBOL.matcher(given.symbol()).matches(),
                name + " needs a symbol of 1 to 32 letters, digits or . _ / -");
        refuseIf(!UNIT.matcher(given.unit()).matches(), name + " needs a unit that is a positive decimal");
        Asset asset = new Asset(given.id(), given.symbol(), Units.plain(new BigDecimal(given.unit())));
        Asset known = asset(asset.id());
        if (asset.equals(known)) {
            return;
        }
        if (known != null && !known.symbol().isEmpty()) {
            throw new RefusedException("there is already " + AuditText.of(known));
        }
        boolean otherUnit = known != null && !known.unit().equals(asset.unit());
        if (known != null && otherUnit) {
            checkRevaluation(known, asset.unit(), revalue);
        }
        refuseIf(
                !asset.symbol().isEmpty()
                        && (assets.hasSymbol(asset.symbol()) || !draftAssetSymbols.add(asset.symbol())),
                "the symbol " + asset.symbol() + " is another asset's");
        draftAssets.put(asset.id(), asset);
        if (otherUnit) {
            listings().forEach(this::rejudge);
        }
    }

    /** Only where listings from 0.1.0 disagreed may the operator say that a retired one had the right unit. */
    private void checkRevaluation(Asset known, String unit, boolean revalue) {
        String refusal = "asset " + known.id() + " counts units of " + known.unit() + " since its first listing, not "
                + unit + "; ";
        boolean disputed = venue.retired()
                .mapToObj(venue::listing)
                .anyMatch(listed -> listed.instrument().quote() == known.id()
                        && Units.tickValue(listed.instrument()).equals(unit));
        refuseIf(!disputed, refusal + "name it with that unit, or use an unused asset number");
        refuseIf(!revalue, refusal + "if its balances really count the unit of a retired listing, revalue it");
    }

    private Terms exactTerms(Instrument instrument) {
        String advice = venue.has(Feature.NAMING_THE_FINEST_LOT)
                ? Units.adviceOnLots(instrument, asset(instrument.base()), asset(instrument.quote()))
                : "";
        implyUnits(instrument);
        return Units.exactTerms(
                instrument,
                requireNonNull(asset(instrument.base())),
                requireNonNull(asset(instrument.quote())),
                advice);
    }

    private void implyUnits(Instrument instrument) {
        if (asset(instrument.base()) == null) {
            draftAssets.put(instrument.base(), new Asset(instrument.base(), "", Units.lot(instrument)));
        }
        if (asset(instrument.quote()) == null) {
            draftAssets.put(instrument.quote(), new Asset(instrument.quote(), "", Units.tickValue(instrument)));
        }
    }

    private Listed judged(Listed listed) {
        Instrument instrument = listed.instrument();
        Terms terms = listed.terms();
        boolean agrees = Units.agree(
                instrument, terms, requireNonNull(asset(instrument.base())), requireNonNull(asset(instrument.quote())));
        return new Listed(
                instrument,
                new Terms(terms.baseUnits(), terms.quoteUnits(), !agrees || state.markets.isDelisted(instrument.id())));
    }

    private void rejudge(Listed listed) {
        Listed judged = judged(listed);
        if (!judged.equals(listed)) {
            draftListings.put(listed.instrument().id(), judged);
        }
    }

    private void add(Instrument instrument, Terms terms) {
        String symbol = instrument.symbol();
        refuseIf(!draftSymbols.add(symbol), "the symbol " + symbol + " is taken");
        if (venue.hasSymbol(symbol)) {
            Listed holder = retiredHolderOf(symbol);
            Instrument old = holder.instrument();
            String renamed = "RETIRED." + old.id();
            refuseIf(venue.hasSymbol(renamed) || !draftSymbols.add(renamed), "the symbol " + renamed + " is taken");
            draftListings.put(old.id(), new Listed(old.withSymbol(renamed), holder.terms()));
            draftHeirs.put(old.id(), instrument.id());
        }
        draftListings.put(instrument.id(), new Listed(instrument, terms));
    }

    private Listed retiredHolderOf(String symbol) {
        return IntStream.rangeClosed(1, venue.highestInstrument())
                .filter(id -> venue.isRetired(id) || draftListings.containsKey(id))
                .mapToObj(id -> requireNonNull(listing(id)))
                .filter(listed ->
                        listed.terms().retired() && listed.instrument().symbol().equals(symbol))
                .findFirst()
                .orElseThrow(() -> new RefusedException("the symbol " + symbol + " is taken"));
    }

    /** Busts share this room, since they too are few and kept for good. */
    static long bytes(OmsState state) {
        return (long) (state.venue.instrumentCount() + state.assets.definitions()) * ROW_BYTES + state.busts.bytes();
    }

    private List<Change.Event> storeIfRoom() {
        long rows = draftAssets.size() + (long) draftListings.size();
        if (rows > 0) {
            RecordShare.LISTINGS.refuseBeyond(bytes(state) + rows * ROW_BYTES, state, "assets and instruments");
        }
        return store();
    }

    private List<Change.Event> store() {
        List<Change.Event> stored = new ArrayList<>();
        for (Asset asset : draftAssets.values()) {
            assets.define(asset);
            stored.add(new Change.AssetDefined(asset));
        }
        for (Listed listed : draftListings.values()) {
            venue.list(listed.instrument(), listed.terms());
            stored.add(listed);
        }
        if (venue.hasRules5()) {
            draftHeirs.forEach(state.namesakes::link);
        }
        return stored;
    }

    private @Nullable Asset asset(int id) {
        return draftAssets.containsKey(id) ? draftAssets.get(id) : assets.find(id);
    }

    private @Nullable Listed listing(int id) {
        return draftListings.containsKey(id) || venue.matchingGroup(id) == 0
                ? draftListings.get(id)
                : venue.listing(id);
    }

    /** The stored ones, as drafted. */
    private List<Listed> listings() {
        return IntStream.rangeClosed(1, venue.highestInstrument())
                .filter(id -> venue.matchingGroup(id) != 0)
                .mapToObj(id -> requireNonNull(listing(id)))
                .toList();
    }

    private static RefusedException listedAlready(Listed listed) {
        return new RefusedException("instrument " + listed.instrument().id() + " is listed already, as "
                + AuditText.of(listed.instrument()));
    }

    static void checkSteps(String name, String tick, String lot) {
        refuseIf(
                !POSITIVE_DECIMAL.matcher(tick).matches()
                        || !POSITIVE_DECIMAL.matcher(lot).matches(),
                name + " needs a tick and a lot that are positive decimals, such as 0.01");
    }

    private static void checkForm(Instrument instrument) {
        String name = "instrument " + instrument.id();
        int group = instrument.matchingGroup();
        refuseIf(
                instrument.id() < 1 || instrument.id() > Instrument.MAX_ID,
                name + " is not from 1 to " + Instrument.MAX_ID);
        refuseIf(
                group < 1 || group > Instrument.MAX_MATCHING_GROUP,
                name + " needs a matching group from 1 to " + Instrument.MAX_MATCHING_GROUP);
        refuseIf(
                !SYMBOL.matcher(instrument.symbol()).matches(),
                name + " needs a symbol of 1 to 32 letters, digits or . _ / -");
        checkSteps(name, instrument.tick(), instrument.lot());
        refuseIf(
                Math.min(instrument.base(), instrument.quote()) < 0
                        || Math.max(instrument.base(), instrument.quote()) > Asset.MAX_ID
                        || instrument.base() == instrument.quote(),
                name + " needs a base and a quote that are two assets from 0 to " + Asset.MAX_ID);
    }
}
