package io.kestrel.node;

import io.kestrel.bus.BusMachine;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Tuning;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.replication.Handovers;
import io.kestrel.replication.Replica;
import io.kestrel.replication.Settings;
import io.kestrel.stream.Buffers;
import io.kestrel.stream.BusAccess;
import io.kestrel.stream.Host;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outboxes;
import io.kestrel.stream.Proposer;
import io.kestrel.stream.Repairer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One replica of order management, matching or the bus: its parts and its duty cycle. */
public final class Node {
    private final Parts parts;
    private final Replica replica;
    private final Routes routes;
    private final Pressures pressures;
    private final Valve valve;
    private final Requests requests;
    private final Feeds feeds;
    private final Detour detour;
    private final MemorySurvey memory;
    private final RulesSurvey rules;
    private final Port port;
    private final Repairer repairer;
    /** Gateways read reports from followers. */
    private final boolean sharesCommits;

    /** A node that uses the built-in bus. */
    public Node(Platform platform, ClusterConfig config, String name, Key key, Disk disk, Scratchpad witness)
            throws IOException {
        this(platform, config, name, key, disk, witness, new BuiltInBus(platform, config, key));
    }

    public Node(
            Platform platform, ClusterConfig config, String name, Key key, Disk disk, Scratchpad witness, BusAccess bus)
            throws IOException {
        Settings settings = settings(config, name);
        Tuning tuning = config.tuning();
        Buffers buffers =
                new Buffers(platform, disk, settings.groupStamp(), tuning.streamSegmentBytes(), tuning.ringBytes());
        Proposer proposer = new Proposer(platform, this::replica, tuning.ringBytes());
        Host host = new Host(
                platform.computeWorker("apply"), buffers, outboxes -> machineOf(settings.group(), outboxes), proposer);
        replica = new Replica(platform, settings, key, disk, witness, host);
        buffers.adoptFiles();
        parts = new Parts(platform, config, settings.group(), buffers, host, replica, proposer, new HashMap<>());
        routes = new Routes(parts, new BuiltInBus(platform, config, key), bus);
        sharesCommits = parts.kind().equals("oms");
        pressures = new Pressures(parts, routes);
        valve = new Valve(parts, pressures);
        requests = new Requests(parts, pressures, valve);
        feeds = new Feeds(parts);
        detour = new Detour(parts, routes);
        memory = new MemorySurvey(parts, key);
        rules = new RulesSurvey(parts, key);
        Upkeep upkeep = new Upkeep(parts, requests, memory, disk);
        port = new Port(parts, routes, new Duties(requests, feeds, upkeep, detour), this::settledStatus);
        repairer = new Repairer(platform, key, buffers, replica::repairSources);
        platform.network().listen(config.node(name).address(), Link.MAX_FRAME_BYTES, port);
        platform.add(this::run);
    }

    /** Makes a member of a new group. Without this, an empty folder is a member that has lost its disk. */
    public static void format(ClusterConfig config, String name, Disk disk, Scratchpad witness) throws IOException {
        Replica.format(settings(config, name), disk, witness);
    }

    /** Takes in the groups that have been added to the cluster's file. */
    public void onGrowth(ClusterConfig grown) {
        routes.onGrowth(grown);
        memory.onGrowth(grown);
    }

    /** Says how much memory this node's state may take. Order management's capacities fit the smallest of these. */
    public Node withStateBytes(long bytes) {
        memory.setStateBytes(bytes);
        return this;
    }

    /** How many bytes the log has ever taken, or nothing unless this node leads. Only differences mean anything. */
    public OptionalLong leadersLogPosition() {
        return replica.isLeading() ? OptionalLong.of(replica.logPosition()) : OptionalLong.empty();
    }

    /** See {@link Handovers#retire}. */
    public boolean retire() {
        return replica.handovers().retire();
    }

    /** It waits for nothing, and so has no digest, and none of the machine's alarms, while commands are being applied. */
    public NodeStatus status() {
        boolean atRest = replica.isMachineAtRest();
        NodeStatus status = replica.status(
                Stream.of(routes.intakeTrouble(), pressures.diskTrouble())
                        .filter(trouble -> !trouble.isEmpty())
                        .collect(Collectors.joining("; ")),
                atRest && !parts.host().isPaused() ? parts.host().digest() : NodeStatus.NO_DIGEST,
                routes.outputs(),
                parts.host().inputs());
        List<String> own = atRest && parts.host().machine() instanceof OmsMachine oms ? oms.alarms() : List.of();
        return status.withAlarms(
                Stream.concat(own.stream(), routes.alarms().stream()).toList());
    }

    public void measure(Readings readings) {
        NodeMetrics.measure(parts, routes, pressures, port.sessions(), readings);
    }

    /** Whether this group has revoked a key. Any thread may ask. */
    public boolean refuses(Identity key) {
        return port.refuses(key);
    }

    /** The state machine, for reading on the loop. It is replaced when a snapshot is installed. */
    public Machine machine() {
        return parts.host().machine();
    }

    private NodeStatus settledStatus() {
        replica.settleMachine();
        return status();
    }

    private Replica replica() {
        return replica;
    }

    public static Settings settings(ClusterConfig config, String name) {
        String group = config.node(name).group();
        Tuning tuning = config.tuning();
        // A restore replaces every group but the bus, whose members keep their folders.
        boolean restored = config.generation() > 1 && !Streams.kind(group).equals("bus");
        return new Settings(
                restored ? config.id() + ", generation " + config.generation() : config.id(),
                group,
                name,
                config.members(group),
                TimeUnit.MILLISECONDS.toNanos(tuning.electionTimeoutMs()),
                tuning.logSegmentBytes(),
                tuning.snapshotEveryBytes());
    }

    static Machine machineOf(String group, Outboxes outboxes) {
        return switch (Streams.kind(group)) {
            case "oms" -> new OmsMachine(Streams.source(group), outboxes);
            case "matching" -> new MatchingMachine(Streams.source(group), outboxes);
            case "bus" -> new BusMachine(outboxes);
            default -> throw new IllegalArgumentException(group + " is not a replicated group");
        };
    }

    /** Duties that read the machine wait until it is not lent out, so that the loop never waits for them. */
    private void lookAtMachine(long nowNs) {
        if (replica.isMachineAtRest()) {
            memory.poll(nowNs);
            rules.poll(nowNs);
            if (port.lead.isHeld()) {
                valve.poll(nowNs);
            }
        }
    }

    private boolean run(long nowNs) {
        port.lead.notice();
        routes.flushIntakes();
        replica.receive(nowNs);
        port.lead.notice();
        requests.flush(nowNs);
        replica.forward(nowNs);
        lookAtMachine(nowNs);
        boolean more = replica.apply(nowNs);
        port.lead.notice();
        more |= routes.poll(nowNs);
        more |= feeds.poll(nowNs);
        detour.poll(nowNs);
        lookAtMachine(nowNs);
        replica.handovers().setDiskPressure(pressures.ofOwnDisk());
        if (port.lead.isHeld()) {
            requests.poll(nowNs);
        }
        more |= replica.send(nowNs);
        if (sharesCommits) {
            replica.shareCommit(nowNs);
        }
        port.lead.notice();
        parts.buffers().poll(nowNs);
        repairer.poll(nowNs);
        more |= port.poll(nowNs);
        return more;
    }
}
