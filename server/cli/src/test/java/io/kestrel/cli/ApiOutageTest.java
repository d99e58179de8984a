package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP API while one group is down. Odd accounts and instruments are in the first groups. */
class ApiOutageTest {
    /** Sharing a dozen threads with them, a call would wait for most of their timeouts. */
    private static final int STUCK_CALLERS = 100;

    /** Each waits for the lost group, in three turns of a dozen threads. A call behind them would end after the first two turns. */
    @Test
    @Timeout(600)
    void callsForFillsHoldUpNoOtherCallOfTheirGroup(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1 --oms-groups 2").open()) {
            var api = new TestApi(test, cluster);
            assertThat(api.get("transfers", 1).get().statusCode()).isEqualTo(200);
            test.process("oms-2-a").kill();

            List<CompletableFuture<HttpResponse<String>>> fills = IntStream.range(0, 36)
                    .mapToObj(call -> api.get("fills", 3 + 2 * (call % 9)))
                    .toList();
            // Nothing shows that they have arrived.
            Thread.sleep(1_000);

            assertThat(api.get("balances", 1).get().statusCode()).isEqualTo(200);
            // If they held the turns at the ledgers, each of these would wait for a dozen of them, and the pause lets
            // the next dozen in.
            for (int call = 0; call < 3; call++) {
                assertThat(api.get("transfers", 1).get().statusCode()).isEqualTo(200);
                Thread.sleep(1_000);
            }
            assertThat(fills).filteredOn(CompletableFuture::isDone).hasSizeLessThanOrEqualTo(24);
        }
    }

    /** The taker is a stop order, which trades while its group is down. That group then returns, but can get no results. */
    @Test
    @Timeout(600)
    void aMakersFillsDoNotEndWhileTheTakersGroupLacksTheResult(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1 --oms-groups 2 --matching-groups 3 --bus-groups 3")
                        .open();
                var maker = new TestTrader(cluster, cluster.tradeKey(1));
                var taker = OpenVenueTest.logOn(cluster, cluster.tradeKey(2), "");
                var trigger = new TestTrader(cluster, cluster.tradeKey(3))) {
            var api = new TestApi(test, cluster);
            test.ok("deposit --account 1 --asset 3 --amount 100000 --id stock");
            test.ok("deposit --account 2 --asset 0 --amount 100000 --id cash");
            test.ok("deposit --account 3 --asset 0 --amount 100000 --id more");
            String buy = "{'type':'new','symbol':'I3','side':'buy','quantity':'1',";
            taker.send(buy + "'request':1,'price':'100','stop_price':'100'}").send(buy + "'request':2,'price':'5'}");
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> test.ok("book I3").toString().contains("buy,5,1")))
                    .isTrue();
            test.process("oms-2-a").kill();
            maker.sell(3, 100, 2);
            trigger.buy(3, 100, 1);
            awaitAnswerWith(api, "orders", "\"orders\":[]");
            awaitAnswerWith(api, "transfers", "\"more\":false");
            // Only these have the results of I3.
            test.process("bus-3-a").kill();
            test.process("matching-3-a").kill();
            test.ok("start oms-2-a");
            test.leaderOf("oms-2");

            assertThat(awaitAnswerWith(api, "fills", "trade_id")).contains("\"more\":true");
        }
    }

    @Test
    @Timeout(600)
    void theBackOfficeIsToldToSendAgainOnlyWhatMayYetSucceed(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open();
                var maker = new TestTrader(cluster, cluster.tradeKey(1));
                var taker = OpenVenueTest.logOn(cluster, cluster.tradeKey(2), "")) {
            var api = new TestApi(test, cluster);
            String admin = test.ok("key admin office").get(0);
            test.ok("deposit --account 1 --asset 1 --amount 100000 --id stock");
            test.ok("deposit --account 2 --asset 0 --amount 100000 --id cash");
            maker.sell(1, 100, 2);
            test.process("bus-1-a").kill();
            taker.send("{'type':'new','symbol':'I1','side':'buy','quantity':'1','request':1,'price':'100'}");
            assertThat(Await.until(
                            TestCluster.PATIENCE, () -> test.ok("book I1").contains("sell,100,1")))
                    .isTrue();

            String trade = "{'trade_id':'1-1-1'}";
            assertThat(api.post("busts", admin, trade)).isEqualTo(503);
            assertThat(api.post("busts", admin, "{'trade_id':'1-1-99'}")).isEqualTo(400);
            test.ok("start bus-1-a");
            assertThat(Await.value(
                            TestCluster.PATIENCE,
                            () -> Optional.of(api.post("busts", admin, trade)).filter(status -> status != 503)))
                    .contains(200);

            test.ok("rotate secret add");
            test.ok("rotate secret use");
            String key = "{'account':1,'scope':'trade','serial':1}";
            // The replica issues it until it has read the changed secrets.
            assertThat(Await.value(
                            TestCluster.PATIENCE,
                            () -> Optional.of(api.post("keys", admin, key)).filter(status -> status != 200)))
                    .contains(403);
        }
    }

    private static String awaitAnswerWith(TestApi api, String call, String text) throws IOException {
        return Await.value(
                        TestCluster.PATIENCE,
                        () -> Optional.of(api.get(call, 1).join().body()).filter(body -> body.contains(text)))
                .orElseThrow(() -> new AssertionError(call + " never had " + text));
    }

    @ParameterizedTest
    @CsvSource({
        "matching-2, book?symbol=I2, 1, book?symbol=I1",
        "oms-2, balances, 1, balances",
        "oms-1, openapi.json, 2, orders"
    })
    @Timeout(600)
    void itAnswersForTheOtherGroups(String lost, String othersCall, int account, String call, @TempDir Path folder)
            throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1 --oms-groups 2 --matching-groups 2")
                        .open()) {
            var api = new TestApi(test, cluster);
            assertThat(api.get(call, account).get().statusCode()).isEqualTo(200);
            test.process(lost + "-a").kill();
            // Longer than the API keeps an answer.
            Thread.sleep(1_100);

            List<CompletableFuture<HttpResponse<String>>> others = IntStream.range(0, STUCK_CALLERS)
                    .mapToObj(other -> api.get(othersCall, account + 1 + 2 * other))
                    .toList();
            // Nothing shows that they have arrived.
            Thread.sleep(1_000);

            assertThat(api.get(call, account).get().statusCode()).isEqualTo(200);
            assertThat(api.get("instruments", account).get().body()).contains("I1", "I2");
            assertThat(api.get("time", account).get().statusCode()).isEqualTo(200);
            assertThat(others)
                    .filteredOn(other -> other.isDone() && other.join().statusCode() == 503)
                    .hasSizeLessThan(3 * STUCK_CALLERS / 4);
        }
    }
}
