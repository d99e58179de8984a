package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Member;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Hands a subscription's blocks to another thread. Credit follows that thread, and so bounds the queue. */
final class QueuedReader implements StreamReader, Subscription.Sink {
    private static final int CREDIT_BYTES = 64 << 10;

    private final Connections connections;
    private final BlockingQueue<Optional<Block>> blocks = new LinkedBlockingQueue<>();
    private final CompletableFuture<Subscription> subscription;
    private volatile @Nullable KestrelException failure;
    private int takenBytes;

    QueuedReader(Connections connections, List<Member> members, String stream, Chain from) {
        this.connections = connections;
        this.subscription = connections.onLoop(platform -> {
            var following = new Subscription(platform, members, connections.key(), stream);
            following.read(from, this);
            return CompletableFuture.completedFuture(following);
        });
    }

    @Override
    public @Nullable Block poll(Duration wait) {
        Optional<Block> next;
        try {
            next = blocks.poll(wait.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw Waiting.interrupted(e);
        }
        if (next == null) {
            return null;
        }
        if (next.isEmpty()) {
            blocks.add(next);
            throw requireNonNull(failure);
        }
        takenBytes += next.get().messages().capacity();
        if (takenBytes >= CREDIT_BYTES) {
            int bytes = takenBytes;
            takenBytes = 0;
            connections.execute(() -> subscription.join().credit(bytes));
        }
        return next.get();
    }

    @Override
    public void onBlock(Block block) {
        blocks.add(Optional.of(block.copy()));
    }

    @Override
    public void onFailure(KestrelException cause) {
        failure = cause;
        blocks.add(Optional.empty());
    }

    @Override
    public void close() {
        if (connections.forget(this)) {
            connections.execute(() -> subscription.join().close());
            onFailure(new KestrelException("the reader is closed"));
        }
    }

    void drive(long nowNs) {
        if (subscription.isDone() && !subscription.isCompletedExceptionally()) {
            subscription.join().poll(nowNs);
        }
    }
}
