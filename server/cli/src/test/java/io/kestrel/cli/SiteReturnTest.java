package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterEdits;
import io.kestrel.config.Sites;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.site.SiteSteps;
import io.kestrel.operations.site.StandbyStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which site serves after restores, promotions and restarts, whether or not the other can be heard. */
class SiteReturnTest {
    private static final List<String> REPLICAS = List.of("oms-1-a", "matching-1-a", "bus-1-a");
    private static final String ASKS = "asks whether the standby site has been promoted";
    private static final String PROMOTE = SitesTest.PROMOTE + "standby";

    @TempDir
    private Path dir;

    @Test
    void anOldSiteInALaterGenerationServesNobodyAndYieldsToThePromotedOne() throws IOException {
        try (TestCluster old = new TestCluster(dir.resolve("old")).up("--replicas 1 --standby");
                TestCluster far = new TestCluster(dir.resolve("far"))) {
            old.ok("backup --to " + dir.resolve("backup"));
            old.ok("down");
            moveTheStandby(old, far);
            for (int restores = 0; restores < 2; restores++) {
                old.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
                REPLICAS.forEach(node -> old.ok("start " + node));
                old.ok("resume");
                SitesTest.killTheServingSite(old);
            }
            far.ok(PROMOTE);
            far.ok("down");
            assertThat(generationOf(old)).isGreaterThan(generationOf(far));

            for (String node : REPLICAS) {
                startAndSeeItAsk(old, node);
            }
            far.ok("start oms-1-standby-a");

            for (String node : REPLICAS) {
                old.process(node).awaitExit();
                assertThat(Files.readString(old.process(node).log())).contains("knows of a promotion");
            }
            // The old site has had no keeper since, so the promoted one waits for nobody.
            far.ok("start matching-1-standby-a");
            far.ok("start bus-1-standby-a");
            far.ok("deposit --account 1 --asset 0 --amount 5 --id after");
        }
    }

    @Test
    void itYieldsToOneThatRunsThePreviousReleaseWhoseOwnNodesCanBeUpgraded() throws IOException {
        PreviousRelease previous = new PreviousRelease("0.7.0");
        try (TestCluster old = new TestCluster(dir.resolve("old"));
                TestCluster far = new TestCluster(dir.resolve("far"))) {
            Upgrades.create(previous, old, " --replicas 1");
            previous.ok(old, "add-site standby");
            previous.ok(old, "down");
            previous.ok(old, "up");
            previous.ok(old, "down");
            moveTheStandby(old, far);
            previous.ok(far, PROMOTE);

            NodeProcess replica = old.process("oms-1-a");
            replica.start();
            assertThat(Await.until(TestCluster.PATIENCE, () -> !replica.isRunning() || serves(old, "oms-1-a")))
                    .isTrue();
            assertThat(Files.readString(replica.log())).contains("knows of a promotion");

            far.ok("stop bus-1-standby-a");
            far.ok("start bus-1-standby-a");
            far.leaderOf("bus-1");
        }
    }

    @Test
    void aPromotionWorksAlthoughTheOperatorsKeyIsRevoked() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            Path key = Files.writeString(
                    Files.createTempFile(dir, "alice", ".key"),
                    local.ok("key admin alice").get(0));
            SitesTest.confirm(local, "revoke admin operator --serial 1 --key-file " + key);
            local.run(PROMOTE).failedWith(1, "the old site is not stopped");
            SitesTest.killTheServingSite(local);

            local.ok(PROMOTE);

            local.ok("resume --key-file " + key);
            local.ok("verify --key-file " + key);
        }
    }

    @Test
    void aGroupThatHasNeverHeardTheKeeperAsksToo() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            local.ok("stop keeper-standby");
            local.ok("add-group matching");
            local.ok("down");

            startAndSeeItAsk(local, "matching-2-a");
            startAndSeeItAsk(local, "oms-1-a");
        }
    }

    @Test
    void aReplicaThatASwitchoverLeavesTakesNoWordFromItsOwnSitesKeeper() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            local.ok("down");
            Path file = Cluster.fileIn(dir);
            Files.writeString(file, ClusterEdits.withMove(Files.readString(file), new Sites.Move(false, "standby")));
            local.ok("start keeper-primary");
            try (Cluster cluster = local.open()) {
                assertThat(Await.until(
                                TestCluster.PATIENCE,
                                () -> StandbyStatus.of(cluster).keeper().replica() != null))
                        .isTrue();

                startAndSeeItAsk(local, "oms-1-a");

                assertThat(Await.until(Duration.ofSeconds(10), () -> serves(local, "oms-1-a")))
                        .isFalse();
            }
        }
    }

    @Test
    void withASilentKeeperAReplicaStartsOnALeadersWordOrOnceOnTheOperators() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            assertThat(Files.readString(local.process("keeper-standby").log())).doesNotContain("gives only its status");
            local.ok("stop keeper-standby");
            local.ok("stop oms-1-a");
            local.ok("start oms-1-a");
            local.leaderOf("oms-1");

            local.ok("down");
            startAndSeeItAsk(local, "oms-1-a");
            local.ok("start oms-1-a --standby-is-not-promoted");
            local.leaderOf("oms-1");

            local.ok("down");
            startAndSeeItAsk(local, "oms-1-a");
            local.ok("up");
        }
    }

    @Test
    void noNodeTakesASwitchoverAfterARestoreForAPromotion() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            local.ok("backup --to " + dir.resolve("backup"));
            local.ok("deposit --account 1 --asset 0 --amount 5 --id lost");
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");
            local.ok("resume");
            long bus = local.process("bus-1-a").pid().orElseThrow();

            local.ok("switchover --to standby");

            assertThat(Files.readString(local.process("bus-1-a").log()))
                    .contains("as pid " + bus)
                    .doesNotContain("must not");
        }
    }

    @Test
    void aSwitchoverRefusesAFileFromBeforeARestore() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            Path file = Cluster.fileIn(local.dir());
            String before = Files.readString(file);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
            local.ok("up");
            SitesTest.awaitStandby(local, local.process("keeper-standby"));
            Files.writeString(file, before);

            local.run("switchover --to standby").failedWith(1, "has been restored into generation 3");

            assertThat(file).hasContent(before);
            assertThat(local.process("ledger-1").isRunning()).isTrue();
        }
    }

    @Test
    void aPromotionTakesNoSilenceForAStopAndKeepsEveryConfirmedRevocation() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            NodeProcess keeper = local.process("keeper-standby");
            local.ok("key trade 1 --serial 1");
            local.ok("key trade 1 --serial 2");
            local.ok("stop keeper-standby");
            local.run("revoke trade 1").failedWith(1, "the standby site does not have it");
            assertThat(revokedSerials(local)).containsExactly(1, 2);
            SitesTest.awaitStandby(local, keeper);
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("revoke trade 1 --serial 2").exit() == 0))
                    .isTrue();
            SitesTest.killTheServingSite(local);

            // As a frozen process does, it takes connections and says nothing.
            int port = local.process("oms-1-standby-a").node().address().port();
            try (ServerSocket silent = new ServerSocket(port, 50, InetAddress.getLoopbackAddress())) {
                local.run(PROMOTE).failedWith(1, "add --stopped oms-1-standby-a");
                assertThat(keeper.isRunning()).isTrue();
                local.run(PROMOTE + " --stopped oms-1-standby-a").failedWith(1, "" + silent.getLocalPort());
                assertThat(keeper.isRunning()).isFalse();
            }
            local.ok(PROMOTE);

            assertThat(revokedSerials(local)).containsExactly(1, 2);
        }
    }

    private static List<Integer> revokedSerials(TestCluster local) throws IOException {
        try (Cluster cluster = local.open()) {
            return cluster.venue().groups().get(0).revocations().stream()
                    .map(key -> key.serial())
                    .toList();
        }
    }

    private static void startAndSeeItAsk(TestCluster local, String node) throws IOException {
        NodeProcess process = local.process(node);
        String started = "as pid " + process.start();
        assertThat(Await.until(TestCluster.PATIENCE, () -> {
                    String log = Files.readString(process.log());
                    return log.contains(started) && log.lastIndexOf(ASKS) > log.lastIndexOf(started);
                }))
                .isTrue();
        assertThat(serves(local, node)).isFalse();
    }

    private static boolean serves(TestCluster local, String node) throws IOException {
        try (Cluster cluster = local.open()) {
            return new SiteSteps(cluster)
                            .ask(List.of(cluster.config().node(node)))
                            .get(0)
                            .replica()
                    != null;
        }
    }

    private static long generationOf(TestCluster site) throws IOException {
        try (Cluster cluster = site.open()) {
            return cluster.config().generation();
        }
    }

    /** Gives the standby site a folder of its own, which knows nothing of what the other does later. */
    private static void moveTheStandby(TestCluster from, TestCluster to) throws IOException {
        Files.createDirectories(to.dir().resolve("data"));
        Files.copy(Cluster.fileIn(from.dir()), Cluster.fileIn(to.dir()));
        try (Stream<Path> secrets = Files.walk(from.dir().resolve("secrets"))) {
            for (Path secret : secrets.toList()) {
                Files.copy(secret, to.dir().resolve(from.dir().relativize(secret)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        for (String node : List.of("keeper-standby", "ledger-standby-1")) {
            Files.move(
                    from.dir().resolve("data").resolve(node),
                    to.dir().resolve("data").resolve(node));
        }
    }
}
