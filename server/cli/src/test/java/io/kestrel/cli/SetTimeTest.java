package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.lab.drill.Need;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.platform.real.disk.SharedScratchpad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real processes that come back under other clocks. */
class SetTimeTest {
    /** It is noon there, so that no day ends meanwhile. */
    private final ZoneOffset zone =
            ZoneOffset.ofHours(12 - OffsetDateTime.now(ZoneOffset.UTC).getHour());

    @TempDir
    Path dir;

    @BeforeEach
    void needFaketime() {
        assumeTrue(Need.FAKETIME.isMet(), "this needs libfaketime");
    }

    @Test
    void clocksThatWereSetForwardCloseNoDayUntilTheOperatorHasThemTaken() throws IOException {
        try (var local = new TestCluster(dir)) {
            local.runUnderClock("-1d", "up --instruments 4 --accounts 20 --feeds 0 --port " + local.port())
                    .lines();
            local.ok("deposit --account 1 --asset 0 --amount 7 --id yesterday");
            local.ok("down");
            local.ok("up");

            awaitAlarm(local, "behind most of its hosts' clocks");
            assertThat(local.run("status").out()).contains("kestrel set-time");
            local.run(statementOf(-1)).failedWith(1, "kestrel set-time");
            assertThat(local.ok("set-time")).anyMatch(line -> line.startsWith("matching-1 has moved its date forward"));

            local.ok("deposit --account 1 --asset 0 --amount 5 --id today");
            assertThat(String.join("\n", local.ok(statementOf(-1))))
                    .contains("yesterday")
                    .doesNotContain("today");
            assertThat(local.run("status").out()).doesNotContain("set-time");
        }
    }

    @Test
    void aRebootOntoClocksThatAreAheadBooksNothingOnTheFalseDay() throws IOException {
        try (var local = new TestCluster(dir).up("--replicas 1");
                Cluster cluster = local.open()) {
            local.ok("down");
            for (var node : cluster.config().nodes()) {
                SharedScratchpad.delete(cluster.config().id(), node.name());
            }
            local.runUnderClock("+2d", "up").lines();
            local.ok("deposit --account 1 --asset 0 --amount 7 --id misdated");
            local.runUnderClock("+2d", statementOf(0)).failedWith(1, "after a long outage");
            local.ok("down");
            local.ok("up");

            assertThat(local.ok("set-time")).anyMatch(line -> line.startsWith("oms-1 has moved its date back"));

            local.awaitStatus("no alarm", status -> alarmsOf(status).isEmpty());
            assertThat(local.ok(statementOf(0))).anyMatch(row -> row.contains("misdated"));
        }
    }

    @Test
    void aReadersFastClockGetsNoAnswerForATimeToCome() throws IOException {
        try (var local = new TestCluster(dir).up("--replicas 1")) {
            long nowMs = System.currentTimeMillis();
            for (String question : List.of("book I1 --at ", "requests --account 1 --results --to ")) {
                local.runUnderClock("+2d", question + (nowMs + 86_400_000)).failedWith(2, "is not yet past");
                local.runUnderClock("+2d", question + nowMs).lines();
            }
        }
    }

    /** What is left knows of the closing: the ledgers and the bus, or order management alone. With two groups, no row after the backup counts. */
    @ParameterizedTest
    @CsvSource({"oms-1-a oms-2-a, ''", "bus-1-a ledger-1, --bus-lost"})
    void aRestoreOnClocksThatAreStillInAClosedDayBooksNothingOnIt(String lostNodes, String option) throws IOException {
        try (var local = new TestCluster(dir.resolve("cluster"))) {
            local.runUnderClock(
                            "-1d",
                            "up --replicas 1 --oms-groups 2 --instruments 4 --accounts 20 --feeds 0 --port "
                                    + local.port())
                    .lines();
            local.ok("deposit --account 1 --asset 0 --amount 100 --id saved");
            local.runUnderClock("-1d", "backup --hold-ms 1000 --to " + dir.resolve("backup"))
                    .lines();
            local.ok("deposit --account 1 --asset 0 --amount 20 --id lost");
            local.ok("down");
            local.ok("up");
            local.ok("set-time");
            List<String> printed = local.ok(statementOf(-1));
            local.ok("down");
            for (String node : lostNodes.split(" ", -1)) {
                new Disks(local, dir).erase(node);
            }

            local.runUnderClock("-1d", "restore --accept-data-loss --from " + dir.resolve("backup") + " " + option)
                    .lines();
            local.runUnderClock("-1d", "up").lines();
            if (!option.isEmpty()) {
                local.ok("repair-bus");
            }
            local.ok("deposit --account 1 --asset 0 --amount 3 --id after");
            local.ok("down");
            local.ok("up");
            local.ok("set-time");

            if (option.isEmpty()) {
                assertThat(local.ok(statementOf(-1))).isEqualTo(printed);
            } else {
                local.run(statementOf(-1)).failedWith(1, "may lack entries");
            }
        }
    }

    private String statementOf(int daysAhead) {
        return "statement --date " + OffsetDateTime.now(zone).toLocalDate().plusDays(daysAhead) + " --zone=" + zone;
    }

    private static void awaitAlarm(TestCluster local, String words) throws IOException {
        local.awaitStatus("the alarm", status -> alarmsOf(status).contains(words));
    }

    private static String alarmsOf(ClusterStatus status) {
        return status.nodes().stream()
                .flatMap(node -> Stream.ofNullable(node.replica()))
                .flatMap(replica -> replica.alarms().stream())
                .collect(Collectors.joining("\n"));
    }
}
