package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Threads;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Ends the replicas that a restore has started and that must not outlive it: order management, and any on an earlier release's
 * rules, which it would keep for good.
 */
public record AskedNodes(Cluster cluster) {
    private static final Duration CALL = Duration.ofSeconds(20);
    private static final Duration START_AND_END = Duration.ofSeconds(60);

    /**
     * For such a replica's own process, in case the command is interrupted. A command that stopped them on its way out could still
     * take their silence for lost folders, and plan without their revocations.
     */
    public static void endWithTheCommand(NodeConfig node, Supplier<Rules> rules) {
        Threads.start("asked", () -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (mustEnd(node, rules)) {
                Runtime.getRuntime().exit(0);
            }
        });
    }

    void stopAmong(List<NodeProcess> started) throws IOException {
        NodeProcess.stop(started.stream().filter(this::mustEnd).toList());
    }

    /** A rebooted bus waits for another group to confirm its members, and a restore has stopped or lost them all. */
    public void letTheBusElect() throws IOException {
        ClusterStatus status = cluster.status();
        for (String group : cluster.config().replicatedGroups()) {
            if (Streams.kind(group).equals("bus") && status.leader(group).isEmpty()) {
                status.group(group).stream()
                        .filter(node -> node.replica() != null)
                        .forEach(node -> cluster.node(node.name()).control(NodeMessage.ElectUnconfirmed::new, CALL));
            }
        }
    }

    /** Those of a restore that has just been interrupted may be still on their way out. */
    public void awaitEarlierOnes() throws IOException {
        for (NodeProcess process : cluster.localProcesses()) {
            if (process.isOnlyAsked() && !Await.until(START_AND_END, () -> !process.isRunning() || !mustEnd(process))) {
                throw new KestrelException(process.node().name() + " still runs for an earlier restore; stop it");
            }
        }
    }

    private boolean mustEnd(NodeProcess process) {
        NodeConfig node = process.node();
        try {
            return node.isReplica()
                    && mustEnd(
                            node,
                            () -> Rules.CODEC.decode(
                                    cluster.node(node.name()).control(NodeMessage.GetRules::new, CALL)));
        } catch (KestrelException unknown) {
            return true;
        }
    }

    private static boolean mustEnd(NodeConfig replica, Supplier<Rules> asked) {
        if (!Planner.outlivesRestore(replica)) {
            return true;
        }
        Rules rules = asked.get();
        return rules.started() != rules.known();
    }
}
