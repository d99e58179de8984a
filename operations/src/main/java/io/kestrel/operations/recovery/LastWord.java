package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.NodeProcess;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Runs order management alone for a moment, before a restore replaces it. It answers a withdrawal before the bus has
 * it, and a resting order never reaches the bus, so only its own log proves that a backup lacks nothing. Electing a
 * leader proves that log whole, and the leader publishes whatever was left.
 */
final class LastWord {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Cluster cluster;
    private final Wiring wiring;

    LastWord(Cluster cluster) {
        this.cluster = cluster;
        this.wiring = new Wiring(cluster.config());
    }

    /** Where the streams of each group end that could be heard from this machine. Leaves the groups stopped. */
    Map<String, Positions> hear() throws IOException {
        Map<String, List<NodeProcess>> started = new TreeMap<>();
        try {
            for (String group : wiring.ofKind("oms")) {
                List<NodeProcess> members = intactMembers(group);
                if (isMajority(members.size(), group)) {
                    started.put(group, members);
                    for (NodeProcess member : members) {
                        member.start();
                    }
                }
            }
            Map<String, Positions> heard = new TreeMap<>();
            for (Map.Entry<String, List<NodeProcess>> group : started.entrySet()) {
                Await.until(
                        PATIENCE,
                        () -> !runs(group.getKey(), group.getValue())
                                || leaderAtEnd(group.getKey())
                                        .filter(leader -> isAtRest(group.getKey(), leader))
                                        .isPresent());
                leaderAtEnd(group.getKey()).ifPresent(leader -> heard.put(group.getKey(), Positions.of(leader)));
            }
            return heard;
        } finally {
            NodeProcess.stop(started.values().stream().flatMap(List::stream).toList());
        }
    }

    private List<NodeProcess> intactMembers(String group) throws IOException {
        List<NodeProcess> members = new ArrayList<>();
        for (NodeProcess process : cluster.localProcesses()) {
            if (process.node().group().equals(group)
                    && GenerationSearch.ofFolder(cluster, process.node())
                            == cluster.config().generation()) {
                members.add(process);
            }
        }
        return members;
    }

    private boolean runs(String group, List<NodeProcess> members) throws IOException {
        int running = 0;
        for (NodeProcess member : members) {
            running += member.isRunning() ? 1 : 0;
        }
        return isMajority(running, group);
    }

    private boolean isMajority(int count, String group) {
        return 2 * count > cluster.config().members(group).size();
    }

    /** The leader's status, once it has applied all that the group ever committed. */
    private Optional<NodeStatus> leaderAtEnd(String group) throws IOException {
        Optional<ClusterStatus.NodeState> leader = cluster.status().leader(group);
        try {
            if (leader.isPresent()) {
                // A query is answered only after all earlier entries.
                cluster.venue()
                        .groups()
                        .get(Streams.source(group) - 1)
                        .within(PATIENCE)
                        .venue();
                return Optional.of(cluster.node(leader.get().name()).status(PATIENCE));
            }
        } catch (KestrelException ignored) {
            // It has stopped or lost the lead.
        }
        return Optional.empty();
    }

    /** Whether it has read all that the bus has for it, and the bus has all that it wrote. */
    private boolean isAtRest(String group, NodeStatus leader) {
        Positions own = Positions.of(leader);
        for (String stream : cluster.config().publishedStreams()) {
            long tailId = cluster.bus()
                    .call(new BusCall.Describe(stream), PATIENCE)
                    .tail()
                    .id();
            boolean behind = wiring.inputsOf(group).contains(stream)
                    && own.received(stream).id() < tailId;
            if (behind || own.output(stream).last().id() > tailId) {
                return false;
            }
        }
        return true;
    }
}
