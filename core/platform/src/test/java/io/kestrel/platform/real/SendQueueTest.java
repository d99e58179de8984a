package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SendQueueTest {
    @Test
    void bytesLeaveInOrderThroughAnyNumberOfChunks() {
        Random random = new Random(1);
        SendQueue queue = new SendQueue();
        ByteArrayOutputStream added = new ByteArrayOutputStream();
        ByteArrayOutputStream taken = new ByteArrayOutputStream();
        for (int round = 0; round < 200; round++) {
            for (int left = random.nextInt(8); left > 0; left--) {
                byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(19))];
                random.nextBytes(bytes);
                added.writeBytes(bytes);
                queue.add(ByteBuffer.wrap(bytes));
            }
            for (long kept = round % 2 == 0 ? queue.bytes() / 2 : 0; queue.bytes() > kept; ) {
                ByteBuffer oldest = queue.peek(ByteBuffer.allocate(1 << 10));
                byte[] bytes = new byte[1 + random.nextInt(oldest.remaining())];
                oldest.get(bytes);
                taken.writeBytes(bytes);
                queue.skip(bytes.length);
            }
        }

        assertThat(taken.toByteArray()).isEqualTo(added.toByteArray());
    }
}
