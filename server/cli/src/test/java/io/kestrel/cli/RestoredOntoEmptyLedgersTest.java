package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.kestrel.operations.Await;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
            KnownBug.expectFailure(
                    "crate-2",
                    "the payout's rows",
                    () -> assertThat(rows).as("the payout's rows").isPositive());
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
    void norWhenOnlyThePlanShowsWhatWasGivenUp(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("--replicas 1")) {
            String restoresDay = restoreTheOlderOfTwoBackups(local, dir);
            List<String> given = local.ok(restoresDay);
            local.ok("backup --hold-ms 1000 --to " + dir.resolve("since"));
            for (String ledger : List.of("ledger-1", "ledger-2")) {
                local.ok("stop " + ledger);
                new Disks(local, dir).erase(ledger);
            }

            Path plan = local.dir().resolve("generations/2.plan");
            Files.move(plan, dir.resolve("plan"));
            local.run("restore --record-only --from " + dir.resolve("new")).failedWith(1, "no ledger shows which rows");
            Files.move(dir.resolve("plan"), plan);
            local.ok("restore --record-only --from " + dir.resolve("new"));
            local.ok("restore --record-only --from " + dir.resolve("since"));
            local.ok("up");

            assertThat(local.ok(restoresDay)).isEqualTo(given);
        }
    }

    @Test
    void norWhenThatIsThePlanOfAPromotion(@TempDir Path dir) throws IOException {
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
