package io.kestrel.kafka;

import io.kestrel.kafka.broker.Brokers;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Pressure;
import io.kestrel.stream.Bookmarks;
import io.kestrel.stream.Receiver;
import io.kestrel.stream.Registry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A node in one term, reduced to what a receiver sees of it: fence, publish from the tail, and fence again on failure. */
public final class Leader implements Receiver.Session, AutoCloseable {
    private static final int BLOCK_MESSAGES = 500;

    public final List<String> failures = new CopyOnWriteArrayList<>();

    /** The tail that answered each fence. */
    public final List<Long> fencedAt = new CopyOnWriteArrayList<>();

    final ExecutorService loop = Executors.newSingleThreadExecutor();
    public final KafkaEndpoints endpoints;
    public volatile boolean hasQuorum = true;
    public final AtomicInteger quorumRounds = new AtomicInteger();

    /** What the latest quorum round would run. */
    volatile Runnable unconfirmed = () -> {};

    public volatile long publishedId;
    volatile long consumedId;
    public volatile long trimmedId;

    private final GroupLog log;
    private final Receiver receiver;
    private final History history;
    private final Epoch epoch;
    private long producedId;
    private long sentId = -1;
    private long idAfterFailure = Long.MAX_VALUE;

    Leader(KafkaSettings settings, String stream, History history, long generation, long term) {
        this(settings, stream, history, generation, term, new GroupLog());
    }

    public Leader(KafkaSettings settings, String stream, History history, long generation, long term, GroupLog log) {
        this.log = log;
        this.endpoints = new KafkaEndpoints(new Brokers(settings), Duration.ZERO, loop, event -> {});
        this.receiver = endpoints.receiver(stream);
        this.history = history;
        this.epoch = new Epoch(settings.cluster(), generation, term);
    }

    public Leader fence() {
        loop.execute(() -> {
            sentId = -1;
            receiver.fence(epoch, this);
        });
        return this;
    }

    public void produceThrough(long id) {
        loop.execute(() -> {
            producedId = id;
            send();
        });
    }

    /** From its next fence on, it sends nothing beyond this ID. */
    public void stopAfterTheNextFailureAt(long id) {
        loop.execute(() -> idAfterFailure = id);
    }

    /** Asks for the tail, and returns the consumed ID that comes with it. */
    public long askConsumedId() {
        CompletableFuture.runAsync(() -> receiver.append(history.block(publishedId, publishedId)), loop)
                .join();
        return CompletableFuture.supplyAsync(() -> consumedId, loop).join();
    }

    /** On the loop, since they are empty for an instant of each new fence. */
    public List<BusCall.Cursor> consumers() {
        return CompletableFuture.supplyAsync(receiver::consumers, loop).join();
    }

    public List<String> alarms() {
        return CompletableFuture.supplyAsync(receiver::alarms, loop).join();
    }

    boolean awaitsConfirmedConsumers() {
        return CompletableFuture.supplyAsync(receiver::awaitsConfirmedConsumers, loop)
                .join();
    }

    public List<String> notes() {
        return receiver.notes();
    }

    @Override
    public void onTail(Position tail, long consumed, Pressure pressure) {
        if (!tail.equals(history.at(tail.id()))) {
            failures.add("the tail differs at " + tail);
            return;
        }
        if (sentId < 0) {
            sentId = tail.id();
            fencedAt.add(tail.id());
        }
        publishedId = tail.id();
        consumedId = consumed;
        send();
    }

    @Override
    public void onFailure(String cause) {
        failures.add(cause);
        producedId = Math.min(producedId, idAfterFailure);
        sentId = -1;
        receiver.fence(epoch, this);
    }

    @Override
    public Position trimmed() {
        return history.at(trimmedId);
    }

    @Override
    public void reserve(String stream, long offsets, Runnable reserved) {
        synchronized (log) {
            log.bookmarks.reserve(stream, offsets);
        }
        reserved.run();
    }

    @Override
    public void bookmark(Bookmarks.Mark mark, boolean afterGap, LongConsumer lacking) {
        synchronized (log) {
            lacking.accept(log.bookmarks.place(mark, afterGap));
        }
    }

    @Override
    public boolean ownsNames() {
        return log.ownsNames;
    }

    @Override
    public void replace(long seenVersion, Registry next, Consumer<Registry> kept) {
        kept.accept(log.replace(seenVersion, next));
    }

    @Override
    public void confirmLeadership(Runnable confirmed) {
        unconfirmed = confirmed;
        quorumRounds.incrementAndGet();
        if (hasQuorum) {
            confirmed.run();
        }
    }

    @Override
    public void close() {
        loop.execute(receiver::release);
        endpoints.close();
    }

    private void send() {
        while (sentId >= 0 && sentId < producedId) {
            long lastId = Math.min(producedId, sentId + BLOCK_MESSAGES);
            receiver.append(history.block(sentId, lastId));
            sentId = lastId;
        }
    }
}
