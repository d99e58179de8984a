package io.kestrel.kafka.publish;

import io.kestrel.kafka.KafkaSettings;
import io.kestrel.kafka.broker.BrokerLink;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.topic.LeaderLog;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.kafka.topic.TopicRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Shuts every earlier writer out of a topic. An aborted transaction leaves a marker in the partition, after which the
 * partition refuses lower epochs of that producer ID, with no help from the coordinator.
 *
 * <p>A partition can lose a marker, by a power cut or by forgetting an idle producer. Mostly that comes only after the
 * broker has closed the connections of those whom the marker shut out. So a writer connects <i>before</i> it fences,
 * and writes on that connection alone.
 *
 * <p>But a broker that stays up can cut its log to match replicas that lost power. A partition takes sequence 0 of a
 * higher epoch wherever its log ends, so that sequence goes to the transaction's one record, the <i>anchor</i>. Messages
 * start at sequence 1, and are refused by a log that has lost the anchor, and with it perhaps the tail. For one thread.
 */
public final class Fence implements AutoCloseable {
    /** Nobody writes from this epoch on. Marking one closes a producer ID before Kafka replaces it at 32,767. */
    public static final short RETIRED_EPOCH = 32_700;

    static final int ANCHOR_SEQUENCE = 0;

    private static final int TRANSACTION_TIMEOUT_MS = 10_000;
    private static final long ASK_AGAIN_NS = 1_000_000;

    /** What one transaction's fillers may take up, and more than enough for one of them. */
    private static final int FILL_BYTES = 256 << 10;

    private static final int FILLER_BYTES = 128;

    /** Who may write now, and the broker's clock when that was marked, so that no node's own clock matters. */
    record Producer(long id, short epoch, long markedMs, long markedNs) {
        long brokerTimeMs() {
            return brokerTimeMs(System.nanoTime());
        }

        long brokerTimeMs(long atNs) {
            return markedMs + TimeUnit.NANOSECONDS.toMillis(atNs - markedNs);
        }
    }

    /** Where the log ends, and whether a transaction hangs in it that we may not end. Readers then see nothing behind its start. */
    record Seal(Probe.End end, boolean blocked) {}

    private final Brokers brokers;
    private final Topics.Topic topic;
    private final LeaderLog log;
    private final BrokerLink link;
    private BrokerLink coordinator;
    private BooleanSupplier abandoned = () -> false;
    private LongConsumer reserve = offsets -> {};
    private long progressNs;

    /** Only connects, to the topic's leader and to its coordinator, which disturbs nobody. */
    public Fence(Brokers brokers, Topics.Topic topic) {
        this.brokers = brokers;
        this.topic = topic;
        this.log = new LeaderLog(brokers, topic);
        this.link = log.link();
        try {
            this.coordinator = connect(brokers, link, topic.name());
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /** The caller must read and write on this alone. */
    LeaderLog log() {
        return log;
    }

    /** Asks all that a fence asks, and changes nothing. The code that it loads would be most of a process's first fence. */
    public void rehearse() {
        isStuck(topic.name());
        var probe = new Probe(brokers, log);
        probe.last(topic.partition(), probe.stableOffset(topic.partition()));
    }

    /**
     * Returns once every replica in sync holds the marker. A transactional ID that is beyond use gives way to the next.
     *
     * @param reserving commits to the sender's log that this many offsets are about to be used. It runs between getting an epoch
     *     and writing under it, so any later leader gets a later epoch, and its marker shuts out the reserved write
     */
    Producer mark(BooleanSupplier isAbandoned, LongConsumer reserving) {
        abandoned = isAbandoned;
        reserve = reserving;
        return mark(1, 0);
    }

    /** After {@link #mark}, uses up at least that many reserved offsets, with aborted records. It shuts out whoever has marked before, the caller too. */
    void fill(long offsets) {
        int most = Math.max(1, Math.min(FILL_BYTES, topic.maxBatchBytes()) / FILLER_BYTES);
        for (long left = offsets; left > 0; ) {
            int records = (int) Math.max(1, Math.min(most, left - 1));
            mark(records, left);
            left -= records + 1;
        }
    }

    @Override
    public void close() {
        coordinator.close();
        log.close();
    }

    /**
     * Where the log ends, with every other writer shut out. An end beyond a later fence will not do, since a cut of the
     * log could take that fence and its messages, and leave our anchor.
     */
    Seal seal(Producer own) {
        var lost = new LostProducers(brokers, log);
        boolean retired = lost.retire(rivalsOf(own, producers()));
        Probe.End end = log.end();
        List<ProducerState> known = producers();
        requireLatest(known, own.id(), own.epoch(), ANCHOR_SEQUENCE);
        if (!retired && !lost.hanging().isEmpty()) {
            return new Seal(end, true);
        }
        for (ProducerState other : rivalsOf(own, known)) {
            if (retired) {
                throw overtaken();
            }
            lost.requireGone(other, own, end);
        }
        return new Seal(end, false);
    }

    private Producer mark(int records, long reservedOffsets) {
        progressNs = System.nanoTime();
        Optional<Producer> marked = markAs(topic.name(), records, reservedOffsets);
        for (int spare = 1; marked.isEmpty(); spare++) {
            String transactionalId = topic.name() + "." + spare;
            coordinator.close();
            coordinator = connect(brokers, link, transactionalId);
            marked = markAs(transactionalId, records, reservedOffsets);
        }
        return marked.get();
    }

    private static List<ProducerState> rivalsOf(Producer own, List<ProducerState> known) {
        return known.stream()
                .filter(other -> other.producerId() != own.id()
                        && (other.currentTransactionStartOffset().isPresent() || isLive(other)))
                .toList();
    }

    private static BrokerLink connect(Brokers brokers, BrokerLink link, String transactionalId) {
        var request = new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData()
                .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
                .setCoordinatorKeys(List.of(transactionalId)));
        var found =
                link.call(request, FindCoordinatorResponse.class).coordinators().get(0);
        Errors.forCode(found.errorCode()).maybeThrow();
        return new BrokerLink(brokers, new Node(found.nodeId(), found.host(), found.port()));
    }

    private Optional<Producer> markAs(String transactionalId, int records, long reservedOffsets) {
        var init = new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MS));
        List<ProducerState> known = producers();
        while (true) {
            requirePatience();
            var issued = coordinator.call(init, InitProducerIdResponse.class).data();
            if (issued.errorCode() == Errors.CONCURRENT_TRANSACTIONS.code()) {
                if (isStuck(transactionalId)) {
                    return Optional.empty();
                }
                LockSupport.parkNanos(ASK_AGAIN_NS);
                continue;
            }
            Errors.forCode(issued.errorCode()).maybeThrow();
            progressNs = System.nanoTime();
            int knownEpoch = find(known, issued.producerId())
                    .map(ProducerState::producerEpoch)
                    .orElse(-1);
            if (knownEpoch >= RETIRED_EPOCH && issued.producerEpoch() < RETIRED_EPOCH) {
                return Optional.empty();
            }
            // A coordinator that has lost its tail issues epochs a second time. Asking again raises them.
            if (issued.producerEpoch() > knownEpoch && knownEpoch < RETIRED_EPOCH) {
                reserve.accept(Math.max(0, records + 1 - reservedOffsets));
                reservedOffsets = 0;
                progressNs = System.nanoTime();
                abortAnchor(transactionalId, issued.producerId(), issued.producerEpoch(), records);
                known = producers();
                ProducerState marked = requireLatest(
                        known, issued.producerId(), issued.producerEpoch(), ANCHOR_SEQUENCE + records - 1);
                if (issued.producerEpoch() < RETIRED_EPOCH) {
                    return Optional.of(new Producer(
                            issued.producerId(), issued.producerEpoch(), marked.lastTimestamp(), System.nanoTime()));
                }
            }
        }
    }

    /** The first version of the transaction protocol puts our own epoch in the marker, so the sequence runs on past it. */
    private void abortAnchor(String transactionalId, long producerId, short epoch, int records) {
        var add = AddPartitionsToTxnRequest.Builder.forClient(
                transactionalId, producerId, epoch, List.of(topic.partition()));
        coordinator
                .call(add, AddPartitionsToTxnResponse.class)
                .errorCounts()
                .keySet()
                .forEach(Errors::maybeThrow);
        var anchors = new SimpleRecord[records];
        Arrays.fill(anchors, new SimpleRecord(RecordBatch.NO_TIMESTAMP, null, TopicRecord.ofIdZero()));
        var batch =
                MemoryRecords.withTransactionalRecords(Compression.NONE, producerId, epoch, ANCHOR_SEQUENCE, anchors);
        BrokerLink.offsetOf(link.call(BrokerLink.append(topic, transactionalId, batch), ProduceResponse.class));
        var end = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setCommitted(false);
        coordinator
                .call(new EndTxnRequest.Builder(end, false), EndTxnResponse.class)
                .error()
                .maybeThrow();
        // That answer comes before the marker is written, and until then the partition takes no batch.
        while (isEnding(describe(transactionalId))) {
            requirePatience();
            LockSupport.parkNanos(ASK_AGAIN_NS);
        }
    }

    /** A coordinator gives up for good on a marker that the partition refuses. Only a lost tail puts it behind. An anchor waits for a marker of its own epoch, which is not refused. */
    private boolean isStuck(String transactionalId) {
        // In this order another's fence cannot make the partition seem ahead.
        List<ProducerState> known = producers();
        var ending = describe(transactionalId);
        return isEnding(ending)
                && find(known, ending.producerId())
                        .map(state -> state.producerEpoch() > ending.producerEpoch()
                                || (state.producerEpoch() == ending.producerEpoch()
                                        && state.lastSequence() != ANCHOR_SEQUENCE
                                        && state.currentTransactionStartOffset().isPresent()))
                        .orElseGet(() -> known.stream().anyMatch(Fence::isLive)
                                // A new topic has no trace of the refusal, so only the wait tells.
                                || System.nanoTime() - progressNs > KafkaSettings.STEP.toNanos() / 2);
    }

    private void requirePatience() {
        if (abandoned.getAsBoolean() || System.nanoTime() - progressNs > KafkaSettings.STEP.toNanos()) {
            throw new TimeoutException("the fence of " + topic.name() + " has not completed");
        }
    }

    private List<ProducerState> producers() {
        return link.producersOf(topic);
    }

    /** An ID that the coordinator does not know has no state. */
    private DescribeTransactionsResponseData.TransactionState describe(String transactionalId) {
        var request = new DescribeTransactionsRequest.Builder(
                new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId)));
        var answer = coordinator
                .call(request, DescribeTransactionsResponse.class)
                .data()
                .transactionStates()
                .get(0);
        if (answer.errorCode() != Errors.TRANSACTIONAL_ID_NOT_FOUND.code()) {
            Errors.forCode(answer.errorCode()).maybeThrow();
        }
        return answer;
    }

    private static ProducerState requireLatest(
            List<ProducerState> known, long producerId, short epoch, int lastSequence) {
        return find(known, producerId)
                .filter(state -> state.producerEpoch() == epoch
                        && state.lastSequence() == lastSequence
                        && state.currentTransactionStartOffset().isEmpty())
                .orElseThrow(Fence::overtaken);
    }

    private static ProducerFencedException overtaken() {
        return new ProducerFencedException("another fence has overtaken this one");
    }

    private static Optional<ProducerState> find(List<ProducerState> known, long producerId) {
        return known.stream().filter(state -> state.producerId() == producerId).findFirst();
    }

    /** Whether a publisher may hold it. One that has never had a marker is some other program's. */
    private static boolean isLive(ProducerState state) {
        return state.coordinatorEpoch().isPresent() && state.producerEpoch() < RETIRED_EPOCH;
    }

    private static boolean isEnding(DescribeTransactionsResponseData.TransactionState transaction) {
        TransactionState state = TransactionState.parse(transaction.transactionState());
        return state == TransactionState.PREPARE_ABORT || state == TransactionState.PREPARE_COMMIT;
    }
}
