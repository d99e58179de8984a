package io.kestrel.gateway.session.listing;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A loop's copy of one group's instruments. A listing changes if it is retired and a new one takes its symbol, and a recovery may lose it. */
public final class Listings {
    private static final long REFRESH_NS = 500_000_000;

    private final Source group;
    private final Map<String, Listed> bySymbol = new HashMap<>();
    private final Int2ObjectHashMap<Listed> byId = new Int2ObjectHashMap<>();
    private final Map<Integer, Asset> assetsById = new HashMap<>();
    private Set<Runnable> waiting = new LinkedHashSet<>();
    private boolean refreshing;
    private long refreshedNs;
    /** As it was before the copy was read. */
    private @Nullable Version version;

    /** While it and the number of instruments stay the same, so do the listings. */
    private record Version(int group, long recovery, int assetDefinitions, int retiredInstruments) {}

    /** Asks an order-management group, and answers on the same loop. */
    public interface Source {
        void call(OmsCall call, Consumer<OmsReply> answer);
    }

    public Listings(Source group) {
        this.group = group;
    }

    /** {@link Listed#UNKNOWN} if it is not in the copy. */
    public Listed of(String symbol) {
        return bySymbol.getOrDefault(symbol, Listed.UNKNOWN);
    }

    public Listed of(int id) {
        return byId.getOrDefault(id, Listed.UNKNOWN);
    }

    /** Empty if the base had no name when it was last heard of. */
    public String baseSymbol(Listed listed) {
        return asset(listed.base()).symbol();
    }

    /** As it was when it was last heard of. One that no listing uses counts in ones. */
    public Asset asset(int id) {
        Asset asset = assetsById.get(id);
        return asset == null ? new Asset(id, "", "1") : asset;
    }

    /** Between recoveries an asset is named once, so a late answer cannot undo a newer one. */
    public void learn(List<Asset> assets) {
        assets.forEach(asset -> assetsById.merge(
                asset.id(), asset, (old, given) -> given.symbol().isEmpty() ? old : given));
    }

    /** The instruments in the copy that are not retired, by ID. */
    public Stream<Listed> after(int id) {
        return byId.values().stream()
                .filter(listed -> listed.id() > id && !listed.retired())
                .sorted(Comparator.comparingInt(Listed::id));
    }

    /** Whether a refresh could find another instrument for the symbol. */
    public boolean mayBeStale(String symbol) {
        Listed listed = of(symbol);
        return listed.id() == 0 || listed.retired();
    }

    /** A watcher may hear of an instrument that is newer than its logon, and anybody of an asset that no listing uses. */
    public boolean canShow(Report report) {
        return switch (report.kind) {
            case FILL, CANCELLED, REDUCED, AMENDED, BUSTED -> byId.containsKey(report.instrument);
            case ACCEPTED, REFUSED, MISSED ->
                report.enteredInstrument == 0 || byId.containsKey(report.enteredInstrument);
            case TRANSFERRED -> assetsById.containsKey(report.asset);
            default -> true;
        };
    }

    /** Runs {@code then} once it {@link #canShow} the report. */
    public void lookUp(Report report, Runnable then) {
        if (report.kind != Report.Kind.TRANSFERRED) {
            refresh(then);
            return;
        }
        int id = report.asset;
        group.call(new OmsCall.GetAssets(id), reply -> {
            if (reply instanceof OmsReply.Assets page) {
                learn(page.assets());
                assetsById.putIfAbsent(id, asset(id));
            }
            then.run();
        });
    }

    /** Keeps a copy that is in use up to date, since a delisted instrument's symbol may go to another. */
    public void poll(long nowNs) {
        if (byId.isEmpty() || refreshing) {
            refreshedNs = nowNs;
        } else if (nowNs - refreshedNs >= REFRESH_NS) {
            refreshedNs = nowNs;
            refresh(() -> {});
        }
    }

    /** Runs {@code then} once the copy has all that was listed before this call. Callers share the questions. */
    public void refresh(Runnable then) {
        waiting.add(then);
        if (!refreshing) {
            refreshing = true;
            Set<Runnable> round = waiting;
            waiting = new LinkedHashSet<>();
            group.call(new OmsCall.GetVenue(), reply -> {
                if (reply instanceof OmsReply.Venue venue) {
                    var now = new Version(
                            venue.group(), venue.recovery(), venue.assetDefinitions(), venue.retiredInstruments());
                    boolean isCurrent = now.equals(version) && venue.instruments() == byId.size();
                    version = now;
                    if (isCurrent) {
                        finish(round);
                        return;
                    }
                }
                readAfter(0, new ArrayList<>(), round);
            });
        }
    }

    private void readAfter(int id, List<OmsReply.Instruments> pages, Set<Runnable> round) {
        group.call(new OmsCall.GetInstruments(id), reply -> {
            if (!(reply instanceof OmsReply.Instruments page)) {
                throw new IllegalStateException(
                        "order management does not give this gateway its instruments: " + reply);
            }
            pages.add(page);
            if (page.more()) {
                readAfter(
                        page.listings()
                                .get(page.listings().size() - 1)
                                .instrument()
                                .id(),
                        pages,
                        round);
            } else {
                take(pages);
                finish(round);
            }
        });
    }

    /** All at once, since the instrument that took another's symbol may be on any page. Nothing of the last copy stays. */
    private void take(List<OmsReply.Instruments> pages) {
        // Assets that no listing uses are looked up again when a report needs them.
        assetsById.clear();
        bySymbol.clear();
        byId.clear();
        Map<Integer, Integer> heirs = new HashMap<>();
        Map<Integer, OmsReply.Listing> listings = new TreeMap<>();
        for (OmsReply.Instruments page : pages) {
            learn(page.assets());
            page.moves().forEach(move -> heirs.put(move.from(), move.to()));
            page.listings().forEach(listing -> listings.put(listing.instrument().id(), listing));
        }
        Set<Integer> relisted = new HashSet<>(heirs.values());
        Map<Integer, String> tradedAs = new HashMap<>();
        listings.forEach((id, listing) -> {
            Instrument holder = listing.instrument();
            while (heirs.containsKey(holder.id())) {
                holder = requireNonNull(listings.get(heirs.get(holder.id()))).instrument();
            }
            tradedAs.put(id, holder.symbol());
        });
        listings.forEach((id, listing) -> add(Listed.of(
                listing.instrument(),
                requireNonNull(tradedAs.get(id)),
                listing.terms().retired(),
                relisted.contains(id))));
    }

    void add(Listed listed) {
        bySymbol.put(listed.symbol(), listed);
        byId.put(listed.id(), listed);
    }

    private void finish(Set<Runnable> round) {
        refreshing = false;
        waiting.stream().findFirst().ifPresent(this::refresh);
        round.forEach(Runnable::run);
    }
}
