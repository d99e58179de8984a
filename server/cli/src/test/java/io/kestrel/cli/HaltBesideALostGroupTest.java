package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.OmsClient;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltBesideALostGroupTest {
    private static final OmsChange HALT = new OmsChange.SetTrading(0, TradingState.HALTED);

    @TempDir
    Path dir;

    @Test
    void theOtherGroupAndTheBooksAreHaltedBeforeTheLostOneHasBeenGivenUp() throws Exception {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --oms-groups 2");
                Cluster cluster = local.open()) {
            local.ok("add-accounts --from 1001 --to 1001 --oms-group 2");
            Venue venue = cluster.venue().within(Duration.ofHours(1));
            OmsClient second = venue.groups().get(1);
            local.ok("stop oms-1-a");

            Future<?> halt = inBackground(() -> venue.changeEverywhere(HALT));
            assertThat(inBackground(() -> assertThat(venue.holderOf(1001)).isSameAs(second)))
                    .succeedsWithin(TestCluster.PATIENCE);
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> second.venue().matching().get(0).version() > 0))
                    .isTrue();
            assertThat(second.venue().state()).isEqualTo(TradingState.HALTED);
            assertThat(halt).isNotDone();

            local.ok("start oms-1-a");
            assertThat(halt).succeedsWithin(TestCluster.PATIENCE);
        }
    }

    @Test
    void withoutAMatchingGroupAHaltClosesAdmissionAndFailsWithItsName() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --oms-groups 2 --matching-groups 2");
                Cluster cluster = local.open()) {
            Venue venue = cluster.venue();
            local.ok("stop matching-2-a");
            local.ok("halt --instrument 1");

            Run halt = local.run("halt");
            assertThat(halt.exit()).isEqualTo(1);
            assertThat(halt.err()).contains("waiting for matching-2").doesNotContain("matching-1");
            assertThat(venue.groups()).allMatch(oms -> oms.listing(2).state() == TradingState.HALTED);

            local.ok("start matching-2-a");
            for (int round = 0; round < 20; round++) {
                for (TradingState state : List.of(TradingState.HALTED, TradingState.CANCEL_ONLY, TradingState.OPEN)) {
                    venue.changeEverywhere(new OmsChange.SetTrading(0, state));
                    assertThat(venue.groups()).allMatch(oms -> oms.listing(2).state() == state);
                }
            }
        }
    }

    @Test
    void aMatchingGroupThatIsDownKeepsNobodyFromRunningAnothersMarkets() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --matching-groups 2");
                Cluster cluster = local.open()) {
            local.ok("deposit --account 1 --asset 1 --id coins --amount 10");
            local.ok("deposit --account 2 --asset 0 --id cash --amount 1000");
            try (TestTrader seller = new TestTrader(cluster, cluster.tradeKey(1));
                    TestTrader buyer = new TestTrader(cluster, cluster.tradeKey(2))) {
                assertThat(List.of(seller.sell(1, 100, 1), buyer.buy(1, 100, 1)))
                        .containsOnly(Outcome.ACCEPTED);
            }
            local.ok("verify");
            local.ok("stop matching-2-a");

            assertThat(local.ok("bust --trade 1-1-1")).containsExactly("done");
            local.ok("bands --instrument 1 --bps 100");
            local.ok("cancel-book --instrument 1");
            local.ok("auction --instrument 1");
            local.ok("revoke watch 1 --serial 1");
        }
    }

    private static Future<?> inBackground(Runnable job) {
        return CompletableFuture.runAsync(job, each -> new Thread(each).start());
    }
}
