package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.Trader;
import io.kestrel.monitoring.Https;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP API as a real process, over TLS. Every answer is checked against the members that its description has. */
@Timeout(600)
class ApiTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path dir;

    private HttpClient http = HttpClient.newHttpClient();
    private String url = "";
    private JsonNode description = JSON.createObjectNode();

    @Test
    void neitherSideOfAnAuctionsTradeIsItsMaker() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open();
                var buyer = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "");
                var seller = OpenVenueTest.logOn(cluster, cluster.tradeKey(2), "")) {
            var api = new TestApi(test, cluster);
            test.ok("deposit --account 1 --asset 0 --amount 1000 --id cash");
            test.ok("deposit --account 2 --asset 1 --amount 1 --id stock");
            test.ok("auction --instrument 1");
            String order = "{'type':'new','request':1,'symbol':'I1','price':'100','quantity':'1','side':";
            seller.send(order + "'sell'}").expect("{'type':'accepted'}");
            buyer.send(order + "'buy'}").expect("{'type':'accepted'}");
            test.ok("resume --instrument 1");
            seller.expect("{'type':'fill','maker':false}");

            JsonNode fill = JSON.readTree(api.get("fills", 2).get().body()).at("/fills/0");
            test.ok("bust --trade " + fill.path("trade_id").asText());
            JsonNode bust = JSON.readTree(api.get("busts", 2).get().body()).at("/busts/0");

            assertThat(fill.findValuesAsText("maker")).containsExactly("false");
            assertThat(bust.findValuesAsText("maker")).containsExactly("false");
            test.ok("verify");
        }
    }

    @Test
    void listsTellAStopFromAnOrderInTheBookAndHistoryCallsASpentBuyFilled() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open();
                var buyer = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "");
                var seller = OpenVenueTest.logOn(cluster, cluster.tradeKey(2), "")) {
            var api = new TestApi(test, cluster);
            test.ok("deposit --account 1 --asset 0 --amount 10000 --id cash");
            test.ok("deposit --account 2 --asset 1 --amount 10 --id stock");
            test.ok("bands --instrument 1 --bps 1000 --reference 100");
            seller.send("{'type':'new','request':1,'symbol':'I1','side':'sell','price':'100','quantity':'6'}")
                    .expect("{'type':'accepted'}");
            String buy = "{'type':'new','symbol':'I1','side':'buy','request':";
            for (String terms : List.of(
                    "1,'market':true,'cash':'250'}",
                    "2,'market':true,'cash':'250','quantity':'3'}",
                    "3,'market':true,'cash':'900'}")) {
                buyer.send(buy + terms).expect("{'type':'accepted'}");
                buyer.expect("{'type':'fill'}");
                buyer.expect("{'type':'cancelled'}");
            }
            buyer.send(buy + "4,'price':'99','quantity':'3','stop_price':'110'}")
                    .expect("{'type':'accepted'}");
            buyer.send(buy + "5,'market':true,'cash':'500','quantity':'4','stop_price':'120'}")
                    .expect("{'type':'accepted'}");

            String overWebSocket = buyer.send("{'type':'get_orders'}")
                    .expect("{'type':'orders'}")
                    .toString();
            for (String list : List.of(overWebSocket, api.get("orders", 1).get().body())) {
                assertThat(fields(list, "order_type", "price", "stop_price", "stop", "cash"))
                        .containsExactly("stop_limit,99,110,waiting,", "stop_market,,120,waiting,500");
            }
            assertThat(test.ok("orders --account 1"))
                    .endsWith("1,4,1,buy,99,3,0,stop_limit,110,waiting,", "1,5,1,buy,,4,0,stop_market,120,waiting,500");
            assertThat(fields(
                            api.get("closed-orders", 1).get().body(), "status", "unfilled", "reason", "cash", "spent"))
                    .containsExactly(
                            "filled,0,,250,200", "cancelled,1,cash_spent,250,200", "cancelled,0,price_band,900,200");
        }
    }

    /** Of each order in a list, joined by commas. */
    private static List<String> fields(String list, String... names) throws IOException {
        List<String> orders = new ArrayList<>();
        for (JsonNode order : JSON.readTree(list).get("orders")) {
            orders.add(String.join(
                    ",", Stream.of(names).map(name -> order.path(name).asText()).toList()));
        }
        return orders;
    }

    @Test
    void theMarketsHistoryForgetsTheTradesAndBustsThatARestoreUndid() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1 --oms-groups 2").open()) {
            var api = new TestApi(test, cluster);
            test.ok("deposit --account 1 --asset 0 --amount 10000 --id cash");
            test.ok("deposit --account 2 --asset 1 --amount 10 --id stock");
            String busted = tradeAt(cluster, 1, 50);
            awaitPrices(api, "50");
            test.ok("bust --trade " + busted);
            String kept = tradeAt(cluster, 2, 100);
            test.ok("backup --to " + dir.resolve("backup"));
            Path file = dir.resolve("cluster/cluster.toml");
            String outdated = Files.readString(file);
            tradeAt(cluster, 3, 777);
            test.ok("bust --trade " + kept);
            awaitPrices(api, "777");

            test.ok("down");
            test.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            test.ok("up");
            test.ok("resume");
            try (Cluster restored = test.open()) {
                // The API's host has missed the new file.
                test.ok("stop api-1");
                String current = Files.readString(file);
                Files.writeString(file, outdated);
                startApi(test, api);
                tradeAt(restored, 3, 200);
                awaitPrices(api, "100", "200");
                test.ok("stop api-1");
                Files.writeString(file, current);
                startApi(test, api);
            }

            awaitPrices(api, "100", "200");
            assertThat(api.get("tickers?symbol=I1", 1).get().body()).contains("\"count\":2", "\"value\":\"300\"");
        }
    }

    private static void startApi(TestCluster test, TestApi api) throws IOException {
        test.ok("start api-1");
        Await.until(
                TestCluster.PATIENCE,
                () -> api.get("assets", 1)
                        .handle((answer, failure) -> failure == null)
                        .join());
    }

    /** Returns the trade's ID. */
    private static String tradeAt(Cluster cluster, int request, int price) throws Exception {
        try (var buyer = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "");
                var seller = OpenVenueTest.logOn(cluster, cluster.tradeKey(2), "")) {
            String order = "{'type':'new','request':%d,'symbol':'I1','price':'%d','quantity':'1','side':"
                    .formatted(request, price);
            seller.send(order + "'sell'}").expect("{'type':'accepted'}");
            buyer.send(order + "'buy'}").expect("{'type':'accepted'}");
            seller.expect("{'type':'fill'}");
            return buyer.expect("{'type':'fill'}").get("trade_id").asText();
        }
    }

    private static void awaitPrices(TestApi api, String... prices) throws IOException {
        Await.until(TestCluster.PATIENCE, () -> latestPrices(api).equals(List.of(prices)));
        assertThat(latestPrices(api)).containsExactly(prices);
    }

    private static List<String> latestPrices(TestApi api) throws IOException {
        return JSON.readTree(api.get("trades?symbol=I1", 1).join().body()).findValuesAsText("price");
    }

    @Test
    void aBackOfficeOpensAnAccountWhichTradesAndReadsItsHistory() throws Exception {
        try (AccessCluster venue = new AccessCluster(dir, new Layout().feeds(0).tlsOnLoopback(true));
                Trader seller = venue.trader(1)) {
            venue.processes.ok("add-asset --asset 200 --symbol EUR --decimals 2");
            venue.processes.ok("add-asset --asset 201 --symbol ETH --decimals 4");
            venue.processes.ok(
                    "add-instrument --instrument 9 --symbol ETH/EUR --base 201 --quote 200 --tick 1 --lot 0.01");
            venue.processes.ok("fees --maker-bps 0 --taker-bps 100");
            String added = venue.processes
                    .ok("add-api --port " + (venue.processes.port() + 70))
                    .get(0);
            url = added.substring(added.indexOf("https://"));
            http = HttpClient.newBuilder()
                    .sslContext(Https.trusting(venue.cluster.secrets().certificates()))
                    .build();
            description = JSON.readTree(send("openapi.json", "", "").body());
            String admin = venue.processes.ok("key admin alice").get(0);

            String key = openAccount(admin);
            assertThat(venue.processes.ok("history")).anyMatch(line -> line.matches(".*alice.*wire-1.*"));
            ok("transfers", admin, "{'id':'coins','account':1,'asset':'ETH','amount':'5'}");
            seller.sell(9, 3_000, 100, TimeInForce.GTC).get();
            try (Trader buyer = venue.trader(77)) {
                assertThat(key).isEqualTo(Keys.format(venue.cluster.tradeKey(77)));
                for (int lots = 1; lots <= 3; lots++) {
                    buyer.buy(9, 3_000, lots, TimeInForce.IOC).get();
                }
                buyer.buy(9, 2_000, 10, TimeInForce.GTC).get();
            }

            readMarket();
            readAccount(key, admin);
            bust(key, admin);
            refuseABustForNow(key, admin);

            assertThat(ok("revocations", admin, "{'account':77,'scope':'trade','serial':1}"))
                    .contains("'revoked':true");
            assertThat(refusal("fills", key, "")).isEqualTo("401 the key is revoked");
            assertThat(refusal("keys", admin, "{'account':77,'scope':'trade','serial':1}"))
                    .startsWith("409");
            venue.processes.ok("revoke admin alice --serial 1");
            assertThat(refusal("keys", admin, "{'account':77,'scope':'trade','serial':2}"))
                    .isEqualTo("401 the key is revoked");

            venue.processes.ok("restart api-1");
            assertThat(ok("tickers?symbol=ETH/EUR", "", "")).contains("'count':2");
            changeTick(venue, seller);
            assertThat(venue.processes.ok("verify")).noneMatch(line -> line.contains("not checked"));
        }
    }

    private void changeTick(AccessCluster venue, Trader seller) throws Exception {
        venue.processes.ok("change-tick --instrument 9 --tick 0.5 --lot 0.1");
        venue.processes.ok("deposit --account 2 --asset 200 --amount 100000 --id for-the-new-tick");
        seller.sell(10, 5_999, 1, TimeInForce.GTC).get();
        try (Trader buyer = venue.trader(2)) {
            buyer.buy(10, 5_999, 1, TimeInForce.IOC).get();
        }
        while (!ok("trades?symbol=ETH/EUR&limit=1", "", "").contains("2999.5")) {
            Thread.sleep(100);
        }

        assertThat(parsed(ok("trades?symbol=ETH/EUR&limit=2", "", "")).findValuesAsText("quantity"))
                .containsExactly("0.02", "0.1");
        String day = "'open':'3000','high':'3000','low':'2999.5','close':'2999.5','volume':'0.13','value':'389.95'";
        assertThat(ok("candles?symbol=ETH/EUR&interval=1d", "", "")).contains(day, "'count':3");
        assertThat(ok("tickers?symbol=ETH/EUR", "", "")).contains(day, "'count':3");
        assertThat(ok("tickers", "", "")).doesNotContain("RETIRED");
        assertThat(parsed(ok("closed-orders", Keys.format(venue.cluster.tradeKey(1)), ""))
                        .findValuesAsText("symbol"))
                .containsExactly("ETH/EUR", "ETH/EUR");
    }

    private String openAccount(String admin) throws Exception {
        String deposit = "{'id':'wire-1','account':77,'asset':'EUR','amount':'1000.50'}";
        assertThat(refusal("transfers", admin, deposit)).isEqualTo("404 there is no account 77");
        for (boolean repeated : List.of(false, true)) {
            assertThat(ok("accounts", admin, "{'account':77}")).contains("'repeated':" + repeated);
            assertThat(ok("transfers", admin, deposit)).contains("'repeated':" + repeated);
        }
        assertThat(refusal("transfers", admin, deposit.replace("1000.50", "7"))).startsWith("409");
        assertThat(refusal("transfers", admin, "{'id':'wire-2','account':77,'asset':'EUR','amount':'-2000'}"))
                .startsWith("409");
        return parsed(ok("keys", admin, "{'account':77,'scope':'trade','serial':1}"))
                .get("key")
                .asText();
    }

    private void readMarket() throws Exception {
        String day =
                "'open':'3000','high':'3000','low':'3000','close':'3000','volume':'0.06','value':'180.00','count':3";
        assertThat(ok("assets", "", "")).contains("{'id':200,'symbol':'EUR','unit':'0.01'}", "'symbol':'#0'");
        assertThat(ok("instruments", "", "")).contains("'symbol':'ETH/EUR','base':'ETH','quote':'EUR','tick':'1'");
        assertThat(ok("book?symbol=ETH/EUR", "", ""))
                .contains("'bids':[{'price':'2000','quantity':'0.10'}],'asks':[{'price':'3000','quantity':'0.94'}]");
        while (!ok("trades?symbol=ETH/EUR&limit=1", "", "").contains("'quantity':'0.03','taker_side':'buy'")) {
            Thread.sleep(100);
        }
        assertThat(ok("tickers", "", "")).contains("{'symbol':'DEC/USD','count':0}", "'value':'180.00'");
        assertThat(ok("candles?symbol=ETH/EUR&interval=1d", "", "")).contains(day);
        assertThat(refusal("book?symbol=NONE", "", "")).isEqualTo("404 there is no instrument 'NONE'");
    }

    /** The seller has withdrawn what it got, and may pay it in again. */
    private void refuseABustForNow(String key, String admin) throws Exception {
        ok("transfers", admin, "{'id':'proceeds','account':1,'asset':'EUR','amount':'-90'}");
        String id = parsed(ok("fills", key, "")).at("/fills/0/trade_id").asText();

        assertThat(send("busts", admin, "{'trade_id':'" + id + "'}").body()).contains("is short of", "\"final\":false");
    }

    private void bust(String key, String admin) throws Exception {
        String id = parsed(ok("fills", key, "")).at("/fills/2/trade_id").asText();
        String body = "{'trade_id':'" + id + "'}";
        assertThat(refusal("busts", key, body)).startsWith("403");
        assertThat(ok("busts", admin, body)).contains("'repeated':false");
        assertThat(ok("busts", admin, body)).contains("'repeated':true");
        while (!ok("busts", key, "").contains(id)) {
            Thread.sleep(100);
        }
        assertThat(ok("busts", key, "")).containsOnlyOnce("'quantity':'0.03','fee':'0.0003'");
        assertThat(ok("transfers", key, "")).doesNotContain("bust");
        while (ok("trades?symbol=ETH/EUR", "", "").contains(id)) {
            Thread.sleep(100);
        }
        assertThat(ok("candles?symbol=ETH/EUR&interval=1d", "", ""))
                .contains("'volume':'0.03','value':'90.00','count':2");
        assertThat(ok("balances", key, "")).contains("'available':'710.50'", "'available':'0.0297'");
    }

    private void readAccount(String key, String admin) throws Exception {
        assertThat(ok("balances", key, ""))
                .contains(
                        "{'asset':'EUR','available':'620.50','frozen':'200.00'}", "'asset':'ETH','available':'0.0594'");
        assertThat(ok("orders", key, "")).contains("'order':'4','symbol':'ETH/EUR','side':'buy','price':'2000'");
        assertThat(ok("transfers", key, "")).contains("'id':'wire-1'", "'asset':'EUR','amount':'1000.50'");

        String closed = ok("closed-orders?limit=2", key, "");
        assertThat(closed)
                .contains(
                        "'order':'2'",
                        "'price':'3000','filled':'0.02','unfilled':'0.00','status':'filled'",
                        "'more':true");
        assertThat(ok("closed-orders?after=" + parsed(closed).get("next").asText(), key, ""))
                .containsOnlyOnce("'order'")
                .contains("'order':'3'");
        assertThat(refusal("closed-orders?after=x", key, "")).startsWith("400");
        List<String> fills = new ArrayList<>();
        JsonNode page = parsed(ok("fills?limit=2", key, ""));
        assertThat(page.get("more").asBoolean()).isTrue();
        while (!page.get("fills").isEmpty()) {
            page.get("fills")
                    .forEach(fill -> fills.add(
                            fill.get("fee").asText() + fill.get("fee_asset").asText()));
            page = parsed(ok("fills?after=" + page.get("next").asText(), key, ""));
        }
        assertThat(fills).containsExactly("0.0001ETH", "0.0002ETH", "0.0003ETH");
        assertThat(ok("fills?account=1", admin, "")).contains("'side':'sell','maker':true");
        assertThat(refusal("fills?account=1", key, "")).isEqualTo("403 this key is for account 77");
    }

    /** With single quotes. */
    private String ok(String call, String key, String body) throws Exception {
        HttpResponse<String> response = send(call, key, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        JsonNode path = description.get("paths").get("/v1/" + call.replaceFirst("\\?.*", ""));
        assertDescribed(
                JSON.readTree(response.body()),
                path.at((body.isEmpty() ? "/get" : "/post") + "/responses/200/content/application~1json/schema"));
        return response.body().replace('"', '\'');
    }

    private void assertDescribed(JsonNode value, JsonNode given) {
        JsonNode schema =
                given.has("$ref") ? description.at(given.get("$ref").asText().substring(1)) : given;
        assertThat(value.isIntegralNumber() ? "integer" : value.getNodeType().name())
                .as(value.toString())
                .isEqualToIgnoringCase(schema.path("type").asText());
        schema.path("required")
                .forEach(name -> assertThat(value.has(name.asText())).isTrue());
        value.properties()
                .forEach(member -> assertDescribed(
                        member.getValue(), schema.path("properties").path(member.getKey())));
        if (value.isArray()) {
            value.forEach(item -> assertDescribed(item, schema.get("items")));
        }
    }

    private String refusal(String call, String key, String body) throws Exception {
        HttpResponse<String> response = send(call, key, body);
        return response.statusCode() + " "
                + JSON.readTree(response.body()).path("error").asText();
    }

    private HttpResponse<String> send(String call, String key, String body) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + call));
        if (!key.isEmpty()) {
            request.header("Authorization", "Bearer " + key);
        }
        if (!body.isEmpty()) {
            request.POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        }
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static JsonNode parsed(String singleQuoted) throws IOException {
        return JSON.readTree(singleQuoted.replace('\'', '"'));
    }
}
