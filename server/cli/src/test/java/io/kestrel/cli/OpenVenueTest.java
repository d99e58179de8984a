package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a venue needs to open, on two groups of order management, through every way in. */
class OpenVenueTest {
    private static final int BTC_USD = 11;

    @Test
    @Timeout(300)
    void feesShowOnEveryFillAndReachTheHouse(@TempDir Path folder) throws Exception {
        try (var test = listed(folder);
                Cluster cluster = test.open();
                var fix = new StockInitiator(cluster, cluster.tradeKey(1)).awaitLogon();
                var json = logOn(cluster, cluster.tradeKey(2))) {
            test.run("fees --maker-bps 0.001 --taker-bps 1").failedWith(2, "at most two decimals");
            assertThat(test.ok("fees --maker-bps 10 --taker-bps 20"))
                    .containsExactly(
                            "the default fees are 10 bps for a maker and 20 bps for a taker",
                            "fees go to account 1000000001 and 1000000002");

            fix.send("D", "11=a 55=BTC-USD 54=2 40=2 44=60000 38=0.5");
            fix.expect("150=0");
            json.send("{'type':'new','request':1,'symbol':'BTC-USD','side':'buy','price':'60000','quantity':'0.5'}")
                    .expect("{'type':'accepted'}");
            json.expect("{'type':'fill','fee':'0.00100000','fee_symbol':'BTC'}");
            assertThat(fix.expect("150=F").toString()).contains("136=1\001137=30.000000\001138=USD\001139=4");

            test.ok("fees --account 2 --maker-bps -1.5 --taker-bps 5");
            json.send("{'type':'new','request':2,'symbol':'BTC-USD','side':'buy','price':'60000','quantity':'0.5'}")
                    .expect("{'type':'accepted'}");
            fix.send("D", "11=b 55=BTC-USD 54=2 40=2 44=60000 38=0.5");
            json.expect("{'type':'fill','fee':'-4.500000','fee_symbol':'USD'}");
            fix.expect("150=0");
            fix.expect("150=F");
            assertThat(fix.rejects).isEmpty();

            test.ok("withdraw --account 1000000001 --asset 100 --amount 5500000 --id earned");
            assertThat(test.ok("verify")).endsWith("ok");
            assertThat(test.ok("balances"))
                    .contains(
                            "1000000001,100,80000000,0,USD,6,80.000000,0.000000",
                            "1000000002,101,100000,0,BTC,8,0.00100000,0.00000000");
            assertThat(test.ok("statement").stream()
                            .map(line -> line.split(",", -1))
                            .filter(row -> row[4].matches("fee|rebate"))
                            .map(row -> row[0] + " " + row[4] + " " + row[10]))
                    .containsExactly(
                            "1 fee -30.000000",
                            "1 fee -60.000000",
                            "2 rebate 4.500000",
                            "2 fee -0.00100000",
                            "1000000001 fee 30.000000",
                            "1000000001 fee 55.500000",
                            "1000000002 fee 0.00100000");
        }
    }

    /** Accounts 1 to 4 each have a million dollars and 100 bitcoin. */
    private static TestCluster listed(Path folder) throws IOException {
        TestCluster test = new TestCluster(folder.resolve("cluster"));
        try (Cluster cluster = test.up("--oms-groups 2").open()) {
            cluster.venue().name(new OmsChange.AddAsset(Asset.named(100, "USD", 6), false));
            cluster.venue().name(new OmsChange.AddAsset(Asset.named(101, "BTC", 8), false));
            cluster.venue().list(new Instrument(BTC_USD, "BTC-USD", "0.01", "0.0001", 1, 101, 100));
            for (int account = 1; account <= 4; account++) {
                cluster.venue()
                        .transfer(new OmsChange.Transfer(
                                "funds-" + account,
                                List.of(
                                        new OmsChange.Movement(account, 100, 1_000_000_000_000L),
                                        new OmsChange.Movement(account, 101, 10_000_000_000L))));
            }
        } catch (RuntimeException | AssertionError e) {
            test.close();
            throw e;
        }
        return test;
    }

    private static JsonTrader logOn(Cluster cluster, Key key) throws Exception {
        NodeConfig gateway = cluster.config().node("gateway-1");
        var json = new JsonTrader(
                HttpClient.newHttpClient(),
                "ws://" + gateway.address().host() + ":" + gateway.ports().webSocket());
        json.send("{'type':'logon','key':'" + Keys.format(key) + "'}").expect("{'type':'logged_on'}");
        return json;
    }
}
