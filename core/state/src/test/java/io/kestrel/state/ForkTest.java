package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.replication.Image;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForkTest {
    private static final int WORDS = 200_000;

    private final Memory memory = new Memory(Memory.FULL_DIGEST_LAYOUT);

    @Test
    void threadsThatShareEveryLineLeaveOneThreadsDigestAndAnUntouchedImage() throws IOException, InterruptedException {
        Memory alone = new Memory(Memory.FULL_DIGEST_LAYOUT);
        LongArray expected = alone.array(WORDS);
        IntStream.range(0, WORDS).forEach(at -> expected.set(at, at + 1));
        LongArray array = memory.array(WORDS);
        Image image = memory.image();

        List<Fork> forks = List.of(memory.fork(), memory.fork());
        List<Thread> threads = IntStream.range(0, 2)
                .mapToObj(first -> {
                    LongArray view = forks.get(first).of(array);
                    return new Thread(() -> {
                        forks.get(first).open();
                        for (int at = first; at < WORDS; at += 2) {
                            view.set(at, at + 1);
                        }
                    });
                })
                .toList();
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            thread.join();
        }
        forks.forEach(Fork::join);

        assertThat(memory.digest()).isEqualTo(alone.digest());
        Memory restored = new Memory(Memory.FULL_DIGEST_LAYOUT);
        LongArray before = restored.array(0);
        ByteArrayInputStream bytes = read(image);
        restored.restore(bytes);
        assertThat(bytes.available()).isZero();
        assertThat(IntStream.range(0, WORDS).filter(at -> before.get(at) != 0)).isEmpty();
    }

    @Test
    void theCheckedModeRefusesAWriteThatGoesRoundAFork() {
        LongArray array = memory.array(1);
        memory.setForked(true);

        assertThatThrownBy(() -> array.set(0, 1)).hasMessageContaining("goes round a fork");
    }

    @Test
    void aViewCannotGrow() {
        Fork fork = memory.fork();
        LongArray view = fork.of(memory.array(1));
        fork.open();

        assertThatThrownBy(() -> view.grow(2)).hasMessageContaining("cannot grow");
    }

    @Test
    void partitionsThatFillAndEmptyInTurnShareTheSameRecords() {
        Pool pool = new Pool(memory, 1);
        FreeLists lists = new FreeLists(memory, pool);
        lists.start();
        int[] records = new int[100_000];
        for (int owner = 0; owner < FreeLists.PARTITIONS; owner++) {
            for (int at = 0; at < records.length; at++) {
                records[at] = lists.allocateUncleared(owner);
            }
            for (int record : records) {
                lists.free(owner, record);
            }
            lists.level(FreeLists.MOST_READY);
        }

        assertThat(pool.size()).isZero();
        assertThat(pool.limit()).isLessThan(records.length + FreeLists.PARTITIONS * 4 * FreeLists.MOST_READY);
    }

    private static ByteArrayInputStream read(Image image) {
        var bytes = new ByteArrayOutputStream();
        ByteBuffer chunk = ByteBuffer.allocate(1 << 16);
        for (boolean more = true; more; ) {
            more = image.writeTo(chunk.clear());
            bytes.write(chunk.array(), 0, chunk.position());
        }
        return new ByteArrayInputStream(bytes.toByteArray());
    }
}
