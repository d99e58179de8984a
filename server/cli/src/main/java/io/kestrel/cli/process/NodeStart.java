package io.kestrel.cli.process;

import io.kestrel.client.RevokedKeys;
import io.kestrel.client.Vouchers;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.gateway.StatusDesk;
import io.kestrel.monitoring.Endpoints;
import io.kestrel.monitoring.Probes;
import io.kestrel.monitoring.WebServer;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.FileWatch;
import io.kestrel.operations.RollWatch;
import io.kestrel.operations.Threads;
import io.kestrel.operations.process.HostResources;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.secrets.NodeKeys;
import io.kestrel.operations.site.SiteWatch;
import io.kestrel.operations.site.StandbyNote;
import io.kestrel.operations.site.StandbyStatus;
import io.kestrel.platform.Credentials;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import io.kestrel.platform.Worker;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.platform.real.cores.Seating;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.metrics.Metric;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** What every kind of node starts with: its first loop, its key, a watch on the cluster's file, its probes and its warm-up. */
record NodeStart(
        Cluster cluster,
        NodeConfig node,
        EventLoop loop,
        NodeKeys keys,
        FileWatch watch,
        Probes probes,
        Warming warming,
        AtomicBoolean leads) {
    private static final Duration ASK_AGAIN = Duration.ofMillis(100);

    static NodeStart of(Cluster cluster, NodeConfig node) throws IOException {
        Tls tls = cluster.secrets().nodeTls(node);
        NodeKeys keys = new NodeKeys(cluster.secrets(), node, tls);
        EventLoop loop = EventLoop.server(node.name(), keys, tls);
        loop.shared(Credentials.class, () -> keys);
        loop.log("starts on " + node.address() + " as pid "
                + ProcessHandle.current().pid());
        if (!tls.doubt().isEmpty()) {
            loop.log("ALARM: " + tls.doubt());
        }
        Probes probes = new Probes()
                .add(
                        loop,
                        readings -> readings.add(
                                Metric.ALARM, "certificate_dates", !tls.doubt().isEmpty()));
        Key key = keys.own();
        FileWatch watch = new FileWatch(cluster, loop::log);
        RollWatch rolls = loop.call(() -> new RollWatch(loop, cluster.config(), node, key));
        // The first runs at once, so that no loop makes a link from the new file before it.
        watch.onGrowth(Runnable::run, rolls::onFile);
        watch.onGrowth(loop, rolls::watch);
        if (!keys.holdsSecret()) {
            keys.askThrough(vouchers(loop.sibling(node.name() + ".keys"), cluster.config(), key, watch));
        } else if (!node.needsSecret()) {
            loop.log("has no key of its own, and so holds the cluster's secret; give it one with kestrel bundle");
        }
        return new NodeStart(
                cluster, node, loop, keys, watch, probes, new Warming(cluster, node, loop::log), new AtomicBoolean());
    }

    /** It asks only groups that the process calls anyway, since a caller has a say in who leads. */
    private static Vouchers vouchers(EventLoop loop, ClusterConfig config, Key key, FileWatch watch) {
        return loop.call(() -> {
            Vouchers vouchers = new Vouchers(loop, loop, key);
            Consumer<ClusterConfig> use = grown -> grown.replicatedGroups().stream()
                    .filter(group -> key.identity().scope() == Scope.LEDGER
                            || !Streams.kind(group).equals("bus"))
                    .forEach(group -> vouchers.use(group, grown.members(group)));
            loop.doze(true);
            use.accept(config);
            watch.onGrowth(loop, use);
            return vouchers;
        });
    }

    Key key() {
        return keys.own();
    }

    boolean hasSpareCores() {
        return HostResources.local().cores() >= Math.max(4, 2 * config().nodesBeside(node));
    }

    /** Call it before the node serves. It ends the process, now or later, if another site has been promoted. */
    void watchOtherSite(boolean isLeaving) throws IOException {
        if (config().sites().hasStandby() && !node.isKeeper()) {
            Consumer<String> exit = cause -> {
                System.err.println("kestrel: " + cause);
                Runtime.getRuntime().halt(1);
            };
            watch().onOvertaken(exit);
            SiteWatch sites = loop.call(() -> new SiteWatch(loop, config(), node, isLeaving, key(), exit));
            sites.awaitFirstRound();
            if (node.isReplica()) {
                awaitLeaveToServe(sites);
            }
        }
    }

    /** A node that a restore only asks ends with that command, or is of the bus, and no gateway runs meanwhile. */
    private void awaitLeaveToServe(SiteWatch sites) throws IOException {
        StandbyNote note = new StandbyNote(node);
        if (!Boolean.getBoolean(NodeProcess.ONLY_ASKED)) {
            if (note.mustAsk(config().sites()) && !sites.isVouchedFor()) {
                loop.log("asks whether the standby site has been promoted. "
                        + StandbyStatus.adviceOnSilence(config().sites()));
            }
            while (note.mustAsk(config().sites()) && !sites.isVouchedFor()) {
                loop.execute(sites::askAround);
                Threads.sleep(ASK_AGAIN);
            }
            note.useUpExcuse();
        }
        Worker disk = loop.call(() -> loop.worker("standby-note"));
        var unused = sites.keeperHeard().thenRunAsync(() -> disk.run(note::remove, () -> {}), loop);
    }

    ClusterConfig config() {
        return cluster.config();
    }

    /** The first order-management group knows every older revocation. The others tell of new ones while it is lost. */
    RevokedKeys followRevocations() {
        Key key = key();
        return loop.call(() -> {
            RevokedKeys revoked = new RevokedKeys(loop, config().members("oms-1"), key);
            loop.add(revoked::poll);
            keys.learnRetirementsFrom(revoked::contains);
            Set<Integer> followed = new HashSet<>();
            Consumer<ClusterConfig> followOthers = grown -> IntStream.rangeClosed(2, grown.groups("oms"))
                    .filter(followed::add)
                    .forEach(group ->
                            loop.add(new RevokedKeys(loop, grown.members("oms-" + group), key, revoked)::poll));
            followOthers.accept(config());
            watch.onGrowth(loop, followOthers);
            return revoked;
        });
    }

    /** For a node that takes nothing else at its address. */
    void answerStatus(String kind, Supplier<String> trouble, RevokedKeys revoked) {
        answerWith(kind, () -> StatusDesk.serving(node.name(), trouble.get(), List.of()), revoked, desk -> desk);
    }

    /** {@code front} may put a listener before the one that gives the status. */
    void answerWith(String kind, Supplier<NodeStatus> status, RevokedKeys revoked, UnaryOperator<Link.Listener> front) {
        var desk = new StatusDesk(loop, kind, status, revoked::contains, revoked::isCurrent);
        loop.call(() -> {
            loop.network().listen(node.listening(), TraderMessage.MAX_FRAME_BYTES, front.apply(desk));
            return desk;
        });
    }

    void serve(RevokedKeys revoked) throws IOException {
        serve(caller -> revoked.contains(caller)
                ? Endpoints.REVOKED
                : revoked.isCurrent() ? "" : "order management has yet to say whether the key is revoked");
    }

    /** Watches the file and serves the HTTP port until the loop ends. See {@link Endpoints#open}. */
    void serve(Function<Identity, String> objection) throws IOException {
        watch.start();
        loop.logStalls(node.isReplica());
        Optional<WebServer> http = Endpoints.open(cluster, node, probes, keys, objection);
        warming.start();
        Neighbours neighbours = new Neighbours(cluster, node);
        Seating.start(
                neighbours.groupsOfReplicas(),
                node.group(),
                neighbours.isLateReplica(ProcessHandle.current()),
                leads::get);
        loop.awaitEnd();
        http.ifPresent(WebServer::close);
    }
}
