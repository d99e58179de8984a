package io.kestrel.platform.real.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReclaimerTest {
    private static final int LARGE_BYTES = (int) (3 * Reclaimer.STEP_BYTES);

    @TempDir
    Path folder;

    @BeforeEach
    void writeFiles() throws IOException {
        Files.write(folder.resolve("old"), new byte[LARGE_BYTES]);
        Files.write(folder.resolve("new"), new byte[1]);
    }

    @Test
    void aReplacedFileIsCutDownAndNobodyWaitsForThat() throws IOException {
        CompletableFuture<?> slowDisk = new CompletableFuture<>();
        Reclaimer.BACKGROUND.execute(slowDisk::join);
        try (FileDisk disk = FileDisk.lock(folder);
                FileChannel unknownToTheDisk = FileChannel.open(folder.resolve("old"))) {
            disk.rename("new", "old");
            assertThat(folder.resolve("old")).hasSize(1);
            assertThat(unknownToTheDisk.size()).isEqualTo(LARGE_BYTES);

            slowDisk.complete(null);
            awaitReclaiming();
            assertThat(unknownToTheDisk.size()).isEqualTo(Reclaimer.STEP_BYTES);
        } finally {
            slowDisk.complete(null);
        }
    }

    @Test
    void aFileThatIsBeingReadStaysWhole() throws IOException {
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File download = disk.open("old")) {
            disk.rename("new", "old");
            awaitReclaiming();
            assertThat(download.size()).isEqualTo(LARGE_BYTES);
        }
    }

    @Test
    void aFileWithAnotherNameStaysWhole() throws IOException {
        Path kept = Files.createLink(folder.resolve("kept"), folder.resolve("old"));
        try (FileDisk disk = FileDisk.lock(folder)) {
            disk.delete("old");
        }
        awaitReclaiming();
        assertThat(kept).hasSize(LARGE_BYTES);
    }

    private static void awaitReclaiming() {
        CompletableFuture.runAsync(() -> {}, Reclaimer.BACKGROUND).join();
    }
}
