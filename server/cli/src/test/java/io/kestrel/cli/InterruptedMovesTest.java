package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.OmsCall;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills a move's command as soon as each of its steps shows, and runs it again, with three replicas in each group. */
class InterruptedMovesTest {
    @TempDir
    private Path dir;

    @Test
    void aPromotionIsFinishedAfterAKillAtEachStep() throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--standby")) {
            String promote = SitesTest.PROMOTE + "standby";
            local.ok(Tapes.load(dir, 2_000, 1));
            local.ok("deposit --account 20 --asset 0 --amount 100 --id in");
            local.ok("withdraw --account 20 --asset 0 --amount 30 --id out");
            List<String> balances = local.ok("balances");
            SitesTest.killTheServingSite(local);
            Path folder = folderOf(local, "keeper-standby").resolve("promotion-1");
            Path database = folderOf(local, "ledger-standby-1").resolve("ledger.db");

            killWhen(local, promote, () -> Files.exists(folder));
            Path aside = Files.move(database, dir.resolve("ledger.db"));
            Files.createDirectory(database);
            local.run(promote).failedWith(1, "ledger-standby-1's database");
            // So no keeper meets a ledger that a promotion has begun to write.
            local.run("start keeper-standby").failedWith(2, "which serves");
            Files.delete(database);
            Files.move(aside, database);

            killWhen(local, promote, () -> fileOf(local).contains("generation = 4"));
            for (String node : List.of("oms-1-standby-b", "matching-1-standby-a", "bus-1-standby-c")) {
                Path data = folderOf(local, node);
                killWhen(local, promote, () -> Files.exists(data.resolve("before-generation-4")));
            }
            for (String node : List.of("oms-1-standby-a", "ledger-standby-1")) {
                killWhen(local, promote, local.process(node)::isRunning);
            }
            local.ok(promote);

            assertThat(local.ok("balances")).isEqualTo(balances);
            SitesTest.assertWholeRecord(local);
        }
    }

    @Test
    void aSwitchoverUnderLoadIsFinishedAfterAKillAtEachStep() throws Exception {
        try (TestCluster local = new TestCluster(dir).up("--standby")) {
            String move = "switchover --to standby";
            try (OpenEndedLoad load = new OpenEndedLoad(local, 1_000)) {
                killWhen(local, move, () -> !local.process("ledger-1").isRunning());
                killWhen(local, move, () -> fileOf(local).contains("switchover to standby"));
                killWhen(local, move, local.process("oms-1-standby-b")::isRunning);
                for (String step : List.of("-standby-a is ready", "leads ", "-standby-c is ready")) {
                    killWhen(
                            local,
                            move,
                            () -> Files.readString(dir.resolve("command.txt")).contains(step));
                }
                killWhen(local, move, () -> !local.process("keeper-standby").isRunning());
                killWhen(local, move, local.process("ledger-standby-1")::isRunning);
                killWhen(local, move, () -> !local.process("oms-1-a").isRunning());
                assertThat(local.ok(move)).last().asString().contains("standby serves", "could be promoted");
                load.awaitMoreAnswers(1_000);
                load.finishAndCheck();
            }
            SitesTest.assertWholeRecord(local);
        }
    }

    /** The keeper's host then fails, and may lose its ledger too. */
    @ParameterizedTest
    @ValueSource(strings = {"keeper-standby", "keeper-standby ledger-standby-1"})
    void theStreamsAreTrimmedInASwitchoverButOnlyAsFarAsTheNewLedgerHasThem(String lostFolders) throws Exception {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            String move = "switchover --to standby";
            moveTheLeaders(local);
            local.ok(Tapes.load(dir, 200, 1));
            try (Cluster cluster = local.open()) {
                cluster.connections()
                        .group(cluster.config().members("oms-1"))
                        .call(false, OmsCall.CODEC.encode(new OmsCall.SealRequests()), TestCluster.PATIENCE);
            }
            for (String stream : List.of("trades-1", "requests-1")) {
                local.awaitStatus(
                        stream + " to be trimmed",
                        status -> status.stream(stream)
                                .filter(now -> now.trimmedId() > now.lastId() / 2)
                                .isPresent());
            }

            NodeProcess keeper = local.process("keeper-standby");
            keeper.kill();
            keeper.awaitExit();
            long keptId = local
                    .awaitStatus("a leader", status -> status.stream("trades-1").isPresent())
                    .stream("trades-1")
                    .orElseThrow()
                    .lastId();
            local.ok(Tapes.load(dir, 2_000, 1));
            Run statement = local.run("statement --account 1");
            assertThat(statement.exit()).isZero();
            assertThat(statement.err()).contains("the day is not over");
            ClusterStatus later = local.awaitStatus(
                    "a leader", status -> status.stream("trades-1").isPresent());
            assertThat(later.stream("trades-1").orElseThrow().trimmedId()).isLessThanOrEqualTo(keptId);

            for (String node : lostFolders.split(" ", -1)) {
                IoUtil.delete(folderOf(local, node).toFile(), false);
            }
            local.ok(move);
            SitesTest.assertWholeRecord(local);
            local.run("start ledger-1").failedWith(2, "only in a switchover");
        }
    }

    @Test
    void nothingElseFinishesASwitchoverWhoseKeeperHasLostItsDisk() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            loadUntilATrim(local);
            moveTheLeaders(local);
            local.ok("stop keeper-standby");
            for (String node : List.of("keeper-standby", "ledger-standby-1")) {
                IoUtil.delete(folderOf(local, node).toFile(), false);
            }

            local.run("up").failedWith(1, "is unfinished");
            local.ok("setup");
            local.run("node ledger-standby-1").failedWith(1, "the switchover to standby is unfinished");
            local.ok("switchover --to standby");
            SitesTest.assertWholeRecord(local);

            // As after a reboot in the last step.
            local.ok("down");
            local.ok("switchover --to standby");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRecordMovesAlthoughTheNewLedgerLosesItJustAfterTheKeeperHasStopped(boolean onlyTheDatabase)
            throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            loadUntilATrim(local);
            moveTheLeaders(local);
            int ledgerPort = local.process("ledger-standby-1").node().address().port();
            try (ServerSocket taken = new ServerSocket(ledgerPort, 50, InetAddress.getLoopbackAddress())) {
                local.run("switchover --to standby").failedWith(1, "" + taken.getLocalPort());
            }
            assertThat(local.process("keeper-standby").isRunning()).isFalse();
            Path folder = folderOf(local, "ledger-standby-1");
            for (String lost : onlyTheDatabase ? List.of("ledger.db", "ledger.db-wal", "ledger.db-shm") : List.of("")) {
                IoUtil.delete(folder.resolve(lost).toFile(), false);
            }

            local.ok("switchover --to standby");
            SitesTest.assertWholeRecord(local);
        }
    }

    private void loadUntilATrim(TestCluster local) throws IOException {
        local.ok(Tapes.load(dir, 2_000, 1));
        local.awaitStatus(
                "a trim",
                status -> status.stream("trades-1")
                        .filter(now -> now.trimmedId() > 0)
                        .isPresent());
    }

    /** The command meets what may be a frozen gateway of another folder, and so ends in step 3. */
    private static void moveTheLeaders(TestCluster local) throws IOException {
        int gatewayPort = local.process("gateway-1").node().address().port();
        local.ok("stop gateway-1");
        Files.delete(local.dir().resolve("run/gateway-1.pid"));
        try (ServerSocket silent = new ServerSocket(gatewayPort, 50, InetAddress.getLoopbackAddress())) {
            local.run("switchover --to standby").failedWith(1, "add --stopped gateway-1");
            assertThat(silent.isBound()).isTrue();
        }
    }

    /** The command may also end first, but only with success. */
    private void killWhen(TestCluster local, String command, Callable<Boolean> step) throws Exception {
        List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
        words.addAll(1, List.of("--dir", local.dir().toString()));
        Path output = dir.resolve("command.txt");
        Process process = new ProcessBuilder(Run.commandLine(words))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            while (!step.call()) {
                if (!process.isAlive()) {
                    assertThat(process.exitValue()).as(Files.readString(output)).isZero();
                    return;
                }
                Thread.sleep(2);
            }
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    private static String fileOf(TestCluster local) throws IOException {
        return Files.readString(Cluster.fileIn(local.dir()));
    }

    private static Path folderOf(TestCluster local, String node) throws IOException {
        return local.process(node).node().dataDir();
    }
}
