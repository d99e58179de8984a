package io.kestrel.operations.growth;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Placement;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.Creation;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.Layout;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.process.Heaps;
import io.kestrel.operations.process.Ports;
import io.kestrel.operations.secrets.OwnKeys;
import io.kestrel.operations.setup.Setup;
import io.kestrel.operations.setup.SmallerShares;
import io.kestrel.operations.setup.Startup;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Adds a group to a cluster that may be running. */
public final class Growth {
    private static final List<String> KINDS = List.of("oms", "matching", "bus");

    private Growth() {}

    /**
     * Writes the next group of a kind into the file, with certificates if they are needed, and returns its nodes.
     *
     * @param hosts its members' hosts, or empty for those of the first group of its kind
     * @param firstPort or 0 for the one above all others
     * @param busGroup where its stream goes, or 0 for the bus group that carries fewest
     */
    public static List<NodeConfig> describe(
            Cluster cluster, String kind, List<String> hosts, int firstPort, int busGroup) throws IOException {
        ClusterConfig config = cluster.config();
        boolean onKafka = !config.kafka().isEmpty();
        if (!KINDS.contains(kind) || (onKafka && kind.equals("bus"))) {
            throw new IllegalArgumentException("the kind must be oms, matching or, without Kafka, bus; not " + kind);
        }
        if (config.groups(kind) >= Layout.MAX_GROUPS) {
            throw new IllegalArgumentException("a cluster has at most " + Layout.MAX_GROUPS + " groups of a kind");
        }
        if (busGroup != 0 && (onKafka || kind.equals("bus"))) {
            throw new IllegalArgumentException("--bus-group is for a group that publishes to the built-in bus");
        }
        new LoggedGroups(cluster).requireRunningAndInFile();
        requireLastFinished(cluster, kind);
        // A group starts new rules only once all its readers know them, so this covers the gateways and ledgers.
        Upgraded.require(cluster, config.replicatedGroups(), "a new group starts the newest rules at once");
        if (kind.equals("oms")) {
            new SmallerShares(cluster).requireRoom();
        }
        String group = kind + "-" + (config.groups(kind) + 1);
        List<NodeConfig> nodes = nodesOf(config, group, hosts, firstPort);
        String text = Files.readString(cluster.file());
        Optional<String> stream = Placement.streamOf(group);
        if (stream.isPresent() && !onKafka) {
            text = ClusterEdits.withStream(text, stream.get(), busGroup == 0 ? emptiestBus(config) : "bus-" + busGroup);
        }
        write(cluster, NewSite.withTwins(config, nodes, kind + "-1"), text);
        return nodes;
    }

    /** Groups cannot be removed, so running an interrupted command again must not add one more. */
    private static void requireLastFinished(Cluster cluster, String kind) throws IOException {
        int count = cluster.config().groups(kind);
        String last = kind + "-" + count;
        ClusterStatus status = cluster.status();
        if (count > 1
                && status.leader("oms-1").isPresent()
                && (status.group(last).stream().allMatch(node -> node.replica() == null)
                        || (kind.equals("oms")
                                && cluster.venue()
                                                .groups()
                                                .get(count - 1)
                                                .venue()
                                                .supplyCap()
                                        == 0))) {
            throw new KestrelException(
                    last + " is in the file, but is not running or not set up. Finish adding it first: "
                            + "run 'kestrel format NODE' for each member that has never run, and then 'kestrel up'");
        }
    }

    /** Its file may have been deleted, so the venue is asked too, unless it is stopped or the node's site is new. */
    private static int lastSerial(Cluster cluster, NodeConfig node, boolean serves) throws IOException {
        int filed = cluster.secrets()
                .ownKeys()
                .keyOf(node)
                .map(key -> key.identity().serial())
                .orElse(0);
        if (!serves || cluster.status().leader("oms-1").isEmpty()) {
            return filed;
        }
        return cluster.venue().groups().get(0).revocations().stream()
                .filter(key ->
                        key.scope() == OwnKeys.scopeOf(node) && key.subject().equals(node.name()))
                .mapToInt(Identity::serial)
                .reduce(filed, Math::max);
    }

    /** Replaces the cluster's file with this text and these new nodes at their sites. They get certificates if they need them. */
    static void write(Cluster cluster, Map<NodeConfig, String> sites, String withoutThem) throws IOException {
        List<NodeConfig> nodes = List.copyOf(sites.keySet());
        ClusterConfig config = cluster.config();
        String text = withoutThem;
        for (NodeConfig node : nodes) {
            text = ClusterEdits.withNode(
                    text,
                    node,
                    requireNonNull(sites.get(node)),
                    requireNonNull(cluster.file().getParent()));
        }
        ClusterConfig grown = ClusterFile.parse(text, cluster.file());
        grown.everyNode().forEach(node -> Heaps.requireEnough(grown, node));
        if (grown.usesTls() != config.usesTls()) {
            throw new IllegalArgumentException(
                    "this cluster is on loopback without TLS, so it cannot grow to other hosts");
        }
        for (NodeConfig node : nodes) {
            if (cluster.isLocal(node)) {
                Ports.requireFree(node);
            }
        }
        OwnKeys own = cluster.secrets().ownKeys();
        for (NodeConfig node : nodes) {
            if (!node.needsSecret() && cluster.secrets().hasSecret() && (node.isService() || own.areInUse())) {
                // A removed node may have had this name, and its key is revoked or still on its host.
                own.issue(
                        node,
                        1 + lastSerial(cluster, node, config.sites().serving().equals(sites.get(node))));
            }
        }
        if (config.usesTls()) {
            cluster.secrets().certificates().issue(nodes);
        }
        DurableFiles.edit(cluster.file(), text);
    }

    /** The port above all others. */
    static int nextPort(ClusterConfig config) {
        return 1
                + config.everyNode().stream()
                        .flatMap(node -> node.addresses().stream())
                        .mapToInt(Address::port)
                        .max()
                        .orElseThrow();
    }

    /** Formats and starts the new nodes and runs the setup, if all are on this machine. Returns whether they are. */
    public static boolean startHere(Cluster grown, List<NodeConfig> nodes) throws IOException {
        for (NodeConfig node : nodes) {
            if (!grown.isLocal(node)) {
                return false;
            }
        }
        Creation.format(grown, nodes);
        new Startup(grown).startGroup(nodes);
        Setup.run(grown);
        return true;
    }

    private static List<NodeConfig> nodesOf(ClusterConfig config, String group, List<String> hosts, int firstPort) {
        List<NodeConfig> models = config.nodes().stream()
                .filter(node -> node.group().equals(Streams.kind(group) + "-1"))
                .toList();
        int size = hosts.isEmpty() ? models.size() : hosts.size();
        if (!hosts.isEmpty() && size != 3 && size != 5) {
            throw new IllegalArgumentException("--hosts must name 3 or 5 hosts, one for each member");
        }
        int port = firstPort != 0 ? firstPort : nextPort(config);
        List<NodeConfig> nodes = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            NodeConfig model = models.get(i % models.size());
            String name = group + "-" + (char) ('a' + i);
            String host = hosts.isEmpty() ? model.address().host() : hosts.get(i);
            nodes.add(new NodeConfig(
                    name,
                    group,
                    new Address(host, port + i),
                    model.dataDir().resolveSibling(name),
                    model.heapMib(),
                    "",
                    NodeConfig.Ports.NONE.withHttp(model.ports().http() == 0 ? 0 : port + size + i)));
        }
        return nodes;
    }

    private static String emptiestBus(ClusterConfig config) {
        List<String> used =
                config.publishedStreams().stream().map(config::busOf).toList();
        return IntStream.rangeClosed(1, config.groups("bus"))
                .mapToObj(number -> "bus-" + number)
                .min(Comparator.comparingInt(bus -> Collections.frequency(used, bus)))
                .orElseThrow();
    }
}
