package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NewOrder;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A venue of 0.4.0 with two order-management groups is upgraded, and then uses what is new on its old orders and trades. */
@Timeout(900)
class UpgradedVenueTest {
    private static final long FUNDS = 1_000_000;

    private final BlockingQueue<String> sellersReports = new LinkedBlockingQueue<>();

    @Test
    void feesBandsAuctionsOrderTypesBustsAndANewTickWorkAfterAnUpgrade(@TempDir Path dir) throws Exception {
        try (TestCluster local = new TestCluster(dir)) {
            tradeAndUpgrade(local);
            Key watchKey = Keys.parse(local.ok("key watch 1").get(0));
            try (Cluster cluster = local.open();
                    Trader seller = seller(cluster);
                    JsonTrader buyer = logOn(cluster, cluster.tradeKey(2));
                    JsonTrader feed = logOn(cluster, cluster.tradeKey(3));
                    StockInitiator dropCopy = new StockInitiator(cluster, watchKey, "ResetOnLogon=Y").awaitLogon()) {
                feed.send("{'type':'subscribe','symbol':'I1','channel':'trades'}")
                        .expect("{'type':'trades'}");

                dropCopy.expect("35=B");
                dropCopy.expect("150=I 37=1-1 39=1 151=600 14=400");
                assertThat(local.ok("bust --trade 1-1-1")).containsExactly("done");
                dropCopy.expect("150=H 19=1-1-1 527=1-1-1 32=400 31=100 39=1 151=600 14=400");
                buyer.expect(
                        "{'type':'busted','request':1,'side':'buy','quantity':'400','fill_price':'100','trade_id':'1-1-1'}");
                assertThat(nextReport("busted"))
                        .contains("order=1 instrument=1 sell", "quantity=400", "trade_id=1-1-1");
                var print = feed.expect("{'trades':[]}");
                while (!print.has("busts")) {
                    print = feed.expect("{'trades':[]}");
                }
                assertThat(print.get("busts").toString()).contains("1-1-1", "400");

                String id = tradeInAnAuction(local, buyer);
                dropCopy.expect("150=F 527=" + id);
                bustAfterAShortfall(local, id);
                dropCopy.expect("150=H 39=3 32=600 527=" + id);
                buyer.expect("{'type':'busted','fee':'6','fee_asset':1}");
                assertThat(dropCopy.rejects).isEmpty();

                seller.place(NewOrder.market(1, false, 1)).get();
                assertThat(nextReport("cancelled")).contains("reason=price_band");
                seller.place(NewOrder.limit(1, false, 90, 1, TimeInForce.GTC)
                                .withStop(95)
                                .withExpiry(Instant.now().plusSeconds(1)))
                        .get();
                assertThat(nextReport("cancelled")).contains("reason=expired");
                changeTick(local, seller);
            }
            Upgrades.verify(local);
        }
    }

    /** Leaves 600 lots of account 1's sell resting at 100. */
    private static void tradeAndUpgrade(TestCluster local) throws IOException {
        PreviousRelease old = new PreviousRelease("0.4.0");
        Upgrades.create(old, local, " --oms-groups 2 --replicas 1");
        old.ok(local, "deposit --account 1 --asset 1 --id coins --amount " + FUNDS);
        old.ok(local, "deposit --account 2 --asset 0 --id cash --amount " + FUNDS);
        try (Cluster cluster = local.open();
                TestTrader seller = new TestTrader(cluster, cluster.tradeKey(1));
                TestTrader buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(List.of(seller.sell(1, 100, 1_000), buyer.buy(1, 100, 400)))
                    .containsOnly(Outcome.ACCEPTED);
        }
        old.ok(local, "verify");
        old.ok(local, "down");
        local.ok("up");
        for (String group : List.of("oms-1", "oms-2", "matching-1")) {
            Upgrades.awaitNewestRules(local, group);
        }
    }

    private static String tradeInAnAuction(TestCluster local, JsonTrader buyer) throws Exception {
        local.ok("fees --maker-bps 100 --taker-bps 200");
        local.ok("bands --instrument 1 --bps 1000 --reference 100");
        local.ok("auction --instrument 1");
        buyer.send("{'type':'new','request':2,'symbol':'I1','side':'buy','tif':'gtc','price':'105','quantity':'600'}")
                .expect("{'type':'accepted'}");
        local.ok("resume --instrument 1");
        return buyer.expect("{'type':'fill','fill_price':'100','fee':'6'}")
                .get("trade_id")
                .asText();
    }

    private static void bustAfterAShortfall(TestCluster local, String id) {
        local.ok("withdraw --account 1 --asset 0 --amount 5 --id out");
        local.ok("verify");
        local.run("bust --trade " + id).failedWith(1, "account 1 is short of 5 units of asset 0");
        assertThat(local.ok("balances --account 2")).anyMatch(row -> row.startsWith("2,1,594,0,"));
        local.ok("deposit --account 1 --asset 0 --amount 5 --id back");
        // At noon there, so that the day cannot end meanwhile.
        var now = OffsetDateTime.now(ZoneOffset.UTC);
        ZoneOffset zone = ZoneOffset.ofHours(12 - now.getHour());

        assertThat(local.ok("bust --trade " + id)).containsExactly("done");

        assertThat(local.ok("bust --trade " + id)).containsExactly("already done");
        local.run("bust --trade 1-1-99").failedWith(2, "has posted a trade 1-1-99");
        assertThat(local.ok("balances"))
                .filteredOn(row -> row.matches("\\d+,\\d+,(?!0,0,).*"))
                .containsExactly("1,1,1000000,0,,0,1000000,0", "2,0,1000000,0,,0,1000000,0");
        assertThat(local.ok("statement --account 2 --date " + now.toLocalDate() + " --zone=" + zone))
                .filteredOn(row -> row.contains(id))
                .map(row -> row.split(",", -1))
                .map(cells -> cells[4] + " " + cells[10])
                .containsExactly("buy -60000", "bust 60000", "buy 600", "fee -6", "bust_fee 6", "bust -600");
    }

    private void changeTick(TestCluster local, Trader seller) throws Exception {
        local.ok("sizes --instrument 1 --max-quantity 50");
        seller.sell(1, 100, 1, TimeInForce.GTC).get();
        local.run("change-tick --instrument 1 --tick 0.5").failedWith(2, "whole number of units");
        for (int run = 0; run < 2; run++) {
            assertThat(local.ok("change-tick --instrument 1 --tick 0.5 --lot 10"))
                    .containsExactly("instrument 1 is delisted, and I1 is instrument 5");
        }
        assertThat(nextReport("cancelled")).contains("reason=operator");
        assertThat(seller.sell(5, 200, 6, TimeInForce.GTC).get().outcome()).isEqualTo(Outcome.TOO_LARGE);
        seller.sell(5, 180, 5, TimeInForce.GTC).get();
        seller.sell(5, 179, 5, TimeInForce.GTC).get();
        assertThat(nextReport("cancelled")).contains("order_price=179", "reason=price_band");
    }

    private String nextReport(String kind) throws InterruptedException {
        String report = requireNonNull(sellersReports.poll(1, TimeUnit.MINUTES), kind);
        return report.startsWith(kind) ? report : nextReport(kind);
    }

    private Trader seller(Cluster cluster) {
        return Trader.connect(
                cluster.config().gatewayAddresses(),
                cluster.tradeKey(1),
                cluster.secrets().clientTls(),
                TraderOptions.DEFAULT.withoutDeadline(),
                new TraderListener() {
                    @Override
                    public void onReport(Report report) {
                        sellersReports.add(report.toString());
                    }
                });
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
