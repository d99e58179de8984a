package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StreamConsumerTest {
    private final ArrayDeque<Block> queued = new ArrayDeque<>();
    private final StreamConsumer consumer = StreamConsumer.resume(new QueuedBus(), "trades-1", "risk", Position.START);
    private Position last = Position.START;
    private boolean failed;

    @Test
    void aPollTakesAllThatIsQueuedUpToALimit() {
        for (int i = 0; i < 150; i++) {
            queue(1_000);
        }

        assertThat(consumer.poll(Duration.ZERO)).hasSize(100_000);
        List<Message> rest = consumer.poll(Duration.ZERO);
        assertThat(rest).hasSize(50_000);
        assertThat(rest.get(0).id()).isEqualTo(100_001);
        assertThat(rest.get(49_999).position()).isEqualTo(last);
        assertThat(consumer.poll(Duration.ZERO)).isEmpty();
    }

    @Test
    void whatCameBeforeAFailureIsReturnedFirst() {
        queue(1);
        queue(2);
        failed = true;

        assertThat(consumer.poll(Duration.ZERO).stream().map(Message::id)).containsExactly(1L, 2L, 3L);
        assertThatThrownBy(() -> consumer.poll(Duration.ZERO)).hasMessage("the stream differs");
    }

    private void queue(int emptyMessages) {
        Block block = Block.of(last, emptyMessages, new UnsafeBuffer(new byte[emptyMessages]));
        last = block.last();
        queued.add(block);
    }

    private final class QueuedBus implements Bus, StreamReader {
        @Override
        public StreamReader read(String stream, Chain from) {
            return this;
        }

        @Override
        public BusCall.Cursors call(BusCall call, Duration timeout) {
            return new BusCall.Cursors("", Position.START, Position.START, List.of());
        }

        @Override
        public @Nullable Block poll(Duration wait) {
            if (queued.isEmpty() && failed) {
                throw new KestrelException("the stream differs");
            }
            return queued.poll();
        }

        @Override
        public void close() {}
    }
}
