package io.kestrel.kafka;

import io.kestrel.client.KestrelException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/** Makes Kafka's clients. That can block on DNS, or fail, so it is never done on a loop. */
final class Brokers implements AutoCloseable {
    private final KafkaSettings settings;
    private @Nullable Admin admin;
    private boolean closed;

    Brokers(KafkaSettings settings) {
        this.settings = settings;
    }

    KafkaSettings settings() {
        return settings;
    }

    /** Shared by all threads. */
    synchronized Admin admin() {
        if (closed) {
            throw new KafkaException("the client is closed");
        }
        if (admin == null) {
            admin = Admin.create(settings.forAdmin());
        }
        return admin;
    }

    KafkaConsumer<ByteBuffer, ByteBuffer> consumer(int fetchWaitMs, int fetchBytes) {
        return new KafkaConsumer<>(
                settings.forConsumer(fetchWaitMs, fetchBytes),
                new ByteBufferDeserializer(),
                new ByteBufferDeserializer());
    }

    /** Every future of Kafka's clients ends within the timeouts of {@link KafkaSettings}. */
    static <T> T await(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    /** A failure in words, for a log or a status line. */
    String explain(RuntimeException failure) {
        if (failure instanceof KestrelException) {
            return String.valueOf(failure.getMessage());
        }
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        return settings + ": " + root.getClass().getSimpleName() + ": " + root.getMessage();
    }

    static Thread daemon(String name, Runnable work) {
        Thread thread = new Thread(work, "kafka-" + name);
        thread.setDaemon(true);
        return thread;
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (admin != null) {
            admin.close(Duration.ZERO);
        }
    }
}
