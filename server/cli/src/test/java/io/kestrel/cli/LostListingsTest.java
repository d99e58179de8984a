package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.TimeInForce;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore loses two listings. The next change of tick takes the number of one, and the other's stays free. */
@Timeout(300)
class LostListingsTest {
    private final HttpClient http = HttpClient.newHttpClient();
    private String url = "";
    private String key = "";

    @Test
    void lostHistoryKeepsItsOwnSymbolAndTick(@TempDir Path dir) throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String added = local.ok("add-api --port " + (local.port() + 70)).get(0);
            url = added.substring(added.indexOf("http://"));
            key = local.ok("key trade 2").get(0);
            local.ok("deposit --account 1 --asset 1 --amount 100 --id a");
            local.ok("deposit --account 1 --asset 2 --amount 100 --id b");
            local.ok("deposit --account 2 --asset 0 --amount 1000000 --id c");
            trade(local, 2, 7, 1);
            local.ok("backup --to " + dir.resolve("backup"));
            local.ok("change-tick --instrument 1 --tick 10");
            local.ok("add-instrument --instrument 6 --symbol NEW --base 1 --quote 0");
            trade(local, 5, 5_000, 3);
            offer(local, 5, TimeInForce.GTC);
            trade(local, 6, 11, 2);
            String then = " --at " + Instant.now().truncatedTo(ChronoUnit.MILLIS);
            assertThat(local.ok("book I1" + then)).containsExactly("side,price,quantity", "sell,60000,9");
            // After a lossy restore, only a time with a later recorded result has a book.
            offer(local, 6, TimeInForce.IOC);
            local.ok("book NEW --at " + Instant.now().truncatedTo(ChronoUnit.MILLIS));
            awaitItems("closed-orders", "orders", 3);
            awaitItems("trades?symbol=NEW", "trades", 1);

            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");
            local.ok("resume");
            local.ok("change-tick --instrument 2 --tick 7");
            trade(local, 5, 2, 4);

            assertThat(local.ok("book I1" + then)).containsExactly("side,price,quantity", "sell,60000,9");
            assertThat(local.ok("book I2" + then)).containsExactly("side,price,quantity");
            JsonNode closed = awaitItems("closed-orders", "orders", 4);
            assertThat(closed.findValuesAsText("symbol")).containsExactly("I2", "I1", "NEW", "I2");
            assertThat(closed.findValuesAsText("price")).containsExactly("7", "50000", "11", "14");
            while (!get("trades?symbol=I2").findValuesAsText("price").contains("14")) {
                Thread.sleep(100);
            }
            assertThat(get("trades?symbol=I2").findValuesAsText("price")).containsExactly("7", "14");
            assertThat(get("tickers?symbol=I2").findValuesAsText("high")).containsExactly("14");
            assertThat(get("candles?symbol=I2&interval=1d").findValuesAsText("high"))
                    .isSubsetOf(List.of("7", "14"))
                    .isNotEmpty();
        }
    }

    private static void offer(TestCluster local, int instrument, TimeInForce tif) throws Exception {
        try (Cluster cluster = local.open();
                Trader seller = trader(cluster, 1)) {
            assertThat(seller.sell(instrument, 6_000, 9, tif).get().isAccepted())
                    .isTrue();
        }
    }

    private static void trade(TestCluster local, int instrument, long ticks, long lots) throws Exception {
        try (Cluster cluster = local.open();
                Trader seller = trader(cluster, 1);
                Trader buyer = trader(cluster, 2)) {
            assertThat(seller.sell(instrument, ticks, lots, TimeInForce.GTC)
                            .get()
                            .isAccepted())
                    .isTrue();
            assertThat(buyer.buy(instrument, ticks, lots, TimeInForce.GTC).get().isAccepted())
                    .isTrue();
        }
    }

    private static Trader trader(Cluster cluster, int account) {
        return Trader.connect(cluster.config().gatewayAddresses(), cluster.tradeKey(account), new TraderListener() {});
    }

    private JsonNode awaitItems(String call, String list, int count) throws Exception {
        JsonNode answer = get(call);
        while (answer.path(list).size() < count) {
            Thread.sleep(100);
            answer = get(call);
        }
        return answer;
    }

    private JsonNode get(String call) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(url + call)).header("Authorization", "Bearer " + key);
        HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isNotEqualTo(500);
        return new ObjectMapper().readTree(response.body());
    }
}
