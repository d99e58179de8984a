package io.kestrel.simulator.exchange;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.node.Node;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member of a group: a production {@link Node} on a host of its own. */
public final class SimReplica {
    private final String group;
    private final Member member;
    private final SimHost host;
    private @Nullable Node node;
    private boolean tampered;
    private boolean stopping;
    private double undoChance;

    SimReplica(World world, ClusterConfig config, NodeConfig self) {
        group = self.group();
        member = new Member(self.name(), self.address());
        host = world.addHost(self.name(), (platform, disk, witness) -> {
            node = null;
            tampered = false;
            stopping = false;
            Key key = SimKeys.of(Scope.NODE, self.name());
            node = new Node(platform, config, self.name(), key, disk, witness);
            Node started = node;
            platform.add(nowNs -> {
                if (stopping && started.retire()) {
                    stopping = false;
                    world.after(0, host()::crash);
                }
                if (undoChance > 0 && world.chance(undoChance)) {
                    started.undoUncommitted();
                }
                return false;
            });
        });
        format(config, host);
    }

    public String name() {
        return member.name();
    }

    public String group() {
        return group;
    }

    public Member member() {
        return member;
    }

    public SimHost host() {
        return host;
    }

    /** Looks straight into the process, so it works through partitions and freezes. Empty while the node is down. */
    public Optional<NodeStatus> status() {
        return host.isRunning() && node != null ? Optional.of(node.status()) : Optional.empty();
    }

    /** The metrics of a running node. */
    public Readings measure() {
        Readings readings = new Readings();
        requireNonNull(node).measure(readings);
        return readings;
    }

    public boolean hasRole(String role) {
        return status().filter(status -> status.role().equals(role)).isPresent();
    }

    /** Whether the node runs and may vote. */
    public boolean isAdmitted() {
        return status().isPresent() && !hasRole("recovering");
    }

    /** Tells the process to stop, as a signal does. */
    public void stop() {
        host.note("is told to stop");
        stopping = true;
    }

    /** Has the node undo what it has applied early after this share of its turns. Real cuts are too rare to meet every state. */
    public void setUndoChance(double chance) {
        undoChance = chance;
    }

    /** Tells a running node how much memory its state may take. */
    public void limitMemory(long bytes) {
        requireNonNull(node).withStateBytes(bytes);
    }

    /** The present state of a running node, for reading. */
    public Machine machine() {
        return requireNonNull(node).machine();
    }

    /** Changes the machine's state outside the log, as bad memory or a bug would. */
    public void tamper(Consumer<Machine> change) {
        change.accept(machine());
        tampered = true;
    }

    boolean isTampered() {
        return tampered;
    }

    @Override
    public String toString() {
        return name();
    }

    static void format(ClusterConfig config, SimHost host) {
        try {
            Node.format(config, host.name(), host.disk().root(), host.scratchpad());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
