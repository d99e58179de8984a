package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The order of steps that makes Kafka's fence follow our terms. Kafka obeys whoever called {@code initTransactions}
 * last, so a leader must fence, <i>then</i> prove that it still leads, and only then read the tail. Any later leader is
 * elected after that proof, and so fences later. A stale node's late fence costs the leader one more session, and the
 * stale node stops at the proof. For one thread.
 */
final class TopicWriter implements AutoCloseable {
    private static final long ASK_AGAIN_NS = 200_000;

    private final Brokers brokers;
    private final String stream;
    private final TopicPartition partition;
    private final Probe probe;
    private @Nullable KafkaProducer<byte[], byte[]> spare;
    private Optional<Epoch> latestSeen = Optional.empty();

    TopicWriter(Brokers brokers, String stream) {
        this.brokers = brokers;
        this.stream = stream;
        this.partition = brokers.settings().partition(stream);
        this.probe = new Probe(brokers);
    }

    /** Gets ready for the next fence, without disturbing whoever publishes now. */
    void standBy() {
        new Topics(brokers).checkStream(stream);
        spare().partitionsFor(partition.topic());
        probe.tail(partition, probe.stableOffset(partition));
    }

    /** Publishes until the session is over. After an exception only the next session's tail tells what was committed. */
    void publish(Publication session) throws InterruptedException {
        requireNotSuperseded(session.epoch());
        // This goes first because a producer would have a broker create a missing topic.
        new Topics(brokers).checkStream(stream);
        KafkaProducer<byte[], byte[]> producer = spare();
        spare = null;
        try {
            producer.initTransactions();
            if (!session.confirmLeadership()) {
                return;
            }
            long nextOffset = probe.highWatermark(partition);
            Probe.Tail tail = probe.tail(partition, nextOffset);
            latestSeen = tail.epoch();
            requireNotSuperseded(session.epoch());
            session.onCommitted(List.of(), tail.position(), nextOffset);
            commitAppends(producer, session, tail.position(), nextOffset);
        } finally {
            // Any other timeout would try to abort, which a producer may not do after a commit has timed out.
            producer.close(Duration.ZERO);
        }
    }

    /**
     * Writes a block that starts beyond the topic's tail, unless the topic has got that far. It takes the publisher's
     * place to do so, so neither can write behind the other's back.
     */
    void appendAfterGap(Block block) {
        new Topics(brokers).checkStream(stream);
        KafkaProducer<byte[], byte[]> producer = spare();
        producer.initTransactions();
        long nextOffset = probe.highWatermark(partition);
        Probe.Tail tail = probe.tail(partition, nextOffset);
        if (tail.position().id() < block.after().id()) {
            producer.beginTransaction();
            Epoch epoch = tail.epoch().orElse(new Epoch(brokers.settings().cluster(), 0, 0));
            var transaction = new Transaction(producer, epoch, block.count());
            Entry.encode(block, transaction);
            transaction.flushAt(nextOffset);
            producer.commitTransaction();
        }
    }

    @Override
    public void close() {
        probe.close();
        if (spare != null) {
            spare.close(Duration.ZERO);
        }
    }

    private KafkaProducer<byte[], byte[]> spare() {
        if (spare == null) {
            spare = Brokers.producer(brokers.settings().forPublisher(stream));
        }
        return spare;
    }

    /** No quorum tells the leaders of two generations apart, but the tail does. Remembering it stops a duel. */
    private void requireNotSuperseded(Epoch epoch) {
        latestSeen.filter(epoch::isBefore).ifPresent(later -> {
            throw new KestrelException("STALE_TERM: generation " + later.generation() + ", term " + later.term()
                    + " has published to " + partition.topic());
        });
    }

    private void commitAppends(
            KafkaProducer<byte[], byte[]> producer, Publication session, Position startTail, long startOffset)
            throws InterruptedException {
        Position tail = startTail;
        long nextOffset = startOffset;
        while (!session.isOver()) {
            List<Block> blocks = session.take();
            if (blocks.isEmpty()) {
                continue;
            }
            long firstId = tail.id() + 1;
            for (Block block : blocks) {
                if (!block.after().equals(tail)) {
                    throw new KestrelException("OUT_OF_ORDER: a block after " + block.after() + " came at " + tail);
                }
                tail = block.last();
            }
            producer.beginTransaction();
            var transaction = new Transaction(producer, session.epoch(), tail.id() - firstId + 1);
            blocks.forEach(block -> Entry.encode(block, transaction));
            long endOffset = transaction.flushAt(nextOffset);
            if (session.isOver()) {
                return;
            }
            producer.commitTransaction();
            awaitCompletion();
            session.onCommitted(blocks, tail, endOffset);
            // The commit's marker takes one offset.
            nextOffset = endOffset + 1;
        }
    }

    /**
     * A commit returns before the coordinator has finished with it. Until then readers cannot see it, and a broker that
     * gets the next transaction's records sits on them, for 20 ms by default. Asking is quicker.
     */
    private void awaitCompletion() {
        String id = brokers.settings().name(stream);
        long deadlineNs = System.nanoTime() + KafkaSettings.STEP.toNanos();
        while (Brokers.await(brokers.admin().describeTransactions(List.of(id)).description(id))
                        .state()
                == TransactionState.PREPARE_COMMIT) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new TimeoutException("the last commit to " + partition.topic() + " has not completed");
            }
            LockSupport.parkNanos(ASK_AGAIN_NS);
        }
    }

    /** The records of one transaction. */
    private final class Transaction implements Consumer<byte[]> {
        private final KafkaProducer<byte[], byte[]> producer;
        private final Epoch epoch;
        private final long count;
        private final long timeMs = System.currentTimeMillis();
        private long sent;
        private @Nullable Future<RecordMetadata> first;
        private @Nullable Future<RecordMetadata> last;

        Transaction(KafkaProducer<byte[], byte[]> producer, Epoch epoch, long count) {
            this.producer = producer;
            this.epoch = epoch;
            this.count = count;
        }

        @Override
        public void accept(byte[] value) {
            List<Header> headers = ++sent == count ? List.of(EpochHeader.of(epoch)) : null;
            last = producer.send(new ProducerRecord<>(partition.topic(), 0, timeMs, null, value, headers));
            first = first == null ? last : first;
            if (last.isDone()) {
                // A send that timed out waiting for metadata fails only its future, and each later one would wait
                // again.
                Brokers.await(last);
            }
        }

        /**
         * Kafka has no conditional append, but a transaction that landed elsewhere than at the tail we know can still
         * be left uncommitted: Kafka has lost records, or somebody else has written. Returns the offset after it.
         */
        long flushAt(long expectedOffset) {
            producer.flush();
            long firstOffset = Brokers.await(requireNonNull(first)).offset();
            long endOffset = Brokers.await(requireNonNull(last)).offset() + 1;
            if (firstOffset != expectedOffset || endOffset != expectedOffset + count) {
                throw new KestrelException(count + " records landed at offsets " + firstOffset + " to "
                        + (endOffset - 1) + " of " + partition.topic() + ", whose tail was at " + expectedOffset);
            }
            return endOffset;
        }
    }
}
