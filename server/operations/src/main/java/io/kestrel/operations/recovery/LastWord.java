package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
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
 * Runs order management alone for a moment, before a restore replaces it, so that it publishes whatever was left and the ledgers get
 * it. That takes a majority of a group's folders on this machine. What the group has done is read from its folders afterwards.
 */
final class LastWord {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Cluster cluster;
    private final Wiring wiring;
    private final boolean busLost;

    LastWord(Cluster cluster, boolean busLost) {
        this.busLost = busLost;
        this.cluster = cluster;
        this.wiring = new Wiring(cluster.config());
    }

    /** Leaves the groups stopped. */
    void publish() throws IOException {
        Map<String, List<NodeProcess>> started = new TreeMap<>();
        try {
            for (String group : wiring.ofKind("oms")) {
                List<NodeProcess> members = intactMembers(group);
                if (isMajority(members.size(), group)) {
                    started.put(group, members);
                    for (NodeProcess member : members) {
                        member.startToAsk();
                    }
                }
            }
            for (Map.Entry<String, List<NodeProcess>> group : started.entrySet()) {
                Await.until(
                        PATIENCE,
                        () -> !runs(group.getKey(), group.getValue())
                                || leaderAtEnd(group.getKey())
                                        .filter(now -> busLost || isAtRest(group.getKey(), now))
                                        .isPresent());
            }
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

    /** The leader's streams, once it has applied all that the group ever committed. */
    private Optional<Positions> leaderAtEnd(String group) throws IOException {
        Optional<ClusterStatus.NodeState> leader = cluster.status().leader(group);
        try {
            if (leader.isPresent()) {
                // A query is answered only after all earlier entries.
                cluster.venue()
                        .groups()
                        .get(Streams.source(group) - 1)
                        .within(PATIENCE)
                        .query(new OmsCall.GetLastClosing(), OmsReply.LastClosing.class);
                return Optional.of(
                        Positions.of(cluster.node(leader.get().name()).status(PATIENCE)));
            }
        } catch (KestrelException ignored) {
            // It has stopped or lost the lead.
        }
        return Optional.empty();
    }

    /** Whether it has read all that the bus has for it, and the bus has all of its output that it can take. */
    private boolean isAtRest(String group, Positions own) {
        boolean published = true;
        boolean heldBack = false;
        for (String stream : cluster.config().publishedStreams()) {
            long tailId = cluster.bus()
                    .call(new BusCall.Describe(stream), PATIENCE)
                    .tail()
                    .id();
            if (wiring.inputsOf(group).contains(stream)) {
                long receivedId = own.received(stream).id();
                if (receivedId < tailId) {
                    return false;
                }
                // Trades wait for their results, which only matching could give back to the bus.
                heldBack |= receivedId > tailId && !Generations.isStart(receivedId);
            }
            long lastId = own.output(stream).last().id();
            published &= lastId <= tailId
                    || Generations.isStart(lastId)
                    || (heldBack && Streams.kind(stream).equals("trades"));
        }
        return published;
    }
}
