package io.kestrel.operations.process;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a ledger counts as its copy must be on a disk. */
class DataDisksTest {
    private static final String POSTGRESQL = "jdbc:postgresql://127.0.0.1:1/never-asked";

    /** Never created. */
    private final Path memory = Path.of("/dev/shm", "kestrel-test-" + UUID.randomUUID());

    @TempDir
    Path dir;

    @Test
    void aFileOnADiskIsTaken() {
        NodeConfig ledger = ledger(dir, "jdbc:sqlite:" + dir.resolve("new/x.db"), dir);

        assertThatCode(() -> DataDisks.requireFit(dir.resolve("cluster.toml"), ledger))
                .doesNotThrowAnyException();
    }

    @Test
    void aUrlThatLeadsIntoMemoryIsRefused() throws IOException {
        Path link = Files.createSymbolicLink(dir.resolve("link.db"), memory);

        assertRefused(ledger(dir, "jdbc:sqlite:" + memory, dir), "jdbc_url");
        assertRefused(ledger(dir, "jdbc:sqlite:" + link.toUri(), dir), "jdbc_url");
    }

    @Test
    void soIsTheUsualFileIfItIsALinkIntoMemory() throws IOException {
        Files.createSymbolicLink(dir.resolve("ledger.db"), memory);

        assertRefused(ledger(dir, "", dir), "database");
    }

    @Test
    void theRequestsAndTheArchiveNeedADiskWhateverTheDatabaseIs() {
        assertRefused(ledger(memory, POSTGRESQL, dir), "data folder");
        assertRefused(ledger(dir, POSTGRESQL, memory), "archive_dir");
    }

    @Test
    void aTmpfsOverAnotherMountIsRefused() throws IOException {
        var mounts = new Mounts("1 0 4095:1 / /dev/shm rw shared:1 - ext4 /dev/hidden rw\n"
                + Files.readString(Path.of("/proc/self/mountinfo")));

        assertThatThrownBy(() -> DataDisks.requireFit(dir.resolve("cluster.toml"), ledger(memory, "", dir), mounts))
                .hasMessageContaining("is on tmpfs");
    }

    @Test
    void aDatabaseThatIsMountedAloneIsRefused() throws IOException {
        Path folder = Files.createDirectory(dir.resolve("a b")).toRealPath();
        String point = folder.resolve("ledger.db").toString().replace(" ", "\\040");
        var mounts = new Mounts("1 0 4095:1 /shared.db " + point + " rw - ext4 /dev/disk rw");

        assertThatThrownBy(() -> DataDisks.requireFit(dir.resolve("cluster.toml"), ledger(folder, "", dir), mounts))
                .hasMessageContaining("is a file that is mounted alone");
    }

    private void assertRefused(NodeConfig ledger, String what) {
        assertThatThrownBy(() -> DataDisks.requireFit(dir.resolve("cluster.toml"), ledger))
                .hasMessageContaining("ledger-1's " + what + " " + memory + " is on tmpfs");
    }

    private static NodeConfig ledger(Path dataDir, String url, Path archive) {
        return new NodeConfig(
                "ledger-1",
                NodeConfig.LEDGER,
                new Address("127.0.0.1", 1),
                dataDir,
                64,
                url,
                NodeConfig.Ports.NONE,
                Optional.of(new NodeConfig.Archive(archive, 1)),
                Optional.empty());
    }
}
