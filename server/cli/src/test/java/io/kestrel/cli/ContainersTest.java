package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose addresses are not their hosts' own. */
class ContainersTest {
    @TempDir
    Path dir;

    @Test
    void hostsInNetworkNamespacesTradeThroughATranslatingRouter() throws IOException {
        inANamespace("python3", "containers.py", (printed, witnesses) -> {
            // Account 1 has bought twenty lots at 7.
            assertThat(printed)
                    .anyMatch(row -> row.startsWith("1,0,860,0"))
                    .anyMatch(row -> row.startsWith("1,1,1020,0"));
            assertThat(witnesses.toFile().list()).hasSize(9);
        });
    }

    @Test
    void noMoveBeginsWhileANodeOfTheNewSiteRunsOnAnotherHost() throws IOException {
        String refusal = "this waits for oms-1-standby-a, on other hosts. Stop them, and run this again\n";
        inANamespace(
                "bash",
                "early-node.sh",
                (printed, witnesses) -> assertThat(String.join("\n", printed))
                        .contains(refusal + "switchover exited with 1", refusal + "promote exited with 1"));
    }

    @Test
    void sixHostsSwitchOverAndPromoteAlthoughEachStepIsInterrupted() throws IOException {
        inANamespace(
                "python3",
                "two-sites.py moves",
                (printed, witnesses) -> assertThat(printed)
                        .anyMatch(line -> line.startsWith("west serves, and the standby site primary"))
                        .anyMatch(line -> line.startsWith("primary serves"))
                        .contains("60 requests")
                        .noneMatch(line -> line.matches(".*undid posted entries in [1-9].*"))
                        .filteredOn(line -> line.contains("its entries add up"))
                        .hasSize(2));
    }

    @Test
    void aRestoreOnAnotherHostTakesWhatOnlyTheStandbyHas() throws IOException {
        inANamespace(
                "python3",
                "two-sites.py restore",
                (printed, witnesses) -> assertThat(String.join("\n", printed))
                        .containsSubsequence(
                                "See that keeper-west runs",
                                "revoke trade key 1 of 1",
                                "transfer payout",
                                "withdrawal",
                                "its entries add up"));
    }

    @Test
    void threeHostsProveThatABackupLacksNothing() throws IOException {
        inANamespace(
                "python3",
                "three-hosts.py lossless",
                (printed, witnesses) -> assertThat(String.join("\n", printed))
                        .containsSubsequence("the backup lacks nothing", "its entries add up"));
    }

    @Test
    void aRestoreKeepsARevocationThatOnlyOtherHostsFoldersShow() throws IOException {
        inANamespace(
                "python3",
                "three-hosts.py outage",
                (printed, witnesses) -> assertThat(String.join("\n", printed))
                        .containsSubsequence(
                                "oms-1-b: its folder is on another host",
                                "the plan was made without oms-1-",
                                "revoke trade key 1",
                                "had been revoked before"));
    }

    @Test
    void aRestoreWithoutTheBusKeepsARevocationThatOnlyOtherHostsLedgersShow() throws IOException {
        inANamespace(
                "python3",
                "three-hosts.py bus-lost",
                (printed, witnesses) -> assertThat(String.join("\n", printed))
                        .containsSubsequence("--lost ledger-1,ledger-2", "had been revoked before"));
    }

    @Test
    void aLaterBackupChangesNoDayWhileTheLedgerThatHasItIsOnAnotherHost() throws IOException {
        inANamespace(
                "bash",
                "later-backup.sh kept",
                (printed, witnesses) -> assertThat(String.join("\n", printed)).contains("the day is unchanged"));
    }

    @Test
    void norOnAHostThatHasLostTheEarlierPlan() throws IOException {
        inANamespace(
                "bash",
                "later-backup.sh lost",
                (printed, witnesses) -> assertThat(printed).contains("the day is unchanged"));
    }

    @Test
    void aPlanThatWasNeverCarriedOutPreventsNoRestore() throws IOException {
        inANamespace(
                "bash",
                "later-backup.sh unused",
                (printed, witnesses) -> assertThat(printed).doesNotContain("restore exited with 1"));
    }

    @Test
    void aWitnessOnADiskIsRefusedAndListeningBeyondLoopbackNeedsTls() throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            Path file = Cluster.fileIn(dir);
            Run.kestrel(List.of(
                            "create", "--hosts", "127.0.0.1", "--port", "" + local.port(), "--config", file.toString()))
                    .lines();
            String text = Files.readString(file);

            Files.writeString(file, text.replace("data_dir", "witness_dir = \".\"\ndata_dir"));
            local.run("format").failedWith(2, "must be an existing folder on tmpfs");
            Files.writeString(file, text.replaceFirst("data_dir", "listen = \"0.0.0.0\"\ndata_dir"));
            local.run("format").failedWith(2, "must be HOST:PORT");
            Files.writeString(
                    file, text.replaceFirst("data_dir", "listen = \"0.0.0.0:" + local.port() + "\"\ndata_dir"));
            local.run("format").failedWith(2, "this cluster uses TLS");
        }
    }

    /** Runs a script, with any first arguments, as root of a new network namespace, and checks what it printed and its folder of witnesses. */
    private void inANamespace(String interpreter, String script, BiConsumer<List<String>, Path> check)
            throws IOException {
        List<String> unshare = List.of(Programs.find("unshare").toString(), "--map-root-user", "--net");
        Run probe = Run.of(Stream.concat(unshare.stream(), Stream.of("ip", "link", "add", "type", "veth"))
                .toList());
        assumeTrue(probe.exit() == 0, "this machine allows no network namespaces: " + probe.err());
        Path witnesses = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-test");
        try {
            List<String> command = new ArrayList<>(unshare);
            command.add(Programs.find(interpreter).toString());
            command.addAll(List.of(("src/test/resources/" + script).split(" ", -1)));
            command.addAll(List.of(dir.toString(), witnesses.toString()));
            command.addAll(Run.commandLine(List.of()));
            check.accept(
                    Run.of(
                                    command,
                                    Duration.ofMinutes(
                                            script.endsWith("moves") || script.startsWith("three-hosts") ? 14 : 5))
                            .lines(),
                    witnesses);
        } finally {
            IoUtil.delete(witnesses.toFile(), false);
        }
    }
}
