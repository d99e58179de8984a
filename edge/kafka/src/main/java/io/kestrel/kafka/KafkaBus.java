package io.kestrel.kafka;

import io.kestrel.client.Bus;
import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamReader;
import io.kestrel.client.Waiting;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The published streams on Kafka, for consumers and tools. */
public final class KafkaBus implements Bus {
    private static final long RETRY_NS = 50_000_000;

    /** Processes that change one consumer would otherwise interrupt each other without end. */
    private static final long MOST_YIELD_NS = 2_000_000_000;

    private static final Duration POLL = Duration.ofMillis(100);

    private final Brokers brokers;
    private final List<String> streams;
    private final Map<String, Landmarks> landmarks = new HashMap<>();
    private final Set<Following> readers = ConcurrentHashMap.newKeySet();
    private final Probe probe;
    private final Consumers consumers;

    /** Kafka's calls have timeouts of their own, so they run here while the caller waits no longer than it wants. */
    private final ExecutorService calls = Executors.newSingleThreadExecutor(work -> Brokers.daemon("calls", work));

    public KafkaBus(KafkaSettings settings, List<String> streams) {
        this.brokers = new Brokers(settings);
        this.streams = List.copyOf(streams);
        this.probe = new Probe(brokers);
        this.consumers = new Consumers(brokers, probe);
        streams.forEach(stream -> landmarks.put(stream, new Landmarks()));
    }

    /** Creates the topics that are missing, and refuses brokers and topics whose settings would break a promise. */
    public void prepare(Duration timeout) {
        retry(timeout, () -> {
            new Topics(brokers).prepare(streams);
            return true;
        });
    }

    /** Repairs a topic that has fallen behind its sender's trim point, with the first messages that are still held. */
    public void resumeAt(String stream, Block first, Duration timeout) {
        retry(timeout, () -> {
            try {
                // Afterwards an offset of the lost tail would soon lead to a message far beyond its consumer's next.
                consumers.preserve(stream);
                new TopicWriter(brokers, stream).appendAfterGap(first);
                return true;
            } catch (ProducerFencedException
                    | InvalidProducerEpochException
                    | InvalidTxnStateException
                    | OutOfOrderSequenceException e) {
                // Which refusal it is depends on how far the other's fence has come.
                throw new TimeoutException("the stream's publisher keeps fencing the repair", e);
            }
        });
    }

    /** Reads the whole topic as a stock consumer does. {@code timeout} is for each step of the way. */
    public TopicAudit audit(String stream, Duration timeout) {
        try {
            return TopicAudit.of(brokers, stream, timeout);
        } catch (KafkaException e) {
            throw new KestrelException(brokers.explain(e), e);
        }
    }

    /** The generation that published the stream's last message, or 0 if there is none. */
    public long generationOf(String stream, Duration timeout) {
        TopicPartition partition = brokers.settings().partition(stream);
        return retry(
                timeout,
                () -> probe.tail(partition, probe.stableOffset(partition))
                        .epoch()
                        .map(Epoch::generation)
                        .orElse(0L));
    }

    /** The streams, and the consumers' tables, that have a topic. */
    public List<String> existingStreams(Duration timeout) {
        String prefix = brokers.settings().partition("").topic();
        return retry(timeout, () -> Brokers.await(brokers.admin().listTopics().names())).stream()
                .filter(topic -> topic.startsWith(prefix))
                .map(topic -> topic.substring(prefix.length()))
                .sorted()
                .toList();
    }

    /** For a cluster that was only a trial: its topics would never expire. */
    public void deleteTopics(Duration timeout) {
        retry(timeout, () -> {
            new Topics(brokers).delete(streams);
            return true;
        });
    }

    @Override
    public StreamReader read(String stream, Chain from) {
        var reader = new TopicReader(brokers, stream, landmarksOf(stream));
        reader.moveTo(from);
        var following = new Following(reader);
        readers.add(following);
        return following;
    }

    @Override
    public BusCall.Cursors call(BusCall call, Duration timeout) {
        String stream = call.stream();
        Landmarks known = landmarksOf(stream);
        var result = new CompletableFuture<BusCall.Cursors>();
        Runnable requireWanted = () -> {
            if (result.isDone()) {
                throw new CancellationException();
            }
        };
        return retry(result, timeout, () -> {
            if (call instanceof BusCall.Register register) {
                consumers.register(stream, validName(register.consumer()), requireWanted);
            } else if (call instanceof BusCall.Retire retire) {
                consumers.retire(stream, validName(retire.consumer()), requireWanted);
            } else if (call instanceof BusCall.Commit commit) {
                return commit(commit, known);
            }
            return consumers.describe(stream);
        });
    }

    /** Kafka may lose a name with a tail until its stream's leader has logged it. */
    @Override
    public BusCall.Cursors register(String stream, String consumer, Duration timeout) {
        call(new BusCall.Register(stream, consumer), timeout);
        long endNs = System.nanoTime() + timeout.toNanos();
        while (uncopiedRow(stream, consumer, timeout).isPresent()) {
            if (System.nanoTime() - endNs > 0) {
                throw new KestrelException(
                        "no leader of " + stream + " has copied the name " + consumer + " in " + timeout.toMillis()
                                + " ms, so Kafka could still lose it. Try again, or run register-consumer");
            }
            LockSupport.parkNanos(RETRY_NS);
        }
        // The leader may have put back a position that Kafka had lost.
        return call(new BusCall.Describe(stream), timeout);
    }

    /** The offset of a name's row, if its stream's leaders copy names and have yet to copy that. Fails if the name has gone. */
    public OptionalLong uncopiedRow(String stream, String consumer, Duration timeout) {
        return retry(timeout, () -> {
            long copiedOffset = consumers.copiedOffset(stream).orElse(Long.MAX_VALUE);
            Long row = consumers.rowOffsets(stream).get(consumer);
            if (row == null) {
                throw new KestrelException(
                        consumer + " has been lost by Kafka, or retired, before a leader copied it. Register it again");
            }
            return row < copiedOffset ? OptionalLong.empty() : OptionalLong.of(row);
        });
    }

    /** For a row that Kafka has held for the trim margin, beyond which it may lose no tail. */
    public void waiveCopy(String stream, long rowOffset, Duration timeout) {
        retry(timeout, () -> {
            consumers.setCopiedOffset(stream, rowOffset + 1);
            return true;
        });
    }

    /** A repair or a restore leaves its gap in the middle of a topic. */
    @Override
    public long idBeforeNext(String stream, long id, Duration timeout) {
        TopicPartition partition = brokers.settings().partition(stream);
        return retry(
                timeout,
                () -> probe.first(partition, probe.offsetOf(partition, id + 1), probe.stableOffset(partition))
                        .map(next -> Math.max(id, next.after().id()))
                        .orElse(id));
    }

    @Override
    public void close() {
        readers.forEach(Following::close);
        if (!calls.isShutdown()) {
            calls.execute(consumers::close);
            calls.execute(probe::close);
            calls.shutdown();
        }
        brokers.close();
    }

    private BusCall.Cursors commit(BusCall.Commit commit, Landmarks known) {
        BusCall.Cursors before = consumers.describe(commit.stream());
        List<BusCall.Cursor> cursors = new ArrayList<>(before.consumers());
        int index = cursors.stream().map(BusCall.Cursor::consumer).toList().indexOf(commit.consumer());
        if (index < 0) {
            throw new KestrelException(commit.consumer() + " is not a registered consumer of " + commit.stream());
        }
        if (commit.id() > before.tail().id()) {
            throw new KestrelException("cannot commit ID " + commit.id() + " of " + commit.stream() + ", which ends at "
                    + before.tail().id());
        }
        if (commit.id() > cursors.get(index).id()) {
            // One who has read nothing is moving another, which may be a stock consumer and go by the offset.
            long nextOffset = known.offsetAfter(commit.id())
                    .orElseGet(() -> probe.offsetOf(brokers.settings().partition(commit.stream()), commit.id() + 1));
            consumers.commit(commit.stream(), commit.consumer(), commit.id(), nextOffset);
            cursors.set(index, new BusCall.Cursor(commit.consumer(), commit.id()));
        }
        return new BusCall.Cursors("", before.trimmed(), before.tail(), cursors);
    }

    private <T> T retry(Duration timeout, Supplier<T> attempt) {
        return retry(new CompletableFuture<>(), timeout, attempt);
    }

    /** {@code result} is done once the caller no longer waits. */
    private <T> T retry(CompletableFuture<T> result, Duration timeout, Supplier<T> attempt) {
        var lastCause = new AtomicReference<>(brokers.settings().toString());
        if (calls.isShutdown()) {
            throw new KestrelException("the bus is closed");
        }
        calls.execute(() -> {
            while (!result.isDone()) {
                try {
                    result.complete(attempt.get());
                } catch (RetriableException | InvalidOffsetException e) {
                    lastCause.set(brokers.explain(e));
                    LockSupport.parkNanos(
                            e instanceof Table.OvertakenException
                                    ? ThreadLocalRandom.current().nextLong(MOST_YIELD_NS)
                                    : RETRY_NS);
                } catch (RuntimeException e) {
                    result.completeExceptionally(new KestrelException(brokers.explain(e), e));
                }
            }
        });
        CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                .execute(() -> result.completeExceptionally(
                        new KestrelException("no answer in " + timeout.toMillis() + " ms from " + lastCause.get())));
        try {
            return Waiting.forResult(result);
        } finally {
            result.cancel(false);
        }
    }

    private Landmarks landmarksOf(String stream) {
        Landmarks known = landmarks.get(stream);
        if (known == null) {
            throw new KestrelException("Kafka carries " + String.join(", ", streams) + ", not " + stream);
        }
        return known;
    }

    private static String validName(String consumer) {
        if (!Streams.isValidName(consumer)) {
            throw new KestrelException(
                    "a consumer's name is 1 to 64 lower-case letters, digits, dashes and underscores");
        }
        return consumer;
    }

    private final class Following implements StreamReader {
        private final TopicReader reader;
        private volatile @Nullable KestrelException failure;

        Following(TopicReader reader) {
            this.reader = reader;
        }

        @Override
        public synchronized @Nullable Block poll(Duration wait) {
            long endNs = System.nanoTime() + wait.toNanos();
            Block block;
            do {
                KestrelException ended = failure;
                if (ended != null) {
                    throw ended;
                }
                // Kafka's timer counts whole milliseconds, and would spin through a fraction of one.
                long leftMs = (Math.max(0, endNs - System.nanoTime()) + 999_999) / 1_000_000;
                block = pollOnce(Duration.ofMillis(Math.min(leftMs, POLL.toMillis())));
            } while (block == null && (failure != null || endNs - System.nanoTime() > 0));
            return block;
        }

        @Override
        public void close() {
            failure = new KestrelException("the reader is closed");
            readers.remove(this);
            synchronized (this) {
                reader.close();
            }
        }

        private @Nullable Block pollOnce(Duration wait) {
            try {
                return reader.poll(wait);
            } catch (KestrelException e) {
                failure = e;
            } catch (KafkaException e) {
                failure = new KestrelException(brokers.explain(e), e);
            }
            return null;
        }
    }
}
