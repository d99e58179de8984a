package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.replication.DivergedException;
import io.kestrel.replication.Image;
import io.kestrel.replication.snapshot.SnapshotFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;

/** Images that hold only what has changed. */
class ChangesTest {
    private static final int WORDS = 20_003;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteArrayOutputStream runs = new ByteArrayOutputStream();
    private Memory memory = new Memory(8);
    private LongArray array = memory.array(WORDS);

    @Test
    void theyAddUpToTheStateThroughGrowthAndUndos() throws IOException {
        read(memory.image(), () -> scribble(5));
        for (int round = 0; round < 200; round++) {
            scribbleAndPerhapsUndo();
            long[] atStart = contents(array);

            byte[] image = read(changes(), this::scribbleAndPerhapsUndo);

            assertThat(contents(restore(image))).isEqualTo(atStart);
        }
    }

    @Test
    void aFewWritesTakeAFewLines() {
        read(memory.image(), () -> {});
        runs.reset();
        array.set(0, 1);
        array.set(7, 1);
        array.set(9_000, 1);

        read(changes(), () -> {});

        assertThat(runs.size()).isEqualTo(8 + 2 * 72);
    }

    @Test
    void theFirstImageAndThatOfANewLayoutOrOfManyChangesAreWhole() {
        memory.since(9).array(0);
        assertThat(nextHasFewChanges()).isFalse();
        assertThat(nextHasFewChanges()).isTrue();
        memory.startLayout(9);
        assertThat(nextHasFewChanges()).isFalse();
        scribble(WORDS / 8);
        assertThat(nextHasFewChanges()).isFalse();
    }

    @Test
    void aBitThatFlipsInAChangedLineStopsTheWriter() {
        read(memory.image(), () -> {});
        array.set(0, 1);
        flip(1);

        assertThatThrownBy(() -> read(changes(), () -> {})).isInstanceOf(DivergedException.class);
    }

    @Test
    void aBitThatFlippedBeforeItsLineChangedStopsTheReader() {
        read(memory.image(), () -> {});
        flip(1);
        array.set(0, 1);
        byte[] image = read(changes(), () -> {});

        assertThatThrownBy(() -> restore(image)).isInstanceOf(SnapshotFile.DamagedException.class);
    }

    private void flip(int word) {
        long at = array.address + (long) word * Long.BYTES;
        UnsafeApi.putLong(at, UnsafeApi.getLong(at) ^ 4);
    }

    private boolean nextHasFewChanges() {
        Image image = memory.image();
        read(image, () -> {});
        return image.hasFewChanges();
    }

    private Image changes() {
        Image image = memory.image();
        assertThat(image.hasFewChanges()).isTrue();
        image.narrow();
        return image;
    }

    private void scribbleAndPerhapsUndo() {
        scribble(random.nextInt(20));
        if (random.nextInt(4) == 0) {
            memory.mark();
            scribble(20);
            Memory heir = new Memory(8);
            array = heir.array(0);
            heir.takeOverUndone(memory);
            memory.free();
            memory = heir;
        }
    }

    private void scribble(int writes) {
        for (int write = 0; write < writes; write++) {
            array.grow(array.length() + (random.nextInt(10) == 0 ? random.nextInt(12) : 0));
            array.set(random.nextInt(4) == 0 ? array.length() - 1 : random.nextInt(array.length()), random.nextLong());
        }
    }

    private static LongArray restore(byte[] image) throws IOException {
        Memory restored = new Memory(8);
        LongArray copy = restored.array(0);
        restored.restore(new ByteArrayInputStream(image));
        return copy;
    }

    private static long[] contents(LongArray array) {
        return IntStream.range(0, array.length()).mapToLong(array::get).toArray();
    }

    /** The image, with all earlier runs before its own. */
    private byte[] read(Image image, Runnable betweenChunks) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        boolean inRuns = false;
        for (boolean more = true; more; ) {
            betweenChunks.run();
            ByteBuffer chunk = ByteBuffer.allocate(4096);
            more = image.writeTo(chunk);
            int frontBytes = chunk.position() - image.runBytes();
            bytes.write(chunk.array(), 0, frontBytes);
            if (!inRuns) {
                inRuns = true;
                bytes.writeBytes(runs.toByteArray());
            }
            bytes.write(chunk.array(), frontBytes, image.runBytes());
            runs.write(chunk.array(), frontBytes, image.runBytes());
        }
        return bytes.toByteArray();
    }
}
