package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The record of requests on a real cluster with two groups of each kind. */
@Timeout(900)
class RecordedRequestsTest {
    private static final int ACCOUNTS = 3;

    @TempDir
    Path dir;

    @Test
    void outlivesLeadersALedgersDiskAndARestoreOntoEmptyLedgers() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--oms-groups 2 --matching-groups 2")) {
            Path tape = dir.resolve("tape.csv");
            Run.kestrel(List.of(
                            "tape",
                            "--rate=1000",
                            "--seconds=4",
                            "--instruments=2",
                            "--accounts=" + ACCOUNTS,
                            "--out=" + tape))
                    .lines();
            String load = "load --quote 300000000 --base 20000 --tape " + tape;
            var loading = CompletableFuture.runAsync(() -> local.ok(load + " --record " + dir.resolve("told")));
            ClusterStatus trading = local.awaitStatus(
                    "requests",
                    status -> status.stream("requests-1").orElseThrow().lastId() > 100);
            local.ok("seal-requests");
            ProcessHandle.of(trading.leader("oms-1").orElseThrow().pid())
                    .orElseThrow()
                    .destroyForcibly();
            loading.get();

            List<String> told = Printed.firstColumns(5, Files.readAllLines(dir.resolve("told/requests.csv")));
            assertThat(answers(local))
                    .anyMatch(row -> row.contains("insufficient_funds"))
                    .containsExactlyInAnyOrderElementsOf(told.subList(1, told.size()));
            String book = "book " + local.ok("instruments").get(1).split(",", -1)[1];
            List<String> levels = local.ok(book);
            String then = book + " --at " + System.currentTimeMillis();

            local.ok("stop ledger-1");
            local.ok("stop ledger-2");
            long heldId = local.awaitStatus("any", status -> true).stream("requests-1")
                    .orElseThrow()
                    .lastId();
            local.ok(load);
            assertThat(local.ok(then)).hasSizeGreaterThan(10).isEqualTo(levels).isNotEqualTo(local.ok(book));
            List<String> all = answers(local);
            assertThat(local.awaitStatus("any", status -> true).stream("requests-1")
                            .orElseThrow()
                            .trimmedId())
                    .isLessThanOrEqualTo(heldId);

            local.ok("start ledger-2");
            local.awaitStatus(
                    "a trim",
                    status -> status.stream("requests-1")
                            .filter(stream -> stream.trimmedId() == stream.lastId())
                            .isPresent());
            wipe(local, "ledger-1");
            local.ok("up");
            local.ok("seal-requests");
            assertThat(Await.until(
                            TestCluster.PATIENCE, () -> files(local, "ledger-1").equals(files(local, "ledger-3"))))
                    .isTrue();

            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("down");
            for (String ledger : List.of("ledger-1", "ledger-2", "ledger-3")) {
                wipe(local, ledger);
            }
            local.ok("restore --bus-lost --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");
            assertThat(answers(local)).isEqualTo(all);
            assertThat(local.ok(then)).isEqualTo(levels);
            local.run(book + " --at 2020-01-01x").failedWith(2, "give a time such as");
        }
    }

    @Test
    void anAccountThatARestoreMovedKeepsItsRequests() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            int account = 100_001;
            String add = "add-accounts --from " + account + " --to " + account + " --oms-group ";
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok(add + 2);
            try (Cluster cluster = local.open();
                    var buyer = new TestTrader(cluster, cluster.tradeKey(account))) {
                assertThat(buyer.buy(1, 10, 1)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
            }
            List<String> recorded = local.ok("requests --account " + account);

            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");
            assertThat(local.ok("requests --account " + account)).isEqualTo(recorded);
            local.run("requests --account " + (account + 1)).failedWith(2, "there is no account");

            local.ok(add + 1);
            assertThat(local.ok("requests --account " + account)).hasSize(2).isEqualTo(recorded);
        }
    }

    @Test
    void resultsThatWaitForTheBusAreNotTakenForNone() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1");
                Cluster cluster = local.open();
                var buyer = new TestTrader(cluster, cluster.tradeKey(1));
                var seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id cash");
            local.ok("deposit --account 2 --asset 1 --amount 10 --id coins");
            String bus = cluster.config().members("bus-1").get(0).name();
            local.ok("stop " + bus);
            assertThat(buyer.buy(1, 10, 1)).isEqualTo(Outcome.ACCEPTED);
            assertThat(seller.sell(1, 10, 1)).isEqualTo(Outcome.ACCEPTED);
            long toMs = System.currentTimeMillis() + 1_000;
            String results = "requests --account 1 --results --to " + toMs;
            assertThat(Await.until(TestCluster.PATIENCE, () -> System.currentTimeMillis() > toMs))
                    .isTrue();

            local.run(results).failedWith(1, "may not yet have all up to that time");

            local.ok("up");
            assertThat(local.ok(results)).hasSize(2).last().asString().contains("fill");
        }
    }

    @Test
    void theRecordFollowsItsPlacementAndOneUnreadableFolderStopsNoReader() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Path file = local.dir().resolve("cluster.toml");
            Files.writeString(
                    file, Files.readString(file) + "\n[[stream]]\nname = \"trades-1\"\nledger = \"ledger-1\"\n");
            try (Cluster cluster = local.open();
                    var buyer = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(buyer.buy(1, 10, 1)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
            }
            local.ok("seal-requests");
            local.awaitStatus(
                    "a trim",
                    status -> status.stream("requests-1")
                            .filter(stream -> stream.trimmedId() == stream.lastId())
                            .isPresent());
            List<String> recorded = local.ok("requests --account 1");
            local.ok("add-ledger --hosts 127.0.0.1");
            local.ok("down");
            Files.writeString(file, Files.readString(file).replace("ledger = \"ledger-1\"", "ledger = \"ledger-2\""));
            local.ok("up");

            assertThat(local.ok("requests --account 1")).hasSize(2).isEqualTo(recorded);
            assertThat(Await.until(
                            TestCluster.PATIENCE, () -> files(local, "ledger-2").containsAll(files(local, "ledger-1"))))
                    .isTrue();

            local.ok("stop ledger-1");
            Path shelf = local.process("ledger-1").node().dataDir().resolve("requests-1");
            Files.createDirectory(shelf.resolve("1-999.spool"));
            assertThat(local.ok("requests --account 1")).isEqualTo(recorded);
        }
    }

    @Test
    void aQuietGroupBarsNoBookFromBeforeTheBackupOfALossyRestore() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id first");
            local.ok("deposit --account 2 --asset 0 --amount 1000 --id second");
            String before;
            String justBefore;
            String after;
            try (Cluster cluster = local.open();
                    var busy = new TestTrader(cluster, cluster.tradeKey(1));
                    var quiet = new TestTrader(cluster, cluster.tradeKey(2))) {
                assertThat(quiet.buy(1, 10, 1)).isEqualTo(Outcome.ACCEPTED);
                before = bookBeforeACancel(local, busy);
                local.ok("seal-requests");
                justBefore = bookBeforeACancel(local, busy);
                local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
                after = bookBeforeACancel(local, busy);
            }
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");
            local.ok("seal-requests");

            assertThat(local.ok(before)).containsExactly("side,price,quantity", "buy,20,1", "buy,10,1");
            local.run(after).failedWith(3, "may have lost");
            assertThat(local.ok(justBefore)).isEqualTo(local.ok(before));
        }
    }

    @Test
    void norOneFromBeforeAResultThatAPromotionHasKept() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2 --standby")) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id first");
            local.ok("deposit --account 2 --asset 0 --amount 1000 --id second");
            String kept;
            String lost;
            try (Cluster cluster = local.open();
                    var busy = new TestTrader(cluster, cluster.tradeKey(1));
                    var quiet = new TestTrader(cluster, cluster.tradeKey(2))) {
                assertThat(quiet.buy(1, 10, 1)).isEqualTo(Outcome.ACCEPTED);
                kept = bookBeforeACancel(local, busy);
                // Each is confirmed once the standby has it.
                local.ok("withdraw --account 1 --asset 0 --amount 1 --id third");
                local.ok("withdraw --account 2 --asset 0 --amount 1 --id fourth");
                local.ok("stop keeper-standby");
                lost = bookBeforeACancel(local, busy);
            }
            SitesTest.killTheServingSite(local);
            local.ok(SitesTest.PROMOTE + "standby");

            local.run(lost).failedWith(3, "may have lost");
            assertThat(local.ok(kept)).containsExactly("side,price,quantity", "buy,20,1", "buy,10,1");
        }
    }

    @Test
    void aFileThatLacksTheAccountsGroupIsRefused() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Path old =
                    Files.copy(local.dir().resolve("cluster.toml"), local.dir().resolve("old.toml"));
            local.ok("add-group oms");
            local.ok("add-accounts --from 100001 --to 100001 --oms-group 2");

            Run.kestrel(List.of("requests", "--config=" + old, "--account=100001"))
                    .failedWith(1, "this copy of its file lacks");
        }
    }

    /** Returns the command. */
    private static String bookBeforeACancel(TestCluster local, TestTrader trader) {
        assertThat(trader.buy(1, 20, 1)).isEqualTo(Outcome.ACCEPTED);
        List<String> levels = local.ok("book I1");
        String then = "book I1 --at " + System.currentTimeMillis();
        local.ok("book I1");
        assertThat(trader.cancelAll(1)).isEqualTo(Outcome.ACCEPTED);
        local.ok("verify");
        assertThat(local.ok(then)).isEqualTo(levels);
        return then;
    }

    /** In the columns of a load's record. */
    private static List<String> answers(TestCluster local) {
        List<String> answers = new ArrayList<>();
        for (int account = 1; account <= ACCOUNTS; account++) {
            List<String> rows = local.ok("requests --from 2020-01-01 --account " + account);
            List<String> header = List.of(rows.get(0).split(",", -1));
            rows.stream()
                    .skip(1)
                    .map(row -> row.split(",", -1))
                    .forEach(cells ->
                            answers.add(Stream.of("account", "request", "outcome", "matching_group", "sequence")
                                    .map(name -> cells[header.indexOf(name)])
                                    .collect(Collectors.joining(","))));
        }
        return answers;
    }

    private static Set<String> files(TestCluster local, String ledger) throws IOException {
        try (Stream<Path> files =
                Files.walk(local.process(ledger).node().dataDir().resolve("requests-1"))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(".parquet"))
                    .collect(Collectors.toSet());
        } catch (UncheckedIOException renamedMeanwhile) {
            return Set.of(ledger);
        }
    }

    private static void wipe(TestCluster local, String ledger) throws IOException {
        IoUtil.delete(local.process(ledger).node().dataDir().toFile(), false);
    }
}
