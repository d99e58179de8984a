package io.kestrel.platform.real.disk;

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
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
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
    void oldAndNewFilesAreClosedToOtherUsers() throws IOException {
        Path old = Files.writeString(
                Files.createDirectory(folder.resolve("streams")).resolve("old"), "");
        for (Path open : List.of(folder, folder.resolve("streams"), old)) {
            Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        try (FileDisk disk = FileDisk.lock(folder)) {
            disk.folder("streams").create("new").close();
            disk.createLog("log-0").close();
        }
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path each : all.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(each)))
                        .as(each.toString())
                        .endsWith("------");
            }
        }
    }

    @Test
    void aFolderThatAllUsersShareIsNotTakenFromThem() throws IOException {
        Files.setAttribute(folder, "unix:mode", Integer.parseInt("1777", 8));
        assertThatThrownBy(() -> FileDisk.lock(folder)).hasMessageContaining("is shared by the host's users");
        assertThat(Files.getPosixFilePermissions(folder)).hasSize(9);
    }

    @Test
    void aScratchpadThatIsDeletedWhileInUseIsPutBackAndStaysCurrent() throws IOException {
        String cluster = UUID.randomUUID().toString();
        try {
            SharedScratchpad pad = SharedScratchpad.open(cluster, "a");
            assertThat(pad.look()).isEmpty();
            SharedScratchpad.delete(cluster, "a");
            pad.write(0, new UnsafeBuffer(new byte[] {7}));
            assertThat(pad.look()).contains("is written again");
            pad.write(1, new UnsafeBuffer(new byte[] {8}));
            assertThat(SharedScratchpad.open(cluster, "a").read()).startsWith(7, 8, 0);
            assertThat(pad.look()).isEmpty();
        } finally {
            SharedScratchpad.delete(cluster, "a");
        }
    }

    @Test
    void anEarlierReleasesShorterScratchpadKeepsItsBytes() throws IOException {
        String cluster = UUID.randomUUID().toString();
        try {
            Files.write(SharedScratchpad.path(cluster, "a"), Arrays.copyOf(new byte[] {7}, Scratchpad.WITNESS_BYTES));
            assertThat(SharedScratchpad.open(cluster, "a").read())
                    .hasSize(Scratchpad.CAPACITY)
                    .startsWith(7, 0);
        } finally {
            SharedScratchpad.delete(cluster, "a");
        }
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
