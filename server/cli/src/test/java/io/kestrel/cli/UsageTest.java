package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.status.StatusCommand;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.operations.process.Jvm;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the command does before any node runs. */
class UsageTest {
    @TempDir
    Path dir;

    @Test
    void everyCommandHasHelp() {
        assertThat(Kestrel.commandLine().getSubcommands().values())
                .hasSizeGreaterThan(30)
                .allSatisfy(command ->
                        assertThat(command.getUsageMessage()).contains("kestrel " + command.getCommandName()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://bucket/monday", "file:/srv/x", "me@host:backups", "host:/backups", "~/backups", ""})
    void noOptionTakesAnotherPlaceForALocalPath(String place) {
        List<List<String>> uses = new ArrayList<>(List.of(List.of("check-backup", place)));
        Kestrel.commandLine()
                .getSubcommands()
                .forEach((name, command) -> command.getCommandSpec().options().stream()
                        .filter(option -> option.type() == Path.class)
                        .forEach(option -> uses.add(List.of(name, option.longestName(), place))));

        assertThat(uses).contains(List.of("backup", "--to", place)).allSatisfy(use -> {
            String[] words = use.toArray(String[]::new);
            assertThatThrownBy(() -> Kestrel.commandLine(words).parseArgs(words))
                    .hasMessageContainingAll("Invalid value", "must be");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"./s3:/bucket", "2027-01-10T04:00:00", "/srv/a:b", "backups/a:b", "a~"})
    void aLocalNameMayHaveAColon(String name) {
        Path parsed = Kestrel.commandLine("backup")
                .parseArgs("backup", "--to", name)
                .subcommand()
                .matchedOptionValue("--to", dir);

        assertThat(parsed).isEqualTo(Path.of(name));
    }

    @Test
    void badUsageExitsWithTwoAndCreatesNothing() throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            Run.kestrel(List.of()).failedWith(2, "Usage: kestrel");
            Run.kestrel(List.of("status")).failedWith(2, "give either --dir or --config");
            local.run("status").failedWith(2, "there is no cluster file");
            local.run("up --replicas 4").failedWith(2, "--replicas must be 3 or 5");
            assertThat(dir).isEmptyDirectory();
        }
    }

    @Test
    void aTakenPortIsNamedAndCreatesNothing() throws IOException {
        try (TestCluster local = new TestCluster(dir);
                ServerSocket taken = new ServerSocket(local.port() + 3, 1, InetAddress.getLoopbackAddress())) {
            local.run("up --port " + local.port())
                    .failedWith(1, "matching-1-a cannot listen on 127.0.0.1:" + taken.getLocalPort());
            assertThat(dir).isEmptyDirectory();
        }
    }

    @Test
    void dataWithoutItsClusterFileIsLeftAlone() throws IOException {
        Files.createDirectory(dir.resolve("data"));
        try (TestCluster local = new TestCluster(dir)) {
            local.run("up --port " + local.port()).failedWith(2, "put the file back");
        }
    }

    @Test
    void anExistingClusterIsNotContradictedOverwrittenOrFormattedTwice() throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            Cluster.create(dir, new Layout().port(local.port()).instruments(4)).close();

            local.run("up --instruments 5").failedWith(2, "--instruments 5 contradicts");
            local.run("format oms-1-a").failedWith(2, "is not empty");
            local.run("start oms-9-z").failedWith(2, "no node named oms-9-z");
            Run.kestrel(List.of("create", "--config", Cluster.fileIn(dir).toString(), "--hosts", "127.0.0.1"))
                    .failedWith(2, "already exists");
            assertThat(local.ok("status").subList(1, 10)).allMatch(row -> row.contains(" down "));
        }
    }

    @Test
    void secretsAreOwnerOnly() throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            Cluster.create(dir, new Layout().port(local.port())).close();
            Path secret = dir.resolve("secrets/cluster.secret");
            assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-------"));

            Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-r--r--"));
            local.run("key trade 1").failedWith(2, "is open to other users");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"key trade 1", "key --help"})
    void outputThatCannotBeWrittenIsAFailure(String command) throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            Cluster.create(dir, new Layout().port(local.port())).close();
            List<String> line = new ArrayList<>(List.of("sh", "-c", "exec \"$@\" >/dev/full", "sh"));
            line.addAll(Jvm.kestrel(List.of("-XX:TieredStopAtLevel=1"), List.of(command.split(" ", -1))));
            line.addAll(List.of("--dir", dir.toString()));

            Run.of(line).failedWith(1, "standard output could not be written");
        }
    }

    @Test
    void onlyThePlainestStatusSkipsTheOptionParser() {
        assertThat(List.of("status --dir d", "status --dir d --json", "status --json --dir d"))
                .allMatch(line -> StatusCommand.ofUsualForm(line.split(" ", -1)).isPresent());
        assertThat(List.of(
                        "",
                        "up --dir d",
                        "status --dir",
                        "status --dir --json d",
                        "status --dir --help",
                        "--json status --dir d",
                        "status --dir d --key-file k"))
                .noneMatch(
                        line -> StatusCommand.ofUsualForm(line.split(" ", -1)).isPresent());
    }
}
