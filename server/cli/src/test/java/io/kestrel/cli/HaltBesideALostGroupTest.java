package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltBesideALostGroupTest {
    @TempDir
    Path dir;

    @Test
    void theOtherGroupIsReachedBeforeTheLostOneHasBeenGivenUp() throws IOException, InterruptedException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --oms-groups 2");
                Cluster cluster = local.open()) {
            local.ok("add-accounts --from 1001 --to 1001 --oms-group 2");
            Venue venue = cluster.venue();
            OmsClient second = venue.groups().get(1);
            local.ok("stop oms-1-a");

            Future<?> lost = inBackground(() -> venue.groups().get(0).venue());
            Future<?> halt =
                    inBackground(() -> venue.changeEverywhere(new OmsChange.SetTrading(0, TradingState.HALTED)));
            assertThat(venue.holderOf(1001)).isSameAs(second);
            while (second.venue().state() != TradingState.HALTED && !lost.isDone()) {
                Thread.sleep(20);
            }

            assertThat(lost).isNotDone();
            assertThat(halt).isNotDone();
        }
    }

    private static Future<?> inBackground(Runnable job) {
        return CompletableFuture.runAsync(job, each -> new Thread(each).start());
    }
}
