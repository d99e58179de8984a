package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.OmsCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A keeper's disk or process fails, and then the other site is lost. */
class KeeperFaultsTest {
    private static final String DEPOSIT = "deposit --account 20 --asset 0 --amount 100 --id in";
    private static final String DEPOSITS = "SELECT COUNT(*) FROM changes WHERE name = 'in'";
    private static final String PROMOTE = SitesTest.PROMOTE + "standby";

    @TempDir
    private Path dir;

    @Test
    void itMendsItsRowsAndItsRequestsFromTheSiteThatServes() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby");
                Cluster cluster = local.open()) {
            NodeProcess keeper = local.process("keeper-standby");
            NodeConfig ledger = local.process("ledger-standby-1").node();
            local.ok(DEPOSIT);
            for (int part = 0; part < 2; part++) {
                local.ok(Tapes.load(dir, 200, 1));
                cluster.connections()
                        .group(cluster.config().members("oms-1"))
                        .call(false, OmsCall.CODEC.encode(new OmsCall.SealRequests()), TestCluster.PATIENCE);
            }
            assertThat(Await.until(TestCluster.PATIENCE, () -> number(ledger, DEPOSITS) == 1))
                    .isTrue();
            NodeProcess.stop(List.of(keeper));
            assertThat(number(ledger, "DELETE FROM changes WHERE name = 'in' RETURNING units"))
                    .isEqualTo(100);
            Path part = oldestPartIn(ledger);
            Files.delete(part);

            keeper.start();

            Await.until(TestCluster.PATIENCE, () -> number(ledger, DEPOSITS) == 1 && Files.exists(part));
            assertThat(List.of(number(ledger, DEPOSITS) == 1, Files.exists(part)))
                    .containsOnly(true);
            SitesTest.killTheServingSite(local);
            local.ok(PROMOTE);
            local.ok("verify");
        }
    }

    @Test
    void damageThatItCannotMendRaisesAnAlarmAndPreventsASwitchover() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            NodeConfig ledger = local.process("ledger-standby-1").node();
            local.ok(DEPOSIT);
            assertThat(Await.until(TestCluster.PATIENCE, () -> number(ledger, DEPOSITS) == 1))
                    .isTrue();
            local.ok("stop keeper-standby");
            local.ok("stop ledger-1");
            number(ledger, "UPDATE changes SET units = 1 WHERE name = 'in' RETURNING units");

            local.ok("start keeper-standby");

            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("status").out().contains("ALARM: its ledger's changes-1 is damaged")))
                    .isTrue();
            local.run("switchover --to standby").failedWith(1, "changes-1 is damaged");
            local.ok("start ledger-1");
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> !local.run("status").out().contains("is damaged")))
                    .isTrue();
        }
    }

    @Test
    void itStartsAgainInTheMiddleOfASwitchover() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--standby")) {
            NodeProcess keeper = local.process("keeper-standby");
            SitesTest.interruptASwitchover(local);
            keeper.kill();
            keeper.awaitExit();
            local.ok(DEPOSIT);

            local.ok("start keeper-standby");

            NodeConfig ledger = local.process("ledger-standby-1").node();
            assertThat(Await.until(TestCluster.PATIENCE, () -> number(ledger, DEPOSITS) == 1))
                    .isTrue();
            local.ok("down");
            local.ok(PROMOTE);
            assertThat(local.ok("balances --account 20").get(1)).startsWith("20,0,100,0");
        }
    }

    private static Path oldestPartIn(NodeConfig ledger) throws IOException {
        try (Stream<Path> files = Files.walk(ledger.dataDir().resolve("requests-1"))) {
            return files.filter(file -> file.toString().endsWith(".parquet"))
                    .min(Path::compareTo)
                    .orElseThrow();
        }
    }

    static long number(NodeConfig ledger, String sql) throws IOException {
        try (Connection database = DriverManager.getConnection(
                        "jdbc:sqlite:" + ledger.dataDir().resolve("ledger.db"));
                Statement statement = database.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            return rows.next() ? rows.getLong(1) : 0;
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }
}
