package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.Identity;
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
 * Runs order management alone for a moment, before a restore replaces it. It answers a withdrawal before the bus has
 * it, and a resting order never reaches the bus, so only its own log proves that a backup lacks nothing. Electing a
 * leader proves that log whole, and the leader publishes whatever was left.
 */
final class LastWord {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /**
     * Where a group's streams end, which keys it refuses, which brokers have claims, which of its answers since the backup are in none
     * of them, and when it last closed its days.
     */
    record Heard(
            Positions positions,
            List<Identity> revoked,
            List<Identity> claims,
            LostRefusals.Found refusals,
            long closedMs) {}

    private final Cluster cluster;
    private final Backup backup;
    private final Wiring wiring;
    private final boolean busLost;

    LastWord(Cluster cluster, Backup backup, boolean busLost) {
        this.backup = backup;
        this.busLost = busLost;
        this.cluster = cluster;
        this.wiring = new Wiring(cluster.config());
    }

    /** Each group that could be heard from this machine. Leaves the groups stopped. */
    Map<String, Heard> hear(UnpublishedTrades unpublished) throws IOException {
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
            Map<String, Heard> heard = new TreeMap<>();
            for (Map.Entry<String, List<NodeProcess>> group : started.entrySet()) {
                Await.until(
                        PATIENCE,
                        () -> !runs(group.getKey(), group.getValue())
                                || leaderAtEnd(group.getKey(), false)
                                        .filter(now -> busLost || isAtRest(group.getKey(), now.positions()))
                                        .isPresent());
                Optional<Heard> leader = leaderAtEnd(group.getKey(), true);
                if (leader.isPresent()) {
                    heard.put(group.getKey(), leader.get());
                    unpublished.save(group.getKey(), leader.get().positions());
                }
            }
            if (!heard.isEmpty()) {
                // What a group that the file lacks has done would be undone unnamed.
                new LoggedGroups(cluster).requireInFile();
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

    /** The leader's word, once it has applied all that the group ever committed. */
    private Optional<Heard> leaderAtEnd(String group, boolean inFull) throws IOException {
        Optional<ClusterStatus.NodeState> leader = cluster.status().leader(group);
        try {
            if (leader.isPresent()) {
                // A query is answered only after all earlier entries.
                OmsClient oms =
                        cluster.venue().groups().get(Streams.source(group) - 1).within(PATIENCE);
                List<Identity> revoked = oms.revocations();
                NodeClient node = cluster.node(leader.get().name());
                return Optional.of(new Heard(
                        Positions.of(node.status(PATIENCE)),
                        revoked,
                        inFull
                                ? oms.query(new OmsCall.GetClaims(), OmsReply.Claims.class)
                                        .keys()
                                : List.of(),
                        inFull ? refusals(group, oms, node) : LostRefusals.Found.NOTHING,
                        oms.query(new OmsCall.GetLastClosing(), OmsReply.LastClosing.class)
                                .timeMs()));
            }
        } catch (KestrelException ignored) {
            // It has stopped or lost the lead.
        }
        return Optional.empty();
    }

    /** A failure here must not cost the revocations that were heard. */
    private LostRefusals.Found refusals(String group, OmsClient oms, NodeClient leader) throws IOException {

        try {
            var lost = new LostRefusals(backup, group);
            return cluster.config().generation() == backup.manifest().generation()
                            && backup.manifest().groups().contains(group)
                    ? lost.find(oms, leader)
                    : lost.findSinceARestore(oms);
        } catch (KestrelException e) {
            return new LostRefusals.Found(
                    List.of(group
                            + ": any refusals and unpublished changes since the backup, as they could not be read: "
                            + e.getMessage()),
                    List.of());
        }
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
