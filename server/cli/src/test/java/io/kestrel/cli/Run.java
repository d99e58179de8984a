package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Jvm;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One finished run of the {@code kestrel} command, in a process of its own. */
record Run(int exit, String out, String err) {
    static Run kestrel(List<String> arguments) {
        return of(Jvm.kestrel(List.of("-XX:TieredStopAtLevel=1"), arguments));
    }

    static Run of(List<String> commandLine) {
        try {
            Path out = Files.createTempFile("kestrel-", ".out");
            Path err = Files.createTempFile("kestrel-", ".err");
            Process process = new ProcessBuilder(commandLine)
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile())
                    .start();
            try {
                int exit =
                        process.onExit().orTimeout(5, TimeUnit.MINUTES).join().exitValue();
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
