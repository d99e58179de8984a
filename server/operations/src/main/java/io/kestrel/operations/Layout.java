package io.kestrel.operations;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Placement;
import io.kestrel.config.Sites;
import io.kestrel.config.Tuning;
import io.kestrel.config.Zones;
import io.kestrel.operations.growth.NewServices;
import io.kestrel.operations.process.Heaps;
import io.kestrel.operations.process.HostResources;
import io.kestrel.platform.Address;
import io.kestrel.protocol.Streams;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shape of a new cluster. What is not set is chosen to suit the machine. */
public final class Layout {
    public static final int DEFAULT_PORT = 7400;
    public static final int MAX_GROUPS = 64;
    private static final int MAX_GATEWAYS = 256;
    private static final int MAX_FEEDS = 64;
    /** What a gateway can take under a limit of 20,000 files. One more gateway is made, so that any may die. */
    private static final int ACCOUNTS_PER_GATEWAY = 14_000;

    private final HostResources host;
    private List<String> hosts = List.of("127.0.0.1");
    private List<String> zones = List.of();
    private int port = DEFAULT_PORT;
    private int instruments = 600;
    private int accounts = 40_000;
    private int gatewaysForAccounts;
    private int replicas = 3;
    private int gateways;
    private int feeds;
    private boolean feedIfOpen;
    private int omsGroups = 1;
    private int matchingGroups = 1;
    private int busGroups = 1;
    private String kafka = "";
    private boolean tlsOnLoopback;
    private boolean standby;
    private @Nullable Tuning tuning;

    public Layout() {
        this(HostResources.local());
    }

    public Layout(HostResources host) {
        this.host = host;
    }

    /** Nodes are dealt to these hosts in turn. */
    public Layout hosts(List<String> names) {
        names.forEach(name -> ClusterFile.address(new Address(name, 1).toString()));
        hosts = List.copyOf(names);
        return this;
    }

    /** One for each of the {@link #hosts}, which must be set first. */
    public Layout zones(List<String> names) {
        if (!names.isEmpty() && (names.size() != hosts.size() || !names.stream().allMatch(Streams::isValidName))) {
            throw new IllegalArgumentException(
                    "--zones needs a name of lower-case letters, digits and dashes for each of the " + hosts.size()
                            + " hosts");
        }
        zones = List.copyOf(names);
        return this;
    }

    /** The first node's port. The others count up from it. */
    public Layout port(int first) {
        port = Bounds.require("--port", first, 1, 65_535);
        return this;
    }

    public Layout instruments(int count) {
        instruments = Bounds.require("--instruments", count, 0, ClusterFile.MAX_INSTRUMENTS);
        return this;
    }

    /** Unless gateways are set too, there will be enough for all of these accounts to connect. */
    public Layout accounts(int count) {
        accounts = Bounds.require("--accounts", count, 1, ClusterFile.MAX_ACCOUNTS);
        gatewaysForAccounts = Math.min((count - 1) / ACCOUNTS_PER_GATEWAY + 2, Math.max(4, host.cores()));
        return this;
    }

    public Layout replicas(int count) {
        if (count != 1 && count != 3 && count != 5) {
            throw new IllegalArgumentException(
                    "--replicas must be 3 or 5 (or 1, which survives no failure), not " + count);
        }
        replicas = count;
        return this;
    }

    public Layout gateways(int count) {
        gateways = Bounds.require("--gateways", count, 1, MAX_GATEWAYS);
        return this;
    }

    public Layout feeds(int count) {
        feeds = Bounds.require("--feeds", count, 0, MAX_FEEDS);
        feedIfOpen = false;
        return this;
    }

    /** One feed, unless the cluster uses TLS. Such a cluster shows nothing without a key, and a feed asks for none. */
    public Layout usualFeeds() {
        feeds = 1;
        feedIfOpen = true;
        return this;
    }

    public Layout omsGroups(int count) {
        omsGroups = Bounds.require("--oms-groups", count, 1, MAX_GROUPS);
        return this;
    }

    public Layout matchingGroups(int count) {
        matchingGroups = Bounds.require("--matching-groups", count, 1, MAX_GROUPS);
        return this;
    }

    public Layout busGroups(int count) {
        busGroups = Bounds.require("--bus-groups", count, 1, MAX_GROUPS);
        return this;
    }

    /** Publishes to these Kafka bootstrap servers, and makes no bus group. */
    public Layout kafka(String servers) {
        Arrays.stream(servers.split(",", -1)).forEach(ClusterFile::address);
        kafka = servers;
        return this;
    }

    /** Other addresses always get TLS. */
    public Layout tlsOnLoopback(boolean on) {
        tlsOnLoopback = on;
        return this;
    }

    /** Gives a local cluster a second site. */
    public Layout standby(boolean on) {
        standby = on;
        return this;
    }

    boolean hasStandby() {
        return standby;
    }

    public Layout tuning(Tuning chosen) {
        tuning = chosen;
        return this;
    }

    /** The tuning that was set, or else the default with an election timeout that suits the cores a node gets. */
    public Tuning tuning() {
        if (tuning != null) {
            return tuning;
        }
        // A runnable leader may wait this long for a core, and must not be deposed for it.
        double coresPerReplica =
                (double) host.cores() * hosts.size() / (replicaGroups().size() * replicas);
        Tuning usual = Tuning.defaultFor(kafka);
        return hosts.size() > 1 || coresPerReplica >= 1.5
                ? usual
                : usual.withElectionTimeoutMs(coresPerReplica >= 0.75 ? 400 : 1_000);
    }

    /** A cluster with a new ID whose data folders are under {@code home}. */
    public ClusterConfig toConfig(Path home) {
        if (standby && !kafka.isEmpty()) {
            throw new IllegalArgumentException("--standby needs the built-in bus, which --kafka replaces");
        }
        Map<String, String> groupByName = new LinkedHashMap<>();
        for (String group : replicaGroups()) {
            for (int i = 0; i < replicas; i++) {
                groupByName.put(group + "-" + (char) ('a' + i), group);
            }
        }
        for (int i = 1; i <= gatewayCount(); i++) {
            groupByName.put("gateway-" + i, NodeConfig.GATEWAY);
        }
        groupByName.put("ledger-1", NodeConfig.LEDGER);
        Bounds.require(
                "--port",
                port,
                1,
                65_536 - 2 * (groupByName.size() + gatewayCount() + replicas - 1) - NewServices.PORTS * feeds);

        List<NodeConfig> nodes = new ArrayList<>();
        int heapMib = heapMib(groupByName.size() + replicas - 1 + feeds);
        groupByName.forEach(
                (name, group) -> nodes.add(node(name, group, nodes.size(), port + nodes.size(), home, heapMib)));
        int nextPort = port + nodes.size();
        for (int i = 0; i < nodes.size(); i++) {
            if (nodes.get(i).group().equals(NodeConfig.GATEWAY)) {
                nodes.set(i, nodes.get(i).withPorts(new NodeConfig.Ports(nextPort, nextPort + 1, 0)));
                nextPort += 2;
            }
        }
        for (int i = 0; i < nodes.size(); i++) {
            nodes.set(i, nodes.get(i).withPorts(nodes.get(i).ports().withHttp(nextPort++)));
        }
        // The further ledgers come last, so that the ports of 0.1.0's layout stay where clients expect them.
        for (int i = 2; i <= replicas; i++, nextPort += 2) {
            nodes.add(node("ledger-" + i, NodeConfig.LEDGER, nodes.size(), nextPort, home, heapMib)
                    .withPorts(NodeConfig.Ports.NONE.withHttp(nextPort + 1)));
        }
        boolean withheld = feedIfOpen && configOf(nodes).usesTls();
        for (int i = 1; i <= feeds && !withheld; i++, nextPort += NewServices.PORTS) {
            NodeConfig plain = node("feed-" + i, NodeConfig.FEED, nodes.size(), nextPort, home, heapMib);
            nodes.add(NewServices.feed(plain.name(), plain.address(), plain.dataDir(), heapMib));
        }
        ClusterConfig config = configOf(nodes);
        nodes.replaceAll(node -> node.withHeapMib(Math.max(heapMib, Heaps.leastMib(config, node))));
        return configOf(nodes);
    }

    private ClusterConfig configOf(List<NodeConfig> nodes) {
        Map<String, String> zoneByNode = new TreeMap<>();
        for (int turn = 0; turn < nodes.size() && !zones.isEmpty(); turn++) {
            zoneByNode.put(nodes.get(turn).name(), zones.get(turn % zones.size()));
        }
        return new ClusterConfig(
                UUID.randomUUID().toString(),
                1,
                instruments,
                accounts,
                kafka,
                tuning(),
                nodes,
                tlsOnLoopback,
                Placement.dealt(nodes),
                new Zones(zoneByNode, List.of()),
                Sites.ONE);
    }

    private NodeConfig node(String name, String group, int turn, int nodePort, Path home, int heapMib) {
        Address address = new Address(hosts.get(turn % hosts.size()), nodePort);
        return new NodeConfig(name, group, address, home.resolve("data").resolve(name), heapMib, "");
    }

    private List<String> replicaGroups() {
        return Stream.of(
                        numbered("oms", omsGroups),
                        numbered("matching", matchingGroups),
                        numbered("bus", kafka.isEmpty() ? busGroups : 0))
                .flatMap(groups -> groups)
                .toList();
    }

    private int gatewayCount() {
        return gateways > 0 ? gateways : Math.max(host.cores() >= 16 ? 4 : 2, gatewaysForAccounts);
    }

    /** Heaps get at most a quarter of the memory: books, logs and buffers live outside them. */
    private int heapMib(int nodes) {
        long shareMib = (host.memoryBytes() >> 20) * hosts.size() / 4 / nodes;
        return (int) Math.max(128, Math.min(NodeConfig.DEFAULT_HEAP_MIB, shareMib / 64 * 64));
    }

    private static Stream<String> numbered(String kind, int count) {
        return IntStream.rangeClosed(1, count).mapToObj(number -> kind + "-" + number);
    }
}
