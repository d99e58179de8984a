package io.kestrel.kafka;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.BusCall;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** A publisher's rounds beside its writing: how far consumers have come, and whether the topic is still sound. */
final class TopicKeeper implements AutoCloseable {
    static final long ROUND_MS = 250;

    private static final int ROUNDS_A_SWEEP = 20;

    private final Brokers brokers;
    private final String stream;
    private final TopicPartition partition;
    private final Probe probe;
    private final Consumers consumers;
    private volatile List<BusCall.Cursor> cursors = List.of();
    private long rounds;

    TopicKeeper(Brokers brokers, String stream) {
        this.brokers = brokers;
        this.stream = stream;
        this.partition = brokers.settings().partition(stream);
        this.probe = new Probe(brokers);
        this.consumers = new Consumers(brokers, probe);
    }

    /** Throws a {@link KestrelException} if the session must end. */
    void round(Publication session) {
        long reachedOffset = session.endOffset();
        long heldOffset;
        try {
            heldOffset = probe.highWatermark(partition);
        } catch (TimeoutException away) {
            throw new KestrelException(brokers.explain(away), away);
        }
        if (heldOffset < reachedOffset) {
            // An idle publisher would not otherwise notice, and consumers would wait for the lost messages.
            throw new KestrelException(
                    partition.topic() + " ends at offset " + heldOffset + " but had reached " + reachedOffset);
        }
        boolean sweep = ++rounds % ROUNDS_A_SWEEP == 0;
        if (sweep) {
            new Topics(brokers).checkStream(stream);
        }
        cursors = consumers.cursors(stream);
        // A stream that has no consumer is never trimmed.
        long consumedId = cursors.stream().mapToLong(BusCall.Cursor::id).min().orElse(0);
        session.onConsumed(consumedId);
        if (sweep) {
            deleteBefore(consumedId, reachedOffset);
        }
    }

    /** As of the last round. For any thread. */
    List<BusCall.Cursor> cursors() {
        return cursors;
    }

    @Override
    public void close() {
        probe.close();
    }

    /** Keeps message {@code consumedId} itself and the tail, so that the topic never loses its last message. */
    private void deleteBefore(long consumedId, long endOffset) {
        long startOffset = probe.startOffset(partition);
        long youngOffset = probe.offsetSince(
                partition,
                Math.max(0, System.currentTimeMillis() - brokers.settings().keepMs()));
        if (youngOffset <= startOffset) {
            return;
        }
        long keptId =
                Math.min(consumedId, probe.tail(partition, endOffset).position().id());
        long keptOffset = probe.first(partition, startOffset, endOffset)
                .map(first -> Math.min(youngOffset, first.earliestOffsetOf(keptId)))
                .orElse(startOffset);
        if (keptOffset > startOffset) {
            Brokers.await(brokers.admin()
                    .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(keptOffset)))
                    .all());
        }
    }
}
