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

/** Fills a stream on {@code bus-1} up to so many messages of one byte, with a publish key. */
record GuestPublisher(Receiver bus, int messages, int content, CompletableFuture<Long> held)
        implements Receiver.Session {
    static void publish(Cluster cluster, String stream, int messages) {
        publish(cluster, stream, messages, 0);
    }

    static void publish(Cluster cluster, String stream, int messages, int content) {
        Key key = cluster.key(new Identity(Scope.PUBLISH, "guest", 1));
        var held = new CompletableFuture<Long>();
        try (EventLoop loop = EventLoop.client("guest", cluster.secrets().clientTls(), held::completeExceptionally)) {
            loop.execute(() -> {
                var bus = new GroupReceiver(
                        loop, cluster.config().members("bus-1"), key, stream, TestCluster.PATIENCE.toNanos());
                bus.fence(new Epoch(cluster.config().id(), 1, 1), new GuestPublisher(bus, messages, content, held));
                loop.add(nowNs -> {
                    bus.poll(nowNs);
                    return false;
                });
            });
            assertThat(held).succeedsWithin(TestCluster.PATIENCE).isEqualTo((long) messages);
        }
    }

    @Override
    public void onTail(Position tail, long consumedId, Pressure pressure) {
        if (tail.id() >= messages) {
            held.complete(tail.id());
            return;
        }
        Writer out = new Writer();
        int count = messages - (int) tail.id();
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
