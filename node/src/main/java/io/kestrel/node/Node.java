package io.kestrel.node;

import static java.util.Objects.requireNonNull;

import io.kestrel.bus.BusMachine;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Tuning;
import io.kestrel.matching.MatchingMachine;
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
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.metrics.Readings;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** One replica of order management, matching or the bus: its parts, its port and its duty cycle. */
public final class Node implements Link.Listener {
    private final Parts parts;
    private final Replica replica;
    private final Routes routes;
    private final Valve valve;
    private final Requests requests;
    private final Feeds feeds;
    private final Detour detour;
    private final Upkeep upkeep;
    private final Repairer repairer;
    /** Gateways read reports from followers. */
    private final boolean sharesCommits;

    private final Writer out = new Writer();
    private final Map<Link, Session> sessions = new LinkedHashMap<>();
    private NodeMessage.Leadership announced = new NodeMessage.Leadership(0, false, List.of());
    private int revocationsEnforced;
    private volatile Set<Identity> refused = Set.of();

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
        Proposer proposer = new Proposer(this::replica);
        Host host = new Host(buffers, outboxes -> machineOf(settings.group(), outboxes), proposer);
        replica = new Replica(platform, settings, key, disk, witness, host);
        buffers.adoptFiles();
        parts = new Parts(platform, config, settings.group(), buffers, host, replica, proposer);
        routes = new Routes(parts, new BuiltInBus(platform, config, key), bus);
        sharesCommits = parts.kind().equals("oms");
        valve = new Valve(parts, routes);
        requests = new Requests(parts, routes, valve);
        feeds = new Feeds(parts);
        detour = new Detour(parts, routes, key);
        upkeep = new Upkeep(parts, valve, detour, disk);
        repairer = new Repairer(platform, key, buffers, replica::repairSources);
        platform.network().listen(config.node(name).address(), Link.MAX_FRAME_BYTES, this);
        platform.add(this::run);
    }

    /** Makes a member of a new group. Without this, an empty folder is a member that has lost its disk. */
    public static void format(ClusterConfig config, String name, Disk disk, Scratchpad witness) throws IOException {
        Replica.format(settings(config, name), disk, witness);
    }

    /** Takes in the groups that have been added to the cluster's file. */
    public void onGrowth(ClusterConfig grown) {
        routes.onGrowth(grown);
    }

    public NodeStatus status() {
        return replica.status(
                routes.intakeTrouble(),
                parts.host().isPaused() ? NodeStatus.NO_DIGEST : parts.host().digest(),
                routes.outputs(),
                parts.host().inputs());
    }

    public void measure(Readings readings) {
        NodeMetrics.measure(parts, routes, sessions.values(), readings);
    }

    /** Whether this group has revoked a key. Any thread may ask. */
    public boolean refuses(Identity key) {
        return refused.contains(key);
    }

    /** The state machine, for reading on the loop. It is replaced when a snapshot is installed. */
    public Machine machine() {
        return parts.host().machine();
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

    private boolean run(long nowNs) {
        noticeLeadership();
        boolean more = replica.receive(nowNs);
        noticeLeadership();
        more |= routes.poll(nowNs);
        more |= feeds.poll(nowNs);
        detour.poll(nowNs);
        if (announced.leading()) {
            valve.poll(nowNs);
            requests.poll(nowNs);
        }
        more |= replica.send(nowNs);
        if (sharesCommits) {
            replica.shareCommit(nowNs);
        }
        noticeLeadership();
        parts.buffers().poll(nowNs);
        repairer.poll(nowNs);
        enforceRevocations();
        return more;
    }

    /** Called before anything that a leader alone may do, so that nothing is done under a term that has ended. */
    private void noticeLeadership() {
        boolean changed =
                announced.leading() ? !replica.isLeading() || announced.term() != replica.term() : replica.isLeading();
        if (!changed && announced.members().equals(replica.members())) {
            return;
        }
        if (changed) {
            parts.proposer().forget();
            sessions.values().forEach(requests::forget);
            if (announced.leading()) {
                feeds.onLeadLost();
                sessions.values().stream()
                        .filter(session -> session.submitting)
                        .forEach(session -> session.link.close());
            }
            if (replica.isLeading()) {
                upkeep.onLeadWon();
            }
            ClusterConfig config = parts.config();
            routes.lead(replica.isLeading() ? new Epoch(config.id(), config.generation(), replica.term()) : null);
            parts.platform().log(replica.isLeading() ? "leading in term " + replica.term() : "no longer leading");
        }
        announced = new NodeMessage.Leadership(replica.term(), replica.isLeading(), replica.members());
        sessions.values().stream().filter(session -> session.watching).forEach(session -> session.send(announced));
    }

    private void enforceRevocations() {
        Set<Identity> revoked = parts.host().revoked();
        if (revoked.size() != revocationsEnforced) {
            revocationsEnforced = revoked.size();
            refused = Set.copyOf(revoked);
            sessions.values().stream()
                    .filter(session -> revoked.contains(session.link.identity()))
                    .forEach(Session::closeAsRevoked);
        }
    }

    @Override
    public void onOpen(Link link) {
        sessions.put(link, new Session(link, out));
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame) {
        Session session = requireNonNull(sessions.get(link));
        session.require(session.scope() != Scope.TRADE, "talk to a replica; connect to a gateway");
        if (frame.capacity() > 0 && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG) {
            session.require(session.scope() == Scope.NODE, "take part in replication");
            replica.onFrame(link, frame);
            return;
        }
        NodeMessage message = NodeMessage.CODEC.decode(frame);
        if (revocationsEnforced > 0 && parts.host().revoked().contains(link.identity())) {
            session.closeAsRevoked();
            return;
        }
        noticeLeadership();
        dispatch(session, message);
    }

    private void dispatch(Session session, NodeMessage message) {
        if (message instanceof NodeMessage.Submit submit) {
            requests.onSubmit(session, submit.batch());
        } else if (message instanceof NodeMessage.Append append) {
            requests.onAppend(session, append);
        } else if (message instanceof NodeMessage.Fence fence) {
            requests.onFence(session, fence);
        } else if (message instanceof NodeMessage.Call call) {
            requests.onCall(session, call);
        } else if (message instanceof NodeMessage.Upkeep request) {
            upkeep.onRequest(session, request);
        } else if (message instanceof NodeMessage.Control control) {
            requests.onControl(session, control);
        } else if (message instanceof NodeMessage.Subscribe subscribe) {
            feeds.onSubscribe(session, subscribe);
        } else if (message instanceof NodeMessage.SubscribeFor subscribe) {
            feeds.onSubscribe(session, subscribe);
        } else if (message instanceof NodeMessage.Credit credit) {
            feeds.onCredit(session, credit);
        } else if (message instanceof NodeMessage.Unsubscribe unsubscribe) {
            feeds.onUnsubscribe(session, unsubscribe);
        } else if (message instanceof NodeMessage.SubscribeAccounts subscribe) {
            feeds.onSubscribe(session, subscribe);
        } else if (message instanceof NodeMessage.ChangeAccounts change) {
            feeds.onChange(session, change);
        } else if (message instanceof NodeMessage.GetEnd question) {
            feeds.onGetEnd(session, question);
        } else if (message instanceof NodeMessage.Watch) {
            session.watching = true;
            session.send(announced);
        } else if (message instanceof NodeMessage.GetStatus) {
            session.send(new NodeMessage.Status(status()));
        } else {
            throw new MalformedException(
                    "a node does not take " + message.getClass().getSimpleName());
        }
    }

    @Override
    public void onClose(Link link, String cause) {
        Session session = sessions.remove(link);
        if (session != null) {
            requests.forget(session);
            feeds.forget(session);
            upkeep.forget(session);
            replica.onClose(link);
        }
    }
}
