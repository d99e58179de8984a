package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertifyTest {
    @TempDir
    Path dir;

    @Test
    void withNoNodeNamedItRenewsJustTheCertificatesThatCannotBeUsed() throws IOException {
        try (var local = new TestCluster(dir);
                Cluster cluster = Cluster.create(
                        dir, new Layout().port(local.port()).replicas(1).tlsOnLoopback(true))) {
            Path certificate = cluster.secrets()
                    .certificates()
                    .certificateOf(cluster.config().node("oms-1-a"));
            Files.writeString(certificate, "damaged");

            assertThat(local.ok("certify")).containsExactly("certified oms-1-a on 127.0.0.1");
            assertThat(local.ok("certify")).isEmpty();

            Files.delete(cluster.secrets()
                    .certificates()
                    .privateKeyOf(cluster.config().node("bus-1-a")));
            assertThat(local.ok("certify")).containsExactly("certified bus-1-a on 127.0.0.1");
        }
    }
}
