package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import java.io.IOException;
import java.net.Socket;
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

    @Test
    void aGatewayIsReadyOnlyWithAllItsPortsOpen(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1")) {
            NodeConfig gateway = local.process("gateway-1").node();
            for (int round = 0; round < 5; round++) {
                local.ok("stop gateway-1");
                local.ok("start gateway-1");

                local.ok("await gateway-1");

                new Socket(gateway.address().host(), gateway.ports().fix()).close();
                new Socket(gateway.address().host(), gateway.ports().webSocket()).close();
            }
        }
    }
}
