package io.kestrel.lab.bench;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Threads;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** A script's view of a running trial. */
public final class TrialScene {
    private static final Duration FIND = Duration.ofSeconds(30);

    private final Cluster cluster;
    private final Release release;
    private final long startNs;
    private final Consumer<String> log;
    private final List<Mark> marks = new CopyOnWriteArrayList<>();

    /** A fault, and when it struck on the tape's clock. */
    public record Mark(String what, long tapeUs) {}

    TrialScene(Cluster cluster, Release release, long startNs, Consumer<String> log) {
        this.cluster = cluster;
        this.release = release;
        this.startNs = startNs;
        this.log = log;
    }

    public Cluster cluster() {
        return cluster;
    }

    public long tapeUs() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs);
    }

    public void sleepUntil(Duration tapeTime) {
        Threads.sleep(tapeTime.minusNanos(System.nanoTime() - startNs));
    }

    public NodeProcess leader(String group) throws IOException {
        return find("a leader of " + group, status -> status.leader(group));
    }

    /** A follower, or a gateway or ledger that is serving. */
    public NodeProcess nonLeader(String group) throws IOException {
        return find(
                "a working node of " + group + " that does not lead",
                status -> status.group(group).stream()
                        .filter(node -> node.isHealthy() && !node.leads())
                        .findFirst());
    }

    /** Notes a fault, just before it is dealt. What follows is measured from here. */
    public void mark(String what) {
        note(what);
        marks.add(new Mark(what, tapeUs()));
    }

    /** Starts a node. For a replica, tells the user later how long it took to catch up with its leader. */
    void restart(NodeProcess node) throws IOException {
        long fromUs = tapeUs();
        release.start(cluster, node);
        if (cluster.config().replicatedGroups().contains(node.node().group())) {
            Threads.start("restart-timer", () -> timeCatchingUp(node.node(), fromUs));
        }
    }

    private void timeCatchingUp(NodeConfig node, long fromUs) {
        long[] committed = {Long.MAX_VALUE};
        try {
            if (Await.until(FIND, () -> cluster.status().node(node.name()).isHealthy())) {
                noteSince(fromUs, node.name() + " votes and stores entries");
            }
            if (Await.until(FIND, () -> hasCaughtUp(node, committed))) {
                noteSince(fromUs, node.name() + " has applied them all");
            }
        } catch (IOException | KestrelException e) {
            note("could not time the restart of " + node.name() + ": " + e.getMessage());
        }
    }

    private void noteSince(long fromUs, String what) {
        note(String.format(Locale.ROOT, "%s, %.1f s after its start", what, (tapeUs() - fromUs) / 1e6));
    }

    /** A follower is always a little behind, so this compares it with what was {@code committed} at the last look. */
    private boolean hasCaughtUp(NodeConfig node, long[] committed) throws IOException {
        ClusterStatus status = cluster.status();
        ClusterStatus.NodeState state = status.node(node.name());
        NodeStatus replica = state.replica();
        boolean caughtUp = state.isHealthy() && replica != null && replica.appliedIndex() >= committed[0];
        committed[0] = status.leader(node.group())
                .map(ClusterStatus.NodeState::replica)
                .map(NodeStatus::commitIndex)
                .orElse(Long.MAX_VALUE);
        return caughtUp;
    }

    /** Tells the user something. */
    public void note(String what) {
        log.accept(String.format(Locale.ROOT, "%5.1f s  >> %s", tapeUs() / 1e6, what));
    }

    List<Mark> marks() {
        return List.copyOf(marks);
    }

    private NodeProcess find(String what, Function<ClusterStatus, Optional<ClusterStatus.NodeState>> choose)
            throws IOException {
        List<String> found = new ArrayList<>();
        if (!Await.until(
                FIND,
                () -> choose.apply(cluster.status())
                        .map(node -> found.add(node.name()))
                        .isPresent())) {
            throw new KestrelException("there has not been " + what + " for " + FIND.toSeconds() + " s");
        }
        return cluster.process(found.get(0));
    }
}
