package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.operations.Cluster;
import io.kestrel.testkit.Checkout;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An earlier release, taken from the repository's history. Its own {@code ./kestrel} builds it, once for a checkout. */
final class PreviousRelease {
    private static final Map<String, String> COMMITS = Map.of(
            "0.2.0",
            "bef52c74b96cccd9d6fe1f001af97425030dd174",
            "0.3.0",
            "935569bdd73e00b85a33dc9413a898dfc7119eec",
            "0.4.0",
            "5eb6bcf53fd399295365429f6c9a48c6456edd1a",
            "0.5.0",
            "db272a86eb801fbec0861de07f11ea54f5762262",
            "0.6.0",
            "ed4e304c6e11bf1336ae7f57bd15566f5ece07be",
            "0.7.0",
            "8bb4402988d0775d71bc587c9b8ab8fa7ae97356");

    private final String commit;
    private final Path home;

    /** Skips the test in a tree that has no history. A clone that lacks the commit fails it in CI. */
    PreviousRelease(String version) throws IOException {
        commit = requireNonNull(COMMITS.get(version));
        home = Path.of("target", commit).toAbsolutePath();
        Files.createDirectories(Path.of("target"));
        // Tests in other processes may want the same release. Closing the channel ends the lock.
        try (FileChannel turn =
                FileChannel.open(Path.of(home + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            turn.lock();
            if (!Files.exists(home)) {
                unpack();
            }
        }
    }

    private void unpack() throws IOException {
        assumeTrue(
                Files.exists(Checkout.file(".git")),
                "an earlier release is built from git's history, and there is none");
        Path unpacked = Files.createTempDirectory(Path.of("target"), "release-").toAbsolutePath();
        String archive = unpacked.resolve("sources.tar").toString();
        Run export = Run.of(List.of(
                Programs.find("git").toString(), "-C", Checkout.ROOT.toString(), "archive", "-o", archive, commit));
        assumeTrue(
                export.exit() == 0 || System.getenv("CI") != null,
                "git cannot export " + commit + "; try git fetch --unshallow. " + export.err());
        export.lines();
        Run.of(List.of("tar", "-xf", archive, "-C", unpacked.toString())).lines();
        Files.move(unpacked, home);
    }

    Path command() {
        return home.resolve("kestrel");
    }

    /** Runs that release's command, whose nodes are then of that release too. */
    Run run(TestCluster local, String command) {
        List<String> line = new ArrayList<>(List.of(command().toString()));
        line.addAll(List.of(command.split(" ", -1)));
        line.addAll(List.of("--config", Cluster.fileIn(local.dir()).toString()));
        return Run.of(line);
    }

    List<String> ok(TestCluster local, String command) {
        return run(local, command).lines();
    }

    /** Runs one source file on that release's library. */
    Run runProgram(Path source, String argument) throws IOException {
        return Run.of(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                jar().toString(),
                source.toString(),
                argument));
    }

    /** Its jar, which is built if need be. */
    Path jar() throws IOException {
        Run.of(List.of(command().toString(), "--version")).lines();
        try (var jars = Files.newDirectoryStream(home.resolve("target"), "kestrel-*.jar")) {
            return jars.iterator().next();
        }
    }

    boolean runsIn(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().commandLine())
                .orElseThrow()
                .contains(commit);
    }
}
