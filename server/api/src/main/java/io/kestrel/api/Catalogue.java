package io.kestrel.api;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.OmsClient;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The venue's instruments and assets at one time, by their numbers. */
record Catalogue(
        Map<Integer, OmsReply.Listing> listings,
        Map<Integer, Asset> assets,
        Map<Integer, Integer> formerHolders,
        FeeRates defaultFees) {
    static Catalogue of(Venue venue) {
        return AnyGroup.ask(venue, "the instruments", Catalogue::of);
    }

    private static Catalogue of(OmsClient group) {
        var catalogue = new Catalogue(
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                new LinkedHashMap<>(),
                group.fees(0).rates());
        for (OmsReply.Instruments page : Venue.pagesOf(group)) {
            page.listings()
                    .forEach(listing ->
                            catalogue.listings.put(listing.instrument().id(), listing));
            page.moves().forEach(move -> catalogue.formerHolders.put(move.to(), move.from()));
        }
        group.assets().forEach(asset -> catalogue.assets.put(asset.id(), asset));
        return catalogue;
    }

    Instrument instrument(String symbol) {
        return find(symbol).orElseThrow(() -> new Refusal(404, "there is no instrument " + Refusal.quoted(symbol)));
    }

    Optional<Instrument> find(String symbol) {
        return listings.values().stream()
                .map(OmsReply.Listing::instrument)
                .filter(instrument -> instrument.symbol().equals(symbol))
                .findFirst();
    }

    /** The instruments that have traded its pair under its symbol, in turn, and last itself. */
    List<Instrument> lineOf(Instrument latest) {
        List<Instrument> line = new ArrayList<>();
        for (int id = latest.id(); listings.containsKey(id); id = formerHolders.getOrDefault(id, 0)) {
            Instrument holder = listings.get(id).instrument();
            if (holder.base() == latest.base() && holder.quote() == latest.quote()) {
                line.add(0, holder);
            }
        }
        return line;
    }

    /** The symbol under which an instrument has traded, although another may have taken that since. */
    String tradedAs(Instrument instrument) {
        OmsReply.Listing listing = listings.get(instrument.id());
        return formerHolders.entrySet().stream()
                .filter(move -> move.getValue() == instrument.id()
                        && listing != null
                        && listing.instrument().equals(instrument))
                .map(move ->
                        tradedAs(requireNonNull(listings.get(move.getKey())).instrument()))
                .findFirst()
                .orElse(instrument.symbol());
    }

    /** By its {@link #nameOf name}. */
    static Asset asset(List<Asset> assets, String name) {
        return assets.stream()
                .filter(asset -> nameOf(asset).equals(name))
                .findFirst()
                .orElseThrow(() -> new Refusal(404, "there is no asset " + Refusal.quoted(name)));
    }

    /** Asset 0 can be deposited before it has a unit. */
    Asset asset(int id) {
        return assets.getOrDefault(id, Asset.named(id, "", 0));
    }

    /** No symbol has a {@code #}. */
    static String nameOf(Asset asset) {
        return asset.symbol().isEmpty() ? "#" + asset.id() : asset.symbol();
    }

    static String price(Instrument instrument, long ticks) {
        return new BigDecimal(instrument.tick())
                .multiply(BigDecimal.valueOf(ticks))
                .toPlainString();
    }

    static String quantity(Instrument instrument, long lots) {
        return quantity(instrument, BigInteger.valueOf(lots));
    }

    static String quantity(Instrument instrument, BigInteger lots) {
        return new BigDecimal(instrument.lot()).multiply(new BigDecimal(lots)).toPlainString();
    }

    /** Of a sum of ticks times lots. */
    static String value(Instrument instrument, BigInteger tickLots) {
        return new BigDecimal(instrument.tick())
                .multiply(new BigDecimal(instrument.lot()))
                .multiply(new BigDecimal(tickLots))
                .toPlainString();
    }

    /** Nothing is rounded. */
    static long units(Asset asset, String amount) {
        if (!amount.matches("-?[0-9]{1,40}(\\.[0-9]{1,40})?")) {
            throw new Refusal(400, "'amount' must be a plain decimal such as -1.50, not " + Refusal.quoted(amount));
        }
        BigDecimal[] units = new BigDecimal(amount).divideAndRemainder(new BigDecimal(asset.unit()));
        if (units[1].signum() != 0 || units[0].signum() == 0) {
            throw new Refusal(400, "'amount' must be a multiple of " + asset.unit() + ", and not zero");
        }
        if (units[0].abs().toBigInteger().bitLength() >= Long.SIZE) {
            throw new Refusal(400, "'amount' may be " + asset.amount(Long.MAX_VALUE) + " at most");
        }
        return units[0].longValueExact();
    }
}
