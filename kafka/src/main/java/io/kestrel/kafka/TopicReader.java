package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream's topic by message ID. It trusts no stored offset: in doubt it starts at the topic's first record and jumps ahead
 * by the difference in IDs, which cannot overshoot. So it also finds its place again if Kafka loses and regains its tail.
 * For one thread at a time.
 */
final class TopicReader implements AutoCloseable {
    static final int BLOCK_MESSAGES = 2048;

    private static final int FETCH_WAIT_MS = 100;
    private static final int FETCH_BYTES = 1 << 20;

    private final Brokers brokers;
    private final String stream;
    private final TopicPartition partition;
    private final Landmarks landmarks;
    private final Writer messages = new Writer();
    private @Nullable KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private Chain chain = Chain.after(0);
    private boolean atStart;
    private long gapOffset = -1;

    TopicReader(Brokers brokers, String stream, Landmarks landmarks) {
        this.brokers = brokers;
        this.stream = stream;
        this.partition = brokers.settings().partition(stream);
        this.landmarks = landmarks;
    }

    void moveTo(Chain from) {
        chain = from;
        if (consumer != null) {
            atStart = false;
            consumer.seek(partition, landmarks.offsetAfter(from.lastId()));
        }
    }

    /**
     * The next block, or null if this poll brought none.
     *
     * @throws KestrelException if the next message is trimmed or missing, or the stream differs
     */
    @Nullable
    Block poll(Duration wait) {
        if (consumer == null) {
            consumer = brokers.consumer(FETCH_WAIT_MS, FETCH_BYTES);
            consumer.assign(List.of(partition));
            restart(consumer);
        }
        try {
            return take(consumer, consumer.poll(wait));
        } catch (InvalidOffsetException | RetriableException e) {
            restart(consumer);
            return null;
        }
    }

    @Override
    public void close() {
        if (consumer != null) {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            consumer = null;
        }
    }

    private @Nullable Block take(KafkaConsumer<?, ?> from, ConsumerRecords<ByteBuffer, ByteBuffer> records) {
        Entry passed = null;
        Entry first = null;
        Entry last = null;
        messages.clear();
        for (var record : records) {
            Entry entry = Entry.decode(record);
            if (entry == null) {
                continue;
            }
            if (last == null && entry.last().id() <= chain.lastId()) {
                passed = entry;
                atStart = false;
            } else if (last == null
                    ? entry.after().id() == chain.lastId()
                    : entry.after().equals(last.last())) {
                first = first == null ? entry : first;
                last = entry;
                messages.bytes(entry.message());
            } else if (last == null) {
                onGap(from, entry);
                return null;
            } else {
                from.seek(partition, entry.offset());
                break;
            }
        }
        if (first != null && last != null) {
            return deliver(new Block(first.after(), last.last(), Writer.copyOf(messages.view())), last.offset());
        }
        if (passed != null && chain.lastId() - passed.last().id() > BLOCK_MESSAGES) {
            long endOffset = requireNonNull(from.endOffsets(List.of(partition)).get(partition));
            from.seek(partition, Math.min(endOffset, passed.earliestOffsetOf(chain.lastId() + 1)));
        }
        return null;
    }

    private Block deliver(Block block, long lastOffset) {
        chain.advance(stream, block).ifPresent(fault -> {
            throw fault;
        });
        atStart = false;
        landmarks.add(block.last().id(), lastOffset + 1);
        return block;
    }

    private void onGap(KafkaConsumer<?, ?> from, Entry next) {
        if (atStart) {
            try (Probe probe = new Probe(brokers)) {
                long lastId = probe.tail(partition, probe.stableOffset(partition))
                        .position()
                        .id();
                throw new RangeUnavailableException(
                        stream, NodeMessage.Absence.TRIMMED, next.after().id(), lastId);
            }
        }
        // The offsets may have shifted under us. The gap is real only if a fresh search ends at it too.
        if (next.offset() == gapOffset) {
            throw new KestrelException(partition.topic() + " lacks IDs " + (chain.lastId() + 1) + " to "
                    + next.after().id());
        }
        gapOffset = next.offset();
        restart(from);
    }

    private void restart(KafkaConsumer<?, ?> from) {
        atStart = true;
        from.seekToBeginning(List.of(partition));
    }
}
