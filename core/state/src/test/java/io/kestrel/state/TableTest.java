package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableTest {
    @Test
    void behavesAsAMapWhileItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        Table table = new Table(new Memory(1), 1);
        Map<List<Long>, Long> expected = new HashMap<>();
        for (int step = 0; step < 400_000; step++) {
            long key1 = random.nextInt(300);
            long key2 = (long) random.nextInt(300) << 40;
            int row = table.find(key1, key2);
            assertThat(table.get(row, 0)).isEqualTo(expected.getOrDefault(List.of(key1, key2), 0L));
            if (random.nextInt(400_000) > step) {
                table.add(table.findOrInsert(key1, key2), 0, 1);
                expected.merge(List.of(key1, key2), 1L, Long::sum);
            } else if (row != Pool.NONE) {
                table.remove(row);
                expected.remove(List.of(key1, key2));
            }
        }
        assertThat(table.size()).isEqualTo(expected.size());
    }

    @Test
    void theIndexKeepsEveryRecordOfOneHash() {
        HashIndex index = new HashIndex(new Memory(1));
        IntStream.rangeClosed(1, 300).forEach(record -> index.add(-1, record));
        IntStream.rangeClosed(1, 290).forEach(record -> index.remove(-1, record));

        List<Integer> left = new ArrayList<>();
        for (int slot = index.first(-1); slot != HashIndex.END; slot = index.next(slot, -1)) {
            left.add(index.record(slot));
        }
        assertThat(left).isEqualTo(IntStream.rangeClosed(291, 300).boxed().toList());
        assertThat(index.firstRecord(-1)).isEqualTo(291);
        assertThat(index.firstRecord(-2)).isEqualTo(Pool.NONE);
    }
}
