package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.replication.DivergedException;
import io.kestrel.replication.Image;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryTest {
    private static final int WORDS = 100_003;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Memory memory = new Memory(7);
    private final LongArray array = memory.array(WORDS);

    @Test
    void anImageHoldsTheStateOfItsStartWhateverIsWrittenMeanwhile() throws IOException {
        scribble(WORDS);
        long[] atStart = contents(array);
        long digestAtStart = memory.digest();

        byte[] image = read(memory.image(), () -> {
            array.grow(array.length() + 3000);
            scribble(50);
        });

        Memory restored = new Memory(7);
        LongArray copy = restored.array(0);
        restored.restore(new ByteArrayInputStream(image));
        assertThat(contents(copy)).isEqualTo(atStart).isNotEqualTo(Arrays.copyOf(contents(array), WORDS));
        assertThat(restored.digest()).isEqualTo(digestAtStart).isNotEqualTo(memory.digest());
        copy.grow(2 * WORDS);
        assertThat(Arrays.copyOfRange(contents(copy), WORDS, 2 * WORDS)).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "100002, false"})
    void noImageIsFinishedOfAStateInWhichABitHasFlipped(int word, boolean overwrittenMeanwhile) {
        scribble(WORDS);
        long at = array.address + (long) word * Long.BYTES;
        UnsafeApi.putLong(at, UnsafeApi.getLong(at) ^ (1L << 40));

        Image image = memory.image();
        if (overwrittenMeanwhile) {
            array.set(word, 1);
        }

        assertThatThrownBy(() -> read(image, () -> {})).isInstanceOf(DivergedException.class);
    }

    @Test
    void underALimitAnArrayMapsLittleMoreThanItHolds() {
        Memory.mapSparingly(true);
        try {
            LongArray growing = memory.array(0);
            for (int words = 40_000; words < 5_000_000; words += words / 10) {
                growing.grow(words);
                growing.set(words - 1, words);

                assertThat(growing.mappedBytes()).isBetween(8L * words, 10L * words + 256);
                assertThat(growing.get(39_999)).isEqualTo(40_000);
            }
        } finally {
            Memory.mapSparingly(false);
        }
    }

    @Test
    void anArrayThatBecomesLargeMovesWholeIntoAReadyBlock() {
        LongArray growing = new Memory(1).array(20_000);
        for (int at = 0; at < 20_000; at++) {
            growing.set(at, at + 1L);
        }
        Memory.readyForGrowth(1);

        growing.grow(100_000);

        assertThat(Allocation.spares()).isZero();
        assertThat(IntStream.range(0, 100_000)).allMatch(at -> growing.get(at) == (at < 20_000 ? at + 1 : 0));
    }

    @Test
    void aStalledImageIsWholeAndNoLargerThanTheState() throws IOException {
        scribble(WORDS);
        long[] atStart = contents(array);
        Image image = memory.image();
        scribble(20 * WORDS);

        byte[] bytes = read(image, () -> {});
        assertThat(bytes).hasSizeLessThan(WORDS * Long.BYTES * 8 / 7);
        Memory restored = new Memory(7);
        LongArray copy = restored.array(0);
        restored.restore(new ByteArrayInputStream(bytes));
        assertThat(contents(copy)).isEqualTo(atStart);
    }

    @Test
    void aLongBacklogIsGivenBackAndTheNextImageIsWholeToo() throws IOException {
        array.grow(7 << 20);
        for (int round = 1; round <= 2; round++) {
            Image image = memory.image();
            for (int index = 0; index < array.length(); index += 8) {
                array.set(index, round);
            }
            Memory restored = new Memory(7);
            LongArray copy = restored.array(0);
            restored.restore(new ByteArrayInputStream(read(image, () -> {})));
            assertThat(LongStream.of(contents(copy)).sum()).isEqualTo((round - 1L) * array.length() / 8);
        }
    }

    @Test
    void anImageOfAnotherLayoutIsRefused() {
        Memory newer = new Memory(8);
        newer.array(0);

        assertThatThrownBy(() -> newer.restore(new ByteArrayInputStream(read(memory.image(), () -> {}))))
                .isInstanceOf(IOException.class)
                .hasMessage("the image's layout version is 7, but this program reads 8 to 8");
    }

    @Test
    void aLaterLayoutsArraysCountOnlyOnceItHasStarted() throws IOException {
        scribble(100);
        byte[] old = read(memory.image(), () -> {});
        Memory newer = new Memory(7);
        LongArray added = newer.since(8).array(2);
        LongArray kept = newer.array(0);
        newer.restore(new ByteArrayInputStream(old));

        assertThat(newer.digest()).isEqualTo(memory.digest());
        assertThat(read(newer.image(), () -> {})).isEqualTo(old);

        newer.startLayout(8);
        added.set(1, 42);
        byte[] upgraded = read(newer.image(), () -> kept.set(0, 5));
        Memory restored = new Memory(7);
        LongArray addedCopy = restored.since(8).array(2);
        LongArray keptCopy = restored.array(0);
        restored.restore(new ByteArrayInputStream(upgraded));

        assertThat(contents(addedCopy)).containsExactly(0, 42);
        assertThat(contents(keptCopy)).isEqualTo(contents(array));
        assertThatThrownBy(() -> new Memory(7).restore(new ByteArrayInputStream(upgraded)))
                .hasMessage("the image's layout version is 8, but this program reads 7 to 7");
    }

    @Test
    void aCutImageIsRefused() {
        byte[] image = read(memory.image(), () -> {});
        Memory restored = new Memory(7);
        restored.array(0);

        assertThatThrownBy(() -> restored.restore(new ByteArrayInputStream(image, 0, image.length - 1)))
                .isInstanceOf(EOFException.class);
    }

    @Test
    void nothingOutsideAnArrayCanBeReached() {
        assertThatThrownBy(() -> array.get(WORDS)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> array.set(-1, 1)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    private void scribble(int writes) {
        for (int write = 0; write < writes; write++) {
            array.set(random.nextInt(array.length()), random.nextLong());
        }
    }

    private static long[] contents(LongArray array) {
        return IntStream.range(0, array.length()).mapToLong(array::get).toArray();
    }

    private static byte[] read(Image image, Runnable betweenChunks) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (boolean more = true; more; ) {
            betweenChunks.run();
            ByteBuffer chunk = ByteBuffer.allocate(4096);
            more = image.writeTo(chunk);
            bytes.write(chunk.array(), 0, chunk.position());
        }
        return bytes.toByteArray();
    }
}
