package io.kestrel.kafka;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.jspecify.annotations.Nullable;

/**
 * The last offset that a stock consumer was seen to have committed, and the ID that it stood for then. After a lost tail
 * other messages get that offset, but it goes on standing for the same ID.
 *
 * @param leaderEpoch the topic's, just before the look. A log is cut only between epochs, so any other offset is of a log
 *     that has all that this epoch still has
 */
record Sighting(long offset, long id, int leaderEpoch) {
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    static Sighting ofNoOffset(int leaderEpoch) {
        return new Sighting(-1, 0, leaderEpoch);
    }

    static Optional<Sighting> read(byte @Nullable [] row) {
        return Optional.ofNullable(row)
                .filter(bytes -> bytes.length == BYTES)
                .map(ByteBuffer::wrap)
                .map(in -> new Sighting(in.getLong(), in.getLong(), in.getInt()));
    }

    byte[] bytes() {
        return ByteBuffer.allocate(BYTES)
                .putLong(offset)
                .putLong(id)
                .putInt(leaderEpoch)
                .array();
    }

    /** After a look in that epoch which found nothing new. */
    Sighting again(int epoch) {
        return new Sighting(offset, id, epoch);
    }

    /** After a look in that epoch which found this commit. {@code keptId} is what the consumer is known to have read. */
    Sighting next(Probe probe, TopicPartition partition, OffsetAndMetadata committed, int epoch, long keptId) {
        if (committed.offset() == offset) {
            return again(epoch);
        }
        long readId = idBefore(probe, partition, committed, Math.max(id, keptId));
        if (probe.end(partition).leaderEpoch() != epoch) {
            throw new FencedLeaderEpochException("the leader of " + partition.topic() + " has changed");
        }
        return new Sighting(committed.offset(), readId, epoch);
    }

    /** A stock consumer resumes from its offset even if that has gone back, so a sure offset outranks {@code knownId}. */
    private long idBefore(Probe probe, TopicPartition partition, OffsetAndMetadata committed, long knownId) {
        long endOffset = probe.stableOffset(partition);
        long sureOffset = Math.min(
                endOffset, probe.endOfEpoch(partition, committed.leaderEpoch().orElse(leaderEpoch)));
        // The message before the offset, since the one after it may lie beyond a repair's gap.
        Optional<Long> lastId = probe.last(partition, Math.min(committed.offset(), sureOffset))
                .map(tail -> tail.position().id());
        // Beyond that it may be an offset of a tail that has been lost.
        if (committed.offset() > sureOffset) {
            return Math.max(knownId, lastId.orElse(0L));
        }
        // It will read the whole topic, which may start beyond what it has read.
        return lastId.orElseGet(() -> probe.first(partition, probe.startOffset(partition), endOffset)
                .map(first -> Math.min(knownId, first.after().id()))
                .orElse(knownId));
    }
}
