package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A survivor has as many reports as a trader holds. If it is a deposed leader, they need not be the same ones. */
@Timeout(600)
class ForkedSurvivorTest {
    private static final String OMS = "oms-1-a";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsTradersAreToldOfALossOnlyIfALaterLeaderHasReplacedItsLastEntries(boolean forks, @TempDir Path dir)
            throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Disks disks = new Disks(local, dir);
            local.ok("stop gateway-2");
            // So it records nothing of the survivor's branch.
            local.ok("stop ledger-1");
            Path shared = disks.copyOfStopped(OMS);
            local.ok("start " + OMS);
            local.leaderOf("oms-1");
            assertThat(buy(local, 1, 1)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
            Path survivor = disks.copyOfStopped(OMS);
            local.ok("stop gateway-1");

            disks.goBackUnnoticed(OMS, forks ? shared : survivor);
            local.ok("start ledger-1");
            local.ok("start gateway-1");
            assertThat(buy(local, forks ? 1 : 2, 99)).isEqualTo(Outcome.UNKNOWN_INSTRUMENT);
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("requests --account " + (forks ? 1 : 2))
                                    .out()
                                    .contains("unknown_instrument")))
                    .isTrue();

            List<String> said = disks.force(OMS, survivor);

            assertThat(said.stream().anyMatch(line -> line.contains("a later leader has replaced")))
                    .isEqualTo(forks);
            try (JsonTrader trader =
                    ForcedCopiesTest.logOn(local, local.ok("key trade 1").get(0), ",'last_report':1")) {
                trader.send("{'type':'get_order','request':1}")
                        .expect(forks ? "{'type':'reports_lost'}" : "{'type':'order'}");
            }
        }
    }

    private static Outcome buy(TestCluster local, int account, int instrument) throws IOException {
        try (Cluster cluster = local.open();
                var buyer = new TestTrader(cluster, cluster.tradeKey(account))) {
            return buyer.buy(instrument, 7, 1);
        }
    }
}
