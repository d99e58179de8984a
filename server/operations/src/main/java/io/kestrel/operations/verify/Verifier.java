package io.kestrel.operations.verify;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.GroupListings;
import io.kestrel.operations.Together;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Checks a running cluster's streams, replicas, funds and ledgers against each other. It changes nothing. */
public final class Verifier {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Cluster cluster;
    private final Consumer<String> findings;
    private final FundsCheck funds;
    private List<Long> versions = List.of();

    /** A guest's stream on a bus group may have the name of one that never goes there. */
    private record Source(String stream, String guestOf) {}

    private Verifier(Cluster cluster, Consumer<String> findings) {
        this.cluster = cluster;
        this.findings = findings;
        this.funds = new FundsCheck(cluster.venue().groups());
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
        List<GroupListings> markets = groups.stream().map(GroupListings::of).toList();
        for (GroupListings market : markets) {
            markets.get(0).contradiction(market).ifPresent(cause -> {
                throw new BrokenPromiseException(cause + "; run kestrel setup");
            });
        }
        verifier.checkFunds();
        findings.accept(AgreementCheck.check(groups));
        ClusterStatus status = cluster.status();
        status.nodes().stream()
                .filter(node -> !node.isHealthy()
                        && !node.role().equals("serving")
                        && !node.group().equals(NodeConfig.GATEWAY)
                        && !node.config().isService())
                .forEach(node -> findings.accept("not checked: " + node.name() + " is " + node.role()));
        verifier.checkStates(status);
        new LedgerCheck(cluster, findings).check(status, verifier.checkStreams(status), verifier::isAtRest);
        new RequestsCheck(cluster, findings).check();
    }

    private boolean isAtRest() {
        return funds.versions().equals(versions);
    }

    /** Funds add up only while every group has applied the same results, so this drains the cluster first. */
    private void checkFunds() throws IOException {
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < TIMEOUT.toNanos(); ) {
            versions = funds.versions();
            Drain drain = new Drain(cluster, TIMEOUT);
            if (!Await.until(TIMEOUT, drain::poll)) {
                throw new KestrelException("the cluster has not drained in " + TIMEOUT.toSeconds() + " s: waiting for "
                        + drain.waitingFor());
            }
            Optional<String> summary = funds.checkAt(versions);
            if (summary.isPresent()) {
                findings.accept(summary.get());
                return;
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

    /** Returns where the streams end. */
    private Map<String, Position> checkStreams(ClusterStatus status) throws IOException {
        Map<Source, List<NodeConfig>> holders =
                new TreeMap<>(Comparator.comparing(Source::stream).thenComparing(Source::guestOf));
        Map<Source, Long> lastIds = new HashMap<>();
        for (NodeState node : status.nodes()) {
            NodeStatus replica = node.replica();
            for (NodeStatus.Output output :
                    replica != null && node.isHealthy() ? replica.outputs() : List.<NodeStatus.Output>of()) {
                boolean guest = Streams.kind(node.group()).equals("bus") && BusCall.isGuestStream(output.name());
                Source source = new Source(output.name(), guest ? node.group() : "");
                holders.computeIfAbsent(source, unused -> new ArrayList<>()).add(node.config());
                lastIds.merge(source, output.last().id(), Math::max);
            }
        }
        Map<String, Position> ends = new ConcurrentHashMap<>();
        try (Taps taps = new Taps(cluster)) {
            Together.<String>all(holders.entrySet().stream().map(held -> () -> {
                        String stream = held.getKey().stream();
                        StreamCheck.Agreed agreed = new StreamCheck(
                                        cluster, taps, stream, requireNonNull(lastIds.get(held.getKey())))
                                .check(
                                        held.getValue(),
                                        cluster.config().publishedStreams().contains(stream));
                        agreed.end().ifPresent(end -> ends.put(stream, end));
                        return agreed.summary();
                    }))
                    .forEach(findings);
        }
        return ends;
    }
}
