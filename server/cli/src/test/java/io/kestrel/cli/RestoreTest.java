package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.ClusterFile;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore must not do unasked: use a generation twice, or undo what it has not named. */
class RestoreTest {
    @TempDir
    Path dir;

    @Test
    void noGenerationIsUsedTwiceWhateverIsLeft() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Path file = Cluster.fileIn(local.dir());
            Path laptop = copyOfSite(local, "laptop");
            Path oldCopy = copyOfSite(local, "old");
            String from = backUp(local);
            String lost = "restore --bus-lost --accept-data-loss" + from;
            local.ok("down");

            // An operator's machine has no data folder to prove anything with.
            plan(laptop, lost, "first").failedWith(1, "nothing here proves which generations have been used");
            plan(laptop, lost + " --generation 2", "first").lines();
            assertThat(ClusterFile.read(laptop).generation()).isEqualTo(2);
            plan(laptop, lost + " --generation 2", "second").failedWith(1, "generation 2 has been used");
            local.ok("restore --plan " + dir.resolve("first") + from);
            local.ok("up");
            local.ok("repair-bus");
            local.ok("resume");
            String record = " --record " + dir.resolve("record");
            String load = Tapes.load(dir, 500, 1);
            local.ok(load + record);
            Run.kestrel(List.of((load.replace("load", "check") + record).split(" ", -1)))
                    .lines();
            local.ok("down");

            // The folders prove generation 2, whatever the file says.
            Files.copy(oldCopy, file, StandardCopyOption.REPLACE_EXISTING);
            IoUtil.delete(local.dir().resolve("generations").toFile(), false);
            local.run("restore --plan " + dir.resolve("first") + from).failedWith(1, "is already posted");
            local.ok(lost);
            assertThat(ClusterFile.read(file).generation()).isEqualTo(3);
            local.ok("up");
            local.ok("down");

            // With every disk gone the host still refuses a plan that rests on a wrong claim, or that it has used.
            IoUtil.delete(local.dir().resolve("data").toFile(), false);
            Files.copy(oldCopy, file, StandardCopyOption.REPLACE_EXISTING);
            local.run(lost).failedWith(1, "The highest that this machine knows of is 3");
            plan(laptop, lost + " --generation 3", "third").lines();
            local.run("restore --plan " + dir.resolve("third") + from).failedWith(1, "nodes have already run in it");
            local.run("restore --plan " + dir.resolve("first") + from).failedWith(1, "has already seen generation 3");
            local.ok(lost + " --generation 4");
            local.ok("up");
            assertThat(local
                            .awaitStatus(
                                    "results",
                                    status -> status.stream("results-1").isPresent())
                            .stream("results-1")
                            .orElseThrow()
                            .lastId())
                    .isEqualTo(Generations.start(4));
        }
    }

    @Test
    void whatWouldBeUndoneIsNamedEvenIfTrimmedOrUnpublishedAndLaterGroupsStartEmpty() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("deposit --account 1 --asset 0 --amount 500 --id before");
            String restore = "restore" + backUp(local);
            List<String> balances = local.ok("balances");
            try (Cluster cluster = local.open();
                    var trader = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(trader.buy(1, 1, 1)).isEqualTo(Outcome.ACCEPTED);
            }
            growAndTrade(local);
            local.ok("withdraw --account 1 --asset 0 --amount 300 --id payout");
            local.awaitStatus(
                    "the bus to trim the withdrawal",
                    status -> status.stream("changes-1")
                            .filter(changes -> changes.trimmedId() == changes.lastId())
                            .isPresent());
            local.ok("stop bus-1-a");
            local.ok("revoke trade 2 --none-elsewhere");
            local.ok("down");

            Run refused = local.run(restore + " --save-missing " + dir.resolve("missing"));
            refused.failedWith(1, "add --accept-data-loss");
            assertThat(refused.err())
                    .contains("transfer payout: -300", "revoke trade key 1 of 2", "orders-1-1: IDs 1 to 1", "LATE")
                    .doesNotContain("transfer before");
            assertThat(dir.resolve("missing/changes-1.csv")).content().contains("payout");
            IoUtil.delete(local.dir().resolve("data/oms-1-a").toFile(), false);
            local.run(restore).failedWith(1, "Nothing proves that there are none");

            local.ok(restore + " --accept-data-loss");
            local.ok("up");
            assertThat(local.ok("balances")).isEqualTo(balances);
            assertRevoked(local, 2);
            try (Cluster cluster = local.open();
                    var early = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(early.buy(1, 1, 500)).isEqualTo(Outcome.HALTED);
            }
            local.ok("withdraw --account 1 --asset 0 --amount 300 --id payout");
            local.ok("resume");
            local.ok("add-accounts --from 21 --to 22 --oms-group 2");
            local.ok("add-instrument --instrument 5 --symbol LATE --matching-group 2");
            trade(local);
            local.ok("verify");
        }
    }

    @Test
    void aGroupThatIsAddedAgainPublishesNoIdASecondTime() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restore = "restore --accept-data-loss" + backUp(local);
            Path oldFile = copyOfSite(local, "old");
            growAndTrade(local);
            local.ok("down");
            Files.copy(oldFile, Cluster.fileIn(local.dir()), StandardCopyOption.REPLACE_EXISTING);
            for (String node : List.of("oms-2-a", "matching-2-a")) {
                IoUtil.delete(local.dir().resolve("data/" + node).toFile(), false);
            }

            local.run(restore).failedWith(1, "holds changes-2, whose group");
            local.ok("down");
            // Order management's log shows the group too, and so does the record.
            local.run(restore + " --bus-lost").failedWith(1, "the cluster has oms-2 and matching-2");
            new Disks(local, dir).erase("oms-1-a");
            local.run(restore + " --bus-lost").failedWith(1, "has posted for oms-2");
            // As a ledger whose host is away during the restore, and returns with that group's old rows.
            Path away = new Disks(local, dir).copyOfStopped("ledger-1");
            new Disks(local, dir).erase("ledger-1");
            local.ok(restore + " --bus-lost");
            new Disks(local, dir).putBack("ledger-1", away);
            local.ok("up");
            local.ok("repair-bus");
            local.ok("resume");
            growAndTrade(local);
            assertInSecondGeneration(local);
        }
    }

    @Test
    void aBackupHoldsTheRecordThatEveryOtherCopyHasLost() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok(Tapes.load(dir, 500, 1));
            local.awaitStatus(
                    "trims",
                    status -> Stream.of("trades-1", "changes-1")
                            .allMatch(name -> status.stream(name)
                                    .filter(stream -> stream.lastId() > 0 && stream.trimmedId() == stream.lastId())
                                    .isPresent()));
            String from = backUp(local);
            HostsTest.assertPrivate(dir.resolve("backup"));
            List<String> verified = ledgerLines(local);

            local.run("restore --record-only" + from).failedWith(1, "stop a ledger on this machine first");
            local.ok("stop ledger-1");
            IoUtil.delete(local.dir().resolve("data/ledger-1").toFile(), false);
            assertThat(local.ok("restore --record-only" + from))
                    .anyMatch(line -> line.startsWith("ledger-1, trades-1: posted IDs 1 to "));
            local.ok("up");
            assertThat(ledgerLines(local)).isNotEmpty().isEqualTo(verified);
            HostsTest.assertPrivate(local.dir().resolve("data/ledger-1"));

            local.ok("down");
            IoUtil.delete(local.dir().resolve("data").toFile(), false);
            assertThat(local.ok("restore --bus-lost --accept-data-loss --generation 2" + from))
                    .anyMatch(line -> line.startsWith("ledger-1, trades-1: posted IDs 1 to "))
                    .anyMatch(line -> line.startsWith("ledger-1, changes-1: posted IDs 1 to "));
            local.ok("up");
            local.ok("repair-bus");
            local.ok("verify");
        }
    }

    @Test
    void aRevocationThatOnlyOrderManagementHasOutlivesTheBus() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String from = backUp(local);
            local.ok("stop bus-1-a");
            local.ok("revoke trade 2 --none-elsewhere");
            local.ok("down");

            local.ok("restore --bus-lost --accept-data-loss" + from);
            local.ok("up");

            assertRevoked(local, 2);
        }
    }

    private static void assertRevoked(TestCluster local, int account) throws IOException {
        try (Cluster cluster = local.open()) {
            assertThatThrownBy(() -> new TestTrader(cluster, cluster.tradeKey(account)).close())
                    .hasMessageContaining("revoked");
        }
    }

    /** Returns the option that names the backup. */
    private String backUp(TestCluster local) {
        local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
        return " --from " + dir.resolve("backup");
    }

    private static List<String> ledgerLines(TestCluster local) {
        return local.ok("verify").stream()
                .filter(line -> line.contains("ledger-1") && line.contains("trades-1"))
                .toList();
    }

    static void growAndTrade(TestCluster local) throws IOException {
        local.ok("add-group matching");
        local.ok("add-group oms");
        local.ok("verify");
        local.ok("add-accounts --from 21 --to 22 --oms-group 2");
        local.ok("add-instrument --instrument 5 --symbol LATE --matching-group 2");
        trade(local);
    }

    static void assertInSecondGeneration(TestCluster local) throws IOException {
        try (Cluster cluster = local.open()) {
            for (String stream : List.of("results-2", "trades-2", "changes-2")) {
                assertThat(cluster.status().stream(stream).orElseThrow().lastId())
                        .isGreaterThan(Generations.start(2));
            }
        }
        assertThat(local.ok("statement --account 21")).anyMatch(row -> row.contains(",'2-2-"));
    }

    /** In the groups that are younger than the backup. */
    private static void trade(TestCluster local) throws IOException {
        local.ok("deposit --account 21 --asset 0 --amount 10 --id cash");
        local.ok("deposit --account 22 --asset 5 --amount 10 --id stock");
        try (Cluster cluster = local.open();
                var buyer = new TestTrader(cluster, cluster.tradeKey(21));
                var seller = new TestTrader(cluster, cluster.tradeKey(22))) {
            assertThat(seller.sell(5, 2, 3)).isEqualTo(Outcome.ACCEPTED);
            assertThat(buyer.buy(5, 2, 3)).isEqualTo(Outcome.ACCEPTED);
        }
        local.ok("verify");
        assertThat(local.ok("balances --account 21")).anyMatch(row -> row.startsWith("21,5,3,0"));
    }

    /** The cluster's file and secret on another machine. */
    private Path copyOfSite(TestCluster local, String name) throws IOException {
        Path site = Files.createDirectories(dir.resolve(name + "/secrets")).resolveSibling("cluster.toml");
        Files.copy(
                local.dir().resolve("secrets/cluster.secret"),
                site.resolveSibling("secrets/cluster.secret"),
                StandardCopyOption.COPY_ATTRIBUTES);
        return Files.copy(Cluster.fileIn(local.dir()), site);
    }

    private Run plan(Path file, String restore, String name) {
        return Run.kestrel(
                List.of((restore + " --config " + file + " --write-plan " + dir.resolve(name)).split(" ", -1)));
    }
}
