package io.kestrel.operations.growth;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.standby.Keeper;
import io.kestrel.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds a standby site to a cluster's file: a twin of every node, and a keeper for each site. */
public final class NewSite {
    public static final String USUAL_NAME = "standby";

    private NewSite() {}

    /**
     * Returns the new nodes.
     *
     * @param hosts one for each host of the cluster, in the order in which the file first names them; or empty for the same hosts
     * @param firstPort or 0 for those above all others
     */
    public static List<NodeConfig> add(Cluster cluster, String site, List<String> hosts, int firstPort)
            throws IOException {
        ClusterConfig config = cluster.config();
        String serving = config.sites().serving();
        List<String> own = config.nodes().stream()
                .map(node -> node.address().host())
                .distinct()
                .toList();
        if (config.sites().hasStandby() || site.equals(serving) || !site.matches("[a-z][a-z0-9]{0,15}")) {
            throw new IllegalArgumentException(
                    "a cluster has one standby site, with a new name of up to 16 lower-case letters and digits");
        }
        if (!hosts.isEmpty() && hosts.size() != own.size()) {
            throw new IllegalArgumentException("--hosts needs one host for each of " + String.join(", ", own));
        }
        if (Ledgers.all(config).isEmpty()) {
            throw new IllegalArgumentException("a standby site needs a ledger; run add-ledger first");
        }
        int port = firstPort != 0 ? firstPort : Growth.nextPort(config);
        Map<NodeConfig, String> added = new LinkedHashMap<>();
        for (NodeConfig node : config.nodes()) {
            String host = hosts.isEmpty()
                    ? node.address().host()
                    : hosts.get(own.indexOf(node.address().host()));
            added.put(twinOf(node, site, new Address(host, port)), site);
            port += node.addresses().size();
        }
        NodeConfig farLedger = Keeper.ledgerAmong(List.copyOf(added.keySet()));
        added.put(keeperBeside(farLedger, site, port), site);
        added.put(keeperBeside(Keeper.ledgerAmong(config.nodes()), serving, port + 2), serving);
        Growth.write(cluster, added, Files.readString(cluster.file()));
        return List.copyOf(added.keySet());
    }

    /**
     * Places new nodes at the site that serves, and a twin of each at the standby site if there is one.
     *
     * @param beside the twins are spread over the standby's hosts that have a node of this group
     */
    static Map<NodeConfig, String> withTwins(ClusterConfig config, List<NodeConfig> nodes, String beside) {
        Sites sites = config.sites();
        Map<NodeConfig, String> placed = new LinkedHashMap<>();
        nodes.forEach(node -> placed.put(node, sites.serving()));
        if (!sites.hasStandby()) {
            return placed;
        }
        List<NodeConfig> there = new ArrayList<>(sites.waiting());
        List<String> hosts = there.stream()
                .filter(node -> node.group().equals(beside))
                .map(node -> node.address().host())
                .toList();
        int port = nodes.stream()
                .flatMap(node -> node.addresses().stream())
                .mapToInt(address -> address.port() + 1)
                .reduce(Growth.nextPort(config), Math::max);
        for (NodeConfig node : nodes) {
            String host = hosts.stream()
                    .min(Comparator.comparingLong(each -> countOn(each, node.group(), there)))
                    .orElse(sites.keeperAt(sites.standby()).address().host());
            NodeConfig twin = twinOf(node, sites.standby(), new Address(host, port));
            // A removed node of the same name may have left its twin.
            if (there.stream().noneMatch(other -> other.name().equals(twin.name()))) {
                there.add(twin);
                placed.put(twin, sites.standby());
                port += twin.addresses().size();
            }
        }
        return placed;
    }

    private static long countOn(String host, String group, List<NodeConfig> nodes) {
        return nodes.stream()
                .filter(node ->
                        node.group().equals(group) && node.address().host().equals(host))
                .count();
    }

    private static NodeConfig twinOf(NodeConfig node, String site, Address address) {
        return node.twin(
                node.group() + "-" + site + "-" + node.name().replaceFirst("^" + node.group() + "-", ""), address);
    }

    private static NodeConfig keeperBeside(NodeConfig ledger, String site, int port) {
        String name = NodeConfig.KEEPER + "-" + site;
        return new NodeConfig(
                name,
                NodeConfig.KEEPER,
                new Address(ledger.address().host(), port),
                ledger.dataDir().resolveSibling(name),
                Math.max(ledger.heapMib(), 512),
                "",
                NodeConfig.Ports.NONE.withHttp(ledger.ports().http() == 0 ? 0 : port + 1));
    }
}
