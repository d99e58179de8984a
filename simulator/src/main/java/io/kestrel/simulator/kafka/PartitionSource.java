package io.kestrel.simulator.kafka;

import io.kestrel.client.Chain;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Source;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads by ID, so that after a lost tail it waits for the refill to pass it. */
final class PartitionSource implements Source {
    private final Supplier<SimKafka.Connection> brokers;
    private final String consumer;
    private SimKafka.Connection link;
    private @Nullable Sink sink;
    private Chain chain = Chain.after(0);
    private long committedId;
    private boolean fetching;

    PartitionSource(Supplier<SimKafka.Connection> brokers, String consumer) {
        this.brokers = brokers;
        this.consumer = consumer;
        this.link = brokers.get();
    }

    @Override
    public void readAfter(Position position, Sink newSink) {
        release();
        chain = Chain.after(position);
        sink = newSink;
    }

    @Override
    public void credit(int bytes) {}

    @Override
    public void commit(long id) {
        committedId = Math.max(committedId, id);
    }

    @Override
    public void release() {
        sink = null;
        reconnect();
    }

    @Override
    public void poll(long nowNs) {
        if (!link.poll()) {
            reconnect();
        }
        Sink reader = sink;
        if (reader != null && !fetching) {
            fetching = true;
            long afterId = chain.lastId();
            long doneId = committedId;
            link.call(
                    partition -> {
                        partition.commit(consumer, doneId);
                        return partition.read(afterId);
                    },
                    block -> {
                        fetching = false;
                        block.ifPresent(next -> deliver(next, reader));
                    });
        }
    }

    private void deliver(Block block, Sink reader) {
        chain.advance("the topic", block)
                .ifPresentOrElse(fault -> reader.onFailure(fault.toString()), () -> reader.onBlock(block));
    }

    private void reconnect() {
        link.abandon();
        link = brokers.get();
        fetching = false;
    }
}
