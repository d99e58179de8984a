package io.kestrel.simulator.kafka;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.Receiver;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The steps of the real publisher: connect, get an epoch, mark it, prove the leadership, read the tail, and append. */
final class PartitionReceiver implements Receiver {
    private record Held(Position tail, long consumedId) {}

    private final Supplier<SimKafka.Connection> brokers;
    private @Nullable Fenced current;

    PartitionReceiver(Supplier<SimKafka.Connection> brokers) {
        this.brokers = brokers;
    }

    @Override
    public void fence(Epoch epoch, Session session) {
        release();
        Fenced next = new Fenced(epoch.term(), session);
        current = next;
        next.link.call(Partition::issueEpoch, next::mark);
    }

    @Override
    public void append(Block block) {
        requireNonNull(current).append(block.copy());
    }

    @Override
    public void release() {
        if (current != null) {
            current.link.abandon();
        }
        current = null;
    }

    @Override
    public void poll(long nowNs) {
        Fenced polled = current;
        if (polled != null && !polled.link.poll()) {
            polled.session.onFailure("the connection has closed");
        }
    }

    @Override
    public long timeoutNs() {
        return World.SECONDS;
    }

    private final class Fenced {
        private final SimKafka.Connection link = brokers.get();
        private final long term;
        private final Session session;
        private int epoch;
        private int sequence;

        Fenced(long term, Session session) {
            this.term = term;
            this.session = session;
        }

        void mark(int issued) {
            epoch = issued;
            link.call(partition -> partition.mark(epoch), marked -> {
                if (marked) {
                    session.confirmLeadership(this::readTail);
                } else {
                    session.onFailure("another fence has overtaken this one");
                }
            });
        }

        void readTail() {
            link.call(partition -> new Held(partition.tailFor(term), partition.consumedId()), this::report);
        }

        void append(Block block) {
            int first = sequence;
            sequence += (int) block.count();
            link.call(
                    partition -> block.count() == 0 || partition.append(epoch, first, block, term)
                            ? Optional.of(new Held(block.last(), partition.consumedId()))
                            : Optional.<Held>empty(),
                    held -> held.ifPresentOrElse(this::report, () -> session.onFailure("refused by producer epoch")));
        }

        private void report(Held held) {
            session.onTail(held.tail, held.consumedId, Pressure.NONE);
        }
    }
}
