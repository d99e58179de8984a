package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gateways, feeds and APIs run on through a forced admission, which loses something that they have a copy of. */
@Timeout(600)
class ForcedCopiesTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    @TempDir
    private Path dir;

    @Test
    void aLostListingsNumberGoesToAnother() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --feeds 1")) {
            Disks disks = new Disks(local, dir);
            local.ok("deposit --account 1 --asset 0 --amount 100000 --id cash");
            String key = local.ok("key trade 1").get(0);
            Path stale = disks.copyOf("oms-1-a");
            local.ok("stop gateway-2");
            local.ok("add-instrument --instrument 9 --symbol LOST --base 8 --tick 0.01 --lot 100");
            logOn(local, key, "").close();
            try (JsonTrader reader = connect(local, "feed-1")) {
                reader.send("{'type':'subscribe','symbol':'LOST'}").expect("{'type':'book_snapshot'}");

                disks.force("oms-1-a", stale);
                local.ok("add-instrument --instrument 9 --symbol NEW --base 9");

                reader.expect("{'type':'book_gap','symbol':'LOST'}");
                reader.send("{'type':'subscribe','symbol':'LOST'}").expect("{'type':'failed'}");
                reader.send("{'type':'subscribe','symbol':'NEW'}").expect("{'type':'book_snapshot','symbol':'NEW'}");
            }
            try (JsonTrader trader = logOn(local, key, "")) {
                trader.send("{'type':'new','request':1,'symbol':'LOST','side':'buy','price':'1.50','quantity':'200'}");
                assertThat(trader.skipTo("refused").get("outcome").asText()).isEqualTo("unknown_instrument");
                trader.send("{'type':'new','request':2,'symbol':'NEW','side':'buy','price':'7','quantity':'1'}");
                trader.expect("{'type':'accepted'}");
            }
            assertThat(local.ok("book NEW")).containsExactly("side,price,quantity", "buy,7,1");
        }
    }

    @Test
    void lostAccountsGoToAnotherGroup() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2");
                Cluster cluster = local.open()) {
            Disks disks = new Disks(local, dir);
            TestApi api = new TestApi(local, cluster);
            Path stale = disks.copyOf("oms-1-a");
            local.ok("stop gateway-2");
            addAndUseAccounts(local, cluster, api, 1);

            disks.force("oms-1-a", stale);

            addAndUseAccounts(local, cluster, api, 2);
        }
    }

    private void addAndUseAccounts(TestCluster local, Cluster cluster, TestApi api, int group) throws Exception {
        local.ok("add-accounts --from 900001 --to 900004 --oms-group " + group);
        try (var trader = new TestTrader(cluster, cluster.tradeKey(900_001))) {
            assertThat(trader.buy(1, 7, 1)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        }
        local.ok("account-mode --account 900002 shared");
        String key = local.ok("key trade 900002").get(0);
        String order = "{'symbol':'I1','side':'buy','price':'7','quantity':'1'}";
        assertThat(Await.until(TestCluster.PATIENCE, () -> api.post("orders", key, order) == 409))
                .isTrue();
        try (JsonTrader broker =
                logOn(local, local.ok("key broker 900003-900004").get(0), "")) {
            broker.send(
                    "{'type':'new','account':900003,'request':1,'symbol':'I1','side':'buy','price':'7','quantity':'1'}");
            assertThat(broker.skipTo("refused").get("outcome").asText()).isEqualTo("insufficient_funds");
        }
    }

    /** A gateway closes its sessions when it first hears of the admission, so it may take a second try. */
    static JsonTrader logOn(TestCluster local, String key, String moreFields) throws Exception {
        while (true) {
            JsonTrader json = connect(local, "gateway-1");
            JsonNode answer = json.send("{'type':'logon','heartbeat_ms':300000,'key':'" + key + "'" + moreFields + "}")
                    .expect("{}");
            if (answer.get("type").asText().equals("logged_on")) {
                return json;
            }
            json.close();
            assertThat(answer.path("cause").asText()).as(answer.toString()).isEqualTo("unavailable");
        }
    }

    private static JsonTrader connect(TestCluster local, String node) throws IOException {
        return new JsonTrader(
                HTTP, "ws://127.0.0.1:" + local.process(node).node().ports().webSocket());
    }
}
