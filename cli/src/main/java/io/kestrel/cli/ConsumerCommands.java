package io.kestrel.cli;

import io.kestrel.ledger.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Setup;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Streams;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that name who must have read a message before it is trimmed. */
final class ConsumerCommands {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private ConsumerCommands() {}

    abstract static class ConsumerCommand extends ClusterCommand {
        @Option(
                names = "--stream",
                paramLabel = "S",
                required = true,
                description = "results-N, trades-N, changes-N, or one that a publish key has written.")
        String stream;

        @Parameters(paramLabel = "NAME")
        String name;

        BusCall.Cursors send(Cluster cluster, BusCall call) {
            if (!cluster.config().publishedStreams().contains(stream) && !isGuests(cluster)) {
                throw new IllegalArgumentException("the bus carries "
                        + String.join(", ", cluster.config().publishedStreams()) + ", and not " + stream);
            }
            if (!Streams.isValidName(name)) {
                throw new IllegalArgumentException(
                        "a consumer's name is 1 to 64 lower-case letters, digits, dashes and underscores");
            }
            return cluster.bus().call(call, TIMEOUT);
        }

        /** A stream is never removed, so a mistyped name must not make one. */
        private boolean isGuests(Cluster cluster) {
            if (!cluster.config().kafka().isEmpty() || !Streams.isValidName(stream) || !BusCall.isGuestStream(stream)) {
                return false;
            }
            BusCall.Cursors held = cluster.bus().call(new BusCall.Describe(stream), TIMEOUT);
            return held.tail().id() > 0 || !held.consumers().isEmpty();
        }
    }

    @Command(
            name = "register-consumer",
            description = "Keep a stream's messages until this consumer has committed them.")
    static final class Register extends ConsumerCommand {
        @Override
        void run(Cluster cluster) {
            if (BusCall.isReserved(name)) {
                throw new IllegalArgumentException(name + " is reserved for the cluster's own consumers");
            }
            send(cluster, new BusCall.Register(stream, name)).consumers().stream()
                    .filter(cursor -> cursor.consumer().equals(name))
                    .forEach(cursor -> System.out.println(name + " holds " + stream + " after ID " + cursor.id()));
        }
    }

    @Command(
            name = "retire-consumer",
            description = "Stop keeping messages for a consumer. What it has not read may be trimmed.")
    static final class Retire extends ConsumerCommand {
        @Override
        void run(Cluster cluster) {
            if (Setup.consumers(cluster.config()).contains(new BusCall.Register(stream, name))) {
                throw new IllegalArgumentException(name + " is part of this cluster, and would lose messages of "
                        + stream
                        + (Ledgers.isCursor(name) ? "; first remove the ledger from " + cluster.file() : ""));
            }
            BusCall.Cursors before = send(cluster, new BusCall.Describe(stream));
            if (before.consumers().stream()
                    .noneMatch(cursor -> cursor.consumer().equals(name))) {
                throw new IllegalArgumentException(stream + " has no consumer named " + name);
            }
            send(cluster, new BusCall.Retire(stream, name));
            System.out.println(name + " no longer holds " + stream);
        }
    }
}
