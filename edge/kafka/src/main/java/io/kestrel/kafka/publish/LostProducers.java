package io.kestrel.kafka.publish;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.broker.BrokerSettings;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.topic.LeaderLog;
import io.kestrel.kafka.topic.Probe;
import java.util.List;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Shuts out the producers that the coordinator has lost, which a fence's marker does not cover. Without the right to, it waits them out.
 *
 * <p>A writer goes on only while the log ends with its own records. So once another fence has moved the end, all that it can
 * still add are the batches on their way, and those {@linkplain Appender#LIFETIME_MS expire}.
 */
record LostProducers(Brokers brokers, LeaderLog log) {
    /** A batch can be stamped a second ahead, and the rest is for its writer's idea of the broker's clock. */
    private static final long EXPIRED_MS = 2 * Appender.LIFETIME_MS;

    /** A broker looks for idle connections only now and then. */
    private static final long CLOSING_MS = 5_000;

    /** Writes a marker for each directly, which also ends a transaction that it left hanging. Returns false if we lack the right to. */
    boolean retire(List<ProducerState> lost) {
        try {
            for (ProducerState producer : lost) {
                Brokers.await(brokers.admin()
                        .abortTransaction(new AbortTransactionSpec(
                                log.topic().partition(),
                                producer.producerId(),
                                Short.MAX_VALUE,
                                producer.coordinatorEpoch().orElse(0)))
                        .all());
            }
            return true;
        } catch (ClusterAuthorizationException refused) {
            return false;
        }
    }

    /** Those with an open transaction that no coordinator will end. */
    List<ProducerState> hanging() {
        List<ProducerState> open = log.link().producersOf(log.topic()).stream()
                .filter(producer -> producer.currentTransactionStartOffset().isPresent())
                .toList();
        if (open.isEmpty()) {
            return open;
        }
        var unended = new ListTransactionsOptions()
                .filterStates(List.of(
                        TransactionState.ONGOING, TransactionState.PREPARE_ABORT, TransactionState.PREPARE_COMMIT));
        List<Long> known = Brokers.await(
                        brokers.admin().listTransactions(unended).all())
                .stream()
                .map(TransactionListing::producerId)
                .toList();
        // One that has ended meanwhile is not listed either.
        List<ProducerState> later = log.link().producersOf(log.topic());
        return open.stream()
                .filter(producer -> !known.contains(producer.producerId()) && later.contains(producer))
                .toList();
    }

    /** Throws unless {@code lost} can add nothing behind {@code end}. */
    void requireGone(ProducerState lost, Fence.Producer own, Probe.End end) {
        String cause = "Kafka's coordinator has lost producer " + lost.producerId() + " of "
                + log.topic().name();
        if (lost.currentTransactionStartOffset().isPresent()) {
            throw new KestrelException("the fence of " + log.topic().name()
                    + " waits for Kafka to end the transaction of producer " + lost.producerId());
        }
        boolean expiring = new Topics(brokers).expiresBatches(log.topic().name());
        if (expiring && isOutlived(lost, own, end)) {
            return;
        }
        // One that has been silent for long enough has no connection left.
        long leftMs = lost.lastTimestamp()
                + BrokerSettings.of(brokers, log.topic().leader()).idleConnectionMs()
                + CLOSING_MS
                - own.markedMs();
        if (leftMs > 0) {
            throw new KestrelException(cause + ". Shutting it out takes the right to Alter the cluster, or "
                    + (expiring ? EXPIRED_MS / 1_000 + " s" : (leftMs / 60_000 + 1) + " more minutes"));
        }
    }

    /**
     * Looks behind its last batch for a marker of ours that is old enough by this broker's clock, or for the messages of a writer
     * that has shut it out already. It cannot have started behind that marker, since it would have had to shut us out.
     */
    private boolean isOutlived(ProducerState lost, Fence.Producer own, Probe.End end) {
        long startOffset = new Probe(brokers, log).startOffset(log.topic().partition());
        for (long offset = end.offset() - 1; offset >= startOffset; ) {
            RecordBatch batch = log.batchAt(offset);
            if (batch.producerId() == lost.producerId()) {
                return false;
            }
            boolean oldMarker = batch.isControlBatch()
                    && batch.producerId() == own.id()
                    && batch.partitionLeaderEpoch() == end.leaderEpoch()
                    && own.markedMs() - batch.maxTimestamp() > EXPIRED_MS;
            if (oldMarker || log.isPlaced(batch)) {
                return true;
            }
            offset = batch.baseOffset() - 1;
        }
        return false;
    }
}
