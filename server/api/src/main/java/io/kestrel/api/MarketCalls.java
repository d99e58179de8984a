package io.kestrel.api;

import static io.kestrel.api.ApiRoute.Access.ANYONE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.Book;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.Trade;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What anyone may ask. */
final class MarketCalls {
    private static final int MOST_LEVELS = 200;
    private static final int MOST_CANDLES = 1_000;
    private static final Duration BOOK_LIFE = Duration.ofSeconds(1);
    private static final Map<String, Integer> MINUTES =
            Map.of("1m", 1, "5m", 5, "15m", 15, "1h", 60, "4h", 240, "1d", 1_440);

    private final Supplier<Backend> backend;
    private final MarketHistory history;
    private final MarketFollower follower;

    /** Not by number, which after a recovery may be another's, in another matching group. */
    private final Map<Instrument, Recent<Top>> books = new ConcurrentHashMap<>();

    private final Recent<JsonNode> tickers = new Recent<>(Duration.ofSeconds(1), this::allTickers);

    private record Level(long price, BigInteger lots) {}

    private record Top(long timeMs, List<Level> bids, List<Level> asks) {}

    /** Where the history has an instrument's trades of one generation. */
    private record Holder(Instrument instrument, long listing) {}

    MarketCalls(Supplier<Backend> backend, MarketHistory history, MarketFollower follower) {
        this.backend = backend;
        this.history = history;
        this.follower = follower;
    }

    List<ApiRoute> routes() {
        return List.of(
                ApiRoute.get("/v1/assets", ANYONE, (caller, fields) -> assets()),
                ApiRoute.get("/v1/instruments", ANYONE, (caller, fields) -> instruments()),
                ApiRoute.get("/v1/book", ANYONE, (caller, fields) -> book(fields), "symbol", "depth")
                        .in((caller, fields) -> laneOfBook(fields)),
                ApiRoute.get("/v1/trades", ANYONE, (caller, fields) -> trades(fields), "symbol", "limit"),
                ApiRoute.get(
                        "/v1/candles",
                        ANYONE,
                        (caller, fields) -> candles(fields),
                        "symbol",
                        "interval",
                        "from",
                        "limit"),
                ApiRoute.get("/v1/tickers", ANYONE, (caller, fields) -> tickers(fields), "symbol"));
    }

    private JsonNode assets() {
        ObjectNode out = JsonNodeFactory.instance.objectNode();
        ArrayNode list = out.putArray("assets");
        catalogue()
                .assets()
                .values()
                .forEach(asset -> list.addObject()
                        .put("id", asset.id())
                        .put("symbol", Catalogue.nameOf(asset))
                        .put("unit", asset.unit()));
        return out;
    }

    private JsonNode instruments() {
        Catalogue catalogue = catalogue();
        ObjectNode out = JsonNodeFactory.instance.objectNode();
        ArrayNode list = out.putArray("instruments");
        for (OmsReply.Listing listing : catalogue.listings().values()) {
            Instrument instrument = listing.instrument();
            Sizes sizes = listing.rules().sizes();
            Asset quote = catalogue.asset(instrument.quote());
            ObjectNode entry = list.addObject()
                    .put("id", instrument.id())
                    .put("symbol", instrument.symbol())
                    .put("base", Catalogue.nameOf(catalogue.asset(instrument.base())))
                    .put("quote", Catalogue.nameOf(catalogue.asset(instrument.quote())))
                    .put("tick", instrument.tick())
                    .put("lot", instrument.lot())
                    .put("state", listing.state().name().toLowerCase(Locale.ROOT))
                    .put("phase", listing.rules().phase().name().toLowerCase(Locale.ROOT))
                    .put("retired", listing.terms().retired())
                    .put("min_quantity", Catalogue.quantity(instrument, sizes.minLots()))
                    .put("max_quantity", Catalogue.quantity(instrument, sizes.maxLots()))
                    .put("min_value", quote.amount(sizes.minValue()))
                    .put("max_value", quote.amount(sizes.maxValue()))
                    .put("band_bps", listing.rules().bandBps());
            OrderJson.putRates(catalogue.defaultFees(), entry);
        }
        return out;
    }

    private String laneOfBook(CallFields fields) {
        return backend.get()
                .catalogue
                .latest()
                .flatMap(known -> fields.optional("symbol").flatMap(known::find))
                .map(instrument -> "matching-" + instrument.matchingGroup())
                .orElse("any matching group");
    }

    private JsonNode book(CallFields fields) {
        long depth = fields.number("depth", 1, MOST_LEVELS, 20);
        Instrument instrument = catalogue().instrument(fields.text("symbol"));
        Top top = books.computeIfAbsent(instrument, first -> new Recent<>(BOOK_LIFE, () -> readTop(instrument)))
                .get();
        ObjectNode out = about(instrument).put("time", top.timeMs);
        for (boolean buy : List.of(true, false)) {
            ArrayNode side = out.putArray(buy ? "bids" : "asks");
            (buy ? top.bids : top.asks)
                    .stream()
                            .limit(depth)
                            .forEach(level -> side.addObject()
                                    .put("price", Catalogue.price(instrument, level.price))
                                    .put("quantity", Catalogue.quantity(instrument, level.lots)));
        }
        return out;
    }

    private Top readTop(Instrument instrument) {
        Cluster cluster = backend.get().cluster;
        long timeMs = System.currentTimeMillis();
        Book book = cluster.connections()
                .book(cluster.config().members("matching-" + instrument.matchingGroup()), instrument);
        List<List<Level>> sides = Stream.of(true, false)
                .map(buy -> book.levels(buy).entrySet().stream()
                        .limit(MOST_LEVELS)
                        .map(level -> new Level(level.getKey(), level.getValue()))
                        .toList())
                .toList();
        return new Top(timeMs, sides.get(0), sides.get(1));
    }

    private JsonNode trades(CallFields fields) {
        int limit = (int) fields.number("limit", 1, MarketHistory.MOST_TRADES, 50);
        Instrument instrument = catalogue().instrument(fields.text("symbol"));
        ObjectNode out = about(instrument);
        ArrayNode list = out.putArray("trades");
        follower.whileCurrent(() -> putLatest(instrument, limit, list));
        return out;
    }

    private ArrayNode putLatest(Instrument instrument, int limit, ArrayNode list) {
        List<Holder> line = holders(catalogue(), history.generations(), instrument);
        for (int holder = line.size() - 1; holder >= 0 && list.size() < limit; holder--) {
            List<Trade> latest = history.latest(line.get(holder).listing);
            if (!latest.isEmpty()) {
                requireCertain(line.get(holder), "Ask for at most the " + list.size() + " trades since then");
            }
            for (int at = latest.size() - 1; at >= 0 && list.size() < limit; at--) {
                put(line.get(holder).instrument, latest.get(at), list.insertObject(0));
            }
        }
        long fromMs = list.size() < limit ? 0 : list.get(0).get("time").asLong();
        requireWhole(catalogue(), instrument, new Span(fromMs, Long.MAX_VALUE));
        return list;
    }

    private JsonNode candles(CallFields fields) {
        Integer minutes = MINUTES.get(fields.text("interval"));
        if (minutes == null) {
            throw new Refusal(400, "'interval' must be 1m, 5m, 15m, 1h, 4h or 1d");
        }
        long lengthMs = minutes * MarketHistory.MINUTE_MS;
        long limit = fields.number("limit", 1, MOST_CANDLES, 100);
        long fromMs = fields.optional("from").isPresent()
                ? fields.timeMs("from", 0)
                : Math.max(0, follower.nowMs() - (limit - 1) * lengthMs);
        fromMs -= fromMs % lengthMs;
        Instrument instrument = catalogue().instrument(fields.text("symbol"));
        ObjectNode out = about(instrument);
        ArrayNode list = out.putArray("candles");
        var asked = new Span(fromMs, fromMs + limit * lengthMs - 1);
        follower.whileCurrent(() -> bars(instrument, lengthMs, asked))
                .forEach((startMs, bar) -> bar.putInto(list.addObject().put("time", startMs)));
        return out;
    }

    private Map<Long, Bar> bars(Instrument instrument, long lengthMs, Span asked) {
        var bars = new TreeMap<Long, Bar>();
        for (Holder holder : holders(catalogue(), history.generations(), instrument)) {
            candlesOf(holder, lengthMs, asked.firstMs(), asked.lastMs() + 1)
                    .forEach((startMs, candle) -> bars.merge(startMs, Bar.of(holder.instrument, candle), Bar::then));
        }
        requireWhole(catalogue(), instrument, asked);
        return bars;
    }

    private JsonNode tickers(CallFields fields) {
        return fields.optional("symbol")
                .map(symbol -> tickersOf(Stream.of(catalogue().instrument(symbol))))
                .orElseGet(tickers::get);
    }

    private JsonNode allTickers() {
        Catalogue catalogue = catalogue();
        List<Instrument> all = catalogue.listings().values().stream()
                .map(OmsReply.Listing::instrument)
                .toList();
        Set<Instrument> succeeded = all.stream()
                .flatMap(latest -> catalogue.lineOf(latest).stream().filter(holder -> !holder.equals(latest)))
                .collect(Collectors.toSet());
        return tickersOf(all.stream().filter(instrument -> !succeeded.contains(instrument)));
    }

    private JsonNode tickersOf(Stream<Instrument> instruments) {
        return follower.whileCurrent(() -> lastDayOf(instruments));
    }

    /** The last 24 hours, from a whole minute. */
    private JsonNode lastDayOf(Stream<Instrument> instruments) {
        long nowMs = follower.nowMs();
        long fromMs = nowMs - nowMs % MarketHistory.MINUTE_MS - MarketHistory.DAY_MS;
        long hourMs = fromMs - fromMs % MarketHistory.HOUR_MS + MarketHistory.HOUR_MS;
        Catalogue catalogue = catalogue();
        List<Integer> generations = history.generations();
        ObjectNode out = JsonNodeFactory.instance.objectNode().put("time", nowMs);
        ArrayNode list = out.putArray("tickers");
        instruments.forEach(instrument -> {
            ObjectNode ticker = about(instrument).put("count", 0);
            holders(catalogue, generations, instrument).stream()
                    .flatMap(holder -> Stream.of(
                            candlesOf(holder, MarketHistory.MINUTE_MS, fromMs, hourMs),
                            candlesOf(holder, MarketHistory.HOUR_MS, hourMs, nowMs + 1))
                            .flatMap(candles -> candles.values().stream())
                            .reduce(Candle::and)
                            .map(day -> Bar.of(holder.instrument, day))
                            .stream())
                    .reduce(Bar::then)
                    .ifPresent(day -> day.putInto(ticker));
            requireWhole(catalogue, instrument, new Span(fromMs, Long.MAX_VALUE));
            list.add(ticker);
        });
        return out;
    }

    private Map<Long, Candle> candlesOf(Holder holder, long lengthMs, long fromMs, long beforeMs) {
        NavigableMap<Long, Candle> candles = history.candles(holder.listing, lengthMs, fromMs, beforeMs);
        if (!candles.isEmpty()) {
            requireCertain(holder, "Ask for a span that begins after it");
        }
        return candles;
    }

    private void requireCertain(Holder holder, String wayOut) {
        if (history.isInDoubt(holder.listing)) {
            throw new Refusal(
                    409,
                    "a restore may have undone some of these trades of " + holder.instrument.symbol()
                            + ", and nothing records which, since a release before 0.6.0 made it or the ledgers lack its cutoff. "
                            + wayOut);
        }
    }

    /** Oldest first. */
    private List<Holder> holders(Catalogue catalogue, List<Integer> generations, Instrument latest) {
        List<Instrument> line = catalogue.lineOf(latest);
        return generations.stream()
                .flatMap(generation -> line.stream()
                        .filter(one -> backend.get().isSameIn(generation, one))
                        .map(one -> new Holder(one, MarketHistory.listing(generation, one.id()))))
                .toList();
    }

    private static void put(Instrument instrument, Trade trade, ObjectNode out) {
        out.put("trade_id", trade.id().toString())
                .put("time", trade.timeMs)
                .put("price", Catalogue.price(instrument, trade.price))
                .put("quantity", Catalogue.quantity(instrument, trade.quantity))
                .put("taker_side", trade.takerBuys ? "buy" : "sell");
    }

    private static ObjectNode about(Instrument instrument) {
        return JsonNodeFactory.instance.objectNode().put("symbol", instrument.symbol());
    }

    private Catalogue catalogue() {
        return backend.get().catalogue.get();
    }

    /** Of every listing that the symbol has had, since one with no trade in the history may have had lost ones. */
    private void requireWhole(Catalogue catalogue, Instrument latest, Span asked) {
        catalogue.lineOf(latest).forEach(one -> follower.requireWhole(one.matchingGroup(), asked));
    }
}
