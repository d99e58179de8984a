package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.replication.Image;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equal digests would prove little, since an undo takes them from its mark. So these compare images, which also check the parity. */
class UndoTest {
    private static final class State {
        final Memory memory;
        final LongArray later;
        final LongArray longs;
        final IntArray ints;
        final Table table;

        State(int layout) {
            memory = new Memory(layout);
            later = memory.since(layout + 1).array(4);
            longs = memory.array(10);
            ints = new IntArray(memory, 10);
            table = new Table(memory, 2);
        }

        /** Arrays grow and move, and records are freed and used again. */
        void command(long seed) {
            SplittableRandom random = new SplittableRandom(seed);
            if (random.nextInt(4) == 0) {
                longs.grow(longs.length() + random.nextInt(3_000));
                ints.grow(ints.length() + random.nextInt(100));
            }
            for (int write = random.nextInt(300); write > 0; write--) {
                longs.add(random.nextInt(longs.length()), random.nextLong());
                ints.set(random.nextInt(ints.length()), random.nextInt());
                int row = table.findOrInsert(random.nextInt(5_000), 0);
                if (random.nextInt(3) == 0) {
                    table.remove(row);
                } else {
                    table.add(row, random.nextInt(2), random.nextLong());
                }
            }
        }

        State undone(int layout) {
            State heir = new State(layout);
            heir.memory.takeOverUndone(memory);
            memory.free();
            return heir;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Memory.FULL_DIGEST_LAYOUT - 2, Memory.FULL_DIGEST_LAYOUT - 1, Memory.FULL_DIGEST_LAYOUT})
    void aStateThatIsUndoneEqualsOneThatNeverHadThoseCommands(int layout) {
        SplittableRandom random = new SplittableRandom(layout);
        State state = new State(layout);
        State twin = new State(layout);
        for (State each : new State[] {state, twin}) {
            each.memory.startLayout(layout + 1);
            each.later.set(1, 7);
        }
        Deque<Long> marked = new ArrayDeque<>();
        for (int step = 0; step < 600; step++) {
            int choice = random.nextInt(10);
            if (choice < 5) {
                state.memory.mark();
                marked.add(random.nextLong());
                state.command(marked.getLast());
            } else if (choice < 9 && !marked.isEmpty()) {
                state.memory.dropOldestMark();
                twin.command(marked.remove());
            } else {
                state = state.undone(layout);
                marked.clear();

                assertThat(state.memory.areCountsIntact()).isTrue();
                assertThat(bytesOf(state.memory.image())).isEqualTo(bytesOf(twin.memory.image()));
            }
        }
    }

    @Test
    void theLogGrowsAfterItHasWrappedAround() {
        State state = new State(8);
        State twin = new State(8);
        state.memory.mark();
        for (int seed = 0; seed < 100; seed++) {
            state.command(seed);
            twin.command(seed);
            state.memory.mark();
            state.memory.dropOldestMark();
        }

        for (int seed = 100; seed < 200; seed++) {
            state.command(seed);
        }

        assertThat(bytesOf(state.undone(8).memory.image())).isEqualTo(bytesOf(twin.memory.image()));
    }

    @Test
    void writesThatHaveOverrunTheLogAreNotUndoneInPart() {
        State state = new State(8);
        state.memory.mark();
        long record = state.longs.edit(0, 1);
        for (int value = 0; value < 100_000; value++) {
            state.longs.putLong(record, 0, value);
        }

        assertThatThrownBy(() -> state.undone(8)).hasMessageContaining("overrun the undo log");
    }

    @Test
    void anImageThatIsBeingReadGoesOnThroughUndos() throws IOException {
        State state = new State(8);
        for (int seed = 0; seed < 50; seed++) {
            state.command(seed);
        }
        byte[] atStart = bytesOf(state.memory.image());
        Image image = state.memory.image();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();

        for (int seed = 100; readChunk(image, bytes); seed += 2) {
            state.command(seed);
            state.memory.mark();
            state.command(seed + 1);
            state = state.undone(8);
        }

        State restored = new State(8);
        restored.memory.restore(new ByteArrayInputStream(bytes.toByteArray()));
        assertThat(bytesOf(restored.memory.image())).isEqualTo(atStart);
    }

    @Test
    void nothingThatCannotBeUndoneBeginsWhileAMarkIsKept() {
        State state = new State(8);
        state.memory.mark();

        assertThatThrownBy(state.memory::image).hasMessageContaining("may yet be undone");
        assertThatThrownBy(() -> state.memory.startLayout(9)).hasMessageContaining("may yet be undone");
    }

    private static byte[] bytesOf(Image image) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (boolean more = true; more; ) {
            more = readChunk(image, bytes);
        }
        return bytes.toByteArray();
    }

    private static boolean readChunk(Image image, ByteArrayOutputStream bytes) {
        ByteBuffer chunk = ByteBuffer.allocate(16 << 10);
        boolean more = image.writeTo(chunk);
        bytes.write(chunk.array(), 0, chunk.position());
        return more;
    }
}
