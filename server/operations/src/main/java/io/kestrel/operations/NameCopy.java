package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.KafkaBus;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Kafka may lose a consumer's name with a tail until the stream's leader has logged it, or the trim margin has passed. */
public final class NameCopy {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private NameCopy() {}

    /** Waits for either, and fails if the name goes meanwhile. The built-in bus does this before it answers. */
    public static void await(Cluster cluster, String stream, String name, Consumer<String> report) throws IOException {
        if (!(cluster.bus() instanceof KafkaBus kafka)) {
            return;
        }
        Duration margin = Duration.ofMillis(cluster.config().tuning().trimMarginMs());
        if (cluster.status().stream(stream)
                .filter(ClusterStatus.StreamState::consumersKnown)
                .isEmpty()) {
            report.accept("waiting up to " + margin.toSeconds() + " s for a leader of " + stream + " to copy the name");
        }
        OptionalLong row = kafka.uncopiedRow(stream, name, TIMEOUT);
        if (Await.until(
                margin, () -> kafka.uncopiedRow(stream, name, TIMEOUT).isEmpty() && isShown(cluster, stream, name))) {
            return;
        }
        OptionalLong left = kafka.uncopiedRow(stream, name, TIMEOUT);
        if (left.isPresent() && !left.equals(row)) {
            throw new KestrelException(name + " has changed before a leader copied it. Register it again");
        }
        left.ifPresent(offset -> kafka.waiveCopy(stream, offset, TIMEOUT));
    }

    /** A leader shows a name only after logging it, but may not have seen that it has since been retired and registered. */
    private static boolean isShown(Cluster cluster, String stream, String name) throws IOException {
        return cluster.status().stream(stream).stream()
                .flatMap(state -> state.consumers().stream())
                .anyMatch(cursor -> cursor.consumer().equals(name));
    }
}
