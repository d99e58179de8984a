package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NewOrder;
import io.kestrel.config.NodeConfig;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.oms.OmsMachine;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.operations.standby.FinalCut;
import io.kestrel.operations.standby.KeeperFolder;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two sites of real processes. */
class SitesTest {
    static final String PROMOTE = "promote --accept-data-loss --old-site-is-stopped ";
    private static final String WITHDRAW = "withdraw --account 20 --asset 0 --amount 30 --id ";

    @TempDir
    private Path dir;

    @Test
    void aSwitchoverLosesNothingAndTheOldSiteCanThenBePromoted() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--standby")) {
            try (OpenEndedLoad load = new OpenEndedLoad(local, 20_000)) {
                interruptASwitchover(local);
                local.run("up").failedWith(1, "the switchover to standby is unfinished");
                assertThat(local.ok("switchover --to standby"))
                        .last()
                        .asString()
                        .contains("standby serves", "primary is", "could be promoted");
                load.awaitMoreAnswers(1_000);
                load.finishAndCheck();
            }
            assertThat(local.process("oms-1-a").isRunning()).isFalse();
            local.run("start keeper-standby").failedWith(2, "which serves");
            local.ok("verify");
            local.ok("deposit --account 20 --asset 0 --amount 100 --id in");
            local.ok(WITHDRAW + "last");
            List<String> balances = local.ok("balances");

            killTheServingSite(local);
            local.ok(PROMOTE + "primary");

            assertThat(local.ok("balances")).isEqualTo(balances);
            assertWholeRecord(local);
        }
    }

    @Test
    void aPromotionKeepsACutOfEveryGroupAndTheOldSiteRejoins() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            createWithTwoGroupsOfEachKind(local);
            local.ok("up");
            String oldFile = Files.readString(Cluster.fileIn(local.dir()));
            local.ok("deposit --account 20 --asset 0 --amount 100 --id in");
            NodeProcess keeper = local.process("keeper-standby");
            try (OpenEndedLoad load = new OpenEndedLoad(local, 40_000)) {
                NodeProcess.stop(List.of(keeper));
                IoUtil.delete(keeper.node().dataDir().toFile(), false);
                local.run(WITHDRAW + "paid").failedWith(1, "the standby site does not have it");
                local.run(PROMOTE + "standby").failedWith(1, "no whole copy");
                awaitStandby(local, keeper);
                load.awaitMoreAnswers(3_000);
                keeper.kill();
                keeper.awaitExit();
                awaitStandby(local, keeper);
                local.run(PROMOTE + "standby").failedWith(1, "the old site is not stopped");
                assertThat(local.ok(WITHDRAW + "paid")).containsExactly("already done");

                // Trades and orders pile up between the groups.
                local.process("bus-1-a").pause();
                load.awaitMoreAnswers(1_000);
                assertThat(local.ok(WITHDRAW + "last")).containsExactly("done");
                local.process("matching-2-a").pause();
                assertThat(local.ok("status")).anyMatch(line -> line.contains("could be promoted"));
                killTheServingSite(local);
            }
            assertThat(Files.readString(keeper.log())).doesNotContain("seeding a new copy");
            NodeProcess.stop(List.of(keeper));
            for (int seed = 0; seed < 10; seed++) {
                assertSoundWithShorterLogs(keeper.node(), new Random(seed));
            }

            assertThat(local.ok(PROMOTE + "standby"))
                    .anyMatch(line -> line.matches("orders-[12]-2: .* the next [1-9][0-9]* are cancelled"))
                    .anyMatch(line -> line.startsWith("IDs go on from " + (Generations.start(4) + 1)));
            assertThat(local.ok("instruments").get(1)).contains("halted");
            assertThat(local.ok("balances --account 20").get(1)).startsWith("20,0,40,0");
            assertWholeRecord(local);

            local.run("start oms-1-a").failedWith(2, "which is the standby");
            Path stale = Files.writeString(local.dir().resolve("old.toml"), oldFile);
            Run.kestrel(List.of("node", "--config", stale.toString(), "oms-1-a"))
                    .failedWith(1, "knows of a promotion");

            local.ok("resume");
            local.ok("up");
            local.ok("switchover --to primary");
            assertThat(local.ok(Tapes.load(dir, 2_000, 1))).last().asString().contains("refused=0");
            assertWholeRecord(local);
        }
    }

    @Test
    void aPromotionSettlesAFillOnItsWayAndKeepsThoseThatTheBusNeverHad() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            createWithTwoGroupsOfEachKind(local);
            local.ok("up");
            awaitStandby(local, local.process("keeper-standby"));
            local.ok("deposit --account 1 --asset 1 --amount 10 --id stock");
            local.ok("deposit --account 2 --asset 0 --amount 1000 --id cash");
            local.ok("deposit --account 3 --asset 0 --amount 1000 --id more");
            try (Cluster cluster = local.open();
                    var maker = new TestTrader(cluster, cluster.tradeKey(1));
                    var taker = new TestTrader(cluster, cluster.tradeKey(2));
                    var trigger = new TestTrader(cluster, cluster.tradeKey(3))) {
                local.process("bus-1-a").pause();
                assertThat(taker.place(
                                NewOrder.limit(1, true, 100, 1, TimeInForce.GTC).withStop(100)))
                        .isEqualTo(Outcome.ACCEPTED);
                confirm(local, "withdraw --account 2 --asset 0 --amount 1 --id after-the-stop");
                local.process("oms-2-a").pause();
                assertThat(maker.sell(1, 100, 2)).isEqualTo(Outcome.ACCEPTED);
                assertThat(trigger.buy(1, 100, 1)).isEqualTo(Outcome.ACCEPTED);
                local.awaitStatus(
                        "the first trade",
                        status -> status.stream("trades-1")
                                .filter(trades -> trades.lastId() == 1)
                                .isPresent());
                awaitFarRecord(local);
                killTheServingSite(local);
            }

            assertThat(local.ok(PROMOTE + "standby"))
                    .contains("trades-1: kept through ID 1")
                    .anyMatch(line ->
                            line.matches("trades-2: 1 more trades .* from ID " + (Generations.start(2) + 1) + ".*"));
            assertThat(local.ok("balances --account 1")).anyMatch(row -> row.startsWith("1,0,200,0"));
            assertEntriesAddUp(local);
            assertTheLastSettledFillIsRecorded(local);
        }
    }

    /** It leaves order management with members at both sites. */
    static void interruptASwitchover(TestCluster local) throws IOException {
        Process command = new ProcessBuilder(Run.commandLine(
                        List.of("switchover", "--dir", local.dir().toString(), "--to", "standby")))
                .redirectErrorStream(true)
                .start();
        try (var out = command.inputReader()) {
            List<String> steps = new ArrayList<>();
            assertThat(out.lines().anyMatch(line -> steps.add(line) && line.contains("leads oms-1")))
                    .isTrue();
            // Orders go to and fro until all have moved, so nothing slow may be left.
            assertThat(steps).contains("gateway-standby-1 is ready");
            for (String group : List.of("oms-1", "matching-1", "bus-1")) {
                assertThat(steps)
                        .contains(group + "-standby-b is ready")
                        .noneMatch(line -> line.contains(group + "-standby-c"));
            }
        } finally {
            command.destroyForcibly().onExit().join();
        }
    }

    static void createWithTwoGroupsOfEachKind(TestCluster local) throws IOException {
        Layout layout = new Layout()
                .port(local.port())
                .instruments(4)
                .accounts(20)
                .gateways(1)
                .replicas(1)
                .omsGroups(2)
                .matchingGroups(2)
                .standby(true);
        Cluster.create(local.dir(), layout).close();
        Path file = Cluster.fileIn(local.dir());
        Files.writeString(
                file,
                Files.readString(file).replaceFirst("snapshot_every_bytes = .*", "snapshot_every_bytes = 262144"));
    }

    static void awaitStandby(TestCluster local, NodeProcess keeper) throws IOException {
        keeper.start();
        try (Cluster cluster = local.open()) {
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> StandbyStatus.of(cluster).isCurrent()))
                    .as(StandbyStatus.of(cluster).summary())
                    .isTrue();
        }
    }

    /** Returns once the standby's ledger has all that oms-1 has written so far. */
    static void awaitFarRecord(TestCluster local) throws IOException {
        try (Cluster cluster = local.open()) {
            Positions written =
                    Positions.of(cluster.node(local.leaderOf("oms-1")).status(TestCluster.PATIENCE));
            for (String stream : List.of("trades-1", "changes-1", "requests-1")) {
                assertThat(Await.until(
                                TestCluster.PATIENCE,
                                () -> Positions.of(cluster.node("keeper-standby")
                                                        .status(TestCluster.PATIENCE))
                                                .received(stream)
                                                .id()
                                        >= written.output(stream).last().id()))
                        .as(stream)
                        .isTrue();
            }
        }
    }

    /** Repeats a withdrawal or a revocation until the standby has it. */
    static void confirm(TestCluster local, String change) throws IOException {
        assertThat(Await.until(TestCluster.PATIENCE, () -> local.run(change).exit() == 0))
                .as(change)
                .isTrue();
    }

    static void killTheServingSite(TestCluster local) throws IOException {
        try (Cluster cluster = local.open()) {
            for (NodeProcess process : cluster.localProcesses()) {
                process.kill();
            }
            NodeProcess.stop(cluster.localProcesses());
        }
    }

    /** The ledger's trades and transfers lead to the new balances, with nothing for an opening to make up. */
    static void assertWholeRecord(TestCluster local) {
        assertEntriesAddUp(local);
        assertThat(local.ok("requests --account 1")).hasSizeGreaterThan(100);
    }

    private static void assertEntriesAddUp(TestCluster local) {
        assertThat(local.ok("verify"))
                .anyMatch(line -> line.contains("its entries add up"))
                .noneMatch(line -> line.matches(".*(undid posted entries in [1-9]|LOST|not checked).*"));
    }

    private static void assertTheLastSettledFillIsRecorded(TestCluster local) throws IOException {
        NodeConfig ledger = local.process("ledger-standby-1").node();
        String last = " FROM trades WHERE oms_group = 2 ORDER BY id DESC LIMIT 1";
        assertThat(Generations.of(KeeperFaultsTest.number(ledger, "SELECT id" + last)))
                .isEqualTo(2);
        String fill = ".*,fill," + KeeperFaultsTest.number(ledger, "SELECT matching_group" + last) + ",[0-9]+,"
                + KeeperFaultsTest.number(ledger, "SELECT result_id" + last) + ",.*";
        for (String side : List.of("buyer", "seller")) {
            assertThat(local.ok(
                            "requests --results --account " + KeeperFaultsTest.number(ledger, "SELECT " + side + last)))
                    .anyMatch(row -> row.matches(fill));
        }
    }

    private static FinalCut cutWithAnyLoss(KeeperFolder folder) throws IOException {
        try {
            return new FinalCut(folder, Set.of());
        } catch (KestrelException refusal) {
            String[] parts = String.valueOf(refusal.getMessage()).split("--accept-lost-log ", -1);
            assertThat(parts).hasSize(2);
            return new FinalCut(folder, Set.of(parts[1].split(",", -1)));
        }
    }

    /** As if each group's feed had stopped at a moment of its own. */
    private void assertSoundWithShorterLogs(NodeConfig keeper, Random random) throws IOException {
        Path copy = Files.createTempDirectory(dir, "keeper");
        try (Stream<Path> files = Files.walk(keeper.dataDir())) {
            // Nothing may mend the logs, or know that they were longer.
            for (Path file : files.skip(1)
                    .filter(path -> !path.toString().matches(".*/(second(/.*)?|synced-[^/]+)"))
                    .toList()) {
                Path twin = Files.copy(file, copy.resolve(keeper.dataDir().relativize(file)));
                if (twin.toString().matches(".*/log-[^/]+/[0-9]+")) {
                    try (FileChannel log = FileChannel.open(twin, StandardOpenOption.WRITE)) {
                        log.truncate(Math.max(0, log.size() - random.nextInt(300_000)));
                    }
                }
            }
        }
        var folder = new KeeperFolder(new NodeConfig(keeper.name(), keeper.group(), keeper.address(), copy));
        try (FinalCut cut = cutWithAnyLoss(folder)) {
            cut.settle(2, 0);
            Map<Integer, Long> surplus = new HashMap<>();
            long unmatchedOrders = 0;
            for (String group : cut.groups()) {
                if (cut.machineOf(group) instanceof OmsMachine oms) {
                    assertThat(List.of(oms.strayResults(), oms.awaitingReceipt(1), oms.awaitingReceipt(2)))
                            .containsOnly(0L);
                    unmatchedOrders += oms.openOrders();
                    addFunds(oms, surplus);
                } else {
                    unmatchedOrders -= ((MatchingMachine) cut.machineOf(group)).restingOrders();
                }
            }
            assertThat(unmatchedOrders).isZero();
            assertThat(surplus.values()).containsOnly(0L);
        }
    }

    private static void addFunds(OmsMachine oms, Map<Integer, Long> surplus) {
        Map<Integer, Long> needlesslyFrozen = new HashMap<>();
        var query = new OmsCall.GetTotals(0, 0);
        for (boolean more = true; more; ) {
            var page = (OmsReply.Totals) OmsReply.CODEC.decode(oms.onQuery(OmsCall.CODEC.encode(query)));
            for (OmsReply.AssetTotal total : page.assets()) {
                needlesslyFrozen.merge(total.asset(), total.frozen() - total.needed(), Long::sum);
                surplus.merge(total.asset(), total.available() + total.frozen() - total.deposited(), Long::sum);
            }
            query = page.next();
            more = page.more();
        }
        assertThat(needlesslyFrozen.values()).containsOnly(0L);
    }
}
