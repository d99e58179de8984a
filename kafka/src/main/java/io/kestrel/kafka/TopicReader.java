package io.kestrel.kafka;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream's topic by message ID. It trusts no stored offset, and in doubt searches for its place. So it also finds
 * that again if Kafka loses and regains its tail. For one thread at a time.
 */
final class TopicReader implements AutoCloseable {
    static final int BLOCK_MESSAGES = 2048;

    private static final int FETCH_WAIT_MS = 100;
    private static final int FETCH_BYTES = 1 << 20;

    private final Brokers brokers;
    private final String stream;
    private final TopicPartition partition;
    private final Landmarks landmarks;
    private final Probe probe;
    private final Writer messages = new Writer();
    private @Nullable KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
    private Roster.@Nullable Edition edition;
    private Chain chain = Chain.after(0);
    private boolean placed;
    private long gapOffset = -1;

    TopicReader(Brokers brokers, String stream, Landmarks landmarks) {
        this.brokers = brokers;
        this.stream = stream;
        this.partition = brokers.settings().partition(stream);
        this.landmarks = landmarks;
        this.probe = new Probe(brokers);
    }

    void moveTo(Chain from) {
        chain = from;
        placed = false;
        gapOffset = -1;
    }

    /** Connects, so that the first poll after a failover need not. */
    void standBy() {
        consumer().beginningOffsets(List.of(partition));
        probe.last(partition, probe.stableOffset(partition));
    }

    /**
     * The next block, or null if this poll brought none.
     *
     * @throws KestrelException if the next message is trimmed or missing, or the stream differs
     */
    @Nullable
    Block poll(Duration wait) {
        try {
            KafkaConsumer<ByteBuffer, ByteBuffer> reading = consumer();
            if (!placed) {
                reading.seek(partition, probe.offsetOf(partition, chain.lastId() + 1));
                placed = true;
            }
            return take(reading, wait);
        } catch (InvalidOffsetException | RetriableException e) {
            placed = false;
            LockSupport.parkNanos(wait.toNanos());
            return null;
        }
    }

    @Override
    public void close() {
        probe.close();
        if (consumer != null) {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            consumer = null;
        }
    }

    private KafkaConsumer<ByteBuffer, ByteBuffer> consumer() {
        Roster.Edition latest = brokers.edition();
        if (consumer == null || !latest.equals(edition)) {
            close();
            edition = latest;
            placed = false;
            consumer = brokers.consumer(latest, FETCH_WAIT_MS, FETCH_BYTES);
            consumer.assign(List.of(partition));
        }
        return consumer;
    }

    private @Nullable Block take(KafkaConsumer<ByteBuffer, ByteBuffer> reading, Duration wait) {
        Entry first = null;
        Entry last = null;
        messages.clear();
        for (var record : reading.poll(wait)) {
            Entry entry = Entry.decode(record);
            if (entry == null || (last == null && entry.last().id() <= chain.lastId())) {
                continue;
            }
            if (last == null
                    ? entry.after().id() == chain.lastId()
                    : entry.after().equals(last.last())) {
                first = first == null ? entry : first;
                last = entry;
                messages.bytes(entry.message());
            } else if (last == null) {
                onGap(entry);
                return null;
            } else {
                reading.seek(partition, entry.offset());
                break;
            }
        }
        if (first == null || last == null) {
            return null;
        }
        Block block = new Block(first.after(), last.last(), Writer.copyOf(messages.view()));
        chain.advance(stream, block).ifPresent(fault -> {
            throw fault;
        });
        landmarks.add(block.last().id(), last.offset() + 1);
        return block;
    }

    /** The offsets may have shifted under us. The gap is real only if a fresh search ends at it too. */
    private void onGap(Entry next) {
        placed = false;
        if (next.offset() != gapOffset) {
            gapOffset = next.offset();
        } else if (probe.last(partition, next.offset()).isPresent()) {
            throw new KestrelException(partition.topic() + " lacks IDs " + (chain.lastId() + 1) + " to "
                    + next.after().id());
        } else {
            long lastId = probe.tail(partition, probe.stableOffset(partition))
                    .position()
                    .id();
            throw new RangeUnavailableException(
                    stream, NodeMessage.Absence.TRIMMED, next.after().id(), lastId);
        }
    }
}
