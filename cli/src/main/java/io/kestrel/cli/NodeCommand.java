package io.kestrel.cli;

import io.kestrel.client.Bus;
import io.kestrel.client.Connections;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.gateway.Gateway;
import io.kestrel.kafka.KafkaEndpoints;
import io.kestrel.lab.Threads;
import io.kestrel.ledger.Ledger;
import io.kestrel.monitoring.Endpoints;
import io.kestrel.monitoring.Probes;
import io.kestrel.monitoring.WebServer;
import io.kestrel.node.Node;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.FileWatch;
import io.kestrel.operations.Host;
import io.kestrel.operations.Jvm;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.FileDisk;
import io.kestrel.platform.real.SharedScratchpad;
import io.kestrel.simulator.Rehearsal;
import io.kestrel.stream.BusAccess;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Run one replica, gateway or ledger in the foreground, logging to standard error.")
final class NodeCommand extends ClusterCommand {
    static final Identity LEDGER_KEY = new Identity(Scope.READ, NodeConfig.LEDGER, 1);
    private static final int MAX_GATEWAY_LOOPS = 4;
    private static final long GATEWAY_PACE_NS = 300_000;

    @Parameters(paramLabel = "NODE")
    private String name;

    @Option(
            names = "--jvm-flags",
            description = "Only print the JVM flags and environment that the node should run with.")
    private boolean onlyFlags;

    @Override
    @SuppressWarnings("try") // The claim is only held.
    void run(Cluster cluster) throws IOException {
        NodeConfig node = cluster.config().node(name);
        if (onlyFlags) {
            Jvm.nodeFlags(cluster.config(), node).forEach(System.out::println);
            Jvm.NODE_ENVIRONMENT.forEach((variable, value) -> System.out.println(variable + "=" + value));
            return;
        }
        try (Closeable claim = cluster.process(name).claim()) {
            EventLoop loop = EventLoop.server(
                    name, cluster.secrets().keys(), cluster.secrets().nodeTls(node));
            loop.log("starts on " + node.address() + " as pid "
                    + ProcessHandle.current().pid());
            Key key = cluster.key(new Identity(Scope.NODE, name, 1));
            FileWatch watch = new FileWatch(cluster, loop::log);
            switch (node.group()) {
                case NodeConfig.GATEWAY -> runGateway(cluster, loop, key, watch);
                case NodeConfig.LEDGER -> runLedger(cluster, loop, watch);
                default -> runReplica(cluster, loop, key, watch);
            }
        }
    }

    private void runReplica(Cluster cluster, EventLoop loop, Key key, FileWatch watch) throws IOException {
        ClusterConfig config = cluster.config();
        try (FileDisk disk = FileDisk.lock(config.node(name).dataDir())) {
            SharedScratchpad witness = SharedScratchpad.open(config.id(), name);
            Node node;
            if (config.kafka().isEmpty()) {
                node = loop.call(() -> new Node(loop, config, name, key, disk, witness));
            } else {
                Duration margin = Duration.ofMillis(config.tuning().trimMarginMs());
                BusAccess kafka = new KafkaEndpoints(cluster.kafka(), margin, loop, loop::log);
                node = loop.call(() -> new Node(loop, config, name, key, disk, witness, kafka));
            }
            watch.onGrowth(loop, node::onGrowth);
            watch.start();
            rehearseFailover(config, loop);
            serve(cluster, loop, new Probes().add(loop, node::measure), node::refuses);
        }
    }

    /** Each loop reads every report, so a gateway takes more only where cores are spare. */
    private void runGateway(Cluster cluster, EventLoop first, Key key, FileWatch watch) throws IOException {
        ClusterConfig config = cluster.config();
        String host = config.node(name).address().host();
        long gateways = config.members(NodeConfig.GATEWAY).stream()
                .filter(gateway -> gateway.address().host().equals(host))
                .count();
        long spareCores = Host.local().cores() - (config.nodesBeside(config.node(name)) - gateways);
        long loops = Math.max(1, Math.min(MAX_GATEWAY_LOOPS, spareCores * 3 / 5 / gateways));
        Probes probes = new Probes();
        for (int i = 0; i < loops; i++) {
            EventLoop loop = i == 0 ? first : first.sibling(name + "." + i);
            loop.execute(() -> loop.pace(GATEWAY_PACE_NS));
            Gateway gateway = loop.call(() -> new Gateway(loop, config, name, key));
            probes.add(loop, gateway.sessions()::measure);
            watch.onGrowth(loop, gateway.sessions()::onGrowth);
        }
        TextPorts.open(first, cluster, config.node(name), key, probes, watch);
        watch.start();
        serve(cluster, first, probes, revoked -> false);
    }

    /** It takes a few seconds of one core, which is not worth it where nodes share cores. */
    private void rehearseFailover(ClusterConfig config, EventLoop loop) {
        if (Host.local().cores() >= 2 * config.nodesBeside(config.node(name))) {
            long startNs = loop.nanoTime();
            Threads.start("rehearsal", () -> {
                Rehearsal.run();
                loop.log("rehearsed a failover in " + (loop.nanoTime() - startNs) / 1_000_000 + " ms");
            });
        }
    }

    private void runLedger(Cluster cluster, EventLoop loop, FileWatch watch) throws IOException {
        Key key = cluster.key(LEDGER_KEY);
        try (Connections connections = new Connections(key, cluster.secrets().clientTls());
                Bus bus = cluster.busOver(connections)) {
            Ledger ledger = loop.call(() -> new Ledger(loop, cluster.config(), name, bus));
            watch.onGrowth(loop, grown -> ledger.onGrowth(grown, cluster.busOver(connections, grown)));
            watch.start();
            serve(cluster, loop, new Probes().add(loop, ledger::measure), revoked -> false);
        }
    }

    /** Serves the HTTP port until the loop ends. */
    private void serve(Cluster cluster, EventLoop loop, Probes probes, Predicate<Identity> revoked) throws IOException {
        Optional<WebServer> http = Endpoints.open(cluster, cluster.config().node(name), probes, revoked);
        loop.awaitEnd();
        http.ifPresent(WebServer::close);
    }
}
