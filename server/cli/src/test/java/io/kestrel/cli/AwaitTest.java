package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AwaitTest {
    @Test
    void aGroupWithoutALeaderGetsTheWholeTimeout(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1")) {
            local.ok("stop matching-1-a");
            long startNs = System.nanoTime();

            Run run = local.run("await matching-1-a --timeout 20");

            assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThanOrEqualTo(Duration.ofSeconds(20));
            assertThat(run.err()).contains("no leader of matching-1");
        }
    }
}
