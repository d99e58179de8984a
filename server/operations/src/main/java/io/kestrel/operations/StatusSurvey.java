package io.kestrel.operations;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.ClusterStatus.StreamState;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.process.PidFile;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Asks every node and the bus at once, and puts their answers together. */
public final class StatusSurvey {
    private static final int FULL_BELOW_MIB = 64;

    private final Cluster cluster;
    private final ClusterConfig config;

    public StatusSurvey(Cluster cluster) {
        this.cluster = cluster;
        this.config = cluster.config();
    }

    ClusterStatus take(Duration timeout) throws IOException {
        List<CompletableFuture<NodeState>> answers = new ArrayList<>();
        for (NodeConfig node : config.nodes()) {
            answers.add(ask(cluster.process(node.name()), timeout));
        }
        CompletableFuture<List<String>> lacking =
                new LoggedGroups(cluster).lacking(timeout).exceptionally(unanswered -> List.of());
        Map<String, CompletableFuture<List<BusCall.Cursor>>> consumers = new HashMap<>();
        // Starting a Kafka client could take all the time there is, so there the leaders report the consumers.
        if (config.kafka().isEmpty()) {
            config.publishedStreams().forEach(stream -> consumers.put(stream, askBus(stream, timeout)));
        }

        var nodes =
                new ClusterStatus(answers.stream().map(CompletableFuture::join).toList(), List.of());
        List<StreamState> streams = new ArrayList<>();
        for (String group : config.replicatedGroups()) {
            for (NodeStatus.Output output : outputsOf(nodes, group)) {
                var cursors = consumers.get(output.name());
                streams.add(describe(
                        nodes,
                        group,
                        output,
                        cursors == null ? reported(nodes, group, output) : await(cursors, nodes, output.name())));
            }
        }
        boolean askable = nodes.nodes().stream()
                .anyMatch(node -> node.leads() && Streams.kind(node.group()).equals("oms"));
        return new ClusterStatus(nodes.nodes(), streams, askable ? lacking.join() : List.of());
    }

    public CompletableFuture<NodeState> ask(NodeProcess process, Duration timeout) throws IOException {
        NodeConfig node = process.node();
        long pid = process.pid().orElse(0);
        if (pid != 0 && PidFile.isFrozen(pid)) {
            return CompletableFuture.completedFuture(
                    new NodeState(node, "unreachable", 0, pid, "frozen by a signal", null));
        }
        return cluster.node(node.name()).statusAsync(timeout).handle((said, failure) -> {
            if (said != null && !said.name().equals(node.name())) {
                return new NodeState(node, "unreachable", 0, pid, said.name() + " has that address now", null);
            }
            if (said != null) {
                return new NodeState(
                        node,
                        said.role(),
                        said.term(),
                        pid,
                        said.waitingFor(),
                        node.isReplica() || node.isKeeper() ? said : null,
                        said.remark());
            }
            String cause =
                    String.valueOf(failure.getMessage()).replace(node.name() + " at " + node.address() + ": ", "");
            boolean down = pid == 0 && (process.hasRunHere() || cause.contains("Connection refused"));
            return new NodeState(node, down ? "down" : "unreachable", 0, pid, down ? whyDown(process) : cause, null);
        });
    }

    /** A node that a full disk has stopped may have had no room to log it. */
    private static String whyDown(NodeProcess process) {
        File folder = process.node().dataDir().toFile();
        long freeMib = folder.getUsableSpace() >> 20;
        return process.hasRunHere() && folder.exists() && freeMib < FULL_BELOW_MIB
                ? "its disk is full, with " + freeMib + " MiB free"
                : "";
    }

    private CompletableFuture<List<BusCall.Cursor>> askBus(String stream, Duration timeout) {
        return CompletableFuture.supplyAsync(
                        () -> cluster.bus()
                                .call(new BusCall.Describe(stream), timeout)
                                .consumers(),
                        call -> Threads.start("describe-" + stream, call))
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Only a leader that is publishing has heard them from Kafka. */
    private Optional<List<BusCall.Cursor>> reported(ClusterStatus nodes, String group, NodeStatus.Output output) {
        boolean heard = nodes.leader(group).isPresent() && output.stuck().isEmpty();
        return heard || !config.publishedStreams().contains(output.name())
                ? Optional.of(output.consumers())
                : Optional.empty();
    }

    private Optional<List<BusCall.Cursor>> await(
            CompletableFuture<List<BusCall.Cursor>> cursors, ClusterStatus nodes, String stream) {
        if (nodes.leader(config.busOf(stream)).isEmpty()) {
            return Optional.empty();
        }
        try {
            return Optional.of(cursors.join());
        } catch (CompletionException busAway) {
            return Optional.empty();
        }
    }

    private static List<NodeStatus.Output> outputsOf(ClusterStatus nodes, String group) {
        if (Streams.kind(group).equals("bus")) {
            return List.of();
        }
        return nodes.leader(group)
                .map(NodeState::replica)
                .or(() -> replicas(nodes.group(group)).max(Comparator.comparingLong(NodeStatus::appliedIndex)))
                .map(NodeStatus::outputs)
                .orElse(List.of());
    }

    private static StreamState describe(
            ClusterStatus nodes, String group, NodeStatus.Output output, Optional<List<BusCall.Cursor>> consumers) {
        boolean led = nodes.leader(group).isPresent();
        long trimmedId = output.trimmed().id();
        // A new leader knows nothing of its receiver until it has fenced it.
        // Order management may have results from matching that the bus lacks.
        boolean isResults = Streams.kind(output.name()).equals("results");
        long receivedId = replicas(nodes.nodes().stream()
                        .filter(node -> !isResults
                                || !Streams.kind(node.config().group()).equals("oms"))
                        .toList())
                .flatMap(replica -> replica.inputs().stream())
                .filter(input -> input.name().equals(output.name()))
                .mapToLong(input -> input.tail().id())
                .max()
                .orElse(0);
        boolean publishing = led && output.stuck().isEmpty();
        return new StreamState(
                output.name(),
                group,
                output.last().id(),
                Math.max(trimmedId, publishing ? output.publishedId() : Math.max(output.publishedId(), receivedId)),
                output.consumedId(),
                trimmedId,
                output.heldBytes(),
                led ? output.stuck() : nodes.whyLeaderless(group),
                consumers.isPresent(),
                consumers.orElse(List.of()));
    }

    private static Stream<NodeStatus> replicas(List<NodeState> nodes) {
        return nodes.stream().flatMap(node -> Stream.ofNullable(node.replica()));
    }
}
