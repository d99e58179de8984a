package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.kafka.KafkaBus;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.setup.NewBuses;
import io.kestrel.operations.setup.Setup;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Moves a bus that has fallen behind a sender's trim point up to that point. It moves no cursor: nothing
 * here shows what a consumer has read, so one that is left behind gets an error.
 */
public final class BusRepair {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Cluster cluster;
    private final Maintenance maintenance;
    private final Consumer<String> report;

    public BusRepair(Cluster cluster, Consumer<String> report) {
        this.cluster = cluster;
        this.maintenance = new Maintenance(cluster, report);
        this.report = report;
    }

    /** For a bus that has lost its consumers too. Call it first, so that no trim passes them. */
    public void registerConsumersOf(Backup backup) {
        backup.requireOf(cluster.config());
        cluster.prepareBus();
        for (Manifest.Published stream : backup.manifest().streams()) {
            outsideConsumersOf(stream)
                    .forEach(name -> cluster.bus().call(new BusCall.Register(stream.name(), name), TIMEOUT));
        }
    }

    /** The setup registers the ledgers of today, which need not be those of the backup. */
    static Stream<String> outsideConsumersOf(Manifest.Published stream) {
        return stream.consumers().stream().filter(name -> !Ledgers.isCursor(name) && !BusHolds.isHold(name));
    }

    /** Repairs every stream that it can, and then fails if any is left. */
    public void run() throws IOException {
        Setup.registerConsumers(cluster);
        new NewBuses(cluster).open();
        Map<String, String> failures = new LinkedHashMap<>();
        // Reading a whole topic can take long, so no stream's repair waits for that.
        take(this::repair, cluster.config().publishedStreams(), failures);
        for (String bus : new Wiring(cluster.config()).ofKind("bus")) {
            take(stream -> skipLostTail(bus, stream), guestsStreamsOn(bus), failures);
        }
        take(this::vouchFor, cluster.config().publishedStreams(), failures);
        if (!failures.isEmpty()) {
            throw new KestrelException(String.join("\n", failures.values()));
        }
    }

    private interface Step {
        void takeFor(String stream) throws IOException;
    }

    private static void take(Step step, List<String> streams, Map<String, String> failures) throws IOException {
        for (String stream : streams) {
            try {
                if (!failures.containsKey(stream)) {
                    step.takeFor(stream);
                }
            } catch (KestrelException e) {
                failures.put(stream, stream + ": " + e.getMessage());
            }
        }
    }

    private List<String> guestsStreamsOn(String bus) throws IOException {
        return statusOf(bus).outputs().stream()
                .map(NodeStatus.Output::name)
                .filter(BusCall::isGuestStream)
                .toList();
    }

    /** The bus knows how far the stream may have come. */
    private void skipLostTail(String bus, String stream) throws IOException {
        long heldId = Positions.of(statusOf(bus)).output(stream).last().id();
        maintenance.askLeader(
                bus, leader -> leader.control(call -> new NodeMessage.Skip(call, stream, Position.START), TIMEOUT));
        long skippedId = Positions.of(statusOf(bus)).output(stream).trimmed().id();
        if (skippedId > heldId) {
            report.accept(stream + ": the bus has skipped " + Wiring.range(heldId, skippedId));
        }
    }

    private NodeStatus statusOf(String bus) throws IOException {
        return cluster.node(maintenance.leaderOf(bus).name()).status(TIMEOUT);
    }

    private void repair(String stream) throws IOException {
        NodeClient sender = cluster.node(maintenance
                .leaderOf(new Wiring(cluster.config()).senderOf(stream))
                .name());
        // The trim is read first: on a sound bus the tail is then never below it.
        Positions.Output own = Positions.of(sender.status(TIMEOUT)).output(stream);
        BusCall.Cursors bus = cluster.bus().call(new BusCall.Describe(stream), TIMEOUT);
        long producedId =
                Positions.of(sender.status(TIMEOUT)).output(stream).last().id();
        if (bus.tail().id() > producedId) {
            throw new KestrelException("the bus is ahead: its sender lacks "
                    + Wiring.range(producedId, bus.tail().id()) + ", and needs a restore");
        }
        // On Kafka the sender takes this jump itself, with its first message, unless it asks for a new topic.
        boolean founding = cluster.bus() instanceof KafkaBus
                && Generations.isFounding(own.trimmed())
                && !stuck(stream).contains("run repair-bus");
        if (bus.tail().id() < own.trimmed().id() && !founding) {
            if (cluster.bus() instanceof KafkaBus kafka) {
                moveOnKafka(kafka, own);
            } else {
                maintenance.askLeader(
                        cluster.config().busOf(stream),
                        leader -> leader.control(call -> new NodeMessage.Skip(call, stream, own.trimmed()), TIMEOUT));
            }
            report.accept(stream + ": the bus has skipped "
                    + Wiring.range(bus.tail().id(), own.trimmed().id()));
        }
        if (!Await.until(TIMEOUT, () -> stuck(stream).isEmpty())) {
            throw new KestrelException("still stuck: " + stuck(stream));
        }
    }

    private void vouchFor(String stream) {
        if (cluster.bus() instanceof KafkaBus kafka) {
            kafka.audit(stream, TIMEOUT).fault().ifPresent(fault -> {
                throw new KestrelException(fault + ". A consumer gets over a gap by skip-consumer."
                        + " No record can be taken out of a topic: wait until it is"
                        + " trimmed past them, or delete the topic and run this again");
            });
        }
        BusCall.Cursors bus = cluster.bus().call(new BusCall.Describe(stream), TIMEOUT);
        report.accept(stream + " is flowing, and is kept for "
                + bus.consumers().stream().map(BusCall.Cursor::consumer).toList());
        for (BusCall.Cursor cursor : bus.consumers()) {
            long nextId = cluster.bus().idBeforeNext(stream, cursor.id(), TIMEOUT);
            if (!BusCall.isReserved(cursor.consumer()) && cursor.id() < nextId) {
                report.accept(cursor.consumer() + " has no commit of " + stream + ", "
                        + Wiring.range(cursor.id(), nextId)
                        + ", which the bus does not hold. Unless it resumes from a later position of its own, it gets"
                        + " an error and holds the trim until you run skip-consumer");
            }
        }
    }

    /** A topic's tail is its last record, so it moves only with a message. */
    private void moveOnKafka(KafkaBus kafka, Positions.Output own) throws IOException {
        String stream = own.stream();
        long trimmedId = own.trimmed().id();
        if (own.last().id() == trimmedId) {
            throw new KestrelException(
                    "Kafka can skip only to a message; run this again once there is one after ID " + trimmedId);
        }
        String old = kafka.topicOf(stream, TIMEOUT);
        kafka.moveOn(stream, trimmedId, TIMEOUT);
        // Whatever keeps the first message back is named next. A restored or forced sender moves once more with it.
        Await.until(
                TIMEOUT,
                () -> kafka.call(new BusCall.Describe(stream), TIMEOUT).tail().id() > trimmedId);
        report.accept(stream + " goes on in the topic " + kafka.topicOf(stream, TIMEOUT)
                + ". Move its stock consumers there. Keep " + old
                + " until nobody needs its messages, which only a stock consumer can read now");
    }

    private String stuck(String stream) throws IOException {
        return cluster.status().stream(stream)
                .map(ClusterStatus.StreamState::stuck)
                .orElse("its group does not answer");
    }
}
