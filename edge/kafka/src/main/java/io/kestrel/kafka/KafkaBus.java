package io.kestrel.kafka;

import io.kestrel.client.Bus;
import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamReader;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.Retries;
import io.kestrel.kafka.broker.TopicListing;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.consumers.ConsumerCalls;
import io.kestrel.kafka.consumers.ConsumerTables;
import io.kestrel.kafka.consumers.OffsetsTopic;
import io.kestrel.kafka.consumers.SenderLog;
import io.kestrel.kafka.topic.Landmarks;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.kafka.topic.TopicAudit;
import io.kestrel.kafka.topic.TopicReader;
import io.kestrel.kafka.topic.TopicSeries;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.Streams;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** The published streams on Kafka, for consumers and tools. */
public final class KafkaBus implements Bus {
    private static final Duration POLL = Duration.ofMillis(100);

    private final Brokers brokers;
    private final List<String> streams;
    private final Map<String, Landmarks> landmarks = new HashMap<>();
    private final Set<Following> readers = ConcurrentHashMap.newKeySet();
    private final Probe probe;
    private final ConsumerTables tables;
    private final Retries calls;
    private final ConsumerCalls consumers;

    /** For consumers that an operator has registered. It needs no Kestrel key, and cannot change a name. */
    public KafkaBus(KafkaSettings settings, List<String> streams) {
        this(settings, streams, null);
    }

    /** {@code senders} throws a {@link KestrelException} while it cannot reach a leader, and is then asked again. */
    public KafkaBus(KafkaSettings settings, List<String> streams, @Nullable SenderLog senders) {
        this.brokers = new Brokers(settings);
        this.streams = List.copyOf(streams);
        this.probe = new Probe(brokers);
        this.tables = new ConsumerTables(brokers, probe);
        this.calls = new Retries(brokers);
        this.consumers = new ConsumerCalls(calls, tables, senders);
        streams.forEach(stream -> landmarks.put(stream, new Landmarks()));
    }

    /** Creates the topics that are missing, and refuses brokers and topics whose settings would break a promise. */
    public void prepare(Duration timeout) {
        calls.retry(timeout, () -> {
            new Topics(brokers).prepare(streams);
            return true;
        });
    }

    /** For a topic that has fallen behind its sender's trim point: makes a new one, which the sender fills from there. Returns its name. */
    public String moveOn(String stream, long trimmedId, Duration timeout) {
        return calls.retry(
                timeout,
                () -> new Topics(brokers)
                        .move(TopicName.of(brokers.listing()
                                        .now()
                                        .partition(stream)
                                        .topic())
                                .repairedFrom(trimmedId + 1)));
    }

    /** The topic that carries the stream now. */
    public String topicOf(String stream, Duration timeout) {
        return calls.retry(
                timeout, () -> brokers.listing().now().partition(stream).topic());
    }

    /** Has Kafka sync the offsets of all its groups, as stock consumers need. Returns whether it had to be changed. */
    public boolean syncOffsets(Duration timeout) {
        var changed = new AtomicBoolean();
        return calls.retry(timeout, () -> {
            new OffsetsTopic(brokers).sync(() -> changed.set(true));
            return changed.get();
        });
    }

    /** Says whether only a {@link io.kestrel.client.StreamConsumer}'s commits count for a name. */
    public void setJavaClientOnly(String stream, String consumer, boolean only, Duration timeout) {
        consumers.setJavaClientOnly(stream, consumer, only, timeout);
    }

    /** Takes a consumer back, by giving it a new registration. */
    public BusCall.Cursors reset(String stream, String consumer, long afterId, Duration timeout) {
        return consumers.reset(stream, consumer, afterId, timeout);
    }

    /** Lets Kafka delete messages again after an upgrade, a restore or a forced admission. {@code sender} is the epoch of the stream's leader. */
    public BusCall.Cursors confirmConsumers(String stream, Epoch sender, Duration timeout) {
        return consumers.confirmComplete(stream, sender.life(), timeout);
    }

    /** Reads the whole stream as a stock consumer does. {@code timeout} is for each step of the way. */
    public TopicAudit audit(String stream, Duration timeout) {
        try {
            return TopicAudit.of(brokers, stream, timeout);
        } catch (KafkaException e) {
            throw new KestrelException(brokers.explain(e), e);
        }
    }

    /** The generation that last published the stream or moved it, or 0 if none has. */
    public long generationOf(String stream, Duration timeout) {
        return calls.retry(timeout, () -> {
            TopicListing.Listed listed = brokers.listing().recent();
            return Math.max(
                    TopicName.of(listed.partition(stream).topic()).generation(),
                    TopicSeries.of(probe, listed.series(stream))
                            .stableTail()
                            .epoch()
                            .map(Epoch::generation)
                            .orElse(0L));
        });
    }

    /** The streams, and the consumers' tables, that have a topic. */
    public List<String> existingStreams(Duration timeout) {
        return calls.retry(timeout, this::ownTopics).stream()
                .map(topic -> TopicName.of(topic)
                        .first()
                        .substring(brokers.settings().name("").length()))
                .distinct()
                .sorted()
                .toList();
    }

    /** For a cluster that was only a trial: its topics would never expire. */
    public void deleteTopics(Duration timeout) {
        calls.retry(timeout, () -> {
            Brokers.await(brokers.admin().deleteTopics(ownTopics()).all());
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
        if (call instanceof BusCall.Register) {
            return consumers.register(stream, validName(call.consumer()), timeout);
        } else if (call instanceof BusCall.Retire) {
            return consumers.retire(stream, validName(call.consumer()), timeout);
        } else if (call instanceof BusCall.Commit commit) {
            return consumers.commit(commit, known, timeout);
        } else if (call instanceof BusCall.Describe) {
            return consumers.describe(stream, timeout);
        } else if (call instanceof BusCall.Recall || call instanceof BusCall.Adopt) {
            throw new IllegalArgumentException(
                    "only the built-in bus takes " + call.getClass().getSimpleName());
        }
        throw new NoOtherCase(call);
    }

    @Override
    public BusCall.Cursors describeConfirmed(String stream, Duration timeout) {
        var unused = landmarksOf(stream);
        return consumers.describeConfirmed(stream, timeout);
    }

    /** A repair or a restore can leave its gap in the middle of what Kafka holds. */
    @Override
    public long idBeforeNext(String stream, long id, Duration timeout) {
        return calls.retry(
                timeout,
                () -> TopicSeries.of(probe, brokers.listing().recent().series(stream))
                        .firstAfter(id)
                        .map(next -> Math.max(id, next.after().id()))
                        .orElse(id));
    }

    @Override
    public void close() {
        readers.forEach(Following::close);
        calls.close(() -> {
            tables.close();
            probe.close();
        });
        brokers.close();
    }

    private List<String> ownTopics() {
        return Brokers.await(brokers.admin().listTopics().names()).stream()
                .filter(topic -> TopicName.of(topic)
                        .first()
                        .matches(Pattern.quote(brokers.settings().name("")) + "[^.]+"))
                .toList();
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
