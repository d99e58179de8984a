package io.kestrel.kafka.publish;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.topic.BatchHeaders;
import io.kestrel.kafka.topic.LeaderLog;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.kafka.topic.TopicSeries;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Bookmarks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.header.Header;

/**
 * The order of steps that makes Kafka's fence follow our terms. Kafka obeys whoever fenced last, so a leader must fence,
 * <i>then</i> prove that it still leads, and only then read the tail. Any later leader is elected after that proof, and
 * so fences later. A stale node's late fence costs the leader one more session, and the stale node stops at the proof.
 * The tail is read on the connection that the batches go by, since any other may lead to a broker that is out of date.
 *
 * <p>A restored or forced sender cannot know how far its topic has ever reached, and a stock consumer may hold any offset. So it puts no
 * message there. When it has one, it closes the topic under its fence and moves to a sequel.
 * Any sender does that at once if a transaction blocks the topic. Nothing can refill a closed topic, so the sequel starts at the
 * sender's trim point, and has all that a consumer may still need. For one thread.
 */
final class TopicWriter {
    /** A coordinator forgets a transactional ID that has not been used for a week. */
    private static final long RENEW_NS = TimeUnit.DAYS.toNanos(1);

    private static final long WAKE_MS = 10;

    /** Beyond this a new topic is better than the wait. */
    static final long MOST_FILLERS = 1_000_000;

    private final Brokers brokers;
    private final Standby standby;
    private final String stream;
    private final AtomicLong unsaidGoneId = new AtomicLong();
    private Optional<Epoch> latestSeen = Optional.empty();

    /** The latest under which the sender has found the stream's tail in its own history. It sends no block before that. */
    private Optional<Epoch> checkedIn = Optional.empty();

    TopicWriter(Brokers brokers, String stream, Standby standby) {
        this.brokers = brokers;
        this.standby = standby;
        this.stream = stream;
    }

    /** Publishes until the session is over. After an exception only the next session's tail tells what was written. */
    void publish(Publication session) throws InterruptedException {
        requireNotSuperseded(session.epoch());
        try (Fence fence = standby.take()) {
            LeaderLog log = fence.log();
            TopicPartition partition = log.topic().partition();
            TopicName name = TopicName.of(partition.topic());
            if (name.life() > session.epoch().life()) {
                throw new KestrelException(
                        "STALE_TERM: a restored or forced sender has moved " + stream + " to " + name);
            }
            String marked =
                    partition.topic().substring(brokers.settings().name("").length());
            Fence.Producer producer = fence.mark(session::isOver, offsets -> session.reserve(marked, offsets));
            if (!session.confirmLeadership()) {
                return;
            }
            Fence.Seal seal = fence.seal(producer);
            Probe.End end = seal.end();
            log.onPublisher(producer.id());
            var probe = new Probe(brokers, log);
            long readableOffset = seal.blocked() ? probe.stableOffset(partition) : end.offset();
            Optional<Probe.Tail> last = probe.last(partition, readableOffset);
            if (last.filter(held -> hasOnlyDelayedBatches(probe, partition, held, session))
                    .isPresent()) {
                empty(log.topic(), probe, end.offset());
                throw new ProducerFencedException(name + " had only a delayed batch, which has been deleted");
            }
            long tailOffset = last.map(Probe.Tail::offset).orElseGet(() -> probe.startOffset(partition));
            probe.sequel(partition, tailOffset, readableOffset).ifPresent(this::moveTo);
            Probe.Tail tail = last.orElseGet(() -> tailOfEmpty(probe, partition, session.trimmed()));
            if (last.map(held -> held.position().id()).orElse(0L)
                    < session.trimmed().id()) {
                unsaidGoneId.set(session.trimmed().id());
            }
            latestSeen = tail.epoch();
            requireNotSuperseded(session.epoch());
            // The sender goes on from a founding, whatever the topic holds before that.
            boolean repeats =
                    last.isEmpty() && session.trimmed().id() < tail.position().id();
            Position start = repeats ? session.trimmed() : tail.position();
            // A sender with another history would pass unnoticed at its own trim point, so it is first shown the tail.
            boolean onlyChecks = repeats && !checkedIn.equals(Optional.of(session.epoch()));
            long afterId = Math.max(
                    start.id(),
                    Generations.isFounding(session.trimmed())
                            ? session.trimmed().id()
                            : 0);
            List<Header> headers = List.of(BatchHeaders.of(session.epoch()));
            var appender = new Appender(brokers.settings(), log, producer, headers, end.offset(), session::onHeld);
            long life = session.epoch().life();
            if (seal.blocked()) {
                close(
                        session,
                        appender,
                        name.sequel(afterId + 1, life),
                        "a transaction hangs that only the right to Alter the cluster can end");
            }
            makeUpForLostOffsets(
                    fence,
                    session,
                    session.bookmark(new Bookmarks.Mark(marked, afterId, end.offset()), tail.afterGap()));
            Position shown = onlyChecks ? tail.position() : start;
            session.onFenced(partition, producer, shown, end);
            // Earlier releases stayed in their topic, so the life may have begun there.
            boolean mayStay = life == Math.max(Epoch.FIRST_LIFE, name.life())
                    || last.flatMap(Probe.Tail::epoch)
                            .filter(epoch -> epoch.life() == life)
                            .isPresent();
            Optional<Epoch> epoch = Optional.of(session.epoch());
            appendAll(session, appender, shown, producer.markedNs() + RENEW_NS, block -> {
                checkedIn = epoch;
                if (!mayStay) {
                    close(
                            session,
                            appender,
                            name.sequel(block.after().id() + 1, life),
                            "its sender was restored or forced");
                } else if (onlyChecks) {
                    throw new ProducerFencedException(name + " starts again after ID " + start.id());
                }
            });
        }
    }

    /** Whether the topic has lost everything and then taken batches out of place, and this sender has those messages and earlier ones. */
    private static boolean hasOnlyDelayedBatches(
            Probe probe, TopicPartition partition, Probe.Tail tail, Publication session) {
        if (tail.placed()
                || tail.epoch()
                        .filter(epoch -> epoch.life() == session.epoch().life())
                        .isEmpty()) {
            return false;
        }
        long startOffset = probe.startOffset(partition);
        if (probe.first(partition, startOffset, tail.offset() + 1)
                        .orElseThrow()
                        .after()
                        .id()
                <= session.trimmed().id()) {
            return false;
        }
        var anyPlaced = new AtomicBoolean();
        probe.scanOwn(partition, startOffset, tail.offset() + 1, false, own -> anyPlaced.getAndSet(true));
        return !anyPlaced.get();
    }

    /** Readers take a first deletion from a sequel to mean that its forerunners have gone too. So it goes whole, and the next fence makes it again. */
    private void empty(Topics.Topic topic, Probe probe, long endOffset) {
        if (forerunnersOf(probe, topic.partition()).isEmpty()) {
            Brokers.await(brokers.admin()
                    .deleteRecords(Map.of(topic.partition(), RecordsToDelete.beforeOffset(endOffset)))
                    .all());
        } else {
            Brokers.await(brokers.admin()
                    .deleteTopics(TopicCollection.ofTopicIds(List.of(topic.id())))
                    .all());
        }
    }

    /** The topics that readers may still take for a part of this one. */
    private List<TopicPartition> forerunnersOf(Probe own, TopicPartition partition) {
        if (!TopicName.of(partition.topic()).isSequel() || own.startOffset(partition) > 0) {
            return List.of();
        }
        List<TopicPartition> listed = brokers.listing().now().series(stream);
        return listed.subList(0, Math.max(0, listed.indexOf(partition)));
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
     * A broker syncs where its log starts but not the log, so a power cut can empty a topic that has been trimmed. It then starts
     * again as if it had been trimmed as far as the sender, as a repair's new topic does. A sequel's is that of its forerunners.
     */
    private Probe.Tail tailOfEmpty(Probe own, TopicPartition partition, Position trimmed) {
        List<TopicPartition> forerunners = forerunnersOf(own, partition);
        try (var other = new Probe(brokers)) {
            if (forerunners.isEmpty()) {
                return Probe.Tail.at(new TopicSeries(own, List.of(partition)).startsLate() ? trimmed : Position.START);
            }
            TopicSeries before = TopicSeries.of(other, forerunners);
            // What a transaction hid when the stream moved may have come to light since.
            return before.lastBefore(TopicName.of(partition.topic()).firstId())
                    .orElseGet(() -> Probe.Tail.at(before.startsLate() ? trimmed : Position.START));
        }
    }

    /** The closing record comes first, so no later fence can add a message that the sequel has too. */
    private void close(Publication session, Appender appender, TopicName sequel, String cause) {
        if (!session.ownsNames()) {
            throw new KestrelException(stream + " needs a new topic since " + cause
                    + ". An earlier release would not find that, so it waits until its group is upgraded");
        }
        appender.closeTopic(sequel);
        moveTo(sequel);
    }

    /** Ends the session. */
    private void moveTo(TopicName sequel) {
        throw new ProducerFencedException(stream + " goes on in the topic " + new Topics(brokers).move(sequel));
    }

    /** Then no offset comes to have a later ID than it had. The next session has the proof that these fences lack. */
    private static void makeUpForLostOffsets(Fence fence, Publication session, long lackingOffsets) {
        String topic = fence.log().topic().name();
        if (lackingOffsets > MOST_FILLERS
                && session.trimmed().id() >= TopicName.of(topic).firstId()) {
            throw new KestrelException(
                    topic + " has lost " + lackingOffsets + " records of its stream, but it is trimmed through "
                            + session.trimmed().id() + "; run repair-bus");
        }
        if (lackingOffsets > 0) {
            fence.fill(lackingOffsets);
            throw new ProducerFencedException(
                    topic + " may have lost fences with a tail, so their offsets have been used up");
        }
    }

    /** No quorum tells the leaders of two generations apart, but the tail does. Remembering it stops a duel. */
    private void requireNotSuperseded(Epoch epoch) {
        latestSeen.filter(epoch::isBefore).ifPresent(later -> {
            throw new KestrelException("STALE_TERM: generation " + later.generation() + ", term " + later.term()
                    + " has published " + stream);
        });
    }

    private static void appendAll(
            Publication session, Appender appender, Position fencedTail, long renewNs, Consumer<Block> beforeEach)
            throws InterruptedException {
        Position tail = fencedTail;
        while (!session.isOver()) {
            for (Block block = session.take(appender.isIdle() ? WAKE_MS : 0); block != null; block = session.take(0)) {
                if (!block.after().equals(tail)
                        && !(tail.id() < block.after().id() && Generations.isFounding(block.after()))) {
                    throw new KestrelException("OUT_OF_ORDER: a block after " + block.after() + " came at " + tail);
                }
                beforeEach.accept(block);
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
