package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.process.Jvm;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One finished run of the {@code kestrel} command, in a process of its own. */
record Run(int exit, String out, String err) {
    /** As the launcher has them, for commands that are over before compiling would pay. */
    private static final List<String> QUICK_START = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:Tier3InvocationThreshold=1000",
            "-XX:Tier3MinInvocationThreshold=500",
            "-XX:Tier3CompileThreshold=10000",
            "-XX:+UseSerialGC",
            "-Dio.netty.jfr.enabled=false");

    static Run kestrel(List<String> arguments) {
        return of(commandLine(arguments));
    }

    static List<String> commandLine(List<String> arguments) {
        List<String> flags = new ArrayList<>(QUICK_START);
        // ./kestrel test names the archive of its jar. Maven runs the tests before there is one.
        String archive = System.getProperty("kestrel.test.archive");
        if (archive != null) {
            flags.addAll(List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:disable"));
        }
        return Jvm.kestrel(flags, arguments);
    }

    static Run of(List<String> commandLine) {
        return of(commandLine, Duration.ofMinutes(5));
    }

    static Run of(List<String> commandLine, Duration limit) {
        try {
            Path out = Files.createTempFile("kestrel-", ".out");
            Path err = Files.createTempFile("kestrel-", ".err");
            Process process = new ProcessBuilder(commandLine)
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            try {
                int exit = process.onExit()
                        .orTimeout(limit.toSeconds(), TimeUnit.SECONDS)
                        .join()
                        .exitValue();
                return new Run(exit, Files.readString(out), Files.readString(err));
            } finally {
                process.destroyForcibly();
                Files.delete(out);
                Files.delete(err);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The lines printed by a run that must have succeeded. */
    List<String> lines() {
        assertThat(exit).as(toString()).isZero();
        return out.lines().toList();
    }

    void failedWith(int expectedExit, String cause) {
        assertThat(exit).as(toString()).isEqualTo(expectedExit);
        assertThat(err).contains(cause).doesNotContain("\tat ");
    }
}
