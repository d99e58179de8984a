package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Survivors of two order-management groups, which lack settings and states that have gone through matching. */
class LostDirectivesTest {
    @TempDir
    private Path dir;

    @Test
    void eachIsAdmittedAndTheGroupsAgreeUnaided() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Layout layout = new Layout().port(local.port()).replicas(1).gateways(1);
            Cluster.create(local.dir(), layout.omsGroups(2).instruments(4).accounts(20))
                    .close();
            local.ok("up");
            local.ok(Tapes.load(dir, 200, 1));
            local.ok("verify");
            Disks disks = new Disks(local, dir);
            List<String> fees = local.ok("fees --account 20");
            Path first = disks.copyOf("oms-1-a");
            Path second = disks.copyOf("oms-2-a");

            local.ok("fees --maker-bps 10 --taker-bps 20");
            local.ok("halt");
            awaitTrims(local);
            assertThat(local.ok("fees --account 20")).isNotEqualTo(fees);

            assertThat(disks.force("oms-1-a", first))
                    .anyMatch(line -> line.startsWith("WILL BE LOST") && line.contains("fee"));
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.ok("fees --account 20").equals(fees)))
                    .isTrue();
            awaitTrims(local);
            disks.force("oms-2-a", second);
            awaitTrims(local);
            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups()).allMatch(oms -> oms.venue().state() == TradingState.HALTED);
            }
            local.ok("verify");

            local.ok("resume");
            assertThat(local.ok(Tapes.load(dir, 200, 1))).last().asString().contains("refused=0");
            local.ok("verify");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));

            disks.startOn("oms-1-a", first);
            local.run("force-admission --accept-data-loss oms-1-a").failedWith(1, "orders-1-1: IDs");
        }
    }

    @Test
    void soIsASurvivorOfMatchingThatLacksOnlyASetting() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            Disks disks = new Disks(local, dir);
            local.ok(Tapes.load(dir, 200, 1));
            local.ok("verify");
            Path stale = disks.copyOf("matching-1-a");
            local.ok("fees --maker-bps 10 --taker-bps 20");
            awaitTrims(local);

            disks.force("matching-1-a", stale);
            assertThat(local.ok(Tapes.load(dir, 200, 1))).last().asString().contains("refused=0");
            local.ok("verify");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));

            stale = disks.copyOf("matching-1-a");
            local.ok("halt");
            local.ok("fees --maker-bps 20 --taker-bps 30");
            awaitTrims(local);
            disks.startOn("matching-1-a", stale);
            local.run("force-admission --accept-data-loss matching-1-a").failedWith(1, "lacks committed entries");
        }
    }

    @Test
    void soIsOneOfAVenueThatHasNeverTraded() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOf("matching-1-a");
            local.ok("fees --maker-bps 10 --taker-bps 20");
            awaitTrims(local);

            disks.force("matching-1-a", stale);

            assertThat(local.ok(Tapes.load(dir, 200, 1))).last().asString().contains("refused=0");
        }
    }

    /** Then every directive has been answered, and no receipt can be sent again. */
    private static void awaitTrims(TestCluster local) throws IOException {
        for (List<String> streams :
                List.of(List.of("orders-1-1", "orders-2-1"), List.of("receipts-1-1", "receipts-1-2"))) {
            local.awaitStatus(
                    streams + " to be trimmed",
                    status -> streams.stream()
                            .allMatch(name -> status.stream(name)
                                    .filter(stream -> stream.trimmedId() == stream.lastId())
                                    .isPresent()));
        }
    }
}
