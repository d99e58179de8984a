package io.kestrel.operations.growth;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Hosting;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.Ports;
import io.kestrel.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Adds ledgers to a cluster's file. Each copies the record from the others when it starts. */
public final class NewLedgers {
    private NewLedgers() {}

    /** Gives a cluster that runs wholly on this machine the ledgers that it lacks, as one from 0.1.0 does. */
    public static List<NodeConfig> addIfLocal(Cluster cluster) throws IOException {
        ClusterConfig config = cluster.config();
        return Ledgers.cannotTrim(config)
                        && cluster.localProcesses().size() == config.nodes().size()
                        && (!config.usesTls()
                                || cluster.secrets().certificates().canIssue())
                        && Ledgers.lacking(config, storages(cluster)) > 0
                ? add(cluster, List.of(), 0)
                : List.of();
    }

    /**
     * Writes them and their twins into the file, with certificates if they are needed.
     *
     * @param hosts one for each ledger, or empty for as many as the cluster lacks, beside members of {@code oms-1}
     * @param firstPort or 0 for those above all others
     */
    public static List<NodeConfig> add(Cluster cluster, List<String> hosts, int firstPort) throws IOException {
        ClusterConfig config = cluster.config();
        List<NodeConfig> models = unaccompaniedMembers(config);
        int count = hosts.isEmpty() ? Ledgers.lacking(config, storages(cluster)) : hosts.size();
        if (count == 0) {
            String misplaced = misplaced(cluster);
            throw new IllegalArgumentException(
                    !misplaced.isEmpty()
                            ? misplaced
                            : "the cluster has " + Ledgers.all(config).size()
                                    + " ledgers and needs no more; to add some anyway, give --hosts");
        }
        List<String> names = config.everyNode().stream().map(NodeConfig::name).toList();
        int port = firstPort == 0 ? Ports.firstFree(Growth.nextPort(config), 2 * count) : firstPort;
        // With a longer one, what the others have deleted would be a gap.
        int retentionDays = Ledgers.all(config).stream()
                .mapToInt(NodeConfig::requestRetentionDays)
                .max()
                .orElse(NodeConfig.DEFAULT_REQUEST_RETENTION_DAYS);
        List<NodeConfig> ledgers = new ArrayList<>();
        for (int number = 1; ledgers.size() < count; number++) {
            String name = "ledger-" + number;
            if (!names.contains(name)) {
                int at = ledgers.size();
                NodeConfig model = models.get(at % models.size());
                ledgers.add(new NodeConfig(
                        name,
                        NodeConfig.LEDGER,
                        new Address(hosts.isEmpty() ? model.address().host() : hosts.get(at), port + 2 * at),
                        model.dataDir().resolveSibling(name),
                        Math.min(model.heapMib(), NodeConfig.DEFAULT_HEAP_MIB),
                        "",
                        NodeConfig.Ports.NONE.withHttp(model.ports().http() == 0 ? 0 : port + 2 * at + 1),
                        Optional.empty(),
                        Optional.empty(),
                        retentionDays,
                        Hosting.PLAIN));
            }
        }
        Growth.write(cluster, NewSite.withTwins(config, ledgers, "oms-1"), Files.readString(cluster.file()));
        return ledgers;
    }

    /** See {@link Ledgers#misplaced}. */
    public static String misplaced(Cluster cluster) {
        return cluster.config().placement().ledgers().isEmpty()
                ? ""
                : Ledgers.misplaced(cluster.config(), storages(cluster));
    }

    private static Map<String, String> storages(Cluster cluster) {
        Map<String, String> said = new HashMap<>();
        for (NodeConfig ledger : Ledgers.all(cluster.config())) {
            try {
                if (!ledger.jdbcUrl().isEmpty()) {
                    new LedgerClient(cluster.node(ledger.name()))
                            .storage()
                            .ifPresent(storage -> said.put(ledger.name(), storage));
                }
            } catch (KestrelException ignored) {
                // It counts by its URL.
            }
        }
        return said;
    }

    /** The members of {@code oms-1}, first those whose hosts have no ledger. */
    private static List<NodeConfig> unaccompaniedMembers(ClusterConfig config) {
        List<String> taken = Ledgers.all(config).stream()
                .map(ledger -> ledger.address().host())
                .toList();
        return config.nodes().stream()
                .filter(node -> node.group().equals("oms-1"))
                .sorted(Comparator.comparing(
                        node -> taken.contains(node.address().host())))
                .toList();
    }
}
