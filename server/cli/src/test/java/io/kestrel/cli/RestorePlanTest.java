package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore undoes nothing that it has not named. */
class RestorePlanTest {
    @TempDir
    Path dir;

    @Test
    void aBusThatHasRebootedAloneElectsALeaderOnlyForARestore() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("down");
            try (Cluster cluster = local.open()) {
                SharedScratchpad.delete(cluster.config().id(), "bus-1-a");
            }
            local.ok("start bus-1-a");
            local.ok("start ledger-1");
            local.awaitStatus(
                    "the bus to wait", status -> status.node("bus-1-a").note().contains("another group"));

            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));

            local.ok("up");
            local.ok("verify");
        }
    }

    @Test
    void refusalsAreNamedSavedRowsStayAndAPlanIsRefusedOnceTheClusterHasRunAgain() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --from " + dir.resolve("backup");
            String saving = restore + " --save-missing " + dir.resolve("missing");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.run("withdraw --account 1 --asset 0 --amount 5 --id payout").failedWith(1, "insufficient");
            try (Cluster cluster = local.open();
                    var trader = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(trader.buy(99, 1, 1)).isEqualTo(Outcome.UNKNOWN_INSTRUMENT);
            }
            local.ok("down");

            Run refused = local.run(saving);
            refused.failedWith(1, "reports-1: the refusals of 1 of traders' requests");
            assertThat(refused.err()).containsPattern("which was refused, .*transfer payout");

            Path saved = Files.writeString(dir.resolve("missing/results-1.csv"), "since trimmed");
            Path file = Cluster.fileIn(local.dir());
            String unplanned = Files.readString(file);
            local.ok(saving + " --accept-data-loss --write-plan " + dir.resolve("plan"));
            assertThat(saved).hasContent("since trimmed");
            assertThat(dir.resolve("missing/results-1.2.csv")).exists();

            // As on a host that has yet to get the plan.
            Files.writeString(file, unplanned);
            local.ok("up");
            local.ok("revoke trade 1 --none-elsewhere");
            local.ok("verify");
            try (Cluster cluster = local.open()) {
                NodeProcess.stop(cluster.localProcesses().stream()
                        .filter(process -> !process.node().name().startsWith("bus"))
                        .toList());
            }
            // As if the clock had been set back.
            try (Stream<Path> files = Files.walk(local.dir().resolve("data"))) {
                files.filter(written -> !written.toString().contains("bus-"))
                        .forEach(written ->
                                assertThat(written.toFile().setLastModified(0)).isTrue());
            }
            String planned = restore + " --plan " + dir.resolve("plan");
            local.run(planned).failedWith(1, "-1-a has run");
            new Disks(local, dir).erase("oms-1-a");
            new Disks(local, dir).erase("matching-1-a");
            local.run(planned).failedWith(1, "the bus has been given changes-1");
        }
    }

    /** Writing a plan leaves the machine as a restore does that is killed once it has raised the cluster's file. */
    @Test
    void anInterruptedRestoreGoesOnWithItsPlanAndAnotherKeepsItsRevocations() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --from " + dir.resolve("backup");
            String interrupted = " --write-plan " + dir.resolve("plan");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("down");
            // As if the clock had been ahead.
            assertThat(local.dir()
                            .resolve("data/matching-1-a/ballot")
                            .toFile()
                            .setLastModified(System.currentTimeMillis() + 86_400_000))
                    .isTrue();
            local.ok("start bus-1-a");
            local.ok("start ledger-1");
            local.ok(restore + interrupted);

            assertThat(local.ok(restore)).anyMatch(line -> line.contains("This machine is in generation 2"));
            // As if these had been lost, and the restore had been killed before it came to them.
            new Disks(local, dir).erase("matching-1-a");
            assertThat(local.ok(restore)).anyMatch(line -> line.contains("This machine is in generation 2"));

            local.ok("up");
            local.ok("stop bus-1-a");
            local.ok("revoke trade 2 --none-elsewhere");
            local.ok("down");
            String lossy = restore + " --bus-lost --accept-data-loss";
            local.ok(lossy + interrupted);

            local.ok(lossy + " --generation 9");

            local.ok("up");
            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups().get(0).revocations()).hasSize(1);
            }
        }
    }

    @Test
    void aRestoreThatSavesWhatIsMissingGoesOnWithItsPlanAndStillSaves() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --accept-data-loss --from " + dir.resolve("backup") + " --save-missing ";
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("deposit --account 1 --asset 0 --amount 5 --id late");
            local.awaitStatus(
                    "only the ledger to hold the deposit",
                    status -> status.stream("changes-1")
                            .filter(changes -> changes.trimmedId() == changes.lastId())
                            .isPresent());
            local.ok("down");
            local.ok(restore + dir.resolve("first"));

            List<String> again = local.ok(restore + dir.resolve("second"));

            assertThat(dir.resolve("second/changes-1.csv"))
                    .hasSameTextualContentAs(dir.resolve("first/changes-1.csv"))
                    .content()
                    .contains("late");
            assertThat(again).anyMatch(line -> line.contains("This machine is in generation 2"));
        }
    }

    @Test
    void aCopyOfAStoredPlanDoesNotProveThatItsGenerationNeverRan() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --bus-lost --accept-data-loss --from " + dir.resolve("backup");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("down");
            local.run(restore + " --key-file " + local.keyFile("admin other")).failedWith(2, "takes no --key-file");
            local.ok(restore);
            assertThat(local.ok(restore)).anyMatch(line -> line.startsWith("going on with the restore"));
            local.ok("up");
            local.ok("down");
            // As in a copy from before the start.
            Files.delete(local.dir().resolve("generations/2.started"));

            Disks disks = new Disks(local, dir);
            disks.erase("oms-1-a");
            disks.erase("matching-1-a");

            local.run(restore).failedWith(1, "nothing here proves which generations have been used");
        }
    }

    @Test
    void aBusThatHasNotSeenAGenerationDoesNotProveThatOrderManagementNeverRanInIt() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --from " + dir.resolve("backup");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("down");
            local.ok(restore);

            new Disks(local, dir).erase("oms-1-a");

            local.run(restore).failedWith(1, "--accept-data-loss");
        }
    }

    @Test
    void theFoldersOfAnOldFilesMembersProveNoGenerationOnceTheGroupsHaveGrown() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 3")) {
            Path file = Cluster.fileIn(local.dir());
            String old = Files.readString(file);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("members oms-1 --size 5");
            local.ok("down");
            for (String node : List.of("oms-1-c", "matching-1-a", "matching-1-b")) {
                new Disks(local, dir).erase(node);
            }
            Files.writeString(file, old);

            local.run("restore --bus-lost --accept-data-loss --from " + dir.resolve("backup"))
                    .failedWith(1, "nothing here proves which generations have been used");
        }
    }
}
