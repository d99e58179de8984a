package io.kestrel.kafka;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/** Looks at chosen places of a topic, seeing only committed records. For one thread. */
final class Probe implements AutoCloseable {
    private static final int FIRST_WINDOW = 4;
    private static final int GUESSES_A_HALVING = 3;

    /** A topic's last message, who published it, and whether IDs were skipped just before it. */
    record Tail(Position position, Optional<Epoch> epoch, boolean afterGap) {}

    /** The high watermark, and the epoch of the broker that leads the partition. */
    record End(long offset, int leaderEpoch) {}

    private final Brokers brokers;
    private final @Nullable LeaderLog only;
    private final Map<TopicPartition, LeaderLog> logs = new HashMap<>();
    private Roster.@Nullable Edition edition;

    /** Asks whichever broker leads. */
    Probe(Brokers brokers) {
        this(brokers, null);
    }

    /** With {@code only}, asks nobody else, and leaves it open. */
    Probe(Brokers brokers, @Nullable LeaderLog only) {
        this.brokers = brokers;
        this.only = only;
    }

    long startOffset(TopicPartition partition) {
        return offset(partition, ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
    }

    /** Where the oldest open transaction starts, or else the high watermark. */
    long stableOffset(TopicPartition partition) {
        return offset(partition, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
    }

    End end(TopicPartition partition) {
        return ask(partition, LeaderLog::end);
    }

    /** See {@link LeaderLog#endOfEpoch}. */
    long endOfEpoch(TopicPartition partition, int leaderEpoch) {
        return ask(partition, log -> log.endOfEpoch(leaderEpoch));
    }

    /** Where the first record written since then is, or {@link Long#MAX_VALUE} if there is none. */
    long offsetSince(TopicPartition partition, long epochMillis) {
        long offset = offset(partition, epochMillis, IsolationLevel.READ_UNCOMMITTED);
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
        return offsetOf(partition, id, stableOffset(partition));
    }

    /** The same before {@code endOffset}. */
    long offsetOf(TopicPartition partition, long id, long endOffset) {
        long low = startOffset(partition);
        long high = endOffset;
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
            return new Tail(Position.START, Optional.empty(), false);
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
                            BatchHeaders.epochOf(record, brokers.settings().cluster()),
                            BatchHeaders.isSkip(record)));
                }
                return true;
            });
            if (!last.isEmpty()) {
                return Optional.of(last.getLast());
            }
        }
        return Optional.empty();
    }

    /** Visits records until the visitor returns false. An empty page proves nothing; only the position does. */
    void scan(
            TopicPartition partition,
            long fromOffset,
            long endOffset,
            Predicate<ConsumerRecord<ByteBuffer, ByteBuffer>> visitor) {
        long movedNs = System.nanoTime();
        for (long position = fromOffset; position < endOffset; ) {
            long asked = position;
            LeaderLog.Page page = ask(partition, log -> log.read(asked));
            for (var record : page.records()) {
                if (record.offset() >= endOffset || !visitor.test(record)) {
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

    @Override
    public void close() {
        logs.values().forEach(LeaderLog::close);
        logs.clear();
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
