package io.kestrel.node;

import io.kestrel.bus.BusMachine;
import io.kestrel.client.RevokedKeys;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Tuning;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.node.bus.BusProgram;
import io.kestrel.node.common.CommonParts;
import io.kestrel.node.common.Feeds;
import io.kestrel.node.common.FirstCommands;
import io.kestrel.node.common.LateCopies;
import io.kestrel.node.common.LeaderDesk;
import io.kestrel.node.common.Preparation;
import io.kestrel.node.common.Program;
import io.kestrel.node.common.RollSurvey;
import io.kestrel.node.common.RulesSurvey;
import io.kestrel.node.common.StandbyDesk;
import io.kestrel.node.common.Upkeep;
import io.kestrel.node.matching.MatchingProgram;
import io.kestrel.node.oms.OmsProgram;
import io.kestrel.node.port.CallerSession;
import io.kestrel.node.port.Confirmations;
import io.kestrel.node.port.KeyDesk;
import io.kestrel.node.port.KnownRevocations;
import io.kestrel.node.port.Lead;
import io.kestrel.node.port.NodePort;
import io.kestrel.node.port.OutdatedNodes;
import io.kestrel.node.routes.BuiltInBusAccess;
import io.kestrel.node.routes.Detour;
import io.kestrel.node.routes.Pressures;
import io.kestrel.node.routes.Routes;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.raft.Handovers;
import io.kestrel.replication.raft.Lag;
import io.kestrel.replication.raft.Replica;
import io.kestrel.stream.BusAccess;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outboxes;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.PageMemory;
import io.kestrel.stream.buffer.Repairer;
import io.kestrel.stream.serve.ResultRelay;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One replica: the parts and the duty cycle that all have, and the {@link Program} of its kind. */
public final class Node {
    private final Platform platform;
    private final ClusterConfig config;
    private final Key key;
    private final Buffers buffers;
    private final Proposer proposer;
    private final MachineAdapter adapter;
    private final Replica replica;
    private final Routes routes;
    private final Pressures pressures;
    private final LeaderDesk requests;
    private final StandbyDesk standby;
    private final LateCopies lateCopies;
    private final Feeds feeds;
    private final Detour detour;
    private final RulesSurvey rules;
    private final RollSurvey roll;
    private final Upkeep upkeep;
    private final FirstCommands firstCommands;
    private final KnownRevocations revocations;
    private final KeyDesk keyDesk;
    private final NodePort port;
    private final Lead lead;
    private final Repairer repairer;
    private final NodeMetrics metrics;
    private final Program program;

    /** A node that uses the built-in bus. */
    public Node(Platform platform, ClusterConfig config, String name, Key key, Disk disk, Scratchpad witness)
            throws IOException {
        this(platform, config, name, key, disk, witness, new BuiltInBusAccess(platform, config, key));
    }

    public Node(
            Platform platform, ClusterConfig config, String name, Key key, Disk disk, Scratchpad witness, BusAccess bus)
            throws IOException {
        this.platform = platform;
        this.config = config;
        this.key = key;
        ReplicaSettings settings = settings(config, name);
        String group = settings.group();
        Tuning tuning = config.tuning();
        long heapBytes = (long) config.node(name).heapMib() << 20;
        var pageMemory = new PageMemory(tuning.streamSegmentBytes(), tuning.ringBytes(), heapBytes);
        buffers = new Buffers(platform, disk, settings.groupStamp(), pageMemory);
        proposer = new Proposer(platform, this::replica, tuning.ringBytes());
        adapter = new MachineAdapter(
                platform.computeWorker("apply"), buffers, outboxes -> machineOf(group, outboxes), proposer);
        replica = new Replica(platform, settings, key, disk, witness, adapter);
        buffers.adoptFiles();
        routes = new Routes(platform, buffers, adapter, proposer, new BuiltInBusAccess(platform, config, key), bus);
        pressures = new Pressures(tuning.streamBudgetBytes(), buffers, replica.handovers(), routes);
        standby = new StandbyDesk(platform, config, replica);
        feeds = new Feeds(platform, replica, buffers, tuning.streamSegmentBytes());
        CommonParts parts = new CommonParts(
                platform,
                config,
                group,
                key,
                disk,
                replica,
                adapter,
                proposer,
                buffers,
                routes,
                pressures,
                new Confirmations(platform.nanoTime()),
                feeds,
                standby,
                new Preparation(platform, disk, replica.handovers()));
        program = programOf(parts);
        requests = new LeaderDesk(parts, program);
        lateCopies = new LateCopies(replica, program);
        detour = new Detour(
                platform, replica, replica.handovers(), routes, config.sites(), settings.electionTimeoutNs());
        rules = new RulesSurvey(parts);
        roll = new RollSurvey(parts);
        upkeep = new Upkeep(parts, program, outboxes -> machineOf(group, outboxes));
        firstCommands = new FirstCommands(parts, program);
        revocations = new KnownRevocations(platform, new Lag(replica), adapter);
        keyDesk = new KeyDesk(platform);
        port = new NodePort(platform, replica.inbox(), adapter, revocations, new OutdatedNodes(config), new Dispatch());
        lead = new Lead(replica, config.node(name).member(), port.sessions(), revocations, this::onLeadChanged);
        metrics = new NodeMetrics(replica, adapter, buffers, proposer, routes, pressures);
        repairer = new Repairer(platform, key, buffers, replica::repairSources);
        platform.network().listen(config.node(name).listening(), Link.MAX_FRAME_BYTES, port);
        platform.add(this::run);
    }

    /** Makes a member of a new group. Without this, an empty folder is a member that has lost its disk. */
    public static void format(ClusterConfig config, String name, Disk disk, Scratchpad witness) throws IOException {
        Replica.format(settings(config, name), disk, witness);
    }

    /** Takes in the groups that have been added to the cluster's file. */
    public void onGrowth(ClusterConfig grown) {
        routes.onGrowth(grown);
        rules.onGrowth(grown);
        program.onGrowth(grown);
    }

    /** Says how much memory this node's state may take. Order management's capacities fit the smallest of these. */
    public Node withStateBytes(long bytes) {
        upkeep.setStateBytes(bytes);
        program.setStateBytes(bytes);
        replica.setMemoryBytes(bytes);
        return this;
    }

    /** For a node that is only to be asked, and whose folder must still open under the release that wrote it. */
    public Node keepingRules(boolean keeps) {
        if (keeps) {
            rules.keep();
            roll.skip();
        }
        return this;
    }

    /** For a cluster that an operator sets up and repairs, which is every one but a warm-up's or a simulated one. */
    public Node awaitingSetup() throws IOException {
        program.awaitSetup();
        if (program.mayHaveBeenAdded()) {
            revocations.earlier.follow(
                    new RevokedKeys(platform, config.members("oms-1"), key),
                    program::isSetUp,
                    other -> proposer.propose(new LogCommand.Revoke(key.identity(), other), applied -> {}),
                    platform.nanoTime());
        }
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
                Stream.of(routes.intakeTrouble(), pressures.diskTrouble(), program.trouble())
                        .filter(trouble -> !trouble.isEmpty())
                        .collect(Collectors.joining("; ")),
                atRest && !adapter.isPaused() ? adapter.digest() : NodeStatus.NO_DIGEST,
                routes.outputs(),
                adapter.inputs());
        List<String> own = atRest ? program.alarms() : List.of();
        return status.withPromotions(config.sites().promotions())
                .withAlarms(Stream.of(own.stream(), routes.alarms().stream(), replica.clock().dispute().stream())
                        .flatMap(alarms -> alarms)
                        .toList());
    }

    public void measure(Readings readings) {
        metrics.measure(port.sessions(), readings);
        program.measure(readings);
        StandbyDesk.measure(program.standbyLagNs(), readings);
    }

    /** Whether this group has revoked a key. Any thread may ask. */
    public boolean refuses(Identity key) {
        return revocations.contains(key) || program.refuses(key);
    }

    /** Whether this node may have missed a revocation, and is finding out. Any thread may ask. */
    public boolean awaitsRevocations() {
        return revocations.areAwaited();
    }

    /** The state machine, for reading on the loop. It is replaced when a snapshot is installed. */
    public Machine machine() {
        return adapter.machine();
    }

    /** See {@link Replica#undoUncommitted}. */
    public void undoUncommitted() {
        replica.undoUncommitted();
    }

    private Replica replica() {
        return replica;
    }

    public static ReplicaSettings settings(ClusterConfig config, String name) {
        String group = config.node(name).group();
        Tuning tuning = config.tuning();
        // A restore replaces every group but the bus, whose members keep their folders.
        boolean restored = config.generation() > 1 && !Streams.kind(group).equals("bus");
        return new ReplicaSettings(
                restored ? config.id() + ", generation " + config.generation() : config.id(),
                group,
                name,
                config.members(group),
                TimeUnit.MILLISECONDS.toNanos(tuning.electionTimeoutMs()),
                tuning.logSegmentBytes(),
                tuning.snapshotEveryBytes(),
                config.zones().ranks(config.nodes()));
    }

    public static Machine machineOf(String group, Outboxes outboxes) {
        return switch (Streams.kind(group)) {
            case "oms" -> new OmsMachine(Streams.source(group), outboxes);
            case "matching" -> new MatchingMachine(Streams.source(group), outboxes);
            case "bus" -> new BusMachine(outboxes);
            default -> throw new IllegalArgumentException(group + " is not a replicated group");
        };
    }

    private static Program programOf(CommonParts parts) {
        return switch (Streams.kind(parts.group())) {
            case "oms" -> new OmsProgram(parts);
            case "matching" -> new MatchingProgram(parts);
            case "bus" -> new BusProgram(parts);
            default -> throw new IllegalArgumentException(parts.group() + " is not a replicated group");
        };
    }

    private void forgetRequests(CallerSession session) {
        requests.forget(session);
        standby.forget(session);
        program.forget(session);
    }

    /** Starts or stops what only a leader does. Nothing that was asked of one leader is done or answered by the next. */
    private void onLeadChanged(boolean wasHeld) {
        program.onLeadChanged();
        proposer.forget();
        standby.onLeadChanged();
        port.sessions().forEach(this::forgetRequests);
        if (wasHeld) {
            feeds.onLeadLost();
            lateCopies.onLeadLost();
            port.sessions().stream().filter(session -> session.submitting).forEach(session -> session.link.close());
        }
        if (replica.isLeading()) {
            firstCommands.log(revocations, rules);
        }
        routes.lead(replica.isLeading() ? new Epoch(config.id(), config.generation(), replica.term()) : null);
        platform.log(replica.isLeading() ? "leading in term " + replica.term() : "no longer leading");
    }

    /** Duties that read the machine wait until it is not lent out, so that the loop never waits for them. */
    private void lookAtMachine(long nowNs) {
        if (replica.isMachineAtRest()) {
            program.survey(nowNs);
            revocations.earlier.poll(adapter, nowNs);
            rules.poll(nowNs);
            roll.poll(nowNs);
            program.lookAtMachine(nowNs, lead.isHeld());
            if (port.awaitsRest()) {
                port.poll(nowNs, true);
            }
        }
    }

    private boolean run(long nowNs) {
        lead.notice();
        program.beforeReceiving();
        replica.receive(nowNs);
        program.beforeForwarding(nowNs);
        replica.forward(nowNs);
        lookAtMachine(nowNs);
        boolean more = replica.apply(nowNs);
        // Applying can confirm a new leader's state, or dispute it.
        lead.notice();
        more |= routes.poll(nowNs, program);
        more |= feeds.poll(nowNs, revocations);

        detour.poll(nowNs);
        replica.handovers().setDiskPressure(pressures.ofOwnDisk());
        replica.setSpareDiskBytes(pressures.spareDiskBytes());
        if (lead.isHeld()) {
            requests.poll(nowNs);
        }
        more |= replica.send(nowNs);

        buffers.poll(nowNs);
        repairer.poll(nowNs);
        more |= port.poll(nowNs, replica.isMachineAtRest());
        return more;
    }

    /** Passes each client's message to the program, or else to the common part that it is for. */
    private final class Dispatch implements NodePort.Listener {
        @Override
        public void onMessage(CallerSession session, NodeMessage message) {
            lead.notice();
            if (program.intercept(session, message)) {
                return;
            }
            if (message instanceof NodeMessage.Submit) {
                session.require(false, "submit requests to this group");
            } else if (message instanceof NodeMessage.Append append) {
                requests.onAppend(session, append);
            } else if (message instanceof NodeMessage.Fence fence) {
                if (session.scope() == Scope.NODE && revocations.earlier.barInput(adapter)) {
                    session.send(
                            new NodeMessage.Refused(fence.stream(), fence.attempt(), NodeMessage.Refusal.NOT_LEADER));
                } else {
                    requests.onFence(session, fence);
                }
            } else if (message instanceof NodeMessage.Call call) {
                if (call.query() && !replica.isMachineAtRest()) {
                    session.deferCall(call, kept -> onMessage(session, kept));
                } else if (lateCopies.admits(session, call)) {
                    requests.onCall(session, call);
                }

            } else if (message instanceof NodeMessage.Upkeep request) {
                upkeep.onRequest(session, request);
            } else if (message instanceof NodeMessage.Control control) {
                requests.onControl(session, control, request -> roll.unlessAwaited(request, replica::control));
            } else if (message instanceof NodeMessage.Subscribe subscribe) {
                feeds.onSubscribe(session, subscribe, program.releasedIdOf(subscribe.stream()));
            } else if (message instanceof NodeMessage.SubscribeFor subscribe) {
                // Only the bus has anything to relay.
                feeds.onSubscribe(session, subscribe, new ResultRelay());
            } else if (message instanceof NodeMessage.ReadLog read) {
                standby.onRead(session, read);
            } else if (message instanceof NodeMessage.Credit credit) {
                feeds.onCredit(session, credit);
            } else if (message instanceof NodeMessage.Unsubscribe unsubscribe) {
                feeds.onUnsubscribe(session, unsubscribe);
            } else if (message instanceof NodeMessage.SubscribeAccounts) {
                session.require(false, "pick accounts from this stream");
            } else if (message instanceof NodeMessage.ChangeAccounts change) {
                feeds.onChange(session, change);
            } else if (message instanceof NodeMessage.GetEnd question) {
                feeds.onGetEnd(session, question, revocations);
            } else if (message instanceof NodeMessage.Watch watch) {
                detour.onWatch(session.link.identity(), watch.stranded());
                lateCopies.onWatch(session);
                lead.onWatch(session);
            } else if (message instanceof NodeMessage.Vouch request) {
                keyDesk.onVouch(session, request, revocations);
            } else if (message instanceof NodeMessage.GetStatus) {
                replica.settleMachine();
                session.send(new NodeMessage.Status(status()));
            } else {
                throw new MalformedException(
                        "a node does not take " + message.getClass().getSimpleName());
            }
        }

        @Override
        public void onClose(CallerSession session) {
            forgetRequests(session);
            lateCopies.forget(session);
            feeds.forget(session);
            upkeep.forget(session);
        }
    }
}
