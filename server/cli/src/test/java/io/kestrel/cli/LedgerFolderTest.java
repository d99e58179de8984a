package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterEdits;
import io.kestrel.config.Sites;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.process.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ledger's folder and its database have one writer at a time. */
class LedgerFolderTest {
    @Test
    void inASwitchoverTheOldSitesKeeperDoesNotStartBesideItsLedger(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --standby")) {
            local.ok("stop ledger-1");
            Path file = Cluster.fileIn(dir);
            Files.writeString(file, ClusterEdits.withMove(Files.readString(file), new Sites.Move(false, "standby")));
            assertThat(starts(local.process("ledger-1"))).isTrue();

            NodeProcess keeper = local.process("keeper-primary");
            assertThat(starts(keeper)).as("the keeper starts").isFalse();
            assertThat(keeper.log()).content().contains("ledger-1 is in use by another process");
        }
    }

    @Test
    void aSecondLedgerDoesNotStartOnTheFileOfTheFirst(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1")) {
            local.ok("add-ledger --hosts 127.0.0.1");
            local.ok("stop ledger-2");
            Path link = Files.createSymbolicLink(dir.resolve("link.db"), dir.resolve("data/ledger-1/ledger.db"));
            Path file = Cluster.fileIn(dir);
            String name = "name = \"ledger-2\"\n";
            String text = Files.readString(file);

            Files.writeString(file, text.replace(name, name + "jdbc_url = 'jdbc:sqlite:" + link + "'\n"));
            local.run("up").failedWith(1, "data/ledger-1/ledger.db is in use by another ledger");

            Files.writeString(file, text.replace(name, name + "jdbc_url = 'jdbc:sqlite:ledger.db'\n"));
            local.run("up").failedWith(2, "jdbc:sqlite:/WHOLE/PATH");
        }
    }

    private static boolean starts(NodeProcess process) throws IOException {
        process.start();
        assertThat(Await.until(TestCluster.PATIENCE, () -> !process.isRunning() || Ports.isListening(process.node())))
                .isTrue();
        return process.isRunning();
    }
}
