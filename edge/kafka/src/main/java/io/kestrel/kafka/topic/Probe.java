package io.kestrel.kafka.topic;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.KafkaSettings;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Roster;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Looks at chosen places of a topic, seeing only committed records. For one thread.
 *
 * <p>A topic may also hold copies of its records, and records of other streams. Its <i>own</i> messages are those that a
 * publisher {@linkplain LeaderLog#isVouchedFor vouches for}, and those that continue their chain. Their IDs rise with their
 * offsets, so every search goes by them alone.
 */
public final class Probe implements AutoCloseable {
    private static final int FIRST_WINDOW = 4;
    private static final int GUESSES_A_HALVING = 3;

    /** A topic's last message, who published it, whether IDs were skipped just before it, where it lies, and whether its batch was meant to. */
    public record Tail(Position position, Optional<Epoch> epoch, boolean afterGap, long offset, boolean placed) {
        /** In place of a message. */
        public static Tail at(Position position) {
            return new Tail(position, Optional.empty(), false, -1, false);
        }
    }

    /** One of the stream's own messages. */
    public record Own(TopicRecord entry, ConsumerRecord<ByteBuffer, ByteBuffer> record) {}

    /** The high watermark, and the epoch of the broker that leads the partition. */
    public record End(long offset, int leaderEpoch) {}

    private final Brokers brokers;
    private final @Nullable LeaderLog only;
    private final Map<TopicPartition, LeaderLog> logs = new HashMap<>();
    private Roster.@Nullable Edition edition;
    private long connections;

    /** Asks whichever broker leads. */
    public Probe(Brokers brokers) {
        this(brokers, null);
    }

    /** With {@code only}, asks nobody else, and leaves it open. */
    public Probe(Brokers brokers, @Nullable LeaderLog only) {
        this.brokers = brokers;
        this.only = only;
    }

    /** While this stays the same, each topic's answers are of one log, which has only grown. */
    long connections() {
        return connections;
    }

    public long startOffset(TopicPartition partition) {
        return offset(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
    }

    /** Where the oldest open transaction starts, or else the high watermark. */
    public long stableOffset(TopicPartition partition) {
        return offset(partition, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
    }

    public End end(TopicPartition partition) {
        return ask(partition, LeaderLog::end);
    }

    /** Where the first record written since then is, or {@link Long#MAX_VALUE} if there is none. */
    public long offsetSince(TopicPartition partition, long epochMillis) {
        long offset = offset(partition, epochMillis, IsolationLevel.READ_UNCOMMITTED);
        return offset < 0 ? Long.MAX_VALUE : offset;
    }

    /** The first message in a range of offsets. */
    public Optional<TopicRecord> first(TopicPartition partition, long fromOffset, long endOffset) {
        List<TopicRecord> found = new ArrayList<>();
        scan(partition, fromOffset, endOffset, record -> {
            Optional.ofNullable(TopicRecord.decode(record)).ifPresent(found::add);
            return found.isEmpty();
        });
        return found.stream().findFirst();
    }

    /** Whether the batch at this offset was meant for another, as one that was delayed is. */
    boolean isMisplaced(TopicPartition partition, long offset) {
        List<Boolean> found = new ArrayList<>();
        scan(partition, offset, stableOffset(partition), record -> {
            BatchHeaders.isMisplaced(record).ifPresent(found::add);
            return found.isEmpty();
        });
        return found.contains(true);
    }

    /** Where the stream goes on, if a closing record lies in this range. */
    public Optional<TopicName> sequel(TopicPartition partition, long fromOffset, long endOffset) {
        List<TopicName> found = new ArrayList<>();
        scan(partition, fromOffset, endOffset, record -> {
            BatchHeaders.sequelOf(record).ifPresent(found::add);
            return found.isEmpty();
        });
        return found.stream().findFirst();
    }

    /**
     * Where the first own message with this ID or a later one is, or else the end. Markers take offsets, and a repair skips
     * IDs. So the differences in IDs are only guesses in a binary search.
     */
    public long offsetOf(TopicPartition partition, long id) {
        return offsetOf(partition, id, stableOffset(partition));
    }

    /** The same before {@code endOffset}. */
    public long offsetOf(TopicPartition partition, long id, long endOffset) {
        long low = startOffset(partition);
        long high = endOffset;
        long tailId = last(partition, high).map(tail -> tail.position().id()).orElse(0L);
        if (id > tailId) {
            return endOffset;
        }
        long fromOffset = low;
        long guess = high - 1 - (tailId - id);
        // Of the messages that are vouched for, all before low have lower IDs, and none from high on has.
        for (int step = 1; low < high; step++) {
            long offset = guess >= low && guess < high && step % GUESSES_A_HALVING != 0 ? guess : (low + high) >>> 1;
            TopicRecord next = firstOwn(partition, offset, high, false, 0).orElse(null);
            if (next == null) {
                high = offset;
                guess = -1;
                continue;
            }
            long ahead = id - next.last().id();
            if (ahead == 0) {
                return next.offset();
            } else if (ahead > 0) {
                fromOffset = next.offset();
                low = fromOffset + 1;
            } else {
                high = offset;
            }
            guess = next.offset() + ahead;
        }
        return firstOwn(partition, fromOffset, endOffset, true, id)
                .map(TopicRecord::offset)
                .orElse(endOffset);
    }

    /** As {@link #last}, but an emptied topic is not mistaken for a new one. */
    Tail tail(TopicPartition partition, long endOffset) {
        return last(partition, endOffset).orElseGet(() -> {
            if (startOffset(partition) > 0) {
                throw new KestrelException(
                        "every message of " + partition.topic() + " has been deleted, so its tail is unknown");
            }
            return Tail.at(Position.START);
        });
    }

    /**
     * The last own message before {@code endOffset}, having waited for every transaction before it to end. Markers and
     * other records take up offsets too, so it looks back in growing windows.
     */
    public Optional<Tail> last(TopicPartition partition, long endOffset) {
        long startOffset = startOffset(partition);
        var last = new AtomicReference<@Nullable Own>();
        for (long from = endOffset, window = FIRST_WINDOW; last.get() == null && from > startOffset; window *= 8) {
            from = Math.max(startOffset, endOffset - window);
            scanOwn(partition, from, endOffset, from == startOffset, own -> {
                last.set(own);
                return true;
            });
        }
        return Optional.ofNullable(last.get())
                .map(own -> new Tail(
                        own.entry.last(),
                        BatchHeaders.epochOf(own.record, brokers.settings().cluster()),
                        BatchHeaders.isSkip(own.record),
                        own.entry.offset(),
                        BatchHeaders.originOf(own.record) == BatchHeaders.Origin.PLACED));
    }

    /**
     * Visits the own messages until the visitor returns false.
     *
     * @param firstIsOwn whether the range's first message is known to be one. If not, it starts at the first that is vouched for
     */
    public void scanOwn(
            TopicPartition partition, long fromOffset, long endOffset, boolean firstIsOwn, Predicate<Own> visitor) {
        var last = new AtomicReference<@Nullable Position>();
        scanBatches(partition, fromOffset, endOffset, batch -> {
            boolean vouched = ask(partition, log -> log.isVouchedFor(batch));
            return visit(batch, endOffset, record -> {
                TopicRecord entry = TopicRecord.decode(record);
                Position before = last.get();
                if (entry == null
                        || !(vouched || (before == null ? firstIsOwn : Continuity.follows(before, entry, record)))) {
                    return true;
                }
                last.set(entry.last());
                return visitor.test(new Own(entry, record));
            });
        });
    }

    /** Visits records until the visitor returns false. */
    public void scan(
            TopicPartition partition,
            long fromOffset,
            long endOffset,
            Predicate<ConsumerRecord<ByteBuffer, ByteBuffer>> visitor) {
        scanBatches(partition, fromOffset, endOffset, batch -> visit(batch, endOffset, visitor));
    }

    @Override
    public void close() {
        logs.values().forEach(LeaderLog::close);
        logs.clear();
    }

    private Optional<TopicRecord> firstOwn(
            TopicPartition partition, long fromOffset, long endOffset, boolean firstIsOwn, long leastId) {
        List<TopicRecord> found = new ArrayList<>();
        scanOwn(partition, fromOffset, endOffset, firstIsOwn, own -> {
            if (own.entry.last().id() >= leastId) {
                found.add(own.entry);
            }
            return found.isEmpty();
        });
        return found.stream().findFirst();
    }

    /** An empty page proves nothing; only the position does. */
    private void scanBatches(
            TopicPartition partition, long fromOffset, long endOffset, Predicate<LeaderLog.Batch> visitor) {
        long movedNs = System.nanoTime();
        for (long position = fromOffset; position < endOffset; ) {
            long asked = position;
            LeaderLog.Page page = ask(partition, log -> log.read(asked));
            for (LeaderLog.Batch batch : page.batches()) {
                if (!visitor.test(batch)) {
                    return;
                }
            }
            if (page.nextOffset() > position) {
                position = page.nextOffset();
                movedNs = System.nanoTime();
            } else if (System.nanoTime() - movedNs > KafkaSettings.STEP.toNanos()) {
                throw new TimeoutException(partition.topic() + " cannot be read past offset " + position);
            }
        }
    }

    private static boolean visit(
            LeaderLog.Batch batch, long endOffset, Predicate<ConsumerRecord<ByteBuffer, ByteBuffer>> visitor) {
        for (var record : batch.records()) {
            if (record.offset() >= endOffset || !visitor.test(record)) {
                return false;
            }
        }
        return true;
    }

    private long offset(TopicPartition partition, long timestamp, IsolationLevel isolation) {
        return ask(partition, log -> log.offset(timestamp, isolation));
    }

    private <T> T ask(TopicPartition partition, Function<LeaderLog, T> question) {
        if (only != null) {
            return question.apply(only);
        }
        Roster.Edition latest = brokers.edition();
        if (!latest.equals(edition)) {
            close();
            edition = latest;
        }
        boolean wasConnected = logs.containsKey(partition);
        connections += wasConnected ? 0 : 1;
        LeaderLog log = logs.computeIfAbsent(
                partition, absent -> new LeaderLog(brokers, new Topics(brokers).find(partition.topic())));
        try {
            return question.apply(log);
        } catch (RuntimeException e) {
            logs.remove(partition);
            log.close();
            if (wasConnected && e instanceof InvalidMetadataException) {
                // The broker has closed an idle connection, or another leads by now.
                return ask(partition, question);
            }
            throw e;
        }
    }
}
