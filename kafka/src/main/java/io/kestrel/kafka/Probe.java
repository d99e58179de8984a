package io.kestrel.kafka;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Looks at chosen places of a topic, seeing only committed records. For one thread. */
final class Probe implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int FETCH_BYTES = 64 << 10;
    private static final int FIRST_WINDOW = 4;
    private static final int GUESSES_A_HALVING = 3;

    /** A topic's last message, and who published it. */
    record Tail(Position position, Optional<Epoch> epoch) {}

    /** The high watermark, and the epoch of the broker that leads the partition. */
    record End(long offset, int leaderEpoch) {}

    private final Brokers brokers;
    private @Nullable KafkaConsumer<ByteBuffer, ByteBuffer> consumer;

    Probe(Brokers brokers) {
        this.brokers = brokers;
    }

    long startOffset(TopicPartition partition) {
        return offset(partition, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    }

    /** Where the oldest open transaction starts, or else the high watermark. */
    long stableOffset(TopicPartition partition) {
        return offset(partition, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    }

    End end(TopicPartition partition) {
        var end = ask(partition, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
        return new End(end.offset(), end.leaderEpoch().orElse(-1));
    }

    /** Where the first record written since then is, or {@link Long#MAX_VALUE} if there is none. */
    long offsetSince(TopicPartition partition, long epochMillis) {
        long offset = offset(partition, OffsetSpec.forTimestamp(epochMillis), IsolationLevel.READ_UNCOMMITTED);
        return offset < 0 ? Long.MAX_VALUE : offset;
    }

    /** The first message in a range of offsets. */
    Optional<Entry> first(TopicPartition partition, long fromOffset, long endOffset) {
        List<Entry> found = new ArrayList<>();
        scan(partition, fromOffset, endOffset, record -> {
            Optional.ofNullable(Entry.decode(record)).ifPresent(found::add);
            return found.isEmpty();
        });
        return found.stream().findFirst();
    }

    /**
     * Where the first message with this ID or a later one is, or else the end. IDs rise with offsets and that is all:
     * markers take offsets, and a repair skips IDs. So the differences in IDs are only guesses in a binary search.
     */
    long offsetOf(TopicPartition partition, long id) {
        long low = startOffset(partition);
        long high = stableOffset(partition);
        long tailId = last(partition, high).map(tail -> tail.position().id()).orElse(0L);
        long found = high;
        long guess = high - 1 - (tailId - id);
        // Every message before low has a lower ID, and the first from high on is at found.
        for (int step = 1; id <= tailId && low < high; step++) {
            long offset = guess >= low && guess < high && step % GUESSES_A_HALVING != 0 ? guess : (low + high) >>> 1;
            Entry next = first(partition, offset, high).orElse(null);
            if (next == null) {
                high = offset;
                guess = -1;
                continue;
            }
            long ahead = id - next.last().id();
            if (ahead == 0) {
                return next.offset();
            } else if (ahead > 0) {
                low = next.offset() + 1;
            } else {
                found = next.offset();
                high = offset;
            }
            guess = next.offset() + ahead;
        }
        return found;
    }

    /** As {@link #last}, but an emptied topic is not mistaken for a new one. */
    Tail tail(TopicPartition partition, long endOffset) {
        return last(partition, endOffset).orElseGet(() -> {
            if (startOffset(partition) > 0) {
                throw new KestrelException(
                        "every message of " + partition.topic() + " has been deleted, so its tail is unknown");
            }
            return new Tail(Position.START, Optional.empty());
        });
    }

    /**
     * The last message before {@code endOffset}, having waited for every transaction before it to end. Markers and
     * aborted records take up offsets too, so it looks back in growing windows.
     */
    Optional<Tail> last(TopicPartition partition, long endOffset) {
        long startOffset = startOffset(partition);
        for (long end = endOffset, window = FIRST_WINDOW; end > startOffset; end -= window, window *= 8) {
            Deque<Tail> last = new ArrayDeque<>();
            scan(partition, Math.max(startOffset, end - window), end, record -> {
                Entry entry = Entry.decode(record);
                if (entry != null) {
                    last.clear();
                    last.add(new Tail(
                            entry.last(),
                            EpochHeader.read(record, brokers.settings().cluster())));
                }
                return true;
            });
            if (!last.isEmpty()) {
                return Optional.of(last.getLast());
            }
        }
        return Optional.empty();
    }

    /** Visits records until the visitor returns false. An empty poll proves nothing; only the position does. */
    void scan(
            TopicPartition partition,
            long fromOffset,
            long endOffset,
            Predicate<ConsumerRecord<ByteBuffer, ByteBuffer>> visitor) {
        if (consumer == null) {
            // A fetch that waited at the end of the topic would hold up the next one.
            consumer = brokers.consumer(0, FETCH_BYTES);
        }
        consumer.assign(List.of(partition));
        consumer.seek(partition, fromOffset);
        long movedNs = System.nanoTime();
        for (long position = fromOffset; position < endOffset; ) {
            for (var record : consumer.poll(POLL)) {
                if (record.offset() >= endOffset || !visitor.test(record)) {
                    return;
                }
            }
            long reached = consumer.position(partition);
            if (reached > position) {
                position = reached;
                movedNs = System.nanoTime();
            } else if (System.nanoTime() - movedNs > KafkaSettings.STEP.toNanos()) {
                throw new TimeoutException(partition.topic() + " cannot be read past offset " + position);
            }
        }
    }

    @Override
    public void close() {
        if (consumer != null) {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
            consumer = null;
        }
    }

    private long offset(TopicPartition partition, OffsetSpec which, IsolationLevel isolation) {
        return ask(partition, which, isolation).offset();
    }

    private ListOffsetsResult.ListOffsetsResultInfo ask(
            TopicPartition partition, OffsetSpec which, IsolationLevel isolation) {
        return Brokers.await(brokers.admin()
                .listOffsets(Map.of(partition, which), new ListOffsetsOptions(isolation))
                .partitionResult(partition));
    }
}
