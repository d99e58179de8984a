package io.kestrel.kafka.publish;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.KafkaSettings;
import io.kestrel.kafka.broker.Background;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.topic.GoneMark;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.stream.Receiver;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Publishes a stream to its topic. The loop's side only queues; {@link TopicWriter} has the protocol. */
public final class KafkaReceiver implements Receiver {
    private static final long SESSION_GAP_MS = 50;

    /** After a refusal that takes an operator, whose repair needs room between two fences. */
    private static final long REFUSED_GAP_MS = 500;

    /** Each step has its own timeout and reports its own cause. This only backs them up. */
    private static final long TIMEOUT_NS = 5 * KafkaSettings.STEP.toNanos();

    private final Brokers brokers;
    private final Executor loop;
    private final Standby standby;
    private final TopicWriter writer;
    private final Inspection inspection;
    private final TopicKeeper keeper;
    private final GoneMark gone;
    private final BlockingQueue<Publication> waiting = new ArrayBlockingQueue<>(1);
    private volatile @Nullable Publication current;
    private @Nullable Publication latest;

    public KafkaReceiver(Brokers brokers, String stream, Executor loop, Background background) {
        this.brokers = brokers;
        this.loop = loop;
        this.standby = new Standby(brokers, stream);
        this.writer = new TopicWriter(brokers, stream, standby);
        this.inspection = new Inspection(brokers, stream);
        this.keeper = new TopicKeeper(brokers, stream, inspection);
        this.gone = new GoneMark(brokers, stream);
        background.start("inspect-" + stream, inspection::look, () -> {});
        background.start("publish-" + stream, this::publishNext, () -> {});
        background.start("trim-" + stream, this::tend, () -> {
            standby.close();
            keeper.close();
            gone.close();
        });
    }

    @Override
    public void fence(Epoch epoch, Session session) {
        release();
        // A new fence in the same term does not start the trim margin again.
        long consumedId = latest != null && latest.epoch().equals(epoch) ? latest.consumedId() : 0;
        Publication next = new Publication(epoch, session, loop, consumedId);
        latest = next;
        current = next;
        waiting.add(next);
    }

    @Override
    public void append(Block block) {
        Publication session = current;
        if (session != null) {
            session.append(block);
        }
    }

    @Override
    public void release() {
        Publication session = current;
        if (session != null) {
            session.abandon();
        }
        current = null;
        waiting.clear();
    }

    @Override
    public void poll(long nowNs) {}

    @Override
    public boolean startsAtFounding() {
        return true;
    }

    @Override
    public boolean outlivesRestores() {
        return true;
    }

    @Override
    public long timeoutNs() {
        return TIMEOUT_NS;
    }

    @Override
    public List<BusCall.Cursor> consumers() {
        return current == null ? List.of() : keeper.cursors();
    }

    @Override
    public List<String> notes() {
        return Stream.concat(inspection.notes().stream(), keeper.trouble().filter(cause -> current != null).stream())
                .toList();
    }

    @Override
    public List<String> alarms() {
        return current == null ? List.of() : keeper.alarms();
    }

    @Override
    public boolean awaitsConfirmedConsumers() {
        return current != null && keeper.mayLackNames();
    }

    private void publishNext() throws InterruptedException {
        Publication session = waiting.take();
        try {
            writer.publish(session);
        } catch (KafkaException | KestrelException e) {
            boolean published = session.isPublishing();
            session.fail(brokers.explain(e));
            if (!published) {
                Thread.sleep(e instanceof KestrelException ? REFUSED_GAP_MS : SESSION_GAP_MS);
            }
        }
    }

    /** Whatever may wait for a slow broker, which on the publishing thread would hold up a fence. */
    private void tend() throws InterruptedException {
        Publication session = current;
        if (session != null && session.isPublishing()) {
            try {
                keeper.round(session);
            } catch (KestrelException e) {
                session.fail(brokers.explain(e));
            }
        } else if (session == null && standby.renew()) {
            inspection.request();
        }
        writer.reportGone(gone::raiseTo);
        Thread.sleep(TopicKeeper.ROUND_MS);
    }
}
