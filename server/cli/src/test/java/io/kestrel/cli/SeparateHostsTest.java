package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps for separate hosts, with three loopback addresses as the hosts. */
class SeparateHostsTest {
    @TempDir
    Path dir;

    @Test
    void aDescribedClusterIsFormattedStartedAndTradesOverTls() throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            String create = "create --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --tls --gateways 1 --port " + local.port()
                    + " --config";
            Run.kestrel(Stream.concat(
                                    Stream.of(create.split(" ", -1)),
                                    Stream.of(Cluster.fileIn(dir).toString()))
                            .toList())
                    .lines();
            Files.delete(dir.resolve("secrets/authority.key"));
            assertThat(local.ok("format")).hasSize(9);
            local.ok("up");

            try (SteadyTrading trading = new SteadyTrading(local)) {
                Path plain = dir.resolve("plain.toml");
                Files.writeString(plain, Files.readString(Cluster.fileIn(dir)).replace("tls_on_loopback = true", ""));
                assertThat(Run.kestrel(List.of("status", "--config", plain.toString()))
                                .lines()
                                .get(1))
                        .contains("unreachable", "TLS required");
                trading.verify();
            }
        }
    }
}
