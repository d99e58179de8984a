package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ConfigError;

/** A stock engine's drop copy ends up with the venue's orders, whenever it logs on. */
class DropCopyTest {
    @Test
    @Timeout(300)
    void itIsToldWhatItMissesAndReadsTheSameReportsLater(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("").open();
                var trader = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "")) {
            test.ok("add-instrument --instrument 11 --symbol A-B --base 102 --quote 100 --tick 1 --lot 1");
            test.ok("deposit --account 1 --asset 100 --amount 100000 --id funds");
            String buy = "'symbol':'A-B','side':'buy','price':'10','quantity':'5','client_order_id':";
            trader.send("{'type':'new','request':1," + buy + "'rests'}").expect("{'type':'accepted'}");

            try (var copy = dropCopy(cluster)) {
                assertThat(StockInitiator.field(copy.awaitLogon().expect("35=B"), 148))
                        .isEqualTo("Reports skipped");
                assertThat(StockInitiator.field(copy.expect("150=I 37=1-1 11=rests 39=0 151=5"), 17))
                        .matches("[^-]+-1");

                trader.send("{'type':'cancel','request':2,'symbol':'A-B','target':1}");
                trader.send("{'type':'replace','request':3,'target':1," + buy + "'late'}");
                expectCancelAndMissedReplace(copy);
                refuseOrders(trader, copy);
            }

            test.ok("change-tick --instrument 11 --tick 5");
            try (var copy = dropCopy(cluster, "LogonTag2=8015=0")) {
                copy.awaitLogon().expect("150=0 55=A-B 11=rests");
                expectCancelAndMissedReplace(copy);
            }
            try (var watcher = OpenVenueTest.logOn(cluster, watchKey(cluster), ",'last_report':0")) {
                watcher.expect("{'type':'accepted','symbol':'A-B'}");
            }
        }
    }

    @Test
    @Timeout(300)
    void anOrderThatIsAmendedDownToItsFillsIsFilled(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open();
                var buyer = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "");
                var seller = OpenVenueTest.logOn(cluster, cluster.tradeKey(2), "");
                var copy = dropCopy(cluster)) {
            test.ok("deposit --account 1 --asset 0 --amount 100000 --id cash");
            test.ok("deposit --account 2 --asset 1 --amount 100000 --id stock");
            copy.awaitLogon();
            String terms = "'symbol':'I1','price':'100','quantity':";
            buyer.send("{'type':'new','request':1,'side':'buy','client_order_id':'a'," + terms + "'10'}");
            copy.expect("150=0 11=a");
            seller.send("{'type':'new','request':1,'side':'sell'," + terms + "'4'}");
            copy.expect("150=F 14=4");

            buyer.send("{'type':'amend','request':2,'target':1,'client_order_id':'b'," + terms + "'4'}");

            copy.expect("150=D 11=b 39=2 38=4 14=4 151=0");
        }
    }

    @Test
    @Timeout(300)
    void itWorksForABrokersAccountWhoseTradeKeyIsToldWhyItDoesNot(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open()) {
            OpenVenueTest.logOn(cluster, cluster.key(new Identity(Scope.BROKER, "1-2", 1)), "")
                    .close();
            try (var trader = new StockInitiator(cluster, cluster.tradeKey(2));
                    var copy = dropCopy(cluster)) {
                copy.awaitLogon();
                assertThat(trader.logouts.poll(1, TimeUnit.MINUTES)).startsWith("superseded");
            }
            var api = new TestApi(test, cluster);
            assertThat(api.get("balances", 2).get().statusCode()).isEqualTo(403);
            assertThat(api.get("balances", 3).get().statusCode()).isEqualTo(200);
        }
    }

    @Test
    @Timeout(300)
    void anOrderKeepsTheOrderIdOfItsOwnGenerationThroughRestores(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"))) {
            test.up("--replicas 1");
            test.ok("deposit --account 1 --asset 0 --amount 100000 --id cash");
            String buy = "{'type':'new','side':'buy','symbol':'I1','price':'100','quantity':'1','request':";
            for (int generation = 1; generation <= 2; generation++) {
                try (Cluster cluster = test.open();
                        var trader = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "")) {
                    trader.send(buy + generation + "}").expect("{'type':'accepted'}");
                }
                Path backup = folder.resolve("backup-" + generation);
                test.ok("backup --to " + backup);
                test.ok("down");
                test.ok("restore --accept-data-loss --from " + backup);
                test.ok("up");
                test.ok("resume");
            }
            try (Cluster cluster = test.open();
                    var trader = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "")) {
                trader.send(buy + "3}").expect("{'type':'accepted'}");
                try (var copy = dropCopy(cluster, "LogonTag2=8015=0")) {
                    copy.awaitLogon().expect("35=B");
                    List<String> orderIds = List.of("1-1", "2-1-2", "3-1-3");
                    for (String orderId : orderIds) {
                        copy.expect("150=I 37=" + orderId);
                    }
                    for (int order = 1; order <= 3; order++) {
                        trader.send(
                                "{'type':'cancel','request':%d,'symbol':'I1','target':%d}".formatted(3 + order, order));
                        copy.expect("150=4 37=" + orderIds.get(order - 1));
                    }
                }
            }
        }
    }

    @Test
    @Timeout(300)
    void onlyTheLastStatusLetsItResumeAfterTheStatuses(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1").open();
                var trader = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "")) {
            test.ok("deposit --account 1 --asset 0 --amount 100000 --id cash");
            String buy = "{'type':'new','side':'buy','symbol':'I1','price':'100','quantity':'1','request':";
            for (int request = 1; request <= 3; request++) {
                trader.send(buy + request + "}").expect("{'type':'accepted'}");
            }
            String place;
            try (var copy = dropCopy(cluster)) {
                copy.awaitLogon().expect("35=B");
                place = StockInitiator.field(copy.expect("150=I 37=1-1"), 17).replaceFirst(".*-", "");
            }
            trader.send("{'type':'cancel','request':4,'symbol':'I1','target':1}")
                    .expect("{'type':'accepted'}");
            trader.expect("{'type':'cancelled'}");

            try (var copy = dropCopy(cluster, "LogonTag2=8015=" + place)) {
                copy.awaitLogon().expect("35=B");
                copy.expect("150=I 37=1-2");
                assertThat(StockInitiator.field(copy.expect("150=I 37=1-3"), 17))
                        .endsWith("-3");
                copy.expect("150=4 37=1-1");
            }
        }
    }

    private static void refuseOrders(JsonTrader trader, StockInitiator copy) throws Exception {
        for (int report = 2; report <= 5; report++) {
            trader.expect("{'report':" + report + "}");
        }
        String sell = "{'type':'new','side':'sell','quantity':'5',";
        trader.send(sell + "'request':4,'symbol':'NONE','price':'10'}").expect("{'type':'refused'}");
        copy.expect("150=8 37=1-4 55=[N/A] 54=2 40= 58=unknown_instrument");
        trader.send(sell + "'request':5,'symbol':'A-B','price':'10.5'}")
                .expect("{'type':'refused','open':'0','quantity':'5'}");
        copy.expect("150=8 37=1-5 55=A-B 38=5 40= 58=invalid_price");
    }

    /** The replace's answer may overtake the cancel. */
    private static void expectCancelAndMissedReplace(StockInitiator copy) throws InterruptedException {
        String both = "55=A-B 38=5 44=10";
        assertThat(List.of(copy.expect(both), copy.expect(both)))
                .map(message -> StockInitiator.field(message, 11) + " " + StockInitiator.field(message, 150))
                .containsExactlyInAnyOrder("rests 4", "late 0");
        copy.expect(both + " 37=1-3 11=late 54=1 150=4 39=4 151=0 58=missed");
        assertThat(copy.rejects).isEmpty();
    }

    static StockInitiator dropCopy(Cluster cluster, String... settings) throws ConfigError {
        return new StockInitiator(
                cluster,
                watchKey(cluster),
                Stream.concat(Stream.of("ResetOnLogon=Y"), Stream.of(settings)).toArray(String[]::new));
    }

    private static Key watchKey(Cluster cluster) {
        return OpenVenueTest.watchKey(cluster, 1);
    }
}
