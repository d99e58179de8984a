package io.kestrel.kafka.topic;

import io.kestrel.kafka.broker.BrokerLink;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Topics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;

/**
 * A topic as one broker holds it in one spell as its leader, on one connection. Every read names that leader epoch, and
 * a broker cuts its log only as a follower. So all answers are of one log, which has only grown. For one thread.
 */
public final class LeaderLog implements AutoCloseable {
    private static final int LOOK_WAIT_MS = 50;
    private static final int LOOK_BYTES = 64 << 10;
    private static final int FOLLOW_WAIT_MS = 500;
    private static final int FOLLOW_BYTES = 1 << 20;

    /** A page ends with the batch that brings it to so many. Each takes about 270 bytes of heap. */
    static final int PAGE_RECORDS = 4_096;

    /** Some committed batches in a row, and where the next should start. */
    record Page(List<Batch> batches, long nextOffset) {}

    /** Its records from the offset that was asked for, of which there is at least one. */
    record Batch(long producerId, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {}

    private final Topics.Topic topic;
    private final BrokerLink link;
    private final Set<Long> publishers = new HashSet<>();
    private boolean knowsFirstPublisher;
    private int leaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
    private boolean following;
    private @Nullable Fetched followed;

    public LeaderLog(Brokers brokers, Topics.Topic topic) {
        this.topic = topic;
        this.link = new BrokerLink(brokers, topic.leader());
        try {
            leaderEpoch = ask(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED)
                    .leaderEpoch();
        } catch (RuntimeException e) {
            link.close();
            throw e;
        }
    }

    public Topics.Topic topic() {
        return topic;
    }

    public BrokerLink link() {
        return link;
    }

    /** Throws if the broker's spell as leader is over. */
    public Probe.End end() {
        return new Probe.End(offset(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED), leaderEpoch);
    }

    /** {@code timestamp} is as in {@link ListOffsetsRequest}. Negative if there is no such offset. */
    long offset(long timestamp, IsolationLevel isolation) {
        return ask(timestamp, isolation).offset();
    }

    /** Waits a moment if nothing from that offset on is committed yet. */
    Page read(long fromOffset) {
        FetchResponse answer = link.call(fetch(fromOffset, LOOK_WAIT_MS, LOOK_BYTES), FetchResponse.class);
        return new Fetched(fromOffset, answer).nextPage(fromOffset);
    }

    /** The batch that has this offset, whether it is committed, aborted or a marker. */
    public RecordBatch batchAt(long offset) {
        var fetched = partitionOf(offset, link.call(fetch(offset, LOOK_WAIT_MS, 1), FetchResponse.class));
        var batches = FetchResponse.recordsOrFail(fetched).batches().iterator();
        if (!batches.hasNext()) {
            throw new TimeoutException(topic.name() + " cannot be read at offset " + offset);
        }
        return batches.next();
    }

    /** See {@link BatchHeaders.Origin#PLACED}. */
    public boolean isPlaced(RecordBatch batch) {
        Record last = null;
        for (Record record : batch) {
            last = record;
        }
        return last != null && BatchHeaders.originOf(asConsumed(last)) == BatchHeaders.Origin.PLACED;
    }

    /**
     * As {@link #read}, for one who follows the log: it takes larger pages, and null means that none has come in time. While it
     * {@link #isFollowing}, its request is open or its answer is not used up, so nothing but this call, for the next offset, may come.
     */
    @Nullable
    Page follow(long fromOffset, long waitMs) {
        if (!following) {
            link.send(fetch(fromOffset, FOLLOW_WAIT_MS, FOLLOW_BYTES));
            following = true;
        }
        if (followed == null) {
            AbstractResponse answer = link.poll(waitMs);
            if (answer == null) {
                return null;
            }
            followed = new Fetched(fromOffset, (FetchResponse) answer);
        }
        Page page = followed.nextPage(fromOffset);
        if (!followed.packed.hasNext()) {
            followed = null;
            following = false;
        }
        return page;
    }

    /** Whether a publisher wrote the batch at the stream's tail. Then no message before it has a later ID. */
    boolean isVouchedFor(Batch batch) {
        return switch (BatchHeaders.originOf(batch.records.get(batch.records.size() - 1))) {
            case PLACED -> true;
            case EARLIER_RELEASE -> isPublisher(batch.producerId);
            case UNKNOWN -> false;
        };
    }

    /** Says which producer ID the stream's transactional ID has now. */
    public void onPublisher(long producerId) {
        publishers.add(producerId);
    }

    boolean isFollowing() {
        return following;
    }

    @Override
    public void close() {
        link.close();
    }

    /** A topic's first message is its own, and Kafka gives that one's producer ID to nobody else. */
    private boolean isPublisher(long producerId) {
        if (!knowsFirstPublisher && !publishers.contains(producerId)) {
            long offset = offset(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
            while (!knowsFirstPublisher) {
                Page page = read(offset);
                if (page.nextOffset == offset) {
                    throw new TimeoutException(topic.name() + " cannot be read at offset " + offset);
                }
                offset = page.nextOffset;
                page.batches.stream()
                        .filter(batch -> TopicRecord.decode(batch.records.get(0)) != null)
                        .findFirst()
                        .ifPresent(first -> {
                            publishers.add(first.producerId);
                            knowsFirstPublisher = true;
                        });
            }
        }
        return publishers.contains(producerId);
    }

    /** One answer's batches. They stay packed until they are needed, since compression can hide any number of records. */
    private final class Fetched {
        private final Iterator<? extends RecordBatch> packed;
        private final List<FetchResponseData.AbortedTransaction> toCome;
        private final Set<Long> aborting = new HashSet<>();

        Fetched(long fromOffset, FetchResponse answer) {
            FetchResponseData.PartitionData fetched = partitionOf(fromOffset, answer);
            toCome = new ArrayList<>(Objects.requireNonNullElse(fetched.abortedTransactions(), List.of()));
            packed = FetchResponse.recordsOrFail(fetched).batches().iterator();
        }

        Page nextPage(long fromOffset) {
            List<Batch> batches = new ArrayList<>();
            long nextOffset = fromOffset;
            for (int count = 0; count < PAGE_RECORDS && packed.hasNext(); ) {
                RecordBatch batch = packed.next();
                if (hasCommittedRecords(batch)) {
                    List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = new ArrayList<>();
                    for (Record record : batch) {
                        if (record.offset() >= fromOffset) {
                            records.add(asConsumed(record));
                        }
                    }
                    if (!records.isEmpty()) {
                        batches.add(new Batch(batch.producerId(), records));
                    }
                    count += records.size();
                }
                nextOffset = batch.nextOffset();
            }
            return new Page(batches, nextOffset);
        }

        private boolean hasCommittedRecords(RecordBatch batch) {
            batch.ensureValid();
            for (var next = toCome.iterator(); next.hasNext(); ) {
                FetchResponseData.AbortedTransaction aborted = next.next();
                if (aborted.firstOffset() <= batch.lastOffset()) {
                    aborting.add(aborted.producerId());
                    next.remove();
                }
            }
            if (batch.isControlBatch()) {
                aborting.remove(batch.producerId());
                return false;
            }
            return !batch.isTransactional() || !aborting.contains(batch.producerId());
        }
    }

    private ConsumerRecord<ByteBuffer, ByteBuffer> asConsumed(Record record) {
        var consumed = new ConsumerRecord<>(topic.name(), 0, record.offset(), record.key(), record.value());
        for (Header header : record.headers()) {
            consumed.headers().add(header);
        }
        return consumed;
    }

    private ListOffsetsResponseData.ListOffsetsPartitionResponse ask(long timestamp, IsolationLevel isolation) {
        var wanted = new ListOffsetsRequestData.ListOffsetsTopic()
                .setName(topic.name())
                .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition()
                        .setCurrentLeaderEpoch(leaderEpoch)
                        .setTimestamp(timestamp)));
        var request = ListOffsetsRequest.Builder.forConsumer(true, isolation).setTargetTimes(List.of(wanted));
        var answer = link.call(request, ListOffsetsResponse.class)
                .topics()
                .get(0)
                .partitions()
                .get(0);
        Errors.forCode(answer.errorCode()).maybeThrow();
        return answer;
    }

    private FetchRequest.SimpleBuilder fetch(long fromOffset, int waitMs, int bytes) {
        var request = new FetchRequestData()
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setMaxWaitMs(waitMs)
                .setMinBytes(1)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(topic.name())
                        .setTopicId(topic.id())
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setCurrentLeaderEpoch(leaderEpoch)
                                .setFetchOffset(fromOffset)
                                .setPartitionMaxBytes(bytes)))));
        return new FetchRequest.SimpleBuilder(request);
    }

    private FetchResponseData.PartitionData partitionOf(long fromOffset, FetchResponse answer) {
        answer.error().maybeThrow();
        if (answer.data().responses().isEmpty()) {
            // So a broker answers a client that is over its quota.
            return new FetchResponseData.PartitionData();
        }
        var fetched = answer.data().responses().get(0).partitions().get(0);
        if (fetched.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
            throw new OffsetOutOfRangeException(Map.of(topic.partition(), fromOffset));
        }
        Errors.forCode(fetched.errorCode()).maybeThrow();
        return fetched;
    }
}
