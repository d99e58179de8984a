package io.kestrel.kafka;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * For comparison only: one transaction at a time, made to recover. The fence clears what a power cut left behind, and a
 * transaction is as large as the link carries in time.
 */
final class TransactionWriter {
    /** "transactions", or "uncommitted" for order management to read ahead of the commit too. */
    static final String DESIGN = System.getenv().getOrDefault("KESTREL_KAFKA_DESIGN", "");

    private static final int LEAST_MESSAGES = 2_000;
    private static final int MOST_MESSAGES = 200_000;

    private final Brokers brokers;
    private final TopicPartition partition;
    private final Probe probe;

    TransactionWriter(Brokers brokers, TopicPartition partition, Probe probe) {
        this.brokers = brokers;
        this.partition = partition;
        this.probe = probe;
    }

    void publish(Publication session, Fence fence, Consumer<Probe.Tail> check) throws InterruptedException {
        Fence.Producer marked = fence.mark();
        Map<String, Object> settings =
                new HashMap<>(brokers.settings().forProducer().originals());
        settings.put("transactional.id", fence.transactionalId());
        settings.put("transaction.timeout.ms", 10_000);
        settings.put("max.block.ms", KafkaSettings.STEP.toMillis());
        settings.put("delivery.timeout.ms", (int) KafkaSettings.STEP.toMillis());
        settings.put("batch.size", 1_000_000);
        settings.put("linger.ms", 100);
        var producer = new KafkaProducer<byte[], byte[]>(settings);
        try {
            producer.initTransactions();
            if (!session.confirmLeadership()) {
                return;
            }
            fence.retireOthers(marked);
            Probe.End end = probe.end(partition);
            Probe.Tail tail = probe.tail(partition, end.offset());
            check.accept(tail);
            session.onFenced(marked, tail.position(), end);
            commitAppends(producer, fence.transactionalId(), session, end.offset());
        } catch (IllegalStateException confused) {
            throw new KafkaException(confused);
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private void commitAppends(KafkaProducer<byte[], byte[]> producer, String id, Publication session, long startOffset)
            throws InterruptedException {
        var entries = new Entry.Encoder();
        long nextOffset = startOffset;
        long limit = LEAST_MESSAGES;
        while (!session.isOver()) {
            long count = 0;
            int bytes = 0;
            for (Block block = session.take(10); block != null; block = count < limit ? session.take(0) : null) {
                entries.add(block);
                count += block.count();
                bytes += block.messages().capacity();
            }
            if (count == 0) {
                continue;
            }
            long startNs = System.nanoTime();
            producer.beginTransaction();
            var transaction = new Transaction(producer, session.epoch(), count, session.brokerTimeMs());
            while (entries.hasNext()) {
                transaction.accept(Utils.toArray(entries.next()));
            }
            long endOffset = transaction.flushAt(nextOffset);
            producer.commitTransaction();
            awaitCompletion(id);
            session.onHeld(entries.position(), endOffset, bytes);
            nextOffset = endOffset + 1;
            long tookMs = (System.nanoTime() - startNs) / 1_000_000;
            limit = Math.max(LEAST_MESSAGES, Math.min(MOST_MESSAGES, count * 1_000 / Math.max(tookMs, 250)));
        }
    }

    /**
     * A commit returns before the coordinator has finished with it. Until then readers cannot see it, and a broker that
     * gets the next transaction's records sits on them, for 20 ms by default. Asking is quicker.
     */
    private void awaitCompletion(String id) {
        long deadlineNs = System.nanoTime() + KafkaSettings.STEP.toNanos();
        while (Brokers.await(brokers.admin().describeTransactions(List.of(id)).description(id))
                        .state()
                == TransactionState.PREPARE_COMMIT) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new TimeoutException("the last commit to " + partition.topic() + " has not completed");
            }
            LockSupport.parkNanos(200_000);
        }
    }

    /** The records of one transaction. */
    private final class Transaction {
        private final KafkaProducer<byte[], byte[]> producer;
        private final Epoch epoch;
        private final long count;
        private final long timeMs;
        private long sent;
        private @Nullable Future<RecordMetadata> first;
        private @Nullable Future<RecordMetadata> last;

        Transaction(KafkaProducer<byte[], byte[]> producer, Epoch epoch, long count, long timeMs) {
            this.timeMs = timeMs;
            this.producer = producer;
            this.epoch = epoch;
            this.count = count;
        }

        void accept(byte[] value) {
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
