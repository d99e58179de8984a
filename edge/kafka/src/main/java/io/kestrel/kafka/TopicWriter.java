package io.kestrel.kafka;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.header.Header;

/**
 * The order of steps that makes Kafka's fence follow our terms. Kafka obeys whoever fenced last, so a leader must fence,
 * <i>then</i> prove that it still leads, and only then read the tail. Any later leader is elected after that proof, and
 * so fences later. A stale node's late fence costs the leader one more session, and the stale node stops at the proof.
 * The tail is read on the connection that the batches go by, since any other may lead to a broker that is out of date.
 * For one thread.
 */
final class TopicWriter {
    /** A coordinator forgets a transactional ID that has not been used for a week. */
    private static final long RENEW_NS = TimeUnit.DAYS.toNanos(1);

    private static final long WAKE_MS = 10;

    private final Brokers brokers;
    private final Standby standby;
    private final TopicPartition partition;
    private final AtomicLong unsaidGoneId = new AtomicLong();
    private Optional<Epoch> latestSeen = Optional.empty();

    TopicWriter(Brokers brokers, String stream) {
        this(brokers, stream, new Standby(brokers, stream));
    }

    TopicWriter(Brokers brokers, String stream, Standby standby) {
        this.brokers = brokers;
        this.standby = standby;
        this.partition = brokers.settings().partition(stream);
    }

    /** Publishes until the session is over. After an exception only the next session's tail tells what was written. */
    void publish(Publication session) throws InterruptedException {
        requireNotSuperseded(session.epoch());
        try (Fence fence = standby.take()) {
            LeaderLog log = fence.log();
            Fence.Producer producer = fence.mark(session::isOver);
            if (!session.confirmLeadership()) {
                return;
            }
            Probe.End end = fence.seal(producer);
            var probe = new Probe(brokers, log);
            Optional<Probe.Tail> last = probe.last(partition, end.offset());
            if (last.map(held -> held.position().id()).orElse(0L)
                    < session.trimmed().id()) {
                unsaidGoneId.set(session.trimmed().id());
            }
            // A broker syncs where its log starts but not the log, so a power cut can empty a topic that has been
            // trimmed. It then starts again as if it had been trimmed as far as the sender.
            Probe.Tail tail = last.orElseGet(() -> {
                Position start = probe.startOffset(partition) > 0 ? session.trimmed() : Position.START;
                return new Probe.Tail(start, Optional.empty(), start.id() > 0);
            });
            latestSeen = tail.epoch();
            requireNotSuperseded(session.epoch());
            OptionalLong lacking = session.bookmark(tail.position().id(), end.offset(), tail.afterGap());
            if (lacking.isEmpty()) {
                return;
            }
            makeUpForLostFences(fence, session, lacking.getAsLong());
            session.onFenced(producer, tail.position(), end);
            List<Header> headers = List.of(BatchHeaders.of(session.epoch()));
            var appender = new Appender(brokers.settings(), log, producer, headers, end.offset(), session::onHeld);
            appendAll(session, appender, tail.position(), producer.markedNs() + RENEW_NS);
        }
    }

    /** If a fence has found the topic behind its sender's trim point, tells that point once. For any thread. */
    void reportGone(LongConsumer gone) {
        long id = unsaidGoneId.get();
        if (id > 0) {
            gone.accept(id);
            unsaidGoneId.compareAndSet(id, 0);
        }
    }

    /**
     * Writes a block that starts beyond the topic's tail, unless the topic has got that far. It takes the publisher's
     * place to do so, so neither can write behind the other's back.
     */
    void appendAfterGap(Block block) {
        try (Fence fence = standby.take()) {
            LeaderLog log = fence.log();
            Fence.Producer producer = fence.mark(() -> false);
            long endOffset = fence.seal(producer).offset();
            Optional<Probe.Tail> tail = new Probe(brokers, log).last(partition, endOffset);
            if (tail.isEmpty() || tail.get().position().id() < block.after().id()) {
                Epoch epoch = tail.flatMap(Probe.Tail::epoch)
                        .orElse(new Epoch(brokers.settings().cluster(), 0, 0));
                List<Header> headers = List.of(BatchHeaders.of(epoch), BatchHeaders.SKIP);
                var appender = new Appender(
                        brokers.settings(), log, producer, headers, endOffset, (held, offset, bytes) -> {});
                appender.add(block);
                while (!appender.isIdle()) {
                    appender.poll();
                }
            }
        }
    }

    /** Then no offset comes to have a later ID than it had. The next session has the proof that these fences lack. */
    private void makeUpForLostFences(Fence fence, Publication session, long lackingOffsets) {
        if (lackingOffsets > 0) {
            fence.fill(lackingOffsets, session::isOver);
            throw new ProducerFencedException(
                    partition.topic() + " had lost fences with its tail, whose offsets have been used up again");
        }
    }

    /** No quorum tells the leaders of two generations apart, but the tail does. Remembering it stops a duel. */
    private void requireNotSuperseded(Epoch epoch) {
        latestSeen.filter(epoch::isBefore).ifPresent(later -> {
            throw new KestrelException("STALE_TERM: generation " + later.generation() + ", term " + later.term()
                    + " has published to " + partition.topic());
        });
    }

    private static void appendAll(Publication session, Appender appender, Position fencedTail, long renewNs)
            throws InterruptedException {
        Position tail = fencedTail;
        while (!session.isOver()) {
            for (Block block = session.take(appender.isIdle() ? WAKE_MS : 0); block != null; block = session.take(0)) {
                if (!block.after().equals(tail)
                        && !(tail.id() < block.after().id() && Generations.isFounding(block.after()))) {
                    throw new KestrelException("OUT_OF_ORDER: a block after " + block.after() + " came at " + tail);
                }
                tail = block.last();
                appender.add(block);
            }
            appender.poll();
            if (System.nanoTime() - renewNs > 0) {
                throw new KestrelException("the fence is a day old, and is renewed");
            }
        }
    }
}
