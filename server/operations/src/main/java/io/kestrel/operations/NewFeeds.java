package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Address;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Rules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds a feed to a running cluster. No other process needs to know of it. */
public final class NewFeeds {
    static final int PORTS = 3;

    /** An earlier release refuses a file that has a feed. */
    private static final int RULES = 5;

    private static final Duration CALL = Duration.ofSeconds(10);

    private NewFeeds() {}

    /**
     * Writes it into the file, with a certificate if it needs one.
     *
     * @param host or null for that of the first gateway
     * @param firstPort or 0 for those above all others
     */
    public static NodeConfig add(Cluster cluster, @Nullable String host, int firstPort) throws IOException {
        ClusterConfig config = cluster.config();
        requireUpgraded(cluster);
        NodeConfig model = config.nodes().stream()
                .filter(node -> node.group().equals(NodeConfig.GATEWAY))
                .findFirst()
                .orElse(config.nodes().get(0));
        String name = Stream.iterate(1, number -> number + 1)
                .map(number -> "feed-" + number)
                .filter(next ->
                        config.nodes().stream().noneMatch(node -> node.name().equals(next)))
                .findFirst()
                .orElseThrow();
        int port = firstPort == 0 ? Ports.firstFree(Growth.nextPort(config), PORTS) : firstPort;
        NodeConfig feed = of(
                name,
                new Address(host == null ? model.address().host() : host, port),
                model.dataDir().resolveSibling(name),
                Math.min(model.heapMib(), NodeConfig.DEFAULT_HEAP_MIB));
        Growth.write(cluster, List.of(feed), Files.readString(cluster.file()));
        return feed;
    }

    /** Starts it and waits until it serves, if it is on this machine. Returns whether it is. */
    public static boolean startHere(Cluster grown, NodeConfig feed) throws IOException {
        if (!Ports.isLocal(feed)) {
            return false;
        }
        grown.process(feed.name()).start();
        new Maintenance(grown, line -> {}).awaitReady(feed.name(), Duration.ofMinutes(2));
        return true;
    }

    /** Its other ports follow that of its address. */
    static NodeConfig of(String name, Address address, Path dataDir, int heapMib) {
        var ports = new NodeConfig.Ports(0, address.port() + 1, address.port() + 2);
        return new NodeConfig(name, NodeConfig.FEED, address, dataDir, heapMib, "", ports);
    }

    private static void requireUpgraded(Cluster cluster) throws IOException {
        for (String group : cluster.config().replicatedGroups()) {
            new Maintenance(cluster, line -> {}).askLeader(group, leader -> {
                if (Rules.CODEC
                                .decode(leader.control(NodeMessage.GetRules::new, CALL))
                                .started()
                        < RULES) {
                    throw new KestrelException(group + " has not started this release's rules. Upgrade every node "
                            + "first, since 0.4.0 cannot start with a feed in its file");
                }
            });
        }
    }
}
