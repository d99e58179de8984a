package io.kestrel.kafka;

import io.kestrel.stream.Receiver;
import io.kestrel.stream.Source;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A node's receivers and sources on Kafka. Each has threads of its own, which connect at once, so that a follower is
 * ready when it comes to lead.
 */
public final class KafkaEndpoints implements AutoCloseable {
    private final Brokers brokers;
    private final Executor loop;
    private final Background background;

    /** Callbacks and {@code log} run on the loop. */
    public KafkaEndpoints(KafkaSettings settings, Executor loop, Consumer<String> log) {
        this.brokers = new Brokers(settings);
        this.loop = loop;
        this.background = new Background(brokers, loop, log);
    }

    public Receiver receiver(String stream) {
        return new KafkaReceiver(brokers, stream, loop, background);
    }

    public Source source(String stream, String consumer) {
        return new KafkaSource(brokers, stream, consumer, loop, background);
    }

    @Override
    public void close() {
        background.close();
        brokers.close();
    }
}
