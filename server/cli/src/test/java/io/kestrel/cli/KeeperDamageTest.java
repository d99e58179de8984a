package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.site.StandbyStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No damage to a keeper's files lets a promotion undo a confirmed withdrawal unasked. */
class KeeperDamageTest {
    private static final String PROMOTE = SitesTest.PROMOTE + "standby";
    private static final String PAYOUT = "the-payout";

    @TempDir
    private Path dir;

    @Test
    void aPromotionMendsEveryFileFromItsSecondCopy() throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            SitesTest.createWithTwoGroupsOfEachKind(local);
            local.ok("up");
            local.ok(Tapes.load(dir, 20_000, 1));
            payOutAndStop(local, local::run);
            List<Path> firsts = filesOf(local).stream()
                    .filter(path -> path.toString().matches(".*/copy-\\d+/(?!second/).*"))
                    .toList();
            assertThat(firsts).anyMatch(path -> path.toString().matches(".*/state-[1-9]\\d*/oms-1"));
            for (Path first : firsts) {
                byte[] bytes = Files.readAllBytes(first);
                if (bytes.length > 0) {
                    bytes[bytes.length / 2] ^= 1;
                    Files.write(first, bytes);
                }
            }

            assertThat(local.ok(PROMOTE)).noneMatch(line -> line.contains("is damaged"));

            assertBalance(local, 70);
            SitesTest.assertWholeRecord(local);
        }
    }

    @Test
    void theKeeperFetchesAgainWhatBothCopiesHaveLost() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            payOutAndStop(local, local::run);
            damageThePayout(local, 2);
            local.run(PROMOTE).failedWith(1, "the log of oms-1 is damaged");

            local.ok("up");
            awaitTheStandby(local);
            local.ok("down");
            local.ok(PROMOTE);

            assertBalance(local, 70);
        }
    }

    @Test
    void withNeitherAPromotionWaitsUntilThatLossIsAccepted() throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            payOutAndStop(local, local::run);
            damageThePayout(local, 2);
            // This cuts the damage off.
            local.ok("start keeper-standby");
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.run("status").out().contains("ALARM: the log of oms-1 is damaged")))
                    .isTrue();

            Run refused = local.run(PROMOTE);
            refused.failedWith(1, "the log of oms-1 is damaged, and lacks its entries from");
            local.run(PROMOTE + " --accept-lost-log oms-1:1").failedWith(1, "is damaged");
            String acceptance = refused.err()
                    .substring(refused.err().indexOf("--accept-lost-log"))
                    .strip();

            assertThat(local.ok(PROMOTE + " " + acceptance))
                    .anyMatch(line -> line.startsWith("LOST, with any withdrawals and revocations: the log of oms-1"));
            assertBalance(local, 100);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.5.0, 1", "0.6.0, 1", "0.7.0, 2"})
    void theCopyOfAnEarlierReleaseIsPromotedOnlyWhole(String release, int copies) throws IOException {
        PreviousRelease old = new PreviousRelease(release);
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, " --replicas 1");
            for (String command : List.of("add-site standby", "down", "up")) {
                old.ok(local, command);
            }
            payOutAndStop(local, command -> old.run(local, command));
            damageThePayout(local, copies);
            local.run(PROMOTE).failedWith(1, "the log of oms-1 is damaged");

            // The refusal has made the second copy, and cut nothing off.
            flip(local, "uhe-payout", 2);
            local.ok(PROMOTE);

            assertBalance(local, 70);
        }
    }

    private static void payOutAndStop(TestCluster local, Function<String, Run> commands) throws IOException {
        commands.apply("add-accounts --from 21 --to 21").lines();
        commands.apply("deposit --account 21 --asset 0 --amount 100 --id in").lines();
        NodeConfig ledger = local.process("ledger-standby-1").node();
        // So the payout is in a later piece of the log.
        assertThat(Await.until(TestCluster.PATIENCE, () -> showsACurrentStandby(commands.apply("status"))))
                .isTrue();
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> KeeperFaultsTest.number(ledger, "SELECT COUNT(*) FROM changes WHERE name = 'in'") == 1))
                .isTrue();
        commands.apply("withdraw --account 21 --asset 0 --amount 30 --id " + PAYOUT)
                .lines();
        commands.apply("down").lines();
    }

    /** As {@link StandbyStatus#isCurrent}, which cannot ask an earlier release: under 5 s behind, and with no remark. */
    private static boolean showsACurrentStandby(Run status) {
        return status.out()
                .lines()
                .anyMatch(line -> line.matches(".* is [0-4]?[0-9]{1,3} ms behind, and could be promoted"));
    }

    private static void awaitTheStandby(TestCluster local) throws IOException {
        try (Cluster cluster = local.open()) {
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> StandbyStatus.of(cluster).isCurrent()))
                    .isTrue();
        }
    }

    private static void damageThePayout(TestCluster local, int copies) throws IOException {
        flip(local, PAYOUT, copies);
    }

    /** Flips the lowest bit of a text's first letter in each copy of the log. */
    private static void flip(TestCluster local, String text, int copies) throws IOException {
        List<Path> logs = filesOf(local).stream()
                .filter(file -> file.toString().contains("/log-oms-1/"))
                .toList();
        assertThat(logs).hasSize(copies);
        for (Path log : logs) {
            byte[] bytes = Files.readAllBytes(log);
            bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text)] ^= 1;
            Files.write(log, bytes);
        }
    }

    private static List<Path> filesOf(TestCluster local) throws IOException {
        try (Stream<Path> files =
                Files.walk(local.process("keeper-standby").node().dataDir())) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    private static void assertBalance(TestCluster local, long units) {
        assertThat(local.ok("balances --account 21")).anyMatch(row -> row.startsWith("21,0," + units + ","));
    }
}
