package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedArchivesTest {
    @TempDir
    Path folder;

    @Test
    void twoFoldersOnOneDeviceAreRefusedOnlyIfTheDatabasesAreApart() throws IOException {
        NodeConfig own = ledger("ledger-1", Files.createDirectory(folder.resolve("one")));
        NodeConfig near = ledger("ledger-2", Files.createDirectory(folder.resolve("two")));
        // Only its device is looked at, and every host has this one.
        NodeConfig apart = ledger("ledger-2", Path.of("/proc"));

        assertThatCode(() -> SharedArchives.requireSeparate(own, List.of(near))).doesNotThrowAnyException();
        assertThatThrownBy(() -> SharedArchives.requireSeparate(own, List.of(apart)))
                .hasMessageContaining("is on the same storage");

        Files.delete(folder.resolve("old-ledger-2/ledger-2"));
        assertThatCode(() -> SharedArchives.requireSeparate(own, List.of(apart)))
                .as("that path on another host")
                .doesNotThrowAnyException();
    }

    @Test
    void soIsOneOnTheDeviceOfAnotherLedgersDatabase() throws IOException {
        var other = new NodeConfig("ledger-2", NodeConfig.LEDGER, new Address("127.0.0.1", 1), folder);

        assertThatThrownBy(() -> SharedArchives.requireSeparate(ledger("ledger-1", Path.of("/proc")), List.of(other)))
                .hasMessageContaining("is on the same storage");
        assertThatCode(() -> SharedArchives.requireSeparate(ledger("ledger-1", folder), List.of(other)))
                .as("one path on two hosts")
                .doesNotThrowAnyException();
        assertThatCode(() -> SharedArchives.requireSeparate(
                        ledger("ledger-1", Files.createDirectory(folder.resolve("one"))), List.of(other)))
                .doesNotThrowAnyException();
    }

    private NodeConfig ledger(String name, Path dataDir) throws IOException {
        Path archive = folder.resolve("old-" + name);
        Files.createDirectories(archive.resolve(name));
        return new NodeConfig(
                name,
                NodeConfig.LEDGER,
                new Address("127.0.0.1", 1),
                dataDir,
                64,
                "",
                NodeConfig.Ports.NONE,
                Optional.of(new NodeConfig.Archive(archive, 30)),
                Optional.empty());
    }
}
