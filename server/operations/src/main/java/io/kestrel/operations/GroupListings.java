package io.kestrel.operations;

import io.kestrel.client.OmsClient;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change.Listed;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TradingState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One order-management group's assets and instruments. The first group decides every unit and factor, and the others are
 * given copies, so that both sides of a fill are settled alike.
 */
public record GroupListings(List<Asset> assets, List<Listed> listings) {
    public static GroupListings of(OmsClient group) {
        // Listings first, so that every asset that they use is among those read.
        List<Listed> listings = Venue.instrumentsOf(group).stream()
                .map(listing -> new Listed(listing.instrument(), listing.terms()))
                .toList();
        return new GroupListings(group.assets(), listings);
    }

    /** The first asset or instrument that both have, but not alike. */
    public Optional<String> contradiction(GroupListings other) {
        return firstDifferent(assets, other.assets, Asset::id)
                .or(() -> firstDifferent(
                        listings,
                        other.listings,
                        listing -> listing.instrument().id()));
    }

    private static <T> Optional<String> firstDifferent(List<T> own, List<T> others, Function<T, Integer> id) {
        Map<Integer, T> byId = own.stream().collect(Collectors.toMap(id, item -> item));
        return others.stream()
                .filter(item -> !byId.getOrDefault(id.apply(item), item).equals(item))
                .findFirst()
                .map(item -> "one group has " + byId.get(id.apply(item)) + ", and another " + item);
    }

    /** Gives another group whatever it lacks of the first group's, so that no instrument is there without its settings and state. */
    static void copy(OmsClient first, OmsClient group) {
        GroupListings theirs = of(group);
        // Only its symbol can change. The group refuses a listing that differs otherwise from its own of that number.
        Set<Instrument> listed = theirs.listings.stream()
                .map(listing -> listing.instrument().withSymbol(""))
                .collect(Collectors.toSet());
        List<OmsReply.Listing> missing = Venue.instrumentsOf(first).stream()
                .filter(listing -> !listed.contains(listing.instrument().withSymbol("")))
                .toList();
        inBatches(
                less(first.assets(), theirs.assets), some -> group.change(new OmsChange.CopyListings(some, List.of())));
        GroupSettings.copy(first, group);
        // The other group's orders must not reach a book ahead of its band, phase or halt.
        missing.stream()
                .filter(listing -> listing.ownState() != TradingState.OPEN
                        || !listing.rules().equals(MarketRules.NONE))
                .map(OmsReply.Listing::instrument)
                .collect(Collectors.toMap(Instrument::matchingGroup, Instrument::id, Math::min))
                .values()
                .forEach(first::awaitMatching);
        inBatches(missing, some -> group.change(copyOf(some)));
    }

    /** Gives the first group the assets, listings and delistings that it has lost and another group has kept. */
    static void giveBack(OmsClient group, OmsClient first) {
        // The first group is read last, so it has whatever a command at the same time has given the other.
        List<OmsReply.Listing> kept = Venue.instrumentsOf(group);
        List<Asset> keptAssets = group.assets();
        GroupListings own = of(first);
        Map<Integer, String> symbols = own.assets.stream().collect(Collectors.toMap(Asset::id, Asset::symbol));
        inBatches(
                keptAssets.stream()
                        .filter(asset -> !symbols.containsKey(asset.id())
                                || ("".equals(symbols.get(asset.id()))
                                        && !asset.symbol().isEmpty()))
                        .toList(),
                some -> first.change(new OmsChange.CopyListings(some, List.of())));
        // A lost listing may have taken a delisted one's symbol, and may have been delisted itself.
        delistAsIn(kept, first);
        Set<Integer> listed = own.listedIds();
        inBatches(
                kept.stream()
                        .filter(listing -> !listed.contains(listing.instrument().id()))
                        .toList(),
                some -> first.change(copyOf(some)));
        delistAsIn(kept, first);
    }

    private static void delistAsIn(List<OmsReply.Listing> kept, OmsClient first) {
        Set<Integer> delisted = kept.stream()
                .filter(listing -> listing.rules().delisted())
                .map(listing -> listing.instrument().id())
                .collect(Collectors.toSet());
        Venue.instrumentsOf(first).stream()
                .filter(listing -> !listing.rules().delisted())
                .map(listing -> listing.instrument().id())
                .filter(delisted::contains)
                .forEach(id -> first.change(new OmsChange.Delist(id)));
    }

    private static OmsChange copyOf(List<OmsReply.Listing> listings) {
        return new OmsChange.CopyListings(
                List.of(),
                listings.stream()
                        .map(listing -> new Listed(listing.instrument(), listing.terms()))
                        .toList(),
                listings.stream()
                        .filter(listing -> listing.ownState() != TradingState.OPEN)
                        .map(listing ->
                                new OmsChange.Restriction(listing.instrument().id(), listing.ownState()))
                        .toList());
    }

    /**
     * An instrument for each unused ID up to {@code count}, as a tape needs it: a lot is one unit of the asset of the same
     * number, and a tick is one unit of asset 0 for a lot.
     */
    List<Instrument> missingUpTo(int count, IntUnaryOperator matchingGroupOf) {
        Set<Integer> listed = listedIds();
        Map<Integer, String> units = assets.stream().collect(Collectors.toMap(Asset::id, Asset::unit));
        BigDecimal tickValue = new BigDecimal(units.getOrDefault(0, "1"));
        return IntStream.rangeClosed(1, count)
                .filter(id -> !listed.contains(id))
                .mapToObj(id -> {
                    String lot = units.getOrDefault(id, "1");
                    BigDecimal tick = tickValue.divide(new BigDecimal(lot), MathContext.DECIMAL64);
                    return new Instrument(id, "I" + id, tick.toPlainString(), lot, matchingGroupOf.applyAsInt(id));
                })
                .toList();
    }

    static <T> void inBatches(List<T> items, Consumer<List<T>> send) {
        for (int from = 0; from < items.size(); from += OmsChange.MAX_ITEMS) {
            send.accept(items.subList(from, Math.min(items.size(), from + OmsChange.MAX_ITEMS)));
        }
    }

    private Set<Integer> listedIds() {
        return listings.stream().map(listing -> listing.instrument().id()).collect(Collectors.toSet());
    }

    private static List<Asset> less(List<Asset> all, List<Asset> known) {
        Set<Asset> skipped = Set.copyOf(known);
        return all.stream().filter(asset -> !skipped.contains(asset)).toList();
    }
}
