package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.GroupClient;
import io.kestrel.client.Trader;
import io.kestrel.operations.Await;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Market data over WebSocket, on real processes. */
final class MarketDataTest extends SharedVenue {
    @Test
    void showsLevelsAndTradesInDecimalsAndNamesNoAccount() throws Exception {
        try (JsonTrader json = logOn(1);
                Trader seller = venue.trader(2);
                Trader buyer = venue.trader(3)) {
            seller.sell(AccessCluster.DECIMAL, 199, 5, TimeInForce.GTC).get();
            seller.sell(AccessCluster.DECIMAL, 199, 2, TimeInForce.GTC).get();
            json.send("{'type':'subscribe','symbol':'NONE'}").expect("{'type':'failed','symbol':'NONE'}");
            json.send("{'type':'subscribe','symbol':'DEC/USD'}")
                    .expect(
                            "{'type':'book_snapshot','update':0,'first':true,'more':false,'levels':[{'side':'sell','price':'9.95','quantity':'0.7'}]}");
            buyer.buy(AccessCluster.DECIMAL, 200, 3, TimeInForce.IOC).get();
            JsonNode update = json.expect("{'type':'book_update'}");
            assertThat(update.toString()
                            .replace('"', '\'')
                            .replaceAll("'id':\\d+,|,'time_ms':\\d+,'trade_id':'1-1-\\d+'", ""))
                    .isEqualTo(
                            "{'type':'book_update','symbol':'DEC/USD','update':1,'levels':[{'side':'sell','price':'9.95','quantity':'0.4'}],'trades':[{'side':'buy','price':'9.95','quantity':'0.3'}],'checksum':1280019541}");
            assertThat(venue.processes.ok("book DEC/USD")).containsExactly("side,price,quantity", "sell,9.95,0.4");
            long id = update.at("/trades/0/id").asLong();
            assertThat(venue.processes.ok("tail --stream book-1 --count 1 --from " + id))
                    .endsWith(id + "," + (id - 1) + ",traded,5,sell,199,3," + update.at("/trades/0/time_ms") + ",'"
                            + update.at("/trades/0/trade_id").asText());

            json.send("{'type':'unsubscribe','symbol':'DEC/USD'}").expect("{'type':'unsubscribed'}");
            buyer.buy(AccessCluster.DECIMAL, 200, 4, TimeInForce.IOC).get();
            json.send("{'type':'get_balances'}").expect("{'type':'balances'}");
            assertThat(venue.processes.ok("book DEC/USD")).containsExactly("side,price,quantity");
        }
    }

    @Test
    void aRebuiltBookEqualsTheEnginesAfterItsLeaderIsKilled() throws Exception {
        AtomicBoolean stopping = new AtomicBoolean();
        try (Trader buyer = venue.trader(4);
                Trader seller = venue.trader(5);
                JsonTrader early = logOn(6);
                JsonTrader late = logOn(7)) {
            // Deep enough for several pages, both from matching and from the gateway.
            restBids(buyer, 1, 3000);
            CompletableFuture<?> trading = CompletableFuture.runAsync(
                    () -> trade(buyer, seller, stopping), task -> new Thread(task, "trading").start());
            Copy first = new Copy(early);
            first.readTrades(20);
            String leader = venue.processes.leaderOf("matching-1");
            venue.cluster.process(leader).kill();
            venue.cluster.process(leader).awaitExit();
            Copy second = new Copy(late);
            second.readTrades(300);
            stopping.set(true);
            trading.join();
            // The last change of all, so that each copy knows when it has everything.
            seller.sell(1, 9_999, 1, TimeInForce.GTC).get();

            Map<String, Long> engine = enginesLevels();
            assertThat(engine).hasSizeGreaterThan(2048);
            assertThat(first.readUntil("sell,9999")).isEqualTo(engine);
            assertThat(second.readUntil("sell,9999")).isEqualTo(engine);
            assertThat(first.tradeIds)
                    .endsWith(second.tradeIds.toArray(Long[]::new))
                    .isSorted()
                    .doesNotHaveDuplicates();
            assertThat(new Copy(early).readUntil("sell,9999")).isEqualTo(engine);
            assertThat(Await.until(
                            TestCluster.PATIENCE, () -> openOrderLevels(4, 5).equals(engine)))
                    .isTrue();
        } finally {
            stopping.set(true);
            venue.cluster.up();
        }
    }

    @Test
    void aSubscriberThatDoesNotReadGetsAGapAndHarmsNobody() throws Exception {
        try (JsonTrader stalled = logOn(8);
                JsonTrader reading = logOn(9);
                Trader trader = venue.trader(10)) {
            // Long decimals fill the sockets' buffers with fewer orders.
            String unit = "0." + "0".repeat(17) + "1";
            venue.cluster.venue().list(new Instrument(6, "LONG", unit, unit, 1, 6, 101));
            venue.cluster
                    .venue()
                    .holderOf(10)
                    .change(new OmsChange.Transfer(
                            "long", List.of(new OmsChange.Movement(10, 101, AccessCluster.FUNDS))));
            for (JsonTrader json : List.of(stalled, reading)) {
                json.send("{'type':'subscribe','symbol':'LONG'}").expect("{'type':'book_snapshot'}");
            }
            stalled.pause();
            long update = 0;
            for (long bytes = 0; bytes < 16 << 20; ) {
                restBids(trader, 6, 4000);
                trader.cancelAll(6).get();
                for (boolean emptied = false; !emptied; ) {
                    JsonNode message = reading.expect("{'type':'book_update','update':" + ++update + "}");
                    bytes += message.toString().length();
                    emptied = message.toString().contains("4000\",\"quantity\":\"0\"");
                }
            }
            stalled.resume();
            JsonNode message = stalled.expect("{'update':1}");
            for (long next = 2; message.has("update"); next++) {
                message = stalled.expect("{'symbol':'LONG'}");
                assertThat(message.path("update").asLong(next)).isEqualTo(next);
            }
            assertThat(message.get("type").asText()).isEqualTo("book_gap");
            stalled.send("{'type':'subscribe','symbol':'LONG'}").expect("{'type':'book_snapshot','first':true}");
        }
    }

    private static void restBids(Trader buyer, int instrument, int levels) {
        IntStream.rangeClosed(1, levels)
                .mapToObj(price -> buyer.buy(instrument, price, 1, TimeInForce.GTC))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void trade(Trader buyer, Trader seller, AtomicBoolean stopping) {
        SplittableRandom random = new SplittableRandom(1);
        while (!stopping.get()) {
            var deep = buyer.buy(1, 1 + random.nextInt(3000), 1 + random.nextInt(5), TimeInForce.GTC);
            var bid = buyer.buy(1, 3000 + random.nextInt(20), 1 + random.nextInt(9), TimeInForce.GTC);
            var ask = seller.sell(1, 3000 + random.nextInt(20), 1 + random.nextInt(9), TimeInForce.GTC);
            CompletableFuture.allOf(deep, bid, ask).join();
            if (random.nextInt(50) == 0) {
                seller.cancelAll(1).join();
            }
        }
    }

    /** Straight from the leader's books, with no stream. */
    private Map<String, Long> enginesLevels() {
        GroupClient matching =
                venue.cluster.connections().group(venue.cluster.config().members("matching-1"));
        Map<String, Long> levels = new HashMap<>();
        for (boolean buy : new boolean[] {true, false}) {
            long after = 0;
            for (boolean more = true; more; ) {
                BookCall.Page page = BookCall.Page.CODEC.decode(matching.call(
                        true, BookCall.CODEC.encode(new BookCall.GetLevels(1, buy, after)), TestCluster.PATIENCE));
                for (BookCall.Level level : page.levels()) {
                    levels.put(
                            (buy ? "buy," : "sell,") + level.price(),
                            level.lots().longValueExact());
                    after = level.price();
                }
                more = page.more();
            }
        }
        return levels;
    }

    /** From order management, which shares no code with market data. */
    private Map<String, Long> openOrderLevels(int... accounts) {
        Map<String, Long> levels = new HashMap<>();
        for (int account : accounts) {
            long after = 0;
            for (boolean more = true; more; ) {
                OmsReply.OpenOrders page = venue.cluster
                        .venue()
                        .holderOf(account)
                        .query(new OmsCall.GetOpenOrders(account, after), OmsReply.OpenOrders.class);
                for (var order : page.orders()) {
                    levels.merge((order.buy() ? "buy," : "sell,") + order.price(), order.open(), Long::sum);
                    after = order.request();
                }
                more = page.more();
            }
        }
        return levels;
    }

    private JsonTrader logOn(int account) throws Exception {
        return logOn(account, account % 2 + 1, "");
    }

    /** A subscriber to I1 that follows the documented steps, and allows no gap. */
    private static final class Copy {
        final List<Long> tradeIds = new ArrayList<>();
        private final Map<String, Long> levels = new HashMap<>();
        private final JsonTrader json;
        private long update;
        private boolean whole;

        Copy(JsonTrader json) throws Exception {
            this.json = json;
            take(json.send("{'type':'subscribe','symbol':'I1'}").expect("{'type':'book_snapshot','first':true}"));
        }

        void readTrades(int count) throws Exception {
            while (!whole || tradeIds.size() < count) {
                read();
            }
        }

        Map<String, Long> readUntil(String level) throws Exception {
            while (!whole || !levels.containsKey(level)) {
                read();
            }
            return levels;
        }

        private void read() throws Exception {
            JsonNode message = json.expect("{'symbol':'I1'}");
            assertThat(message.path("update").asLong(-1))
                    .as("%s", message)
                    .isEqualTo(message.has("trades") ? update + 1 : update);
            take(message);
        }

        private void take(JsonNode message) {
            update = message.get("update").asLong();
            whole |= !message.path("more").asBoolean(true);
            message.path("trades").forEach(trade -> tradeIds.add(trade.get("id").asLong()));
            for (JsonNode level : message.get("levels")) {
                long lots = Long.parseLong(level.get("quantity").asText());
                levels.compute(
                        level.get("side").asText() + "," + level.get("price").asText(),
                        (name, before) -> lots == 0 ? null : lots);
            }
        }
    }
}
