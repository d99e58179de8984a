package io.kestrel.kafka;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A compacted topic that holds a value for each consumer of each stream. For one thread. */
final class Table implements AutoCloseable {
    /** A row whose name ends in this keeps its highest value, whichever was written last. */
    static final String RISING = ".highest";

    /** Reading on from the last offset would miss a deletion that has been compacted away. */
    private static final long REREAD_NS = TimeUnit.SECONDS.toNanos(30);

    /** The key of the row that starts a turn, which is of no stream. */
    private static final String TURN = ".turn";

    private final Brokers brokers;
    private final TopicPartition partition;
    private final Probe probe;
    private final NavigableMap<String, Row> rows = new TreeMap<>();
    private long nextOffset;
    private long readNs;
    private long readConnections;
    private long writtenOffset = -1;
    private @Nullable Writing writing;

    @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
    private record Row(long offset, byte[] value) {}

    private record Writing(Topics.Topic topic, BrokerLink link) {}

    Table(Brokers brokers, TopicPartition partition, Probe probe) {
        this.brokers = brokers;
        this.partition = partition;
        this.probe = probe;
    }

    /** By consumer, in the order of their names. After a {@link #put}, it has every row that was written before that. */
    Map<String, byte[]> of(String stream) {
        return read(stream, Row::value);
    }

    /** Where those rows lie. */
    Map<String, Long> offsetsOf(String stream) {
        return read(stream, Row::offset);
    }

    /** Null deletes. A copy of this write can land at any later time; see {@link Turn} for one that cannot. */
    void put(String stream, String consumer, byte @Nullable [] value) {
        append(MemoryRecords.withRecords(Compression.NONE, row(stream + "/" + consumer, value)));
    }

    /** Ends every earlier turn for this consumer, in whichever process. */
    Turn takeTurn(String stream, String consumer) {
        Turn turn = joinTurns(stream).apply(consumer);
        turn.write(row(TURN, UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8)));
        return turn;
    }

    /** Each consumer's turn as it stands now. A write in it lands only if nobody has written in it, or taken another, since. */
    Function<String, Turn> joinTurns(String stream) {
        Map<Long, Integer> lastSequences = ask(open -> open.link.producersOf(open.topic)).stream()
                .collect(Collectors.toMap(ProducerState::producerId, ProducerState::lastSequence));
        Map<Long, Turn> turns = new HashMap<>();
        // Kafka issues producer IDs from 0 up. Two consumers that share one only interrupt each other.
        return consumer -> turns.computeIfAbsent(
                Long.MAX_VALUE - Integer.toUnsignedLong((stream + "/" + consumer).hashCode()),
                producerId -> new Turn(stream, producerId, lastSequences.getOrDefault(producerId, -1)));
    }

    static byte[] rowOf(long id) {
        return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
    }

    static OptionalLong idIn(byte @Nullable [] row) {
        return row == null || row.length != Long.BYTES
                ? OptionalLong.empty()
                : OptionalLong.of(ByteBuffer.wrap(row).getLong());
    }

    @Override
    public void close() {
        if (writing != null) {
            writing.link.close();
            writing = null;
        }
    }

    /** Kafka's producer would have a broker create a missing topic, and stamp the record by our clock. */
    private long append(MemoryRecords batch) {
        writtenOffset = ask(open ->
                BrokerLink.offsetOf(open.link.call(BrokerLink.append(open.topic, batch), ProduceResponse.class)));
        return writtenOffset;
    }

    private <T> T ask(Function<Writing, T> question) {
        if (writing == null) {
            Topics.Topic topic = new Topics(brokers).find(partition.topic());
            writing = new Writing(topic, new BrokerLink(brokers, topic.leader()));
        }
        try {
            return question.apply(writing);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    private static SimpleRecord row(String key, byte @Nullable [] value) {
        return new SimpleRecord(RecordBatch.NO_TIMESTAMP, key.getBytes(StandardCharsets.UTF_8), value);
    }

    private <T> Map<String, T> read(String stream, Function<Row, T> part) {
        catchUp();
        String prefix = stream + "/";
        Map<String, T> parts = new TreeMap<>();
        rows.subMap(prefix, prefix + Character.MAX_VALUE)
                .forEach((key, row) -> parts.put(key.substring(prefix.length()), part.apply(row)));
        return parts;
    }

    private void catchUp() {
        long endOffset = probe.stableOffset(partition);
        boolean stale = endOffset <= writtenOffset;
        writtenOffset = -1;
        if (stale) {
            throw new NotLeaderOrFollowerException(partition.topic() + " lacks the row that has just been written");
        }
        long fromOffset = nextOffset;
        nextOffset = 0;
        if (fromOffset == 0 || readConnections != probe.connections() || System.nanoTime() - readNs > REREAD_NS) {
            readConnections = probe.connections();
            rows.clear();
            readNs = System.nanoTime();
            fromOffset = probe.startOffset(partition);
        }
        probe.scan(partition, fromOffset, endOffset, record -> {
            String key = record.key() == null
                    ? ""
                    : StandardCharsets.UTF_8.decode(record.key()).toString();
            if (record.value() == null) {
                rows.remove(key);
            } else {
                rows.merge(
                        key,
                        new Row(record.offset(), Utils.toArray(record.value())),
                        (old, next) ->
                                key.endsWith(RISING) && Arrays.compareUnsigned(old.value, next.value) > 0 ? old : next);
            }
            return true;
        });
        nextOffset = endOffset;
    }

    /** Another process has taken a turn for the same consumer. */
    static final class OvertakenException extends RetriableException {
        OvertakenException() {
            super("another process is changing this consumer");
        }
    }

    /**
     * Writes that land only until the next turn begins. All turns for one consumer share a producer ID, and the partition
     * takes each of its sequence numbers once. It remembers them for longer than a broker keeps an idle connection.
     */
    final class Turn {
        private final String stream;
        private final long producerId;
        private int sequence;

        private Turn(String stream, long producerId, int lastSequence) {
            this.stream = stream;
            this.producerId = producerId;
            this.sequence = lastSequence;
        }

        /** Null deletes. */
        void put(String consumer, byte @Nullable [] value) {
            write(row(stream + "/" + consumer, value));
        }

        private void write(SimpleRecord row) {
            sequence = DefaultRecordBatch.incrementSequence(sequence, 1);
            long offset;
            try {
                offset = append(
                        MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, (short) 0, sequence, row));
            } catch (OutOfOrderSequenceException e) {
                throw new OvertakenException();
            }
            // A number that has just been used is answered with the offset of whatever used it.
            var landed = new AtomicBoolean();
            probe.scan(partition, offset, offset + 1, record -> {
                landed.set(Objects.equals(record.key(), row.key()) && Objects.equals(record.value(), row.value()));
                return false;
            });
            if (!landed.get()) {
                throw new OvertakenException();
            }
        }
    }
}
