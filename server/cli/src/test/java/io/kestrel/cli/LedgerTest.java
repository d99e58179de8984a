package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterEdits;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Layout;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.setup.Setup;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts as a cluster of 0.1.0 does, with one ledger, and then takes ledgers' disks away. */
class LedgerTest {
    private static final String TRADES = "trades-1";

    @TempDir
    Path dir;

    @Test
    void oneThatCannotTellWhetherTheKeyIsRevokedIsNotTakenForDownByRestart() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1")) {
            String key = " --key-file " + local.keyFile("admin anna");
            long pid = local.process("ledger-1").pid().orElseThrow();
            local.ok("stop oms-1-a");
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("status" + key)
                                    .out()
                                    .lines()
                                    .anyMatch(line ->
                                            line.contains("ledger-1") && line.contains(NodeStatus.CANNOT_TELL))))
                    .isTrue();

            local.run("restart ledger-1" + key).failedWith(1, NodeStatus.CANNOT_TELL);

            assertThat(local.process("ledger-1").pid()).hasValue(pid);
        }
    }

    @Test
    void noTradeHasOnlyOneCopyAndStatementsEqualTheBalances() throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            startWithOneLedger(local);
            trade(local);
            ClusterStatus alone = awaitPosted(local, "ledger-1", 1);
            assertThat(alone.node("ledger-1").note()).contains("cannot trim until 2 separate databases hold it");
            assertThat(alone.stream(TRADES).orElseThrow().consumedId()).isZero();
            local.ok("restart ledger-1");

            assertThat(local.ok("up")).anyMatch(line -> line.startsWith("added ledger-3"));
            local.ok("stop ledger-3");
            trade(local);
            local.awaitStatus(
                    "a trim without ledger-3",
                    status -> status.stream(TRADES).orElseThrow().trimmedId() == 2);

            // All at once, since the ledger makes a new file as soon as it misses the old.
            IoUtil.delete(
                    Files.move(dir.resolve("data/ledger-1"), dir.resolve("gone"))
                            .toFile(),
                    false);
            local.awaitStatus(
                    "a notice", status -> status.node("ledger-1").note().contains("went back from ID 2 to 0"));
            awaitPosted(local, "ledger-1", 2);
            local.ok("stop ledger-2");
            local.run("restart ledger-1").failedWith(1, "no other running ledger holds all that ledger-1 holds");
            IoUtil.delete(dir.resolve("data/ledger-2").toFile(), false);
            local.ok("up");
            assertThat(local.ok("verify"))
                    .contains(
                            "ledger-1: holds each of the 2 trades of trades-1 once",
                            "ledger-2: holds each of the 2 trades of trades-1 once",
                            "ledger-3: holds each of the 2 trades of trades-1 once",
                            "ledger: its entries add up to each of the cluster's 4 balances");

            List<String> balances = local.ok("balances");
            String finishedDay = statementOfADayThatHasJustEnded();
            List<String> ledgers = List.of("ledger-1", "ledger-2", "ledger-3");
            ledgers.forEach(ledger -> local.ok("stop " + ledger));
            assertThat(local.run(finishedDay).err()).contains("cannot be proved complete", "ledgers are behind");
            local.ok("up");
            List<String> statement = local.ok(finishedDay);
            local.ok("down");
            assertThat(local.ok(finishedDay)).isEqualTo(statement);
            assertThat(cells(statement.stream().filter(row -> row.contains(",closing,")), 0, 1, 12))
                    .containsExactlyInAnyOrderElementsOf(cells(balances.stream().skip(1), 0, 1, 2));
            assertThat(cells(statement.stream(), 0, 2, 4, 5, 6, 7, 8, 9, 10, 11))
                    .contains("1,USD,buy,'1-1-2,ETH-USD,3000.00,1.0000,2,-3000.00,4000.00");
        }
    }

    @Test
    @Timeout(240)
    void aLedgerIsRestartedWhileTheBusHasNoMajority() throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            startWithOneLedger(local);
            trade(local);
            awaitPosted(local, "ledger-1", 1);
            local.ok("up");
            awaitPosted(local, "ledger-2", 1);
            // It waits 5 s for this one, and so is not ready in the 2 s before it misses the bus.
            local.ok("stop ledger-3");
            local.ok("stop bus-1-a");
            local.ok("stop bus-1-b");

            assertThat(local.ok("restart ledger-1"))
                    .anyMatch(line -> line.contains("the bus has not taken the cursor"));

            awaitPosted(local, "ledger-1", 1);
        }
    }

    /** In a zone whose midnight is the next whole second. */
    private static String statementOfADayThatHasJustEnded() throws IOException {
        Instant end = Instant.now().plusSeconds(1).truncatedTo(ChronoUnit.SECONDS);
        int second = end.atOffset(ZoneOffset.UTC).toLocalTime().toSecondOfDay();
        var zone = ZoneOffset.ofTotalSeconds(second <= 43_200 ? -second : 86_400 - second);
        assertThat(Await.until(TestCluster.PATIENCE, () -> Instant.now().isAfter(end)))
                .isTrue();
        return "statement --date " + end.atOffset(zone).toLocalDate().minusDays(1) + " --zone=" + zone;
    }

    private void startWithOneLedger(TestCluster local) throws IOException {
        Cluster.create(
                        dir,
                        new Layout()
                                .port(local.port())
                                .instruments(0)
                                .accounts(2)
                                .gateways(1))
                .close();
        Path file = Cluster.fileIn(dir);
        Files.writeString(
                file,
                ClusterEdits.withoutNode(ClusterEdits.withoutNode(Files.readString(file), "ledger-2"), "ledger-3"));
        try (Cluster cluster = local.open()) {
            for (NodeProcess process : cluster.localProcesses()) {
                process.start();
            }
            Setup.run(cluster);
        }
        local.ok("add-asset --asset 0 --symbol USD --decimals 2");
        local.ok("add-asset --asset 1 --symbol ETH --decimals 4");
        local.ok("add-instrument --instrument 1 --symbol ETH-USD --base 1 --quote 0 --tick 100.00 --lot 0.0001");
        local.ok("deposit --account 1 --asset 0 --id cash --amount 1000000");
        local.ok("deposit --account 2 --asset 1 --id coins --amount 50000");
    }

    private static void trade(TestCluster local) throws IOException {
        try (Cluster cluster = local.open();
                TestTrader buyer = new TestTrader(cluster, cluster.tradeKey(1));
                TestTrader seller = new TestTrader(cluster, cluster.tradeKey(2))) {
            seller.sell(1, 30, 10_000);
            buyer.buy(1, 30, 10_000);
        }
    }

    private static ClusterStatus awaitPosted(TestCluster local, String ledger, long id) throws IOException {
        try (Cluster cluster = local.open()) {
            var record = new LedgerClient(cluster.node(ledger));
            assertThat(Await.until(TestCluster.PATIENCE, () -> record.lastId(TRADES) == id))
                    .isTrue();
            return cluster.status();
        }
    }

    private static List<String> cells(Stream<String> rows, int... columns) {
        return rows.map(row -> row.split(",", -1))
                .map(cells -> IntStream.of(columns).mapToObj(at -> cells[at]).collect(Collectors.joining(",")))
                .toList();
    }
}
