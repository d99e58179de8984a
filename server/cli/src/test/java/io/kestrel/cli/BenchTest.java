package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One generator must time both this release and the one before, or their figures do not compare. */
class BenchTest {
    @TempDir
    Path parent;

    @Test
    void thePreviousReleaseIsLoadedKilledAndChecked() throws IOException {
        PreviousRelease old = new PreviousRelease("0.7.0");
        try (PortBlock ports = PortBlock.reserve()) {
            List<String> lines = bench("--nodes-by " + old.command() + " --port " + ports.first()
                            + " --rate 500 --warm-up 1 --seconds 4 --connections 20 --instruments 4 --gateways 1"
                            + " --fault kill:matching@1+1")
                    .lines();

            assertThat(lines).as("the last line of the other command's verify").contains("  ok");
            assertThat(lines)
                    .anyMatch(line -> line.startsWith("All right: 2,500 requests"))
                    .anyMatch(line -> line.startsWith("Threads, and their cores"))
                    .anyMatch(line -> line.matches(".* lag_p99_us=[1-9].* fault1_silence_us=.*"));
        }
        assertThat(parent).isEmptyDirectory();
    }

    @Test
    void aCommandThatIsMissingOrFailsIsNamed() {
        bench("--nodes-by " + parent.resolve("absent")).failedWith(2, "absent is not a kestrel command");
        bench("--nodes-by /bin/false").failedWith(1, "/bin/false create ended with status 1");
        assertThat(parent).isEmptyDirectory();
    }

    private Run bench(String options) {
        return Run.kestrel(List.of(("bench --under " + parent + " " + options).split(" ", -1)));
    }
}
