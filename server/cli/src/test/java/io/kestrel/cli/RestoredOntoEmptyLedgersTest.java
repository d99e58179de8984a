package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredOntoEmptyLedgersTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostDayFailsAndALaterBackupChangesNoOther(boolean hasOldLedger, @TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
            local.ok("deposit --account 2 --asset 0 --amount 1 --id later");
            local.ok("verify");
            Path oldLedger = new Disks(local, dir).copyOf("ledger-1");
            local.ok("withdraw --account 1 --asset 0 --amount 300 --id payout");
            String lostDay = statementOfADayThatEndsNow();
            assertThat(local.ok(lostDay)).anyMatch(line -> line.contains("payout"));
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("new"));
            local.ok("down");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "ledger-1")) {
                new Disks(local, dir).erase(node);
            }
            if (hasOldLedger) {
                new Disks(local, dir).putBack("ledger-1", oldLedger);
            }
            local.ok("restore --bus-lost --accept-data-loss --generation 2 --from " + dir.resolve("old"));
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("old"));
            String restoresDay = statementOfADayThatEndsNow();
            List<String> given = local.ok(restoresDay);
            Run lost = local.run(lostDay);
            Run dayAfter = local.run(lostDay.replaceFirst("--date [^ ]+ ", ""));

            local.ok("stop ledger-1");
            local.ok("restore --record-only --from " + dir.resolve("new"));
            local.ok("up");

            assertAll(
                    () -> dayAfter.failedWith(1, "and nothing proves otherwise"),
                    () -> lost.failedWith(1, "and nothing proves otherwise"),
                    () -> assertThat(local.ok(restoresDay)).isEqualTo(given));
            local.ok("verify");
        }
    }

    @Test
    void aLaterBackupChangesNoDayThroughAnEmptiedLedger(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restoresDay = restoreTheOlderOfTwoBackups(local, dir);
            List<String> given = local.ok(restoresDay);

            local.ok("stop ledger-1");
            new Disks(local, dir).erase("ledger-1");
            Files.delete(local.dir().resolve("generations/2.plan"));
            local.ok("restore --record-only --from " + dir.resolve("new"));
            local.ok("start ledger-1");
            local.ok("await ledger-1");

            assertThat(local.ok(restoresDay)).isEqualTo(given);
            local.ok("verify");
        }
    }

    @Test
    void norWhenTheWholeVenueIsRestoredFromIt(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restoresDay = restoreTheOlderOfTwoBackups(local, dir);
            List<String> given = local.ok(restoresDay);

            local.ok("down");
            new Disks(local, dir).erase("ledger-1");
            local.ok("restore --bus-lost --accept-data-loss --generation 3 --from " + dir.resolve("new"));
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("new"));

            assertThat(local.ok(restoresDay)).isEqualTo(given);
            local.ok("verify");
            long rows = KeeperFaultsTest.number(
                    local.process("ledger-1").node(), "SELECT COUNT(*) FROM changes WHERE name = 'payout'");
            assertThat(rows).as("the payout's rows").isPositive();
        }
    }

    @Test
    void ledgersThatAreAllEmptyGetItWholeAndTheDayFails(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restoresDay = restoreTheOlderOfTwoBackups(local, dir);

            local.ok("down");
            new Disks(local, dir).erase("ledger-1");
            new Disks(local, dir).erase("ledger-2");
            local.ok("restore --bus-lost --accept-data-loss --generation 3 --from " + dir.resolve("new"));
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("new"));

            local.run(restoresDay).failedWith(1, "and nothing proves otherwise");
            assertThat(KeeperFaultsTest.number(
                            local.process("ledger-1").node(), "SELECT COUNT(*) FROM changes WHERE name = 'payout'"))
                    .isPositive();
        }
    }

    @Test
    void norWhenNoLedgerAndNoPlanShowsWhatWasGivenUp(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restoresDay = restoreTheOlderOfTwoBackups(local, dir);
            List<String> given = local.ok(restoresDay);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("since"));
            for (String ledger : List.of("ledger-1", "ledger-2")) {
                local.ok("stop " + ledger);
                new Disks(local, dir).erase(ledger);
            }

            Files.delete(local.dir().resolve("generations/2.plan"));
            local.ok("restore --record-only --from " + dir.resolve("new"));
            local.ok("restore --record-only --from " + dir.resolve("since"));
            local.ok("up");

            assertThat(local.ok(restoresDay)).isEqualTo(given);
        }
    }

    @Test
    void norAfterAPromotion(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            // It is confirmed only once the standby has it.
            local.ok("withdraw --account 1 --asset 0 --amount 300 --id payout");
            local.ok("stop keeper-standby");
            local.ok("deposit --account 1 --asset 0 --amount 555 --id given-up");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("new"));
            local.ok("down");
            local.ok(SitesTest.PROMOTE + "standby");
            String promotionsDay = statementOfADayThatEndsNow();
            List<String> given = local.ok(promotionsDay);
            assertThat(given).anyMatch(line -> line.contains("payout")).noneMatch(line -> line.contains("given-up"));
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("since"));
            local.ok("stop ledger-standby-1");
            new Disks(local, dir).erase("ledger-standby-1");

            local.ok("restore --record-only --from " + dir.resolve("new"));
            local.ok("restore --record-only --from " + dir.resolve("since"));
            local.ok("start ledger-standby-1");
            local.ok("await ledger-standby-1");

            assertThat(local.ok(promotionsDay)).isEqualTo(given);
            local.ok("verify");
        }
    }

    @Test
    void aNewBusDoesNotProveThatTheRecordIsWhole(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
            local.ok("withdraw --account 1 --asset 0 --amount 300 --id payout");
            String lostDay = statementOfADayThatEndsNow();
            assertThat(local.ok(lostDay)).anyMatch(line -> line.contains("payout"));
            local.ok("down");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "ledger-1")) {
                new Disks(local, dir).erase(node);
            }
            local.ok("format bus-1-a");

            local.ok("restore --accept-data-loss --generation 2 --from " + dir.resolve("old"));
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("old"));

            local.run(lostDay).failedWith(1, "and nothing proves otherwise");
        }
    }

    @Test
    void noEntryIsPrintedBehindAGapThatARestoreHasFound(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
            depositBeyondTheBussReach(local);
            local.ok("stop ledger-1");
            new Disks(local, dir).erase("ledger-1");
            local.ok("start ledger-1");
            local.ok("await ledger-1");
            local.ok("withdraw --account 1 --asset 0 --amount 4000 --id payout");
            awaitChange(local, "ledger-1", "name = 'payout'");
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("old"));
            local.ok("up");

            assertThat(local.ok(statementOfADayThatEndsNow()))
                    .anyMatch(line -> line.contains(",in,"))
                    .noneMatch(line -> line.contains("payout") || line.contains(",restore,"));
            local.ok("verify");
        }
    }

    @Test
    void aLaterBackupFillsNoGapThatEndsBeforeItDoes(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Disks disks = new Disks(local, dir);
            local.ok("add-ledger --hosts 127.0.0.1");
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
            depositBeyondTheBussReach(local);
            // The bus keeps what follows, which moves no funds.
            local.ok("register-consumer --stream changes-1 idle");
            local.ok("revoke trade 2 --serial 1");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("new"));
            local.ok("down");
            disks.erase("ledger-1");
            disks.erase("ledger-2");
            local.ok("up");
            awaitChange(local, "ledger-1", "detail LIKE 'revoke%'");
            awaitChange(local, "ledger-2", "detail LIKE 'revoke%'");
            local.ok("down");
            local.ok("restore --accept-data-loss --from " + dir.resolve("old"));
            local.ok("up");
            String restoresDay = statementOfADayThatEndsNow();
            List<String> given = local.ok(restoresDay);
            assertThat(given).noneMatch(line -> line.contains("wire"));

            local.ok("stop ledger-1");
            disks.erase("ledger-1");
            local.ok("restore --record-only --from " + dir.resolve("new"));
            local.ok("start ledger-1");
            local.ok("await ledger-1");

            List<String> again = local.ok(restoresDay);
            assertThat(again).isEqualTo(given);
            local.ok("verify");
        }
    }

    @Test
    void aStandbysSecondLedgerBringsBackNothingThatWasGivenUpWithoutIt(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            Disks disks = new Disks(local, dir);
            local.ok("add-ledger --hosts 127.0.0.1");
            local.ok("add-site west");
            local.ok("down");
            local.ok("up --standby-is-not-promoted");
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
            local.ok("deposit --account 1 --asset 0 --amount 5000 --id wire");
            switchOver(local, "west");
            awaitChange(local, "ledger-west-2", "name = 'wire'");
            switchOver(local, "primary");
            local.ok("down");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "ledger-1", "ledger-2")) {
                disks.erase(node);
            }
            local.ok("restore --bus-lost --accept-data-loss --without-standby --generation 3 --from "
                    + dir.resolve("old"));
            disks.erase("keeper-west");
            disks.erase("ledger-west-1");
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("old"));
            String restoresDay = statementOfADayThatEndsNow();
            List<String> given = local.ok(restoresDay);
            assertThat(given).noneMatch(line -> line.contains("wire"));

            switchOver(local, "west");
            local.ok("await ledger-west-2");

            List<String> again = local.ok(restoresDay);
            assertThat(again).isEqualTo(given);
        }
    }

    @Test
    void aLaterBackupChangesNoDayOfARestoreByThePreviousRelease(@TempDir Path dir) throws IOException {
        PreviousRelease old = new PreviousRelease("0.5.0");
        try (TestCluster local = new TestCluster(dir.resolve("cluster"))) {
            Upgrades.create(old, local, " --replicas 1");
            old.ok(local, "deposit --account 1 --asset 0 --amount 1000 --id in");
            old.ok(local, "backup --hold-ms 1000 --to " + dir.resolve("old"));
            old.ok(local, "withdraw --account 1 --asset 0 --amount 300 --id payout");
            old.ok(local, "backup --hold-ms 1000 --to " + dir.resolve("new"));
            old.ok(local, "down");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "ledger-1")) {
                new Disks(local, dir).erase(node);
            }
            old.ok(local, "restore --bus-lost --accept-data-loss --generation 2 --from " + dir.resolve("old"));
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("old"));
            Upgrades.awaitNewestRules(local, "oms-1");
            String restoresDay = statementOfADayThatEndsNow();
            List<String> given = local.ok(restoresDay);
            assertThat(given).noneMatch(line -> line.contains("payout"));

            local.ok("stop ledger-1");
            local.ok("restore --record-only --from " + dir.resolve("new"));
            local.ok("up");

            List<String> again = local.ok(restoresDay);
            assertThat(again).isEqualTo(given);
        }
    }

    @Test
    void noEntryIsPrintedBehindAFillThatALostGroupNeverPublished(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2")) {
            for (int seller : List.of(1, 3)) {
                local.ok("deposit --account " + seller + " --asset 1 --amount 7 --id stock-" + seller);
            }
            local.ok("deposit --account 2 --asset 0 --amount 700 --id cash");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
            try (Cluster cluster = local.open()) {
                try (var maker = new TestTrader(cluster, cluster.tradeKey(1));
                        var taker = new TestTrader(cluster, cluster.tradeKey(2))) {
                    assertThat(maker.sell(1, 100, 7)).isEqualTo(Outcome.ACCEPTED);
                    // So the taker's group cannot publish the trade.
                    local.ok("stop bus-1-a");
                    assertThat(taker.buy(1, 100, 7)).isEqualTo(Outcome.ACCEPTED);
                }
                local.ok("stop oms-2-a");
                local.ok("start bus-1-a");
                OmsClient makers = cluster.venue().groups().get(0);
                assertThat(Await.until(
                                TestCluster.PATIENCE, () -> makers.venue().openOrders() == 0))
                        .isTrue();
                try (var maker = new TestTrader(cluster, cluster.tradeKey(1));
                        var other = new TestTrader(cluster, cluster.tradeKey(3))) {
                    assertThat(other.sell(1, 100, 7)).isEqualTo(Outcome.ACCEPTED);
                    assertThat(maker.buy(1, 100, 7)).isEqualTo(Outcome.ACCEPTED);
                }
            }
            NodeConfig ledger = local.process("ledger-1").node();
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> KeeperFaultsTest.number(ledger, "SELECT COUNT(*) FROM trades") > 0))
                    .isTrue();
            local.ok("down");
            new Disks(local, dir).erase("oms-2-a");
            local.ok("restore --accept-data-loss --from " + dir.resolve("old"));
            local.ok("up");

            String day = String.join("\n", local.ok(statementOfADayThatEndsNow()));
            assertThat(day).contains("stock-1").doesNotContain(",-700,-700");
            local.ok("verify");
        }
    }

    @Test
    void noTradeIsPrintedWithoutTheDepositThatPaidForIt(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            local.ok("deposit --account 2 --asset 1 --amount 7 --id stock");
            local.ok("deposit --account 1 --asset 0 --amount 1 --id in");
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
            local.ok("verify");
            NodeConfig ledger = local.process("ledger-1").node();
            long changeId = KeeperFaultsTest.number(ledger, "SELECT id FROM change_cursors");
            // A ledger posts each stream by itself, so this holds back only the changes.
            execute(ledger, "CREATE TRIGGER held BEFORE INSERT ON changes BEGIN SELECT RAISE(ABORT, 'held'); END");
            local.ok("deposit --account 1 --asset 0 --amount 700 --id cash");
            try (Cluster cluster = local.open();
                    var maker = new TestTrader(cluster, cluster.tradeKey(2));
                    var taker = new TestTrader(cluster, cluster.tradeKey(1))) {
                assertThat(maker.sell(1, 100, 7)).isEqualTo(Outcome.ACCEPTED);
                assertThat(taker.buy(1, 100, 7)).isEqualTo(Outcome.ACCEPTED);
            }
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> KeeperFaultsTest.number(ledger, "SELECT COUNT(*) FROM trades") > 0))
                    .isTrue();
            local.ok("down");
            assertThat(KeeperFaultsTest.number(ledger, "SELECT id FROM change_cursors"))
                    .isEqualTo(changeId);
            execute(ledger, "DROP TRIGGER held");
            for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a")) {
                new Disks(local, dir).erase(node);
            }
            local.ok("restore --bus-lost --accept-data-loss --generation 2 --from " + dir.resolve("old"));
            local.ok("up");
            local.ok("repair-bus --consumers-from " + dir.resolve("old"));

            assertThat(local.ok(statementOfADayThatEndsNow()))
                    .anyMatch(line -> line.contains(",in,"))
                    .noneMatch(line -> line.contains(",-699"));
            local.ok("verify");
        }
    }

    @Test
    void aLedgerWithNoCountOfMovesBringsBackNothingThatAPromotionGaveUp(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --standby")) {
            local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
            local.ok("withdraw --account 1 --asset 0 --amount 300 --id payout");
            local.ok("stop keeper-standby");
            local.ok("deposit --account 1 --asset 0 --amount 555 --id given-up");
            awaitChange(local, "ledger-1", "name = 'given-up'");
            NodeConfig old = local.process("ledger-1").node();
            local.ok("down");
            local.ok(SitesTest.PROMOTE + "standby");
            String promotionsDay = statementOfADayThatEndsNow();
            List<String> given = local.ok(promotionsDay);
            assertThat(given).anyMatch(line -> line.contains("payout")).noneMatch(line -> line.contains("given-up"));

            // As on a rebuilt host whose ledger last ran 0.5.0.
            local.ok("down");
            Files.delete(local.dir().resolve("generations/ledger-1.moves"));
            Files.delete(old.dataDir().resolve("moves"));
            local.ok("up");
            switchOver(local, "primary");
            awaitChange(local, "ledger-1", "name = 'given-up'");

            assertThat(local.ok(promotionsDay)).isEqualTo(given);
            local.ok("verify");
        }
    }

    private static void execute(NodeConfig ledger, String command) throws IOException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:sqlite:" + ledger.dataDir().resolve("ledger.db"));
                Statement statement = connection.createStatement()) {
            statement.execute(command);
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    private static void switchOver(TestCluster local, String site) throws IOException {
        try (Cluster cluster = local.open()) {
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> StandbyStatus.of(cluster).isCurrent()))
                    .isTrue();
        }
        local.ok("switchover --to " + site);
    }

    /** Returns once the bus has trimmed it. */
    private static void depositBeyondTheBussReach(TestCluster local) throws IOException {
        local.ok("deposit --account 1 --asset 0 --amount 5000 --id wire");
        awaitChange(local, "ledger-1", "name = 'wire'");
        try (Cluster cluster = local.open()) {
            var describe = new BusCall.Describe("changes-1");
            long lastId =
                    cluster.bus().call(describe, TestCluster.PATIENCE).tail().id();
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> cluster.bus()
                                            .call(describe, TestCluster.PATIENCE)
                                            .trimmed()
                                            .id()
                                    >= lastId))
                    .isTrue();
        }
    }

    private static void awaitChange(TestCluster local, String ledger, String condition) throws IOException {
        NodeConfig node = local.process(ledger).node();
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> KeeperFaultsTest.number(node, "SELECT COUNT(*) FROM changes WHERE " + condition) > 0))
                .as("%s has a change with %s", ledger, condition)
                .isTrue();
    }

    /** Returns the command for the statement of the restore's day, which has ended. */
    private static String restoreTheOlderOfTwoBackups(TestCluster local, Path dir) throws IOException {
        Disks disks = new Disks(local, dir);
        local.ok("add-ledger --hosts 127.0.0.1");
        local.ok("deposit --account 1 --asset 0 --amount 1000 --id in");
        local.ok("backup --hold-ms 1000 --to " + dir.resolve("old"));
        local.ok("withdraw --account 1 --asset 0 --amount 300 --id payout");
        local.ok("backup --hold-ms 1000 --to " + dir.resolve("new"));
        local.ok("down");
        for (String node : List.of("oms-1-a", "matching-1-a", "bus-1-a", "ledger-1", "ledger-2")) {
            disks.erase(node);
        }
        local.ok("restore --bus-lost --accept-data-loss --generation 2 --from " + dir.resolve("old"));
        local.ok("up");
        local.ok("repair-bus --consumers-from " + dir.resolve("old"));
        String restoresDay = statementOfADayThatEndsNow();
        assertThat(local.ok(restoresDay)).noneMatch(line -> line.contains("payout"));
        local.ok("verify");
        return restoresDay;
    }

    private static String statementOfADayThatEndsNow() throws IOException {
        Instant midnight = Instant.now().plusSeconds(2).truncatedTo(ChronoUnit.SECONDS);
        Await.until(TestCluster.PATIENCE, () -> Instant.now().isAfter(midnight));
        int second = LocalTime.ofInstant(midnight, ZoneOffset.UTC).toSecondOfDay();
        ZoneOffset zone = ZoneOffset.ofTotalSeconds(second < 43_200 ? -second : 86_400 - second);
        return "statement --account 1 --date "
                + LocalDate.ofInstant(midnight, zone).minusDays(1) + " --zone=" + zone;
    }
}
