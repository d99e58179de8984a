package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NewOrder;
import io.kestrel.client.OmsClient;
import io.kestrel.client.ReportCursor;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a venue needs to open, on two groups of order management, through every way in. */
class OpenVenueTest {
    private static final int BTC_USD = 11;
    private static final int ETH_USD = 12;
    private static final int ETH_BTC = 13;

    @Test
    @Timeout(300)
    void feesShowOnEveryFillAndReachTheHouse(@TempDir Path folder) throws Exception {
        try (var test = listed(folder);
                Cluster cluster = test.open();
                var fix = new StockInitiator(cluster, cluster.tradeKey(1)).awaitLogon();
                var json = logOn(cluster, cluster.tradeKey(2), "")) {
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

    /** The steps of docs/operating/markets.md, and then a quoting program that outlives both leaders. */
    @Test
    @Timeout(300)
    void aVenueOpensByAuctionAndItsDropCopyMissesNothing(@TempDir Path folder) throws Exception {
        BlockingQueue<String> states = new LinkedBlockingQueue<>();
        try (var test = listed(folder);
                Cluster cluster = test.open();
                Trader maker = connect(cluster, 1, new TraderListener() {
                    @Override
                    public boolean hearsMarkets() {
                        return true;
                    }

                    @Override
                    public void onMarket(Report change) {
                        states.add(change.instrument + " " + change.state + " " + change.phase);
                    }
                });
                Trader taker = connect(cluster, 2, new TraderListener() {});
                var copy = new StockInitiator(cluster, watchKey(cluster, 1), "ResetOnLogon=Y").awaitLogon()) {
            test.ok("add-asset --asset 102 --symbol ETH --decimals 8");
            test.ok("deposit --account 1 --asset 102 --amount 10000000000 --id ether");
            test.ok(
                    "add-instrument --instrument 12 --symbol ETH-USD --base 102 --quote 100 --tick 0.01 --lot 0.001 --closed");
            test.ok(
                    "add-instrument --instrument 13 --symbol ETH-BTC --base 102 --quote 101 --tick 0.00001 --lot 0.001 --closed");
            assertThat(maker.sell(ETH_USD, 300_000, 1, TimeInForce.GTC).get().outcome())
                    .isEqualTo(Outcome.HALTED);
            test.ok("fees --maker-bps 10 --taker-bps 20");
            test.ok("bands --instrument 11 --bps 500 --reference 60000");
            test.ok("bands --instrument 12 --bps 500 --reference 3000");
            test.ok("bands --instrument 13 --bps 500 --reference 0.05");
            test.ok("auction --instrument 12");
            test.ok("resume --instrument 13");

            maker.sell(ETH_USD, 299_000, 1_000, TimeInForce.GTC).get();
            maker.sell(ETH_USD, 301_000, 1_000, TimeInForce.GTC).get();
            taker.buy(ETH_USD, 302_000, 1_500, TimeInForce.GTC).get();
            assertThat(test.ok("book ETH-USD --indicative")).containsExactly("price,quantity", "3010.00,1.500");
            try (var json = logOn(cluster, cluster.tradeKey(3), "")) {
                json.send("{'type':'subscribe','symbol':'ETH-USD','channel':'status'}")
                        .expect(
                                "{'type':'status','phase':'auction','band_high':'3150.00','indicative_price':'3010.00'}");
                taker.buy(ETH_USD, 302_000, 100, TimeInForce.GTC).get();
                json.expect("{'indicative_quantity':'1.600'}");
            }
            test.ok("resume --instrument 12");
            copy.expect("150=8 55=ETH-USD 58=halted");
            copy.expect("150=0 55=ETH-USD 54=2 44=2990.00 38=1.000 37=1-2");
            copy.expect("150=0 37=1-3");
            copy.expect("150=F 55=ETH-USD 31=3010.00 32=1.000 37=1-2");
            copy.expect("150=F 55=ETH-USD 31=3010.00 32=0.500 37=1-3");
            copy.expect("150=F 55=ETH-USD 31=3010.00 32=0.100 37=1-3");
            assertThat(List.of(states.take(), states.take(), states.take(), states.take(), states.take()))
                    .containsExactly(
                            "12 HALTED CONTINUOUS",
                            "13 HALTED CONTINUOUS",
                            "12 OPEN AUCTION",
                            "13 OPEN CONTINUOUS",
                            "12 OPEN CONTINUOUS");

            for (int round = 0; round < 30; round++) {
                if (round % 10 == 9 && round < 20) {
                    test.process(test.leaderOf(round == 9 ? "matching-1" : "oms-1"))
                            .kill();
                }
                assertThat(maker.sell(ETH_BTC, 5_000 + round, 10, TimeInForce.POST)
                                .get()
                                .isAccepted())
                        .isTrue();
                taker.place(NewOrder.market(ETH_BTC, true, 10)).get();
                copy.expect("150=0 55=ETH-BTC 39=0 44=0.0" + (5_000 + round));
                copy.expect("150=F 55=ETH-BTC 39=2 31=0.0" + (5_000 + round));
            }
            assertThat(copy.rejects).isEmpty();

            test.ok("delist --instrument 12");
            copy.expect("150=4 55=ETH-USD 58=operator");
            Map<String, BigDecimal> closing = new TreeMap<>();
            test.ok("statement").stream()
                    .skip(1)
                    .map(line -> line.split(",", -1))
                    .filter(row -> !row[4].matches("opening|closing"))
                    .forEach(row -> closing.merge(row[0] + " " + row[1], new BigDecimal(row[10]), BigDecimal::add));
            Map<String, BigDecimal> held = new TreeMap<>();
            test.ok("balances").stream()
                    .skip(1)
                    .map(line -> line.split(",", -1))
                    .forEach(
                            row -> held.put(row[0] + " " + row[1], new BigDecimal(row[6]).add(new BigDecimal(row[7]))));
            assertThat(closing).hasSize(13).isEqualTo(held);
        }
    }

    @Test
    @Timeout(300)
    void everyTypeOfOrderGoesThroughEveryWayIn(@TempDir Path folder) throws Exception {
        try (var test = listed(folder);
                Cluster cluster = test.open();
                var fix = new StockInitiator(cluster, cluster.tradeKey(1), "LogonTag2=8016=Y").awaitLogon();
                var json = logOn(cluster, cluster.tradeKey(2), ",'markets':true");
                Trader maker = connect(cluster, 3, new TraderListener() {})) {
            fix.expect("35=h 340=2");
            int instruments = test.ok("instruments").size() - 1;
            for (int told = 0; told < instruments; told++) {
                fix.expect("35=f 326=17");
            }
            String order = "{'type':'new','symbol':'BTC-USD','side':'buy',";
            json.send(order + "'request':1,'market':true,'quantity':'1'}").expect("{'type':'refused'}");
            test.ok("bands --instrument 11 --bps 100 --reference 60000");
            test.ok("sizes --instrument 11 --min-value 10 --max-value 300000");
            assertThat(test.ok("instruments"))
                    .anyMatch(row -> row.endsWith(",continuous,100,0,0,10.000000,300000.000000"));
            json.send(order + "'request':2,'price':'60000','quantity':'0.0001'}")
                    .expect("{'outcome':'too_small'}");
            fix.send("D", "11=big 55=BTC-USD 54=1 40=2 44=60000 38=6");
            fix.expect("150=8 103=13 58=too_large");
            maker.sell(BTC_USD, 6_000_000, 5_000, TimeInForce.GTC).get();
            maker.sell(BTC_USD, 6_010_000, 10_000, TimeInForce.GTC).get();
            maker.sell(BTC_USD, 7_000_000, 10_000, TimeInForce.GTC).get();

            fix.send("D", "11=stop 55=BTC-USD 54=1 40=3 99=60100 152=12020");
            fix.expect("150=0 40=3 99=60100.00");
            json.send(order + "'request':3,'market':true,'cash':'36020'}").expect("{'type':'accepted'}");
            json.expect("{'type':'fill','quantity':'0.5000','fill_price':'60000.00'}");
            json.expect("{'type':'fill','quantity':'0.1001','fill_price':'60100.00'}");
            json.expect("{'type':'cancelled','reason':'cash_spent'}");
            fix.expect("11=stop 150=F 32=0.2000 31=60100.00 6=60100.00");
            fix.expect("11=stop 150=4 58=cash_spent");
            fix.send("D", "11=sweep 55=BTC-USD 54=1 40=1 38=2");
            fix.expect("150=0 40=1");
            fix.expect("150=F 32=0.6999");
            fix.expect("150=4 58=price_band");

            String soon = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss")
                    .format(LocalDateTime.now(ZoneOffset.UTC).plusSeconds(2));
            fix.send("D", "11=brief 55=BTC-USD 54=1 40=2 44=59900 38=1 59=6 126=" + soon);
            fix.expect("150=0 59=6");
            fix.expect("150=C 39=C");
            json.send(order + "'request':4,'price':'60000','quantity':'1','stop_price':'0.001'}")
                    .expect("{'outcome':'invalid_options'}");
            json.send(order + "'request':5,'price':'60000','quantity':'1'}").expect("{'type':'accepted'}");
            json.send(order.replace("buy", "sell")
                            + "'request':6,'price':'60000','quantity':'1','self_trade':'cancel_oldest'}")
                    .expect("{'type':'accepted'}");
            json.expect("{'type':'cancelled','request':5,'reason':'self_trade'}");

            test.ok("post-only --instrument 11");
            json.expect("{'type':'market','symbol':'BTC-USD','state':'open','phase':'post_only'}");
            fix.expect("35=f 55=BTC-USD 326=21 58=post_only");
            test.ok("cancel-book --instrument 11");
            json.expect("{'type':'cancelled','request':6,'reason':'operator'}");
            assertThat(fix.rejects).isEmpty();
            assertThat(test.ok("verify")).endsWith("ok");
            assertThat(test.ok("balances")).contains("2,100,963983990000,0,USD,6,963983.990000,0.000000");
        }
    }

    @Test
    @Timeout(300)
    void aQuantityThatEqualsTheCashIsStillAQuantity(@TempDir Path folder) throws Exception {
        try (var test = listed(folder);
                Cluster cluster = test.open();
                var fix = new StockInitiator(cluster, cluster.tradeKey(1)).awaitLogon();
                var json = logOn(cluster, cluster.tradeKey(2), "")) {
            test.ok("bands --instrument 11 --bps 100 --reference 60000");
            test.ok("sizes --instrument 11 --max-quantity 2");
            // Both 1 BTC and 0.01 USD count as 10,000.
            String order = "{'type':'new','symbol':'BTC-USD','side':'buy','market':true,";

            json.send(order + "'request':1,'cash':'0.01','quantity':'1'}").expect("{'type':'accepted'}");
            json.expect("{'type':'cancelled'}");
            json.send(order + "'request':2,'cash':'0.05'}").expect("{'type':'accepted'}");
            json.expect("{'type':'reduced'}");
            json.expect("{'type':'cancelled'}");
            json.send(order + "'request':3,'cash':'0.05','quantity':'5'}").expect("{'outcome':'too_large'}");

            fix.send("D", "11=named 55=BTC-USD 54=1 40=1 152=0.05 38=5");
            fix.expect("150=8 58=too_large");
            fix.send("D", "11=small 55=BTC-USD 54=1 40=1 152=0.01 38=1");
            fix.expect("150=0");
            fix.expect("150=4");
            fix.send("D", "11=alone 55=BTC-USD 54=1 40=1 152=0.05");
            fix.expect("150=0");
            fix.expect("150=D");
            assertThat(test.ok("verify")).endsWith("ok");
        }
    }

    @Test
    @Timeout(300)
    void aWatchKeySeesAllAndDoesNothing(@TempDir Path folder) throws Exception {
        try (var test = listed(folder);
                Cluster cluster = test.open();
                Trader trader = connect(cluster, 1, new TraderListener() {})) {
            test.ok("report-transfers");
            assertThat(test.ok("key watch 1")).containsExactly(Keys.format(watchKey(cluster, 1)));
            trader.buy(BTC_USD, 100, 1, TimeInForce.IOC).get();
            BlockingQueue<Long> numbers = new LinkedBlockingQueue<>();
            TraderListener counter = new TraderListener() {
                @Override
                public void onReport(Report report) {
                    numbers.add(report.number);
                }
            };
            try (var first = logOn(cluster, watchKey(cluster, 1), ",'last_report':0");
                    var second = logOn(cluster, watchKey(cluster, 1), ",'last_report':1");
                    var copy = new StockInitiator(cluster, watchKey(cluster, 1), "ResetOnLogon=Y", "LogonTag2=8015=0")
                            .awaitLogon();
                    Trader watcher = Trader.connect(
                            cluster.config().gatewayAddresses(),
                            watchKey(cluster, 1),
                            Tls.NONE,
                            TraderOptions.DEFAULT.withResumeAfter(ReportCursor.START),
                            counter)) {
                first.expect("{'type':'accepted','report':1}");
                copy.expect("150=4 17=1-2 58=unfilled");
                test.ok("add-asset --asset 102 --symbol ETH --decimals 8");
                test.ok("deposit --account 1 --asset 102 --amount 150000000 --id ether");
                for (JsonTrader json : List.of(first, second)) {
                    json.expect("{'type':'cancelled','report':2,'reason':'unfilled'}");
                    json.expect("{'type':'transferred','report':3,'symbol':'ETH','amount':'1.50000000'}");
                }
                assertThat(List.of(numbers.take(), numbers.take(), numbers.take()))
                        .containsExactly(1L, 2L, 3L);
                assertThat(watcher.balances().get()).hasSize(3);

                copy.send("D", "11=a 55=BTC-USD 54=2 40=2 44=60000 38=0.5");
                copy.expect("35=j");
                first.send("{'type':'cancel_all','request':2}").expect("{'type':'closed','cause':'not_allowed'}");
                test.ok("revoke watch 1 --serial 1");
                second.expect("{'type':'closed','cause':'revoked_key'}");
            }
            assertThat(trader.cancelAll().get().request()).isEqualTo(2);
            clientOrderIdsReachWatchers(cluster);
        }
    }

    private static void clientOrderIdsReachWatchers(Cluster cluster) throws Exception {
        try (var copy = new StockInitiator(cluster, watchKey(cluster, 2), "ResetOnLogon=Y").awaitLogon();
                var watcher = logOn(cluster, watchKey(cluster, 2), "")) {
            try (var fix = new StockInitiator(cluster, cluster.tradeKey(2)).awaitLogon()) {
                fix.send("D", "11=by-fix 55=BTC-USD 54=1 40=2 44=100 38=1");
                fix.expect("150=0 11=by-fix 37=2-1");
            }
            copy.expect("150=0 39=0 11=by-fix 37=2-1 55=BTC-USD 54=1 44=100.00 38=1.0000");
            watcher.expect(
                    "{'type':'accepted','client_order_id':'by-fix','side':'buy','price':'100.00','open':'1.0000'}");
            try (var json = logOn(cluster, cluster.tradeKey(2), "")) {
                String terms = "'symbol':'BTC-USD','price':'101','quantity':'2','client_order_id':";
                json.send("{'type':'amend','request':2,'target':1," + terms + "'by-json'}")
                        .expect("{'type':'accepted','client_order_id':'by-json'}");
                json.expect("{'type':'amended','request':1,'client_order_id':'by-json'}");
                copy.expect("150=D 11=by-json 37=2-1");
                json.send("{'type':'new','request':3,'side':'buy'," + terms + "'" + "x".repeat(65) + "'}")
                        .expect("{'type':'closed','cause':'malformed'}");
            }
            assertThat(copy.rejects).isEmpty();
        }
    }

    @Test
    @Timeout(300)
    void aLargeAuctionOutlivesItsLeader(@TempDir Path folder) throws Exception {
        int orders = 200_000;
        CountDownLatch begun = new CountDownLatch(1);
        CountDownLatch ended = new CountDownLatch(orders);
        try (var test = listed(folder);
                Cluster cluster = test.open();
                Trader buyer = connect(cluster, 2, new TraderListener() {});
                Trader seller = connect(cluster, 1, new TraderListener() {
                    @Override
                    public void onReport(Report report) {
                        if (report.kind == Report.Kind.FILL && report.price == 1_099) {
                            begun.countDown();
                            ended.countDown();
                        }
                    }
                })) {
            test.ok("auction --instrument 11");
            for (int sent = 0; sent < orders; sent += 1_000) {
                IntStream.range(0, 1_000)
                        .mapToObj(i -> seller.sell(BTC_USD, 1_000 + i % 100, 1, TimeInForce.GTC))
                        .toList()
                        .forEach(
                                answer -> assertThat(answer.join().isAccepted()).isTrue());
            }
            buyer.buy(BTC_USD, 1_099, orders, TimeInForce.GTC).get();
            var leader = test.process(test.leaderOf("matching-1"));
            var resumed = CompletableFuture.runAsync(() -> cluster.venue().open(BTC_USD, Phase.CONTINUOUS));
            begun.await();
            leader.kill();
            resumed.get();
            ended.await();

            assertThat(seller.openOrders().get()).isEmpty();
            assertThat(test.ok("verify")).endsWith("ok");
            assertThat(test.ok("balances"))
                    .contains(
                            "1,100,1000219800000,0,USD,6,1000219.800000,0.000000",
                            "2,101,12000000000,0,BTC,8,120.00000000,0.00000000");
        }
    }

    @Test
    @Timeout(300)
    void aSymbolGetsANewTickAndALaterGroupFollowsTheSameRules(@TempDir Path folder) throws Exception {
        try (var test = listed(folder);
                Cluster cluster = test.open();
                var json = logOn(cluster, cluster.tradeKey(1), "")) {
            test.ok("delist --instrument 11");
            test.ok(
                    "add-instrument --instrument 12 --symbol BTC-USD --base 101 --quote 100 --tick 0.5 --lot 0.0001 --closed");
            test.ok("fees --maker-bps 1 --taker-bps 2");
            test.ok("sizes --instrument 12 --max-quantity 2");
            test.ok("resume --instrument 12");
            test.ok("add-group oms");
            test.ok("setup");
            json.send("{'type':'new','request':1,'symbol':'BTC-USD','side':'buy','price':'60000.5','quantity':'1'}")
                    .expect("{'type':'accepted'}");
            assertThat(test.ok("book BTC-USD")).containsExactly("side,price,quantity", "buy,60000.5,1.0000");

            try (Cluster grown = test.open()) {
                OmsClient added = grown.venue().groups().get(2);
                assertThat(added.listing(12).rules().sizes().maxLots()).isEqualTo(20_000);
                assertThat(added.listing(11).rules().delisted()).isTrue();
                assertThat(added.fees(0).rates()).isEqualTo(new FeeRates(100, 200));
            }
            assertThat(test.ok("status")).noneMatch(line -> line.contains("ALARM"));
        }
    }

    static Key watchKey(Cluster cluster, int account) {
        return cluster.key(new Identity(Scope.WATCH, Integer.toString(account), 1));
    }

    private static Trader connect(Cluster cluster, int account, TraderListener listener) {
        return Trader.connect(
                cluster.config().gatewayAddresses(),
                cluster.tradeKey(account),
                Tls.NONE,
                TraderOptions.DEFAULT.withoutDeadline(),
                listener);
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

    static JsonTrader logOn(Cluster cluster, Key key, String moreFields) throws Exception {
        NodeConfig gateway = cluster.config().node("gateway-1");
        var json = new JsonTrader(
                HttpClient.newHttpClient(),
                "ws://" + gateway.address().host() + ":" + gateway.ports().webSocket());
        json.send("{'type':'logon','key':'" + Keys.format(key) + "'" + moreFields + "}")
                .expect("{'type':'logged_on'}");
        return json;
    }
}
