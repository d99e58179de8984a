package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Scratchpad;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.SplittableRandom;
import java.util.UUID;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
    @TempDir
    Path folder;

    @Test
    void filesAreWrittenRenamedAndReadToTheirEnd() throws IOException {
        byte[] content = new byte[9 << 20];
        new SplittableRandom(1).nextBytes(content);
        try (FileDisk disk = FileDisk.lock(folder.resolve("a/b"))) {
            disk.folder("log").create("inner").close();
            try (Disk.File file = disk.create("new")) {
                file.write(10, ByteBuffer.wrap(content));
                file.sync();
            }
            disk.rename("new", "final");
            disk.syncFolder();

            assertThat(disk.list()).containsExactly("final");
            assertThatThrownBy(() -> disk.open("new")).isInstanceOf(NoSuchFileException.class);
            assertThatThrownBy(() -> disk.create("../out")).isInstanceOf(IllegalArgumentException.class);
            try (Disk.File file = disk.open("final")) {
                ByteBuffer read = ByteBuffer.allocate(content.length + 100);
                file.read(10, read);
                assertThat(read.flip()).isEqualTo(ByteBuffer.wrap(content));
            }
        }
    }

    @Test
    void aFolderHasOneUserAtATime() throws IOException {
        try (FileDisk first = FileDisk.lock(folder)) {
            assertThatThrownBy(() -> FileDisk.lock(folder)).hasMessageContaining(first + " is already in use");
        }
        FileDisk.lock(folder).close();
    }

    @Test
    void aScratchpadIsPrivateAndLastsUntilItIsDeleted() throws IOException {
        String cluster = UUID.randomUUID().toString();
        try {
            SharedScratchpad.open(cluster, "a").write(1, new UnsafeBuffer(new byte[] {7}));
            assertThat(SharedScratchpad.open(cluster, "a").read())
                    .hasSize(Scratchpad.CAPACITY)
                    .startsWith(0, 7, 0);
            assertThat(PosixFilePermissions.toString(
                            Files.getPosixFilePermissions(SharedScratchpad.path(cluster, "a"))))
                    .isEqualTo("rw-------");

            SharedScratchpad.delete(cluster, "a");
            assertThat(SharedScratchpad.open(cluster, "a").read()).containsOnly(0);
        } finally {
            SharedScratchpad.delete(cluster, "a");
        }
    }
}
