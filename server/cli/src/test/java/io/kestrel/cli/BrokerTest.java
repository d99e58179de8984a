package io.kestrel.cli;

import static io.kestrel.protocol.TimeInForce.GTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Broker;
import io.kestrel.client.BrokerListener;
import io.kestrel.client.BrokerOptions;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderOptions;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.BrokerCursor;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker on a running cluster with two order-management groups, from Java and then over WebSocket. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrokerTest {
    private static final int ORDERS_AN_ACCOUNT = 200;

    @Test
    void itTradesThroughCrashesHandsItsCursorToAnotherProgramAndIsRevoked(@TempDir Path dir) throws Exception {
        try (TestCluster test = new TestCluster(dir);
                Cluster cluster = test.up("--oms-groups 2").open()) {
            for (int account = 1; account <= 20; account++) {
                cluster.venue()
                        .transfer(new OmsChange.Transfer(
                                "funds-" + account, List.of(new OmsChange.Movement(account, 0, 1_000))));
            }
            String key = test.ok("key broker 1-20").get(0);
            assertThat(test.run("key broker 20-1").err()).contains("a rising range of accounts");

            BrokerCursor cursor = tradeThroughCrashes(test, cluster, Keys.parse(key));

            String url = "ws://127.0.0.1:"
                    + cluster.config().node("gateway-1").ports().webSocket();
            try (JsonTrader json = new JsonTrader(HttpClient.newHttpClient(), url)) {
                json.send("{'type':'logon','key':'" + key + "','cursor':'" + cursor + "'}");
                json.expect("{'type':'logged_on','first_account':1,'last_account':20,'cursor':'" + cursor + "'}");
                json.expect("{'type':'refused','account':7,'report':201,'request':201}");
                json.send("{'type':'get_numbers','account':7,'last_account':8}");
                json.expect("{'accounts':[{'account':7,'last_request':201,'last_report':201},"
                        + "{'account':8,'last_request':200,'last_report':200}]}");
                json.send("{'type':'cancel','account':8,'request':201,'symbol':'I1','target':5}");
                json.expect("{'type':'accepted','account':8,'request':201}");
                var cancelled = json.expect("{'type':'cancelled','account':8,'request':5,'symbol':'I1'}");
                assertThat(BrokerCursor.parse(cancelled.get("cursor").asText())
                                .of(2)
                                .orElseThrow()
                                .streamId())
                        .isEqualTo(cancelled.get("stream_id").asLong());
                json.send("{'type':'get_order','account':8,'request':5}").expect("{'stage':'closed'}");

                test.ok("revoke broker 1-20 --serial 1");
                json.expect("{'type':'closed','cause':'revoked_key'}");
            }
            Process example = Example.in("trading/brokers.md")
                    .get(0)
                    .start(
                            dir,
                            cluster.config(),
                            test.ok("key broker 1-20 --serial 2").get(0));
            example.getOutputStream().close();
            assertThat(example.inputReader().lines())
                    .anyMatch(line -> line.startsWith("accepted account=7 number=202 request=202 "));
        }
    }

    @Test
    void aRestoreNamesAClaimThatItsBackupLacksAndKeepsIt(@TempDir Path dir) throws Exception {
        try (TestCluster test = new TestCluster(dir.resolve("cluster")).up("--replicas 1");
                Cluster cluster = test.open()) {
            String restore = "restore --from " + dir.resolve("backup");
            test.ok("backup --to " + dir.resolve("backup"));
            Key key = Keys.parse(test.ok("key broker 1-5").get(0));
            Broker.connect(
                            cluster.config().gatewayAddresses(),
                            key,
                            Tls.NONE,
                            BrokerOptions.DEFAULT,
                            new BrokerListener() {})
                    .close();
            test.ok("down");

            test.run(restore).failedWith(1, "claim accounts 1-5 for broker key 1");
            test.ok(restore + " --accept-data-loss");
            test.ok("up");

            String url = "ws://127.0.0.1:"
                    + cluster.config().node("gateway-1").ports().webSocket();
            try (JsonTrader json = new JsonTrader(HttpClient.newHttpClient(), url)) {
                json.send("{'type':'logon','key':'" + test.ok("key trade 1").get(0) + "'}");
                json.expect("{'type':'closed','cause':'superseded'}");
            }
        }
    }

    /** Returns a cursor that has one report after it. */
    private static BrokerCursor tradeThroughCrashes(TestCluster test, Cluster cluster, Key key) throws IOException {
        BrokerOptions options = BrokerOptions.DEFAULT.withTrading(TraderOptions.DEFAULT.withoutDeadline());
        Map<Integer, String> victims = Map.of(50, "gateway-1", 100, test.leaderOf("oms-2"), 150, "gateway-2");
        try (Broker broker =
                Broker.connect(cluster.config().gatewayAddresses(), key, Tls.NONE, options, new BrokerListener() {})) {
            List<CompletableFuture<Trader.Answer>> answers = new ArrayList<>();
            for (int round = 0; round < ORDERS_AN_ACCOUNT; round++) {
                IntStream.rangeClosed(1, 20)
                        .forEach(account -> answers.add(broker.account(account).buy(1, 1, 1, GTC)));
                String victim = victims.get(round);
                if (victim != null) {
                    cluster.process(victim).kill();
                    test.ok("start " + victim);
                    answers.forEach(CompletableFuture::join);
                }
            }
            assertThat(answers).allMatch(answer -> answer.join().isAccepted());
            for (int account = 1; account <= 20; account++) {
                assertThat(broker.account(account).balances().join())
                        .containsExactly(
                                new OmsReply.Balance(account, 0, 1_000 - ORDERS_AN_ACCOUNT, ORDERS_AN_ACCOUNT));
            }
            BrokerCursor cursor = broker.cursor();
            assertThat(broker.account(7).buy(1, 1_000, 1, GTC).join().outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
            return cursor;
        }
    }
}
