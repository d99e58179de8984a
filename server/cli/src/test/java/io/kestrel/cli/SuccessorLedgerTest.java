package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterEdits;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuccessorLedgerTest {
    @Test
    void itGetsNoRevokedKeyEvenIfTheOldOnesFileIsGone(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1")) {
            Path file = Cluster.fileIn(dir);
            Path key = dir.resolve("secrets/nodes/ledger-2.access");
            local.ok("add-ledger --hosts 127.0.0.1");
            local.ok("stop ledger-2");
            local.ok("revoke ledger ledger-2 --serial 1");
            DurableFiles.edit(file, ClusterEdits.withoutNode(Files.readString(file), "ledger-2"));
            Files.delete(key);

            local.ok("add-ledger --hosts 127.0.0.1");

            assertThat(key).content().startsWith("ledger:ledger-2:2:");
        }
    }
}
