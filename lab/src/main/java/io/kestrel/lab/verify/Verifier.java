package io.kestrel.lab.verify;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.lab.Together;
import io.kestrel.lab.check.BrokenPromiseException;
import io.kestrel.ledger.Audit;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Checks a running cluster's streams, replicas, funds and ledgers against each other. It changes nothing. */
public final class Verifier {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration LEDGER_TIMEOUT = Duration.ofMinutes(10);

    private final Cluster cluster;
    private final Consumer<String> findings;

    private Verifier(Cluster cluster, Consumer<String> findings) {
        this.cluster = cluster;
        this.findings = findings;
    }

    /**
     * Nodes that are away are named in the findings and left out.
     *
     * @throws BrokenPromiseException if anything disagrees
     * @throws KestrelException if the cluster does not come to rest, so that it cannot be checked
     */
    public static void verify(Cluster cluster, Consumer<String> findings) throws IOException {
        Verifier verifier = new Verifier(cluster, findings);
        List<OmsClient> groups = cluster.venue().groups();
        findings.accept(PlacementCheck.check(
                groups.stream().map(OmsClient::venue).toList(),
                groups.stream()
                        .map(group -> Venue.instrumentsOf(group).stream()
                                .map(OmsReply.Listing::instrument)
                                .toList())
                        .toList()));
        Drain drain = verifier.checkFunds();
        ClusterStatus status = cluster.status();
        status.nodes().stream()
                .filter(node -> !node.isHealthy() && !node.group().equals(NodeConfig.GATEWAY))
                .forEach(node -> findings.accept("not checked: " + node.name() + " is " + node.role()));
        verifier.checkStates(status);
        verifier.checkStreams(status, drain);
    }

    /** Funds add up only while every group has applied the same results, so this drains the cluster first. */
    private Drain checkFunds() throws IOException {
        FundsCheck funds = new FundsCheck(cluster.venue().groups());
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < TIMEOUT.toNanos(); ) {
            List<Long> versions = funds.versions();
            Drain drain = new Drain(cluster, TIMEOUT);
            if (!Await.until(TIMEOUT, drain::poll)) {
                throw new KestrelException("the cluster has not drained in " + TIMEOUT.toSeconds() + " s: waiting for "
                        + drain.waitingFor());
            }
            Optional<String> summary = funds.checkAt(versions);
            if (summary.isPresent()) {
                findings.accept(summary.get());
                return drain;
            }
        }
        throw new KestrelException("funds have kept moving for " + TIMEOUT.toSeconds()
                + " s; verify needs a pause in trading to add them up");
    }

    private void checkStates(ClusterStatus status) {
        Map<String, NodeStatus> firstAt = new HashMap<>();
        int compared = 0;
        for (NodeState node : status.nodes()) {
            NodeStatus replica = node.replica();
            if (replica == null
                    || !node.isHealthy()
                    || !node.config().isReplica()
                    || replica.digest() == NodeStatus.NO_DIGEST) {
                continue;
            }
            NodeStatus other = firstAt.putIfAbsent(node.group() + "@" + replica.appliedIndex(), replica);
            if (other != null && other.digest() != replica.digest()) {
                throw new BrokenPromiseException(other.name() + " and " + replica.name()
                        + " have different states at log index " + replica.appliedIndex());
            }
            compared += other == null ? 0 : 1;
        }
        findings.accept("state: " + compared + " pairs of replicas at the same log index have the same checksum");
    }

    private void checkStreams(ClusterStatus status, Drain drain) throws IOException {
        Map<String, List<NodeConfig>> holders = new TreeMap<>();
        Map<String, Long> lastIds = new HashMap<>();
        for (NodeState node : status.nodes()) {
            NodeStatus replica = node.replica();
            for (NodeStatus.Output output :
                    replica != null && node.isHealthy() ? replica.outputs() : List.<NodeStatus.Output>of()) {
                holders.computeIfAbsent(output.name(), stream -> new ArrayList<>())
                        .add(node.config());
                lastIds.merge(output.name(), output.last().id(), Math::max);
            }
        }
        try (Taps taps = new Taps(cluster)) {
            Together.<List<String>>all(holders.entrySet().stream().map(held -> () -> {
                        String stream = held.getKey();
                        StreamCheck.Agreed agreed = new StreamCheck(
                                        cluster, taps, stream, requireNonNull(lastIds.get(stream)))
                                .check(held.getValue(), drain.published().contains(stream));
                        return withLedgers(status, stream, agreed);
                    }))
                    .forEach(found -> found.forEach(findings));
        }
    }

    /** Compares the ledgers that post a stream with what its copies agree on, and returns all the findings. */
    private List<String> withLedgers(ClusterStatus status, String stream, StreamCheck.Agreed agreed)
            throws IOException {
        List<String> found = new ArrayList<>(List.of(agreed.summary()));
        if (Streams.kind(stream).equals("trades") && agreed.end().isPresent()) {
            for (NodeState ledger : status.group(NodeConfig.LEDGER)) {
                if (ledger.isHealthy() && cluster.config().placement().isPostedBy(stream, ledger.name())) {
                    found.add(checkLedger(ledger.config(), stream, agreed.end().get()));
                }
            }
        }
        return found;
    }

    private String checkLedger(NodeConfig ledger, String stream, Position end) throws IOException {
        NodeClient node = cluster.node(ledger.name());
        for (long postedId = posted(node, stream); postedId < end.id(); postedId = posted(node, stream)) {
            long beforeId = postedId;
            if (!Await.until(TIMEOUT, () -> posted(node, stream) > beforeId)) {
                throw new KestrelException(ledger.name() + " is stuck at ID " + postedId + " of " + end.id() + " in "
                        + stream + ". " + node.status(TIMEOUT).waitingFor());
            }
        }
        Audit audit = Audit.of(node, Streams.source(stream), LEDGER_TIMEOUT);
        if (!audit.fault().isEmpty()) {
            throw new BrokenPromiseException(ledger.name() + ": " + audit.fault());
        }
        if (!audit.cursor().equals(end)) {
            Position tail =
                    cluster.bus().call(new BusCall.Describe(stream), TIMEOUT).tail();
            if (tail.id() > end.id()) {
                throw new KestrelException(
                        "trading resumed before " + ledger.name() + " could be compared with " + stream);
            }
            throw new BrokenPromiseException(
                    ledger.name() + "'s rows give " + audit.cursor() + ", but " + stream + " ends at " + end);
        }
        return String.format(
                Locale.ROOT, "%s: holds each of the %,d trades of %s once", ledger.name(), end.id(), stream);
    }

    private static long posted(NodeClient ledger, String stream) {
        return ledger.status(TIMEOUT).inputs().stream()
                .filter(input -> input.name().equals(stream))
                .mapToLong(input -> input.tail().id())
                .sum();
    }
}
