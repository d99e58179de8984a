package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.NodeClient;
import io.kestrel.node.Node;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.recovery.Backup;
import io.kestrel.operations.recovery.Manifest;
import io.kestrel.operations.recovery.Plan;
import io.kestrel.platform.Identity;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.replication.folder.StoppedFolder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore goes by every folder that is left, and takes neither silence nor a copy for proof. {@link ContainersTest} has separate hosts. */
class RestoreInventoryTest {
    @TempDir
    Path dir;

    @Test
    void oneFolderKeepsARevocationAndNamesTheTradesOfABusOutage() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 3 --feeds 0")) {
            UnpublishedResultsTest.fund(local);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            for (String bus : List.of("bus-1-a", "bus-1-b", "bus-1-c")) {
                local.ok("stop " + bus);
            }
            UnpublishedResultsTest.trade(local);
            local.ok("revoke trade 1 --serial 1");
            // From here on every commit is on oms-1-a, and so are all before it.
            local.ok("stop oms-1-b");
            assertThat(Await.until(
                            TestCluster.PATIENCE, () -> local.run(payout(1)).exit() == 0))
                    .isTrue();
            local.ok("down");
            new Disks(local, dir).erase("oms-1-b");
            new Disks(local, dir).erase("oms-1-c");

            assertThat(String.join("\n", local.ok(restore() + " --accept-data-loss")))
                    .contains("trades-1: IDs 1 to 1, which oms-1 could not publish", "revoke trade key 1");

            assertThat(local.dir().resolve("unpublished/trades-1.csv"))
                    .content()
                    .contains("1-1-1");
            assertThat(local.dir().resolve("unpublished/changes-1.csv"))
                    .content()
                    .contains("payout-1");
            local.ok("up");
            try (Cluster cluster = local.open()) {
                assertThat(cluster.venue().groups().get(0).revocations()).hasSize(1);
            }
        }
    }

    @Test
    void withoutOrderManagementMatchingNamesTheFillsAndTheBusProvesNoEnd() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            UnpublishedResultsTest.fund(local);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("verify");
            local.ok("stop bus-1-a");
            UnpublishedResultsTest.trade(local);
            local.ok("down");
            new Disks(local, dir).erase("oms-1-a");

            assertThat(String.join("\n", local.ok(restore() + " --accept-data-loss")))
                    .contains("results-1: IDs 1 to 1, which matching-1 has written and the bus lacks");

            assertThat(local.dir().resolve("unpublished/results-1.csv"))
                    .content()
                    .contains("1-1-1");
            assertThat(planOf(local).cutoff())
                    .extracting(Cutoff.Range::kind)
                    .containsOnly(Cutoff.Kind.UNKNOWN, Cutoff.Kind.UNDONE);
        }
    }

    @Test
    void aLongListHasEveryRevocationAndTheRestIsSavedAlsoFromBeforeASnapshot() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("deposit --account 1 --asset 0 --amount 5000 --id cash");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("stop bus-1-a");
            try (Cluster cluster = local.open()) {
                for (int number = 0; number < 1050; number++) {
                    cluster.venue()
                            .holderOf(1)
                            .change(new OmsChange.Transfer(
                                    "payout-" + number, List.of(new OmsChange.Movement(1, 0, -1))));
                }
                NodeClient oms = cluster.node("oms-1-a");
                long index = oms.status(TestCluster.PATIENCE).appliedIndex();
                oms.control(NodeMessage.TakeSnapshot::new, TestCluster.PATIENCE);
                assertThat(Await.until(
                                TestCluster.PATIENCE,
                                () -> oms.status(TestCluster.PATIENCE).snapshotIndex() >= index))
                        .isTrue();
            }
            local.ok("revoke trade 1 --serial 1");
            local.ok("down");

            Run refused = local.run(restore() + " --bus-lost --save-missing " + dir.resolve("missing"));

            refused.failedWith(1, "revoke trade key 1");
            assertThat(refused.err()).contains("oms-1: 50 more changes that were not published");
            assertThat(Files.readAllLines(dir.resolve("missing/unpublished/changes-1.csv")))
                    .anyMatch(row -> row.contains("payout-0"))
                    .anyMatch(row -> row.contains("payout-1049"));
        }
    }

    /** The restored date must not, since that time may be a guess. */
    @Test
    void theFloorOfSharedIdsFollowsTheLastEntryThatAnyFolderShows() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            long backupMs = orderAfterABackup(local);
            local.ok("down");

            local.ok(restore() + " --accept-data-loss");

            assertThat(planOf(local).lastTimeMs()).isGreaterThan(backupMs);
            assertThat(planOf(local).closedMs()).isLessThanOrEqualTo(backupMs);
        }
    }

    @Test
    void orTheLastRequestThatALedgerHasRecorded() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            long backupMs = orderAfterABackup(local);
            assertThat(local.ok("requests --account 1")).anyMatch(row -> row.contains(",new,"));
            local.ok("down");
            new Disks(local, dir).erase("oms-1-a");
            new Disks(local, dir).erase("matching-1-a");

            assertThat(local.ok(restore() + " --accept-data-loss --bus-lost --generation 2"))
                    .anyMatch(line -> line.contains("requests-1: the ledgers have recorded"));

            assertThat(planOf(local).lastTimeMs()).isGreaterThan(backupMs);
            assertThat(planOf(local).closedMs()).isLessThanOrEqualTo(backupMs);
        }
    }

    @Test
    void matchingsFolderKeepsAnAdminKeyRevoked() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String asClerk = "balances --key-file " + local.keyFile("admin clerk");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("stop ledger-1");
            local.ok("revoke admin clerk --serial 1");
            local.ok("down");
            new Disks(local, dir).erase("oms-1-a");
            new Disks(local, dir).erase("bus-1-a");

            assertThat(local.ok(restore() + " --accept-data-loss --bus-lost"))
                    .anyMatch(line -> line.contains("matching-1: the revocation of") && line.contains("clerk"));

            local.ok("up");
            local.run(asClerk).failedWith(1, "revoked");
        }
    }

    @Test
    void aRestoreThatLacksNothingKeepsWhatAConsumerHasNotReadEvenAfterALaterClosing() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            List<String> streams = List.of("results-1", "trades-1", "changes-1");
            streams.forEach(stream -> local.ok("register-consumer --stream " + stream + " risk"));
            UnpublishedResultsTest.fund(local);
            UnpublishedResultsTest.trade(local);
            local.ok("stop gateway-1");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            try (Cluster cluster = local.open()) {
                cluster.venue().groups().get(0).closeDays(System.currentTimeMillis());
            }
            local.ok("down");

            assertThat(local.ok(restore())).contains("the backup lacks nothing that was published");

            assertThat(planOf(local).marks()).isNotEmpty();
            local.ok("up");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("later"));
            Manifest first = Backup.open(dir.resolve("backup")).manifest();
            assertThat(Backup.open(dir.resolve("later")).manifest().streams())
                    .allMatch(stream -> stream.after().id() < stream.last().id())
                    .extracting(Manifest.Published::after)
                    .isEqualTo(first.streams().stream()
                            .map(Manifest.Published::after)
                            .toList());
            local.ok("verify");
        }
    }

    @Test
    void aFolderThatCannotBeReadMustBeNamedAndOneThatIsDamagedNeedNot() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            orderAfterABackup(local);
            local.ok("down");
            Path oms = local.process("oms-1-a").node().dataDir();
            Path matching = local.process("matching-1-a").node().dataDir();
            try (Cluster cluster = local.open();
                    FileDisk disk = FileDisk.lock(oms)) {
                StoppedFolder.Summary poisoned = new StoppedFolder(disk)
                        .replay(
                                Node.settings(cluster.config(), "oms-1-a"),
                                SharedScratchpad.open(cluster.config().id(), "oms-1-a"),
                                image -> {},
                                (index, timeMs, command) -> {
                                    throw new IllegalStateException("a broken invariant");
                                });
                assertThat(poisoned.damage()).contains("cannot be applied", "a broken invariant");
                assertThat(poisoned.standing()).isEqualTo(StoppedFolder.Standing.LOST_DATA);
            }
            // Matching now has another group's snapshot, which is sound.
            Files.copy(oms.resolve("snapshot"), matching.resolve("snapshot"), StandardCopyOption.REPLACE_EXISTING);
            Files.writeString(oms.resolve("snapshot"), "damaged");

            Run evidence = local.run(restore() + " --write-evidence " + dir.resolve("evidence"));
            evidence.failedWith(1, "matching-1-a cannot be read");
            assertThat(evidence.out()).containsPattern("oms-1-a: .*the snapshot is damaged");
            String lossy = restore() + " --accept-data-loss";
            local.run(lossy).failedWith(1, "add --lost matching-1-a.");
            local.ok(lossy + " --lost matching-1-a");

            local.ok("up");
            local.ok("verify");
        }
    }

    @Test
    void aLedgerWhoseDatabaseCannotBeOpenedIsLeftOutOnceItIsNamedLost() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("add-ledger --hosts 127.0.0.1");
            orderAfterABackup(local);
            local.ok("down");
            new Disks(local, dir).erase("ledger-2");
            Files.createDirectories(local.process("ledger-2").node().dataDir().resolve("ledger.db"));
            String lossy = restore() + " --accept-data-loss --bus-lost";

            local.run(lossy).failedWith(1, "add --lost ledger-2.");

            assertThat(local.ok(lossy + " --lost ledger-2")).anyMatch(line -> line.startsWith("ledger-2 is left out"));
        }
    }

    @Test
    void aDamagedEntryHidesNoLaterRevocation() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            orderAfterABackup(local);
            local.ok("stop bus-1-a");
            local.ok(payout(1));
            local.ok("revoke trade 1 --serial 1");
            local.ok("down");
            for (Path log : logsOf(local, "oms-1-a")) {
                String bytes = Files.readString(log, StandardCharsets.ISO_8859_1);
                Files.writeString(log, bytes.replace("payout-1", "damaged!"), StandardCharsets.ISO_8859_1);
            }

            assertThat(String.join("\n", local.ok(restore() + " --accept-data-loss --bus-lost")))
                    .containsPattern("oms-1-a: .*it has lost data");

            assertThat(planOf(local).revoked()).extracting(Identity::subject).containsExactly("1");
        }
    }

    private static List<Path> logsOf(TestCluster local, String node) throws IOException {
        try (Stream<Path> files = Files.list(local.process(node).node().dataDir())) {
            return files.filter(file -> file.getFileName().toString().startsWith("log-"))
                    .toList();
        }
    }

    /** Returns the backup's time. A resting order is in no published stream. */
    private long orderAfterABackup(TestCluster local) throws IOException {
        UnpublishedResultsTest.fund(local);
        local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
        try (Cluster cluster = local.open();
                var trader = new TestTrader(cluster, cluster.tradeKey(1))) {
            assertThat(trader.buy(1, 77, 3)).isEqualTo(Outcome.ACCEPTED);
        }
        return Backup.open(dir.resolve("backup")).manifest().timeMs();
    }

    private String restore() {
        return "restore --from " + dir.resolve("backup");
    }

    private static String payout(int number) {
        return "withdraw --account 1 --asset 0 --amount 1 --id payout-" + number;
    }

    private static Plan planOf(TestCluster local) throws IOException {
        return Plan.read(local.dir().resolve("generations/2.plan"));
    }
}
