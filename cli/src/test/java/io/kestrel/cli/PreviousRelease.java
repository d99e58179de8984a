package io.kestrel.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The last release, taken from the repository's history. Its own {@code ./kestrel} builds it, once for a checkout. */
final class PreviousRelease {
    /** 0.2.0. */
    private static final String COMMIT = "bef52c74b96cccd9d6fe1f001af97425030dd174";

    private final Path home = Path.of("target", COMMIT).toAbsolutePath();

    /** Skips the test in a tree that has no history. A clone that lacks the commit fails it in CI. */
    PreviousRelease() throws IOException {
        if (!Files.exists(home)) {
            assumeTrue(
                    Files.exists(Path.of("../.git")),
                    "the last release is built from git's history, and there is none");
            Path unpacked = Files.createTempDirectory(Files.createDirectories(Path.of("target")), "release-")
                    .toAbsolutePath();
            String archive = unpacked.resolve("sources.tar").toString();
            Run export = Run.of(List.of(Programs.find("git").toString(), "-C", "..", "archive", "-o", archive, COMMIT));
            assumeTrue(
                    export.exit() == 0 || System.getenv("CI") != null,
                    "git cannot export " + COMMIT + "; try git fetch --unshallow. " + export.err());
            export.lines();
            Run.of(List.of("tar", "-xf", archive, "-C", unpacked.toString())).lines();
            Files.move(unpacked, home);
        }
    }

    /** Runs that release's command, whose nodes are then of that release too. */
    List<String> ok(TestCluster local, String command) {
        List<String> line = new ArrayList<>(List.of(home.resolve("kestrel").toString()));
        line.addAll(List.of(command.split(" ", -1)));
        line.addAll(List.of("--config", Cluster.fileIn(local.dir()).toString()));
        return Run.of(line).lines();
    }

    boolean runsIn(long pid) {
        return ProcessHandle.of(pid)
                .flatMap(process -> process.info().commandLine())
                .orElseThrow()
                .contains(COMMIT);
    }
}
