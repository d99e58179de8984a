package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.lab.drill.Need;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a promotion leaves in the record of requests, and in its files for consumers. */
class PromotedRecordTest {
    private static final String PROMOTE = SitesTest.PROMOTE + "standby";

    @TempDir
    private Path dir;

    @Test
    void aLatePromotionLeavesNoGapAndTheLostSitesBackupChangesNoneOfItsRows() throws IOException {
        assumeTrue(Need.FAKETIME.isMet(), "this needs libfaketime");
        try (TestCluster local = funded()) {
            try (Cluster cluster = local.open();
                    var maker = new TestTrader(cluster, cluster.tradeKey(1));
                    var taker = new TestTrader(cluster, cluster.tradeKey(2))) {
                assertThat(maker.sell(1, 100, 10)).isEqualTo(Outcome.ACCEPTED);
                SitesTest.awaitFarRecord(local);
                local.process("matching-1-a").pause();
                var answer = CompletableFuture.supplyAsync(() -> taker.buy(1, 100, 4));
                awaitFrozenCash(local);
                SitesTest.awaitFarRecord(local);
                local.ok("stop keeper-standby");
                local.process("matching-1-a").resume();
                assertThat(answer.join()).isEqualTo(Outcome.ACCEPTED);
                assertThat(taker.buy(1, 100, 6)).isEqualTo(Outcome.ACCEPTED);
            }
            local.ok("backup --to " + dir.resolve("backup"));
            SitesTest.killTheServingSite(local);

            late(local, PROMOTE);

            assertThat(late(local, "verify")).noneMatch(line -> line.contains("BROKEN"));
            List<String> results = late(local, "requests --results --account 2");
            assertThat(results).anyMatch(row -> row.contains(",cancelled,"));
            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups().get(0).venue().lostResults())
                        .contains(new OmsReply.LostResults(1, 0, Generations.start(2)));
            }

            late(local, "stop ledger-standby-1");
            late(local, "restore --record-only --from " + dir.resolve("backup"));
            late(local, "start ledger-standby-1");
            late(local, "await ledger-standby-1");

            assertThat(late(local, "requests --results --account 2"))
                    .containsAll(results)
                    .anyMatch(row -> row.contains(",fill,"));
            late(local, "verify");
        }
    }

    @Test
    void aNewCopyFetchesWhatAConsumerHasYetToReadAndItsLossMustBeAccepted() throws IOException {
        try (TestCluster local = funded()) {
            local.ok("register-consumer --stream results-1 risk");
            local.ok("register-consumer --stream trades-1 risk");
            try (Cluster cluster = local.open();
                    var maker = new TestTrader(cluster, cluster.tradeKey(1));
                    var taker = new TestTrader(cluster, cluster.tradeKey(2))) {
                assertThat(maker.sell(1, 100, 10)).isEqualTo(Outcome.ACCEPTED);
                for (int trade = 0; trade < 5; trade++) {
                    assertThat(taker.buy(1, 100, 1)).isEqualTo(Outcome.ACCEPTED);
                }
            }
            local.ok("verify");
            local.ok("snapshot oms-1-a");
            local.ok("snapshot matching-1-a");
            Path keeper = local.process("keeper-standby").node().dataDir();
            local.ok("stop keeper-standby");
            IoUtil.delete(keeper.toFile(), false);
            SitesTest.awaitStandby(local, local.process("keeper-standby"));

            // With the other site, a start makes up for damage to both copies.
            local.ok("stop keeper-standby");
            damage(keeper, "results-1");
            SitesTest.awaitStandby(local, local.process("keeper-standby"));
            SitesTest.killTheServingSite(local);
            damage(keeper, "trades-1");

            local.run(PROMOTE).failedWith(1, "the copy of trades-1 lacks IDs 1 to 5");
            assertThat(local.ok(PROMOTE + " --accept-lost-log trades-1:1"))
                    .anyMatch(line -> line.startsWith("LOST") && line.endsWith("trades-1 lacks IDs 1 to 5"));
            assertThat(Files.readAllLines(keeper.resolve("promotion-1/results-1.csv")))
                    .hasSize(1 + 5);
        }
    }

    @Test
    void anOrderBehindAResumeThatWasOnItsWayIsCancelledToo() throws IOException {
        try (TestCluster local = funded()) {
            try (Cluster cluster = local.open();
                    var maker = new TestTrader(cluster, cluster.tradeKey(1));
                    var taker = new TestTrader(cluster, cluster.tradeKey(2))) {
                assertThat(maker.sell(1, 100, 10)).isEqualTo(Outcome.ACCEPTED);
                local.ok("halt");
                local.ok("stop matching-1-a");
                local.run("resume").failedWith(1, "New orders are already admitted");
                var unanswered = CompletableFuture.supplyAsync(() -> taker.buy(1, 100, 4));
                awaitFrozenCash(local);
                SitesTest.awaitFarRecord(local);
                assertThat(unanswered).isNotCompleted();
                SitesTest.killTheServingSite(local);
            }

            assertThat(local.ok(PROMOTE)).noneMatch(line -> line.contains("more trades"));

            assertThat(local.ok("requests --results --account 2"))
                    .anyMatch(row -> row.contains(",cancelled,"))
                    .noneMatch(row -> row.contains(",fill,"));
            local.ok("resume");
            assertThat(local.ok("instruments").get(1)).doesNotContain("halted");
            local.ok("verify");
        }
    }

    private TestCluster funded() throws IOException {
        TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby");
        local.ok("deposit --account 1 --asset 1 --amount 10 --id stock");
        local.ok("deposit --account 2 --asset 0 --amount 1000 --id cash");
        return local;
    }

    /** The date is then a guess. */
    private static List<String> late(TestCluster local, String command) {
        return local.runUnderClock("+20m", command).lines();
    }

    /** The second account's buy has then been sent on. */
    private static void awaitFrozenCash(TestCluster local) throws IOException {
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> local.ok("balances --account 2").stream().anyMatch(row -> row.startsWith("2,0,600,400"))))
                .isTrue();
    }

    private static void damage(Path keeper, String stream) throws IOException {
        try (Stream<Path> files = Files.walk(keeper)) {
            List<Path> copies =
                    files.filter(file -> file.endsWith(stream + "/0")).toList();
            assertThat(copies).hasSize(2);
            for (Path file : copies) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[20] ^= 1;
                Files.write(file, bytes);
            }
        }
    }
}
