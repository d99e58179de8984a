package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore by 0.5.0 has left no trace of which trades it undid. */
class TradesBeforeAnOldRestoreTest {
    @Test
    void theApiRefusesThemAndServesTheLaterOnes(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "deposit --account 1 --asset 0 --amount 10000 --id cash");
            old.ok(local, "deposit --account 2 --asset 1 --amount 10 --id stock");
            tradeAt(local, 100);
            old.ok(local, "backup --hold-ms 1000 --to " + dir.resolve("backup"));
            tradeAt(local, 777);
            old.ok(local, "verify");
            old.ok(local, "down");
            old.ok(local, "restore --accept-data-loss --from " + dir.resolve("backup"));
            old.ok(local, "up");
            old.ok(local, "resume");
            tradeAt(local, 200);
            old.ok(local, "down");
            local.ok("up");

            try (Cluster cluster = local.open()) {
                var api = new TestApi(local, cluster);
                Await.until(
                        TestCluster.PATIENCE,
                        () -> api.get("trades?symbol=I1&limit=1", 1).join().statusCode() == 200);
                assertThat(api.get("trades?symbol=I1&limit=1", 1).join().body()).contains("\"price\":\"200\"");
                for (String call : List.of("trades?symbol=I1", "candles?symbol=I1&interval=1h", "tickers?symbol=I1")) {
                    HttpResponse<String> refusal = api.get(call, 1).join();
                    assertThat(refusal.body()).contains("a restore may have undone some of these trades of I1");
                    assertThat(refusal.statusCode()).isEqualTo(409);
                }
                assertThat(api.get("tickers?symbol=I2", 1).join().body()).contains("\"count\":0");
            }
        }
    }

    private static void tradeAt(TestCluster local, long price) throws IOException {
        try (Cluster cluster = local.open();
                var buyer = new TestTrader(cluster, cluster.tradeKey(1));
                var seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            assertThat(seller.sell(1, price, 1)).isEqualTo(Outcome.ACCEPTED);
            assertThat(buyer.buy(1, price, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }
}
