package io.kestrel.cli.data;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.setup.Setup;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that name who must have read a message before it is trimmed. */
public final class ConsumerCommands {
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

        long committedId(BusCall.Cursors held) {
            return held.consumers().stream()
                    .filter(cursor -> cursor.consumer().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(stream + " has no consumer named " + name))
                    .id();
        }

        void printHold(Cluster cluster, BusCall.Cursors held) {
            long number = held.registrationOf(name);
            System.out.println(name + " holds " + stream + " after ID " + committedId(held));
            if (number != 0 && !cluster.config().kafka().isEmpty()) {
                System.err.println("This name has been used before, so a stock consumer needs group.id="
                        + cluster.kafka().groupOf(name, number));
            }
        }

        void requireOperators() {
            if (BusCall.isReserved(name) || BusHolds.isHold(name)) {
                throw new IllegalArgumentException(name + " is reserved for the cluster's own consumers");
            }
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
    public static final class Register extends ConsumerCommand {
        @Option(
                names = "--java-client",
                description =
                        "With Kafka: count only the commits of Kestrel's Java client, and leave Kafka's settings alone.")
        boolean javaClientOnly;

        @Override
        public void run(Cluster cluster) {
            requireOperators();
            printHold(
                    cluster,
                    cluster.bus() instanceof KafkaBus kafka
                            ? registerOn(kafka, cluster)
                            : send(cluster, new BusCall.Register(stream, name)));
        }

        private BusCall.Cursors registerOn(KafkaBus kafka, Cluster cluster) {
            // A mistyped name must change nothing in Kafka.
            send(cluster, new BusCall.Describe(stream));
            if (!javaClientOnly && kafka.syncOffsets(TIMEOUT)) {
                System.err.println(
                        "Set flush.messages=1 on __consumer_offsets, so that no power cut can undo a stock consumer's reset."
                                + " Every commit of offsets on this Kafka now waits for the disk, those of its other users too.");
            }
            BusCall.Cursors held = send(cluster, new BusCall.Register(stream, name));
            kafka.setJavaClientOnly(stream, name, javaClientOnly, TIMEOUT);
            return held;
        }
    }

    @Command(
            name = "reset-consumer",
            description = "With Kafka, take a consumer back to an earlier message, in a new group.")
    public static final class Reset extends ConsumerCommand {
        @Option(
                names = "--after",
                paramLabel = "ID",
                required = true,
                description = "The last ID that it keeps as read.")
        long afterId;

        @Override
        public void run(Cluster cluster) {
            requireOperators();
            if (!(cluster.bus() instanceof KafkaBus kafka)) {
                throw new IllegalArgumentException(
                        "only a consumer on Kafka can be reset; on the built-in bus, retire it and register it again");
            }
            committedId(send(cluster, new BusCall.Describe(stream)));
            printHold(cluster, kafka.reset(stream, name, afterId, TIMEOUT));
        }
    }

    @Command(
            name = "skip-consumer",
            description = "Move a consumer that is behind what the bus holds to the first message there.")
    public static final class Skip extends ConsumerCommand {
        @Override
        public void run(Cluster cluster) {
            requireOperators();
            BusCall.Cursors held = send(cluster, new BusCall.Describe(stream));
            long committedId = committedId(held);
            long startId = cluster.bus().idBeforeNext(stream, committedId, TIMEOUT);
            if (committedId >= startId) {
                System.out.println(name + " skips nothing, and holds " + stream + " after ID " + committedId);
                return;
            }
            // Its cursor holds the trim meanwhile, and a late copy of this cannot move it back.
            send(cluster, new BusCall.Commit(stream, name, startId, held.registrationOf(name), held.trimmed()));
            System.out.println(name + " skips IDs " + (committedId + 1) + " to " + startId + ", and holds " + stream
                    + " after them");
        }
    }

    @Command(
            name = "confirm-consumers",
            description = "With Kafka, say that status shows every consumer, so that messages are deleted again.")
    public static final class Confirm extends ClusterCommand {
        @Override
        public void run(Cluster cluster) throws IOException {
            if (!(cluster.bus() instanceof KafkaBus kafka)) {
                throw new IllegalArgumentException(
                        "only Kafka waits for this; a new built-in bus waits for repair-bus");
            }
            var maintenance = new Maintenance(cluster, System.err::println);
            for (String stream : cluster.config().publishedStreams()) {
                BusCall.Cursors held = kafka.confirmConsumers(stream, maintenance.epochOf(stream), TIMEOUT);
                System.out.println(stream + " is kept only for "
                        + held.consumers().stream()
                                .map(cursor -> cursor.consumer() + " after ID " + cursor.id())
                                .toList());
            }
        }
    }

    @Command(
            name = "retire-consumer",
            description = "Stop keeping messages for a consumer. What it has not read may be trimmed.")
    public static final class Retire extends ConsumerCommand {
        @Override
        public void run(Cluster cluster) {
            if (Setup.consumers(cluster.config()).contains(new BusCall.Register(stream, name))) {
                throw new IllegalArgumentException(name + " is part of this cluster, and would lose messages of "
                        + stream
                        + (Ledgers.isCursor(name) ? "; first remove the ledger from " + cluster.file() : ""));
            }
            BusCall.Cursors before = send(cluster, new BusCall.Describe(stream));
            if (BusHolds.isHold(name)) {
                throw new IllegalArgumentException(name + " holds a new bus's trim until repair-bus has run");
            }
            if (committedId(before) < before.trimmed().id() && !BusCall.isReserved(name)) {
                // To retire it and register it again would lose whatever is trimmed in between.
                throw new IllegalArgumentException(name + " is behind what the bus holds of " + stream
                        + ". Take it over the gap with skip-consumer; if it is gone for good, retire it after that");
            }
            send(cluster, new BusCall.Retire(stream, name));
            System.out.println(name + " no longer holds " + stream);
        }
    }
}
