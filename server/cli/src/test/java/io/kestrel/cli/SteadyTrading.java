package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Accounts 1 and 2 trade one lot after another in the background, and at the end account for every one. */
final class SteadyTrading implements AutoCloseable {
    private static final long FUNDS = 1_000_000_000;

    private final TestCluster local;
    private final Cluster cluster;
    private final AtomicBoolean stopping = new AtomicBoolean();
    private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
    private final CompletableFuture<Long> trades;

    SteadyTrading(TestCluster local) throws IOException {
        this.local = local;
        this.cluster = local.open();
        local.ok("deposit --account 1 --asset 0 --id cash --amount " + FUNDS);
        local.ok("deposit --account 2 --asset 1 --id stock --amount " + FUNDS);
        trades = CompletableFuture.supplyAsync(this::trade, task -> new Thread(task, "steady-trading").start());
        CompletableFuture.anyOf(begun, trades).join();
    }

    /** Stops, and checks that each trade was published, settled and posted exactly once. */
    void verify() throws IOException {
        stopping.set(true);
        long count = trades.join();
        assertThat(count).isPositive();
        local.awaitStatus(
                count + " consumed results and trades",
                status -> Stream.of("results-1", "trades-1")
                        .allMatch(name -> status.stream(name)
                                .filter(stream -> stream.lastId() == count && stream.consumedId() == count)
                                .isPresent()));
        assertThat(Printed.firstColumns(4, local.ok("balances")))
                .containsExactlyInAnyOrder(
                        "account,asset,available,frozen",
                        "1,0," + (FUNDS - 7 * count) + ",0",
                        "1,1," + count + ",0",
                        "2,0," + 7 * count + ",0",
                        "2,1," + (FUNDS - count) + ",0");
    }

    @Override
    public void close() {
        stopping.set(true);
        cluster.close();
    }

    private long trade() {
        long count = 0;
        try (TestTrader buyer = new TestTrader(cluster, cluster.tradeKey(1));
                TestTrader seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            for (; !stopping.get(); count++) {
                assertThat(seller.sell(1, 7, 1)).isEqualTo(Outcome.ACCEPTED);
                assertThat(buyer.buy(1, 7, 1)).isEqualTo(Outcome.ACCEPTED);
                begun.complete(true);
            }
        }
        return count;
    }
}
