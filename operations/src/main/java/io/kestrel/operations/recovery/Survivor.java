package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Positions;
import io.kestrel.stream.Rehearsal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Admits a member of a group that has lost its majority, unless the rest of the cluster shows that it lacks entries. */
public final class Survivor {
    private static final Duration CALL = Duration.ofSeconds(30);
    private static final Duration REHEARSAL = Duration.ofMinutes(10);

    private final Cluster cluster;
    private final String name;
    private final String group;
    private final Wiring wiring;
    private final Consumer<String> report;

    /** What others hold, by the name to give in a message. */
    private final Map<String, Positions> others = new TreeMap<>();

    public Survivor(Cluster cluster, String name, Consumer<String> report) {
        this.cluster = cluster;
        this.name = name;
        this.group = cluster.config().node(name).group();
        this.wiring = new Wiring(cluster.config());
        this.report = report;
    }

    public void admit() throws IOException {
        NodeClient node = cluster.replica(name);
        ClusterStatus status = cluster.status(Duration.ofSeconds(5));
        if (status.leader(group).isPresent()) {
            throw new KestrelException(group + " has a leader, which admits members as they catch up");
        }
        if (Streams.kind(group).equals("bus")) {
            // It holds only copies of what senders have committed, so it can be behind but never wrong.
            report.accept(
                    "Senders will refill the bus. If it is behind a trim point, or has lost consumers, run repair-bus.");
        } else {
            askOthers(status);
            requireNothingMissing();
        }
        node.control(NodeMessage.ForceAdmission::new, CALL);
        report.accept(name + " is admitted");
    }

    private void requireNothingMissing() {
        List<NodeStatus.Input> tails = others.values().stream()
                .flatMap(other -> other.inputs().stream())
                .filter(input -> wiring.outputsOf(group).contains(input.name()))
                .toList();
        Rehearsal.Findings own = rehearse(name, tails);
        List<String> missing = new ArrayList<>();
        others.forEach((other, theirs) -> {
            for (String stream : wiring.outputsOf(group)) {
                long producedId = own.positions().output(stream).last().id();
                long receivedId = theirs.received(stream).id();
                if (receivedId > producedId) {
                    missing.add(stream + ": " + Wiring.range(producedId, receivedId) + ", which " + other
                            + " has received");
                }
            }
            for (String stream : wiring.inputsOf(group)) {
                long receivedId = own.positions().received(stream).id();
                long trimmedId = theirs.output(stream).trimmed().id();
                if (trimmedId > receivedId) {
                    missing.add(
                            stream + ": " + Wiring.range(receivedId, trimmedId) + ", which " + other + " has trimmed");
                }
            }
            theirs.inputs().stream()
                    .filter(own.contradicted()::contains)
                    .forEach(input -> missing.add(input.name() + ": its log gives other messages than " + other
                            + " has through ID " + input.tail().id()));
        });
        if (!missing.isEmpty()) {
            throw new KestrelException(name + " lacks committed entries:\n  " + String.join("\n  ", missing)
                    + "\nIt is not admitted, because it would give those IDs to other messages. Try another member of "
                    + group + ", or restore the cluster from a backup.");
        }
        report.accept(name + " holds all that " + String.join(", ", others.keySet()) + " have had from " + group);
    }

    private void askOthers(ClusterStatus status) {
        for (String other : cluster.config().replicatedGroups()) {
            if (!Streams.kind(other).equals(Streams.kind(group))) {
                askGroup(status, other);
            }
        }
        for (NodeState ledger : status.group(NodeConfig.LEDGER)) {
            if (ledger.role().equals("serving")) {
                others.put(
                        ledger.name(), Positions.of(cluster.node(ledger.name()).status(CALL)));
            }
        }
        if (!cluster.config().kafka().isEmpty()) {
            askKafka();
        }
    }

    /** A group with no leader has not applied its log. Whatever input is in that log, its sender had committed. */
    private void askGroup(ClusterStatus status, String other) {
        List<NodeState> answering = status.group(other).stream()
                .filter(member -> member.replica() != null)
                .toList();
        if (answering.isEmpty()) {
            throw new KestrelException(
                    "no member of " + other + " answers, and " + name + " must be compared with it; start one");
        }
        status.leader(other)
                .ifPresentOrElse(
                        leader -> others.put(other, Positions.of(requireNonNull(leader.replica()))),
                        () -> answering.forEach(member -> others.put(
                                member.name(),
                                rehearse(member.name(), List.of()).positions())));
    }

    private void askKafka() {
        List<NodeStatus.Input> tails = new ArrayList<>();
        List<Positions.Output> held = new ArrayList<>();
        for (String stream : cluster.config().publishedStreams()) {
            BusCall.Cursors topic = cluster.bus().call(new BusCall.Describe(stream), CALL);
            tails.add(new NodeStatus.Input(stream, topic.tail(), new Epoch("", 0, 0), 0));
            held.add(new Positions.Output(stream, topic.trimmed(), topic.tail()));
        }
        others.put("Kafka", new Positions(tails, held, List.of(), 0));
    }

    private Rehearsal.Findings rehearse(String member, List<NodeStatus.Input> tails) {
        return Rehearsal.Findings.CODEC.decode(
                cluster.node(member).control(call -> new NodeMessage.Rehearse(call, tails), REHEARSAL));
    }
}
