package io.kestrel.operations.growth;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.process.Ports;
import io.kestrel.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds a feed or an API to a running cluster. No other process needs to know of it. */
public final class NewServices {
    public static final int PORTS = 3;

    private NewServices() {}

    /**
     * Writes it and its twin into the file, with certificates if they need them.
     *
     * @param host or null for that of the first gateway
     * @param firstPort or 0 for those above all others
     */
    public static NodeConfig add(Cluster cluster, String group, @Nullable String host, int firstPort)
            throws IOException {
        ClusterConfig config = cluster.config();
        cluster.status().requireNoOldReleaseBeside(List.of());
        NodeConfig model = config.nodes().stream()
                .filter(node -> node.group().equals(NodeConfig.GATEWAY))
                .findFirst()
                .orElse(config.nodes().get(0));
        String name = Stream.iterate(1, number -> number + 1)
                .map(number -> group + "-" + number)
                .filter(next -> config.everyNode().stream()
                        .noneMatch(node -> node.name().equals(next)))
                .findFirst()
                .orElseThrow();
        int port = firstPort == 0 ? Ports.firstFree(Growth.nextPort(config), PORTS) : firstPort;
        var address = new Address(host == null ? model.address().host() : host, port);
        Path dataDir = model.dataDir().resolveSibling(name);
        int heapMib = Math.min(model.heapMib(), NodeConfig.DEFAULT_HEAP_MIB);
        NodeConfig added = group.equals(NodeConfig.FEED)
                ? feed(name, address, dataDir, heapMib)
                : api(name, address, dataDir, heapMib);
        Growth.write(
                cluster,
                NewSite.withTwins(config, List.of(added), NodeConfig.GATEWAY),
                Files.readString(cluster.file()));
        return added;
    }

    /** Starts it and waits until it serves, if it is on this machine. Returns whether it is. */
    public static boolean startHere(Cluster grown, NodeConfig node) throws IOException {
        if (!grown.isLocal(node)) {
            return false;
        }
        grown.process(node.name()).start();
        new Maintenance(grown, line -> {}).awaitReady(node.name(), Duration.ofMinutes(2));
        return true;
    }

    /** Its other ports follow that of its address. */
    public static NodeConfig feed(String name, Address address, Path dataDir, int heapMib) {
        var ports = new NodeConfig.Ports(0, address.port() + 1, address.port() + 2);
        return new NodeConfig(name, NodeConfig.FEED, address, dataDir, heapMib, "", ports);
    }

    private static NodeConfig api(String name, Address address, Path dataDir, int heapMib) {
        return new NodeConfig(
                name,
                NodeConfig.API,
                address,
                dataDir,
                heapMib,
                "",
                NodeConfig.Ports.NONE.withHttp(address.port() + 2),
                Optional.empty(),
                Optional.of(new NodeConfig.Api(address.port() + 1, NodeConfig.Api.DEFAULT_CALLS_A_SECOND)));
    }
}
