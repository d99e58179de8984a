package io.kestrel.cli;

import static io.kestrel.cli.HttpTrader.assertHas;
import static io.kestrel.cli.HttpTrader.idAt;
import static io.kestrel.cli.HttpTrader.newId;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.testkit.Checkout;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shared accounts on real clusters: over HTTP, over WebSocket and from a browser. */
@Timeout(600)
class SharedTradingTest {
    private static final String SHARED = ",'shared':true";
    private static final String BUY = "'symbol':'I1','side':'buy','price':'100','quantity':'1'";

    @TempDir
    Path dir;

    @Test
    void twoTabsAndHttpTradeOneAccountAndEveryMistakeIsNamed() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open();
                var ousted = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "")) {
            String url = new TestApi(test, cluster).url;
            var buyer = new HttpTrader(url, Keys.format(cluster.tradeKey(1)));
            var seller = new HttpTrader(url, Keys.format(cluster.tradeKey(2)));
            var office = new HttpTrader(url, test.ok("key admin office").get(0));
            test.ok("deposit --account 1 --asset 0 --amount 1000000 --id cash");
            test.ok("deposit --account 2 --asset 1 --amount 10000 --id stock");
            test.ok("fees --maker-bps -10 --taker-bps 100");
            buyer.expect("orders", "{" + BUY + "}", "{'http':403,'code':'not_shared','final':false}");
            assertThat(refusalOf(cluster, SHARED)).contains("is not shared");
            test.ok("account-mode --account 1 shared");
            office.expect("account-mode", "{'account':2,'mode':'shared'}", "{'http':200}");
            ousted.expect("{'type':'closed','cause':'not_allowed','retry':false}");
            assertThat(refusalOf(cluster, "")).contains("is shared");

            try (var tab = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), SHARED);
                    var otherTab = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), SHARED)) {
                String id = newId();
                String order =
                        "'client_order_id':'" + id + "','symbol':'I1','side':'buy','price':'100','quantity':'1000'}";
                buyer.expect("orders", "{" + order, "{'http':200,'client_order_id':'" + id + "','order':'1'}");
                tab.expect("{'type':'accepted','client_order_id':'" + id + "'}");
                otherTab.expect("{'type':'accepted','client_order_id':'" + id + "'}");
                tab.send("{'type':'new'," + order.replace("'100'", "'100.00'"))
                        .expect("{'type':'answer','outcome':'accepted','final':true,'request':1}");
                buyer.expect(
                        "orders",
                        "{" + order.replace("1000'", "999'"),
                        "{'http':409,'code':'other_content','final':true}");
                JsonNode amend = buyer.expect(
                        "amend",
                        "{'target':'" + id + "','symbol':'I1','price':'101','quantity':'2000'}",
                        "{'http':200}");
                buyer.expect(
                        "order?client_order_id=" + amend.get("client_order_id").asText(),
                        "",
                        "{'http':404,'code':'not_an_order','outcome':'accepted','final':true}");
                String sale = seller.expect(
                                "orders",
                                "{'symbol':'I1','side':'sell','price':'99','quantity':'1500'}",
                                "{'http':200}")
                        .get("client_order_id")
                        .asText();
                assertHas(
                        seller.order(sale, "filled"),
                        "{'filled':'1500','average_price':'101','value':'151500','fees':[{'asset':'#0','amount':'1515'}]}");
                assertHas(
                        buyer.order(id, "open"),
                        "{'open':'500','filled':'1500','fees':[{'asset':'#0','amount':'-151'}]}");
                otherTab.send("{'type':'cancel','client_order_id':'" + newId() + "','target':'" + id + "'}");
                assertHas(buyer.order(id, "cancelled"), "{'filled':'1500','reason':'requested'}");

                assertThat(test.ok("requests --account 1").get(1)).endsWith("," + id + ",");
                assertThat(buyer.call("closed-orders", "")
                                .at("/orders/0/client_order_id")
                                .asText())
                        .isEqualTo(id);
                assertHas(buyer.call("instruments", "").at("/instruments/0"), "{'taker_bps':'100','min_quantity':'0'}");
                buyer.expect("fees", "", "{'maker_bps':'-10'}");
                tryMistakes(buyer, id);
                office.expect("orders", "{" + BUY + "}", "{'http':403,'code':'not_allowed'}");

                test.ok("revoke trade 1 --serial 1");
                buyer.expect("cancel-all", "{}", "{'http':401,'code':'revoked_key','final':false}");
                assertThat(tab.skipTo("closed").path("cause").asText()).isEqualTo("revoked_key");
            }
            test.ok("verify");
        }
    }

    private static void tryMistakes(HttpTrader buyer, String closedId) throws IOException {
        String balances = buyer.call("balances", "").toString();
        Map<String, String> fieldsOfBodies = Map.of(
                BUY.replace("'100'", "100"),
                "price",
                BUY.replace("'100'", "'1e2'"),
                "price",
                BUY.replace("'1'", "'-1'"),
                "quantity",
                BUY.replace("'buy'", "'BUY'"),
                "side",
                BUY.replace("'symbol':'I1',", ""),
                "symbol",
                BUY + ",'client_order_id':'mine'",
                "client_order_id",
                BUY + ",'valid_ms':0",
                "valid_ms",
                BUY + ",'colour':'red'",
                "colour");
        for (var mistake : fieldsOfBodies.entrySet()) {
            JsonNode error = buyer.expect(
                    "orders", "{" + mistake.getKey() + "}", "{'http':400,'code':'malformed','final':true}");
            assertThat(error.get("error").asText()).contains(mistake.getValue());
        }
        long nowMs = buyer.call("time", "").get("time").asLong();
        String dated = "{" + BUY + ",'client_order_id':'";
        buyer.expect("orders", dated + idAt(nowMs - 200_000) + "'}", "{'http':410,'code':'too_old','final':false}");
        buyer.expect("orders", dated + idAt(nowMs + 900_000) + "'}", "{'http':400,'code':'too_early','final':false}");
        buyer.expect(
                "orders", "{" + BUY.replace("100", "100.5") + "}", "{'http':409,'code':'invalid_price','final':true}");
        buyer.expect("orders", "{" + BUY.replace("I1", "I9") + "}", "{'http':409,'code':'unknown_instrument'}");
        buyer.expect("cancel", "{'target':'" + closedId + "'}", "{'http':409,'code':'not_open'}");
        buyer.expect("order?client_order_id=" + newId(), "", "{'http':404,'final':false}");
        assertThat(buyer.call("balances", "").toString()).isEqualTo(balances);
    }

    private static String refusalOf(Cluster cluster, String moreFields) throws Exception {
        NodeConfig gateway = cluster.config().node("gateway-1");
        try (var json = new JsonTrader(
                HttpClient.newHttpClient(), "ws://127.0.0.1:" + gateway.ports().webSocket())) {
            return json.send("{'type':'logon','key':'" + Keys.format(cluster.tradeKey(1)) + "'" + moreFields + "}")
                    .expect("{'type':'closed','cause':'not_allowed'}")
                    .get("detail")
                    .asText();
        }
    }

    @Test
    void aPageOfAnotherOriginPlacesAndCancelsAnOrder() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Browser browser = new Browser(test.port() + 75);
                Cluster cluster = test.up("--replicas 1").open()) {
            String url = new TestApi(test, cluster).url;
            test.ok("deposit --account 1 --asset 0 --amount 150 --id cash");
            test.ok("account-mode --account 1 shared");
            browser.open(Checkout.file("examples/trade.html").toUri().toString());
            browser.evaluate("fields.api.value = '" + url + "'");
            browser.evaluate("fields.key.value = '" + Keys.format(cluster.tradeKey(1)) + "'");

            browser.evaluate("form.requestSubmit()");
            browser.await("li", "buy I1: open, 0 filled");
            browser.evaluate("form.requestSubmit()");
            browser.await("li", "insufficient funds");
            browser.evaluate("document.querySelector('li button').click()");
            browser.await("li", "buy I1: cancelled");
        }
    }

    @Test
    void retriesThroughFailoversAndARestoreTradeOnceAndTheRecordAnswersForThem() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"))) {
            List<HttpTrader> traders = new ArrayList<>();
            try (Cluster cluster = test.up("--oms-groups 2").open()) {
                String url = new TestApi(test, cluster).url;
                for (int account = 1; account <= 2; account++) {
                    test.ok("account-mode --account " + account + " shared");
                    test.ok("deposit --account " + account + " --asset " + (account - 1) + " --amount 1000000000 --id "
                            + account);
                    traders.add(new HttpTrader(url, Keys.format(cluster.tradeKey(account))));
                }
            }
            test.ok("fees --maker-bps 50 --taker-bps 100");
            Map<String, HttpTrader> placed = tradeThroughFailovers(test, traders);
            for (HttpTrader trader : traders) {
                trader.expect("cancel-all", "{}", "{'http':200}");
            }
            String resting = "{'symbol':'I1','side':'buy','price':'1','quantity':'1'}";
            String revived = traders.get(0)
                    .call("orders", resting)
                    .get("client_order_id")
                    .asText();
            test.ok("backup --to " + dir.resolve("backup"));
            Map<String, JsonNode> orders = checkAgainstFills(placed, traders);
            assertThat(test.ok("requests --account 1"))
                    .filteredOn(row -> row.contains(",new,"))
                    .hasSize(1
                            + (int) placed.values().stream()
                                    .filter(traders.get(0)::equals)
                                    .count());

            // The restore undoes this fill, and both sides' last results.
            String lostId = newId();
            String lost = "{'client_order_id':'" + lostId + "',"
                    + resting.substring(1).replace("buy", "sell");
            traders.get(1).expect("orders", lost, "{'http':200}");
            traders.get(0).order(revived, "filled");
            test.ok("requests --account 2 --results");
            test.ok("down");
            test.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            test.ok("up");
            test.ok("resume");
            traders.get(1).expect("orders", lost, "{'http':410,'code':'too_old'}");
            traders.get(1).expect("order?client_order_id=" + lostId, "", "{'http':404,'code':'undone','final':true}");
            traders.get(0).order(revived, "open");
            traders.get(0).expect("cancel", "{'target':'" + revived + "'}", "{'http':200}");
            JsonNode cancelled = traders.get(0).order(revived, "cancelled");

            awaitForgetting(test, new RequestName(1, RequestId.parse(revived).orElseThrow()));
            assertThat((Object) traders.get(0).order(revived, "cancelled")).isEqualTo(cancelled);
            for (String id : orders.keySet().stream().limit(40).toList()) {
                assertThat((Object) requireNonNull(placed.get(id)).call("order?client_order_id=" + id, ""))
                        .isEqualTo(orders.get(id));
            }
            test.ok("verify");
        }
    }

    /** Each order is sent again whether it was answered or not. Returns the traders by their orders' IDs. */
    private static Map<String, HttpTrader> tradeThroughFailovers(TestCluster test, List<HttpTrader> traders)
            throws Exception {
        Map<String, HttpTrader> placed = new ConcurrentHashMap<>();
        var stop = new AtomicBoolean();
        var threads = Executors.newCachedThreadPool();
        List<Future<?>> clients = new ArrayList<>();
        for (int client = 0; client < 4; client++) {
            HttpTrader trader = traders.get(client % 2);
            String side = client % 2 == 0 ? "buy" : "sell";
            var random = new SplittableRandom(client);
            clients.add(threads.submit(() -> {
                while (!stop.get()) {
                    String id = newId();
                    String order = "{'client_order_id':'" + id + "','symbol':'I1','side':'" + side + "','price':'"
                            + random.nextInt(98, 103) + "','quantity':'" + random.nextInt(500, 1500) + "'}";
                    JsonNode first = trader.call("orders", order);
                    assertThat((Object) trader.call("orders", order)).isEqualTo(first);
                    placed.put(id, trader);
                    Thread.sleep(100);
                }
                return null;
            }));
        }
        try {
            for (String group : List.of("oms-1", "matching-1")) {
                int before = placed.size();
                String leader = test.leaderOf(group);
                test.process(leader).kill();
                assertThat(Await.until(TestCluster.PATIENCE, () -> placed.size() > before + 20))
                        .isTrue();
                test.ok("start " + leader);
            }
        } finally {
            stop.set(true);
            threads.shutdown();
            for (Future<?> client : clients) {
                client.get();
            }
        }
        return placed;
    }

    /** Returns the orders by their IDs. */
    private static Map<String, JsonNode> checkAgainstFills(Map<String, HttpTrader> placed, List<HttpTrader> traders)
            throws IOException {
        Map<HttpTrader, List<JsonNode>> fills = new HashMap<>();
        for (HttpTrader trader : traders) {
            List<JsonNode> all = new ArrayList<>();
            for (String after = ""; ; ) {
                JsonNode page = trader.expect("fills?limit=1000" + after, "", "{'http':200}");
                page.get("fills").forEach(all::add);
                after = "&after=" + page.get("next").asText();
                if (!page.get("more").asBoolean()) {
                    break;
                }
            }
            fills.put(trader, all);
            assertThat(all).isNotEmpty();
        }
        Map<String, JsonNode> orders = new HashMap<>();
        for (var each : placed.entrySet()) {
            JsonNode order =
                    each.getValue().expect("order?client_order_id=" + each.getKey(), "", "{'http':200,'open':'0'}");
            List<JsonNode> own = requireNonNull(fills.get(each.getValue())).stream()
                    .filter(fill -> fill.get("order").equals(order.get("order")))
                    .toList();
            assertThat(sum(own, "quantity"))
                    .isEqualByComparingTo(order.get("filled").asText());
            assertThat(sum(own, "fee"))
                    .isEqualByComparingTo(order.at("/fees/0/amount").asText("0"));
            orders.put(each.getKey(), order);
        }
        return orders;
    }

    private static BigDecimal sum(List<JsonNode> fills, String field) {
        return fills.stream()
                .map(fill -> new BigDecimal(fill.get(field).asText()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** With no room, order management forgets IDs early, and in their order. */
    private static void awaitForgetting(TestCluster test, RequestName newest) throws IOException {
        test.ok("capacity --table note_bytes --rows 1");
        try (Cluster cluster = test.open()) {
            var question = new OmsCall.GetSharedOrder(newest);
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> cluster.venue()
                                            .groups()
                                            .get(0)
                                            .query(question, OmsReply.SharedOrder.class)
                                            .answer()
                                            .kind()
                                    == SharedAnswer.Kind.UNKNOWN))
                    .isTrue();
        }
    }
}
