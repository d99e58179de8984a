package io.kestrel.kafka.topic;

import io.kestrel.client.BrokenStreamException;
import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.kafka.KafkaSettings;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Roster;
import io.kestrel.kafka.broker.TopicListing;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream's topics by message ID. It trusts no stored offset, and in doubt searches for its place. So it also finds
 * that again if Kafka loses and regains its tail. For one thread at a time.
 */
public final class TopicReader implements AutoCloseable {
    private static final int BLOCK_MESSAGES = 2048;

    private final Brokers brokers;
    private final String stream;

    private final Landmarks landmarks;
    private final Writer messages = new Writer();
    private final Deque<ConsumerRecord<ByteBuffer, ByteBuffer>> fetched = new ArrayDeque<>();
    /** The topic that carries the stream, and the one that is being read, which may be a forerunner. */
    private TopicPartition newest;

    private TopicPartition partition;
    private @Nullable LeaderLog log;
    private Roster.@Nullable Edition edition;
    private Chain chain = Chain.after(0);
    private boolean placed;
    private long nextOffset;
    private long gapOffset = -1;
    private @Nullable Position gapEnd;
    private long askedNs;
    private volatile long heardNs;
    private volatile long heldId;

    public TopicReader(Brokers brokers, String stream, Landmarks landmarks) {
        this.brokers = brokers;
        this.stream = stream;
        this.partition = brokers.settings().partition(stream);
        this.newest = partition;
        this.landmarks = landmarks;
    }

    public void moveTo(Chain from) {
        chain = from;
        placed = false;
        gapOffset = -1;
    }

    /** Where the topic goes on, once {@link #poll} has failed because the next message is trimmed or missing. */
    public Optional<Position> gapEnd() {
        return Optional.ofNullable(gapEnd);
    }

    /** How far the topic is known to reach, by an answer from after it could last have lost its tail. For any thread. */
    public long heldId() {
        return System.nanoTime() - heardNs < KafkaSettings.STEP.toNanos() ? heldId : 0;
    }

    /** Stays connected and practises finding a place, so that the first poll after a failover has little to do. */
    public void standBy() {
        placed = false;
        try {
            var probe = new Probe(brokers, log(Long.MAX_VALUE));
            probe.last(partition, probe.stableOffset(partition))
                    .ifPresent(tail -> probe.offsetOf(partition, tail.position().id()));
        } catch (KafkaException e) {
            close();
            throw e;
        }
    }

    /**
     * The next block, or null if this poll brought none.
     *
     * @throws KestrelException if the next message is trimmed or missing, or the stream differs
     */
    public @Nullable Block poll(Duration wait) {
        gapEnd = null;
        try {
            LeaderLog reading = log(chain.lastId());
            if (!placed) {
                fetched.clear();
                var probe = new Probe(brokers, reading);
                long lookedNs = System.nanoTime();
                nextOffset = probe.offsetOf(partition, chain.lastId() + 1);
                heldId = probe.last(partition, nextOffset)
                        .map(before -> before.position().id())
                        .orElse(0L);
                heardNs = lookedNs;
                placed = true;
            }
            if (fetched.isEmpty()) {
                fetch(reading, wait);
            }
            return take();
        } catch (InvalidOffsetException | RetriableException e) {
            close();
            LockSupport.parkNanos(wait.toNanos());
            return null;
        } catch (KafkaException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() {
        heldId = 0;
        placed = false;
        if (log != null) {
            log.close();
            log = null;
        }
    }

    private LeaderLog log(long afterId) {
        Roster.Edition latest = brokers.edition();
        TopicListing.Listed listed = brokers.listing().lastKnown();
        TopicPartition current = listed.partition(stream);
        TopicPartition wanted = placed && current.equals(newest) ? partition : holderAfter(afterId, listed);
        if (log == null || !latest.equals(edition) || !wanted.equals(partition) || (!placed && log.isFollowing())) {
            close();
            partition = wanted;
            edition = latest;
            log = new LeaderLog(brokers, new Topics(brokers).find(partition.topic()));
        }
        newest = current;
        return log;
    }

    private TopicPartition holderAfter(long id, TopicListing.Listed listed) {
        TopicPartition current = listed.partition(stream);
        if (id >= TopicName.of(current.topic()).firstId() - 1) {
            return current;
        }
        try (var probe = new Probe(brokers)) {
            return TopicSeries.of(probe, listed.series(stream)).holderAfter(id);
        }
    }

    private void fetch(LeaderLog reading, Duration wait) {
        if (!reading.isFollowing()) {
            askedNs = System.nanoTime();
        }
        LeaderLog.Page page = reading.follow(nextOffset, wait.toMillis());
        if (page != null) {
            heardNs = askedNs;
            page.batches().forEach(batch -> fetched.addAll(batch.records()));
            // A forerunner that has no more is left, even if it has lost its closing record.
            placed = partition.equals(newest) || page.nextOffset() > nextOffset;
            nextOffset = page.nextOffset();
        }
    }

    private @Nullable Block take() {
        TopicRecord first = null;
        TopicRecord last = null;
        long seenId = heldId;
        messages.clear();
        for (int left = BLOCK_MESSAGES; left > 0 && !fetched.isEmpty(); left--) {
            var record = fetched.removeFirst();
            TopicRecord entry = TopicRecord.decode(record);
            if (entry == null
                    && !partition.equals(newest)
                    && BatchHeaders.sequelOf(record).isPresent()) {
                placed = false;
                break;
            }
            if (entry != null && entry.last().id() <= chain.lastId()) {
                seenId = Math.max(seenId, entry.last().id());
            }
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
                heldId = seenId;
                onGap(entry);
                return null;
            } else {
                fetched.addFirst(record);
                break;
            }
        }
        heldId = last == null ? seenId : Math.max(seenId, last.last().id());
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

    /** The offsets may have shifted under us, the stream have moved, or the record be a stranger's. The gap is real only if a fresh search ends at it too. */
    private void onGap(TopicRecord next) {
        placed = false;
        if (next.offset() != gapOffset
                || !brokers.listing().now().partition(stream).equals(newest)) {
            gapOffset = next.offset();
            return;
        }
        gapEnd = next.after();
        heldId = next.last().id();
        try (var probe = new Probe(brokers)) {
            TopicSeries series =
                    TopicSeries.of(probe, brokers.listing().recent().series(stream));
            if (probe.last(partition, next.offset()).isPresent()
                    || series.trimmed().id() < next.after().id()
                    || probe.isMisplaced(partition, next.offset())) {
                throw new BrokenStreamException(partition.topic() + " lacks IDs " + (chain.lastId() + 1) + " to "
                        + next.after().id());
            }
            throw new RangeUnavailableException(
                    stream,
                    NodeMessage.Absence.TRIMMED,
                    next.after().id(),
                    series.stableTail().position().id());
        }
    }
}
