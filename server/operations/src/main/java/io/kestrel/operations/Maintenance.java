package io.kestrel.operations;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.Ledger;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.Identity;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.routing.Dialer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Work on a running cluster that takes one node out at a time, and only while the rest of its group is well. */
public final class Maintenance {
    private static final Duration CALL = Duration.ofSeconds(30);
    private static final Duration HANDOVER = Duration.ofSeconds(15);
    private static final Duration SETTLING = Duration.ofSeconds(5);
    private static final Duration CATCH_UP = Duration.ofMinutes(30);

    private static final int MOST_LEADERS = 10;

    private final Cluster cluster;
    private final Consumer<String> progress;

    public Maintenance(Cluster cluster, Consumer<String> progress) {
        this.cluster = cluster;
        this.progress = progress;
    }

    /** Waits out an election, if there is one. */
    public NodeState leaderOf(String group) throws IOException {
        if (!cluster.config().replicatedGroups().contains(group)) {
            throw new IllegalArgumentException("the cluster has no replicated group named " + group);
        }
        return Await.value(HANDOVER, () -> presentLeaderOf(group)).orElseThrow(() -> noLeaderOf(group));
    }

    private Optional<NodeState> presentLeaderOf(String group) throws IOException {
        return unlessRefused(cluster.status(), group).leader(group);
    }

    private static KestrelException noLeaderOf(String group) {
        return new KestrelException("no leader of " + group + " answered; see kestrel status");
    }

    /** That under which a published stream's sender now leads. */
    public Epoch epochOf(String stream) throws IOException {
        long term = leaderOf(SenderLogs.senderOf(stream)).term();
        return new Epoch(cluster.config().id(), cluster.config().generation(), term);
    }

    /** Asks a group's leader for what is safe to repeat, and its successor if it loses the lead meanwhile. */
    public void askLeader(String group, Consumer<NodeClient> request) throws IOException {
        NodeState leader = leaderOf(group);
        for (int attempt = 1; ; attempt++) {
            try {
                request.accept(cluster.node(leader.name()));
                return;
            } catch (KestrelException e) {
                long term = requireNonNull(leader.replica()).term();
                leader = leaderOf(group);
                if (attempt == MOST_LEADERS || requireNonNull(leader.replica()).term() == term) {
                    throw e;
                }
            }
        }
    }

    /** No leader will ever be seen through a key that most members refuse. */
    static ClusterStatus unlessRefused(ClusterStatus status, String group) {
        List<NodeState> members = status.group(group);
        List<String> refusals = members.stream()
                .filter(member -> Dialer.isRefusal(member.note()))
                .map(NodeState::summary)
                .toList();
        if (2 * refusals.size() > members.size()) {
            throw new KestrelException(String.join("; ", refusals));
        }
        return status;
    }

    /** Moves a group's leadership to a member, or to the best placed one if {@code to} is empty. */
    public void handOver(String group, String to) throws IOException {
        if (!to.isEmpty() && !cluster.config().node(to).group().equals(group)) {
            throw new IllegalArgumentException(to + " is not in " + group);
        }
        NodeState old = leaderOf(group);
        if (old.name().equals(to)) {
            progress.accept(to + " already leads " + group);
            return;
        }
        Predicate<NodeState> succeeds = leader ->
                to.isEmpty() ? !leader.name().equals(old.name()) : leader.name().equals(to);
        NodeState successor = old;
        // Another election may take the lead from the successor before this has seen it.
        for (int attempt = 1; !succeeds.test(successor); attempt++) {
            if (attempt > MOST_LEADERS) {
                throw new KestrelException(group + " keeps changing its leader; see kestrel status");
            }
            successor = nextAfter(successor, to);
        }
        progress.accept(successor.name() + " leads " + group + " in term " + successor.term());
    }

    /** Asks a leader to hand over, and returns whoever leads in a later term. */
    private NodeState nextAfter(NodeState old, String to) throws IOException {
        try {
            cluster.node(old.name()).control(call -> new NodeMessage.TransferLeadership(call, to), CALL);
        } catch (KestrelException e) {
            if (leaderOf(old.group()).term() == old.term()) {
                throw e;
            }
        }
        return Await.value(
                        HANDOVER,
                        () -> cluster.status().leader(old.group()).filter(leader -> leader.term() > old.term()))
                .orElseThrow(() -> new KestrelException(old.name() + " did not hand over " + old.group() + " in "
                        + HANDOVER.toSeconds() + " s; see kestrel status"));
    }

    /** Restarts these nodes in turn. Leaders go last, so that each group changes its leader once. */
    public void restart(List<NodeProcess> processes) throws IOException {
        ClusterStatus status = cluster.status();
        List<NodeProcess> leadersLast = processes.stream()
                .sorted(Comparator.comparing(process -> process.node().isReplica()
                        && status.node(process.node().name()).leads()))
                .toList();
        for (NodeProcess process : leadersLast) {
            takeOut(process);
            bringBack(process);
        }
    }

    /** Returns once the replica has a valid snapshot of all that it had applied at the call. */
    public void snapshot(String name) throws IOException {
        NodeClient node = cluster.replica(name);
        long appliedIndex = node.status(CALL).appliedIndex();
        node.control(NodeMessage.TakeSnapshot::new, CALL);
        if (!Await.until(CATCH_UP, () -> node.status(CALL).snapshotIndex() >= appliedIndex)) {
            throw new KestrelException(
                    name + " has not finished its snapshot after " + CATCH_UP.toMinutes() + " minutes");
        }
        progress.accept(name + " has a snapshot at index " + node.status(CALL).snapshotIndex());
    }

    /** Shuts a key out of every group's replicas. Traders' keys never reach them. Groups that have a leader go first. Returns a line for each that has failed. */
    public List<String> revokeOnReplicas(List<Identity> keys) throws IOException {
        List<String> failures = new ArrayList<>();
        ClusterStatus status = cluster.status();
        List<String> groups = new ArrayList<>(cluster.config().replicatedGroups());
        groups.sort(Comparator.comparing(group -> status.leader(group).isEmpty()));
        for (String group : groups) {
            try {
                for (Identity key : keys) {
                    askLeader(group, leader -> leader.control(call -> new NodeMessage.Revoke(call, key), CALL));
                }
            } catch (KestrelException e) {
                failures.add(group + ": " + e.getMessage());
            }
        }
        return failures;
    }

    /** By then a process that has missed a revocation has stopped serving outside keys. Clocks may run a little apart. */
    public static void awaitRevocationDelay() throws IOException {
        Await.until(Duration.ofNanos(Identity.REVOCATION_DELAY_NS * 21 / 20), () -> false);
    }

    /** Rebuilds a replica from its peers, on an empty data folder. */
    public void replaceDisk(NodeProcess process, boolean erase) throws IOException {
        NodeConfig node = process.node();
        if (!node.isReplica()) {
            throw new IllegalArgumentException(node.name() + " is not a replica, so no peer holds its data");
        }
        if (!erase && !Creation.contentsOf(node).isEmpty()) {
            throw new IllegalArgumentException(node.dataDir() + " is not empty; add --erase to delete what is in it");
        }
        takeOut(process);
        // The lock keeps out a supervisor that would start the node again.
        try (FileDisk locked = FileDisk.lock(node.dataDir())) {
            SharedScratchpad.delete(
                    node.hosting().witnessDir(), cluster.config().id(), node.name());
            Creation.contentsOf(node).forEach(entry -> IoUtil.delete(entry.toFile(), false));
            locked.syncFolder();
        }
        bringBack(process);
    }

    /** Returns when the node serves, or follows and holds all that its group had committed at the call. */
    public void awaitReady(String name, Duration timeout) throws IOException {
        await(name, timeout, NodeState::isHealthy);
        progress.accept(name + " is ready");
    }

    /** No waiting gives a cluster more databases or a bus, and the next ledger's restart may be the cure. */
    void awaitReady(String name) throws IOException {
        await(name, CATCH_UP, node -> node.isHealthy() || Ledger.onlyHoldsTheTrim(node.note()));
        NodeState now = stateOf(name);
        progress.accept(Ledger.onlyHoldsTheTrim(now.note()) ? now.summary() : name + " is ready");
    }

    private void await(String name, Duration timeout, Predicate<NodeState> serves) throws IOException {
        NodeProcess process = cluster.process(name);
        NodeConfig node = process.node();
        boolean runsHere = process.isRunning();
        long startNs = System.nanoTime();
        long committed = node.isReplica() ? awaitCommitIndex(process, runsHere, timeout) : 0;
        boolean ready = Await.until(timeout.minusNanos(System.nanoTime() - startNs), () -> {
            requireStillRunning(process, runsHere);
            if (node.isKeeper()) {
                NodeStatus keeper = stateOf(name).replica();
                return keeper != null && keeper.waitingFor().isEmpty();
            }
            ClusterStatus status = cluster.status();
            NodeStatus replica = status.node(name).replica();
            return replica == null
                    ? serves.test(status.node(name))
                    : replica.appliedIndex() >= committed
                            && status.keepingUp(node.group()).contains(name);
        });
        if (!ready) {
            throw new KestrelException(
                    "after " + timeout.toSeconds() + " s, " + stateOf(name).summary());
        }
    }

    private long awaitCommitIndex(NodeProcess member, boolean ran, Duration timeout) throws IOException {
        String group = member.node().group();
        NodeState leader = Await.value(timeout, () -> {
                    requireStillRunning(member, ran);
                    return presentLeaderOf(group);
                })
                .orElseThrow(() -> noLeaderOf(group));
        return requireNonNull(leader.replica()).commitIndex();
    }

    private static void requireStillRunning(NodeProcess process, boolean ran) throws IOException {
        if (ran && !process.isRunning()) {
            throw process.exited();
        }
    }

    /** The cluster's status has no keeper. */
    private NodeState stateOf(String name) throws IOException {
        NodeProcess process = cluster.process(name);
        return process.node().isKeeper()
                ? new StatusSurvey(cluster).ask(process, SETTLING).join()
                : cluster.status().node(name);
    }

    private void takeOut(NodeProcess process) throws IOException {
        NodeConfig node = process.node();
        if (!cluster.isLocal(node)) {
            throw new IllegalArgumentException("run this on " + node.address().host() + ", the host of " + node.name());
        }
        cluster.status().requireNoOldReleaseBeside(List.of(node));
        if (node.isReplica()) {
            requireMajorityWithout(node);
            if (leaderOf(node.group()).name().equals(node.name())) {
                handOver(node.group(), "");
            }
        } else if (node.group().equals(NodeConfig.LEDGER)) {
            new LedgerGuard(cluster).requireAnotherCopyOf(node);
        }
        NodeProcess.stop(List.of(process));
    }

    private void bringBack(NodeProcess process) throws IOException {
        process.start();
        awaitReady(process.node().name());
    }

    /** Counts by the log's members, whatever the file has. A follower may fall behind for a moment, so it looks again. */
    private void requireMajorityWithout(NodeConfig node) throws IOException {
        if (!Await.until(SETTLING, () -> cluster.status().hasMajorityWithout(node.group(), node.name()))) {
            ClusterStatus status = cluster.status();
            List<String> keepingUp = status.keepingUp(node.group());
            Stream<String> others = status.group(node.group()).stream()
                    .filter(other -> !other.name().equals(node.name()))
                    .map(other -> other.summary()
                            + (other.isHealthy() && !keepingUp.contains(other.name())
                                    ? "; no leader counts on it"
                                    : ""));
            throw new KestrelException(node.group() + " would have no majority without " + node.name()
                    + Stream.concat(others, status.differences().stream())
                            .map(line -> "\n  " + line)
                            .collect(Collectors.joining()));
        }
    }
}
