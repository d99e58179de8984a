package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Eras;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group that is younger than the backup gets nothing of another's past from a restore. */
class YoungGroupTest {
    @Test
    void itShowsNoForcedAdmissionBecauseTheFirstGroupHadOne(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Disks disks = new Disks(local, dir);
            Path stale = disks.copyOf("oms-1-a");
            local.ok("deposit --account 1 --asset 0 --amount 5 --id lost");
            disks.force("oms-1-a", stale);
            local.ok("up");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("add-group oms");
            List<String> forced = forcedAdmissions(local);
            assertThat(forced).hasSize(1);
            local.ok("down");

            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");

            assertThat(forcedAdmissions(local)).isEqualTo(forced);
            try (Cluster cluster = local.open()) {
                assertThat(cluster.status().node("oms-2-a").replica())
                        .satisfies(young -> assertThat(Eras.of(young.term())).isZero());
            }
            local.ok("verify");
        }
    }

    @Test
    void oneThatIsAddedAfterARestoreLeavesNoAlarmAboutItsResults(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("deposit --account 1 --asset 0 --amount 5 --id lost");
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");
            local.ok("add-group matching");
            local.ok("verify");

            local.awaitStatus(
                    "no note",
                    status -> status.node("oms-1-a").leads()
                            && status.node("oms-1-a").note().isEmpty());
        }
    }

    private static List<String> forcedAdmissions(TestCluster local) {
        return local.ok("history").stream()
                .filter(line -> line.contains("force-admission"))
                .toList();
    }
}
