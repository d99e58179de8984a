package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Threads;
import io.kestrel.operations.trace.Tracer;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops each part of an order's path in turn, and asks where the order is. */
class TraceTest {
    private static final String CLEAR = "Nothing is held up.";

    @TempDir
    Path dir;

    @Test
    void saysWhereARequestIsHeldUpAndWhatIsTrimmed() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1");
                Cluster cluster = local.open();
                TestTrader buyer = new TestTrader(cluster, cluster.tradeKey(1));
                TestTrader seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            local.ok("deposit --account 1 --asset 0 --id cash --amount 1000");
            local.ok("deposit --account 2 --asset 1 --id stock --amount 1000");
            local.run("trace 99 1").failedWith(2, "there is no account 99");
            local.run("trace 1 0").failedWith(2, "count from 1");
            assertThat(local.ok("trace 1 1")).contains("request  oms-1 has no request 1 of account 1");
            buyer.buy(1, 7, 1_000);
            await(cluster, 1, 1, "refused by oms-1: insufficient_funds", CLEAR);
            seller.sell(1, 7, 10);
            await(cluster, 2, 1, "accepted by matching-1 as sequence 1", "open: sell 10 of instrument 1 at 7", CLEAR);
            buyer.buy(1, 7, 2);
            await(
                    cluster,
                    1,
                    2,
                    "bought 2 of instrument 1 at 7 as taker",
                    "trimmed, so the ledger has posted it",
                    CLEAR);

            // Two more trades on the same terms, of which each request must get its own.
            local.ok("stop ledger-1");
            buyer.buy(1, 7, 2);
            buyer.buy(1, 7, 2);
            local.awaitStatus(
                    "trimmed results",
                    status -> status.stream("results-1").orElseThrow().trimmedId() == 3);
            String ledgerDown = "Held up: the ledger has not posted a trade that is on the bus: ledger-1 is down.";
            await(cluster, 1, 2, "trimmed, so the ledger has posted it", CLEAR);
            await(cluster, 1, 3, "trades-1 ID 2: account 1 buys 2 at 7 from account 2; on the bus", ledgerDown);
            await(cluster, 1, 4, "trades-1 ID 3:", ledgerDown);
            await(cluster, 2, 1, "as maker, 4 left", "the ledger has posted it", "trades-1 ID 2:", "trades-1 ID 3:");
            local.ok("register-consumer --stream trades-1 idle");
            local.ok("register-consumer --stream results-1 idle");
            local.ok("start ledger-1");
            await(cluster, 1, 4, "trades-1 ID 3: account 1 buys 2 at 7 from account 2; posted by the ledger", CLEAR);

            local.ok("stop bus-1-a");
            buyer.buy(1, 7, 1);
            await(
                    cluster,
                    1,
                    5,
                    "results-1 ID 4: order 5 of account 1 buys 1 at 7 against order 1 of account 2",
                    "applied by oms-1, but not yet on the bus",
                    "Held up: a result in results-1 is not on the bus: ");
            local.ok("start bus-1-a");
            await(cluster, 1, 5, "applied by oms-1", "trades-1 ID 4:", "posted by the ledger", CLEAR);
            assertStagesAreTimed(local, cluster, buyer);

            local.ok("stop matching-1-a");
            CompletableFuture<Outcome> cancel = CompletableFuture.supplyAsync(() -> seller.cancelAll(1));
            await(
                    cluster,
                    2,
                    2,
                    "cancel all orders on instrument 1",
                    "Held up: matching-1 has not committed it: matching-1 has no leader.");
            local.ok("start matching-1-a");
            assertThat(cancel.join()).isEqualTo(Outcome.ACCEPTED);
            await(cluster, 2, 2, "cancelled 3 of order 1 of account 2; applied by oms-1", CLEAR);
            await(cluster, 2, 1, "cancelled 3 of order 1 by request 2", "nothing of it is open", CLEAR);

            local.ok("stop oms-1-a");
            local.run("trace 1 1").failedWith(1, "oms-1-a is down");
        }
    }

    private static void assertStagesAreTimed(TestCluster local, Cluster cluster, TestTrader buyer) throws IOException {
        cluster.process("matching-1-a").pause();
        CompletableFuture<?> order = CompletableFuture.runAsync(() -> buyer.buy(1, 6, 1));
        await(cluster, 1, 6, "time         +0.00 ms  oms-1-a took the request: commit ");
        Threads.sleep(Duration.ofSeconds(1));
        cluster.process("matching-1-a").resume();
        order.join();

        await(cluster, 1, 6, "matching-1-a took the request: commit ");
        assertThat(local.ok("trace 1 6"))
                .anyMatch(
                        line -> line.matches(
                                "time +\\+\\d{4,}\\.\\d\\d ms  oms-1-a took matching's receipt, for report ID \\d+: commit .* ms, apply .* ms"));
        Path log = cluster.process("matching-1-a").log();
        Await.until(TestCluster.PATIENCE, () -> Files.readString(log).contains("the whole process stalled"));
        assertThat(Files.readString(log)).containsPattern("the whole process stalled for \\d{4,} ms: it was stopped");
    }

    private static void await(Cluster cluster, int account, long request, String... parts) throws IOException {
        String[] story = {""};
        Await.until(TestCluster.PATIENCE, () -> {
            story[0] = Tracer.trace(cluster, account, request);
            return Stream.of(parts).allMatch(story[0]::contains);
        });
        assertThat(story[0]).contains(parts);
    }
}
