package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.GroupReceiver;
import io.kestrel.stream.Receiver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Fills a stream on {@code bus-1} with messages of one byte, with a publish key. A {@code lastId} of zero stands for the next ID. */
record GuestPublisher(Receiver bus, AtomicLong lastId, int content, CompletableFuture<Long> held)
        implements Receiver.Session {
    static void publish(Cluster cluster, String stream, int messages) {
        publish(cluster, stream, messages, 0);
    }

    static void publish(Cluster cluster, String stream, int messages, int content) {
        assertThat(fill(cluster, stream, new AtomicLong(messages), content)).isEqualTo(messages);
    }

    /** Returns the message's ID. */
    static long publishOne(Cluster cluster, String stream) {
        return fill(cluster, stream, new AtomicLong(), 0);
    }

    private static long fill(Cluster cluster, String stream, AtomicLong lastId, int content) {
        Key key = cluster.key(new Identity(Scope.PUBLISH, "guest", 1));
        var held = new CompletableFuture<Long>();
        try (EventLoop loop = EventLoop.client("guest", cluster.secrets().clientTls(), held::completeExceptionally)) {
            loop.execute(() -> {
                var bus = new GroupReceiver(
                        loop, cluster.config().members("bus-1"), key, stream, TestCluster.PATIENCE.toNanos());
                bus.fence(new Epoch(cluster.config().id(), 1, 1), new GuestPublisher(bus, lastId, content, held));
                loop.add(nowNs -> {
                    bus.poll(nowNs);
                    return false;
                });
            });
            assertThat(held).succeedsWithin(TestCluster.PATIENCE);
            return held.join();
        }
    }

    @Override
    public void onTail(Position tail, long consumedId, Pressure pressure) {
        lastId.compareAndSet(0, tail.id() + 1);
        if (tail.id() >= lastId.get()) {
            held.complete(tail.id());
            return;
        }
        Writer out = new Writer();
        int count = (int) (lastId.get() - tail.id());
        for (int i = 0; i < count; i++) {
            out.beginMessage().u8(content).endMessage();
        }
        bus.append(Block.of(tail, count, out.view()));
    }

    @Override
    public void onFailure(String cause) {
        held.completeExceptionally(new AssertionError(cause));
    }

    @Override
    public void confirmLeadership(Runnable confirmed) {
        confirmed.run();
    }
}
