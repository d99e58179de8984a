package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DigestTest {
    private static final List<Consumer<State>> WRITES = List.of(
            state -> {},
            state -> state.pool.putLong(state.pool.edit(1), 0, 0),
            state -> state.pool.putLong(state.pool.edit(1), 0, 5),
            state -> state.pool.putLong(state.pool.edit(1), 0, 5 + Long.MIN_VALUE),
            state -> state.pool.putLong(state.pool.edit(1), 1, 5),
            state -> state.pool.putLong(state.pool.edit(2), 1, 5),
            state -> state.pool.putInt(state.pool.edit(1), 1, 5),
            state -> state.ints.set(0, 5),
            state -> state.ints.set(1, 5),
            state -> state.index.add(1, 5),
            state -> state.index.add(1, 6));

    @Test
    void everyValueAndItsPlaceCount() {
        assertThat(WRITES.stream().map(write -> digestAfter(Memory.FULL_DIGEST_LAYOUT, write)))
                .doesNotHaveDuplicates();
    }

    @Test
    void theReleasedLayoutsStillLeaveThoseOut() {
        assertThat(WRITES.stream().map(write -> digestAfter(7, write))).containsOnly(new State().memory.digest());
    }

    @Test
    void replicasAgreeWheneverTheyWereRestored() throws IOException {
        State running = new State();
        WRITES.forEach(write -> write.accept(running));
        State before = running.copy();
        running.memory.startLayout(Memory.FULL_DIGEST_LAYOUT);
        before.memory.startLayout(Memory.FULL_DIGEST_LAYOUT);
        WRITES.forEach(write -> List.of(running, before).forEach(write));
        State after = running.copy();
        WRITES.forEach(write -> List.of(running, before, after).forEach(write));

        assertThat(List.of(before.memory.digest(), after.memory.digest())).containsOnly(running.memory.digest());
    }

    private static long digestAfter(int layout, Consumer<State> write) {
        State state = new State();
        state.memory.startLayout(layout);
        write.accept(state);
        return state.memory.digest();
    }

    private static final class State {
        final Memory memory = new Memory(7).since(Memory.FULL_DIGEST_LAYOUT).since(7);
        final Pool pool = new Pool(memory, 2);
        final IntArray ints = new IntArray(memory, 2);
        final HashIndex index = new HashIndex(memory);

        State() {
            pool.allocate();
            pool.allocate();
        }

        State copy() throws IOException {
            ByteBuffer image = ByteBuffer.allocate(1 << 16);
            assertThat(memory.image().writeTo(image)).isFalse();
            State copy = new State();
            copy.memory.restore(new ByteArrayInputStream(image.array()));
            return copy;
        }
    }
}
