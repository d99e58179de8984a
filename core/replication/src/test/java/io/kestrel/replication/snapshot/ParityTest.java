package io.kestrel.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Disk;
import io.kestrel.platform.real.disk.FileDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParityTest {
    private static final int SIZE = 3_500_003;
    private static final int PIECE_BYTES = 100_001;

    private final byte[] sound = new byte[SIZE];
    private final Parity parity = new Parity();

    @TempDir
    Path folder;

    ParityTest() {
        var random = new SplittableRandom(1);
        random.nextBytes(sound);
        for (int at = 0, length; at < SIZE; at += length) {
            length = Math.min(SIZE - at, random.nextInt(40_000));
            parity.add(ByteBuffer.wrap(sound, at, length));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "3500002, 1", "1234567, 1000000"})
    void aFileIsReadAroundARunOfBadBytes(int from, int length) throws IOException {
        byte[] damaged = sound.clone();
        for (int at = from; at < from + length; at++) {
            damaged[at]++;
        }

        assertThat(read(damaged)).isEqualTo(sound);
        assertThat(parity.hasFoundDamage()).isEqualTo(length > 0);
    }

    @Test
    void soIsOneThatIsCutShort() throws IOException {
        assertThat(read(Arrays.copyOf(sound, SIZE - 500_000))).isEqualTo(sound);
    }

    @Test
    void twoBadCellsOfOneColumnAreAnError() {
        byte[] damaged = sound.clone();
        damaged[7]++;
        damaged[7 + Parity.COLUMNS * Parity.CELL_BYTES]++;

        assertThatThrownBy(() -> read(damaged)).isInstanceOf(SnapshotFile.DamagedException.class);
    }

    private byte[] read(byte[] onDisk) throws IOException {
        Files.write(folder.resolve("file"), onDisk);
        var out = new ByteArrayOutputStream();
        try (FileDisk disk = FileDisk.lock(folder);
                Disk.File file = disk.open("file")) {
            while (out.size() < SIZE) {
                out.writeBytes(parity.read(file, out.size(), PIECE_BYTES).byteArray());
            }
            assertThat(parity.read(file, SIZE, PIECE_BYTES).capacity()).isZero();
        }
        return out.toByteArray();
    }
}
