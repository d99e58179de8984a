package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.replication.Image;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** Each misuse is planted. These also prove that the tests run in the checked mode. */
class ChecksTest {
    private final Memory memory = new Memory(0);
    private final Pool pool = new Pool(memory, 2);
    private final int first = pool.allocate();
    private final int second = pool.allocate();

    @Test
    void onlyAnAddressFromEditCanBeWritten() {
        pool.putLong(pool.edit(first), 1, 7);

        assertThatThrownBy(() -> pool.putLong(pool.view(first), 1, 8)).hasMessageContaining("not from edit");
        assertThatThrownBy(() -> pool.putInt(pool.peek(first), 2, 8)).hasMessageContaining("not from edit");
        assertThatThrownBy(() -> new Pool(memory, 2).putLong(pool.edit(first), 1, 8))
                .hasMessageContaining("an address from Pool");
        assertThatThrownBy(() -> pool.set(Pool.NONE, 1, 8)).hasMessageContaining("no record");
        assertThat(pool.get(first, 1)).isEqualTo(7);
    }

    @Test
    void anAccessStaysInItsRecordAndItsArray() {
        LongArray array = memory.array(4);

        assertThatThrownBy(() -> Fields.getLong(pool.view(first), 2)).hasMessageContaining("end of record 1");
        assertThatThrownBy(() -> pool.get(first, 2)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> Fields.getInt(pool.view(second), -1)).hasMessageContaining("outside the array");
        assertThatThrownBy(() -> Fields.getLong(array.lineOf(3), 1)).hasMessageContaining("outside the array");
        assertThatThrownBy(() -> array.putLong(array.edit(0, 2), 2, 8)).hasMessageContaining("beyond the bytes");
        assertThatThrownBy(() -> Fields.getLong(first, 0)).hasMessageContaining("outside every array");
    }

    @Test
    void aFreeRecordCanOnlyBePeekedAt() {
        long held = pool.edit(first);
        pool.putLong(held, 1, 7);
        pool.free(first);

        assertThatThrownBy(() -> Fields.getLong(held, 1)).hasMessageContaining("record 1, which is free");
        assertThatThrownBy(() -> pool.putLong(held, 1, 8)).hasMessageContaining("which is free");
        assertThatThrownBy(() -> pool.free(first)).hasMessageContaining("which is free");
        assertThat(Fields.getLong(pool.peek(first), 1)).isEqualTo(7);
        assertThat(pool.get(pool.allocate(), 1)).isZero();
    }

    @Test
    void aRestoredPoolKnowsWhichRecordsAreFree() throws IOException {
        pool.free(first);
        ByteBuffer image = ByteBuffer.allocate(4096);
        assertThat(memory.image().writeTo(image)).isFalse();
        Memory restored = new Memory(0);
        Pool copy = new Pool(restored, 2);
        restored.restore(new ByteArrayInputStream(image.array()));

        assertThatThrownBy(() -> copy.get(first, 1)).hasMessageContaining("which is free");
        assertThat(copy.get(second, 1)).isZero();
    }

    @Test
    void anAddressOutlivesNeitherAnAllocationNorTheStartOfAnImage() {
        long beforeAllocating = pool.view(first);
        pool.allocate();
        assertThatThrownBy(() -> Fields.getLong(beforeAllocating, 0)).hasMessageContaining("was kept");

        long beforeImage = pool.edit(first);
        Image unused = memory.image();
        assertThatThrownBy(() -> pool.putLong(beforeImage, 0, 8)).hasMessageContaining("was kept");
    }

    @Test
    void aSlabIsCheckedLikeAPool() {
        Pairs pairs = new Pairs(memory);
        int pair = pairs.allocate(Pairs.BYTES);
        Prefetcher lines = new Prefetcher(1);
        lines.add(pairs.view(pair + 1));

        assertThatThrownBy(lines::fetch).hasMessageContaining("outside the array");
        assertThatThrownBy(() -> pairs.putInt(pairs.view(pair), 1, 8)).hasMessageContaining("not from edit");
        pairs.free(pair, pairs.edit(pairs.view(pair), Pairs.BYTES));
        assertThatThrownBy(() -> Fields.getInt(pairs.view(pair), 1))
                .hasMessageContaining("free, at byte 12 of 16 in Pairs");
    }

    @Test
    void arraysThatAreNoLongerUsedGiveTheirNumbersBack() {
        for (int made = 0; made < Checks.NUMBERS + 1000; made++) {
            new LongArray();
        }
        LongArray last = memory.array(1);
        last.set(0, 7);

        assertThat(last.get(0)).isEqualTo(7);
    }

    private static final class Pairs extends RecordSlab {
        static final int BYTES = 8;

        Pairs(Memory memory) {
            super(memory, BYTES);
        }

        long view(int pair) {
            return base() + (long) pair * BYTES;
        }
    }
}
