package io.kestrel.ledger;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which ledgers keep which streams, and how many copies make a message safe. */
public final class Ledgers {
    /** The one cursor that all ledgers of 0.1.0 shared. */
    static final String SHARED_CURSOR = NodeConfig.LEDGER;

    private static final String NUMBERED = "ledger-[0-9]+";
    private static final String NAMED = "ledger-node-";

    private Ledgers() {}

    public static List<NodeConfig> all(ClusterConfig config) {
        return config.nodes().stream()
                .filter(node -> node.group().equals(NodeConfig.LEDGER))
                .toList();
    }

    /** Whether a stream is part of the record. */
    public static boolean isRecorded(String stream) {
        return stream.startsWith("trades-") || stream.startsWith("changes-");
    }

    /** The streams of the record. */
    public static List<String> streams(ClusterConfig config) {
        return config.publishedStreams().stream().filter(Ledgers::isRecorded).toList();
    }

    /** Every ledger, or for a group that is placed on one, that and the next in the file, one for each replica. */
    public static List<NodeConfig> posting(ClusterConfig config, String stream) {
        List<NodeConfig> ledgers = new ArrayList<>(all(config));
        String first = config.placement().ledgers().get(Streams.trades(Streams.source(stream)));
        if (first == null) {
            return ledgers;
        }
        Collections.rotate(ledgers, -ledgers.indexOf(config.node(first)));
        return ledgers.subList(0, Math.min(ledgers.size(), replicas(config, stream)));
    }

    /** A ledger's name as a consumer. The bus keeps these names from read keys. */
    public static String cursorOf(String ledger) {
        return ledger.matches(NUMBERED) ? ledger : NAMED + ledger;
    }

    public static boolean isCursor(String consumer) {
        return consumer.equals(SHARED_CURSOR) || consumer.matches(NUMBERED) || consumer.startsWith(NAMED);
    }

    /** Whether, by its file, a cluster has too few databases to trim even while all its ledgers run. */
    public static boolean cannotTrim(ClusterConfig config) {
        long databases = databases(config, Map.of());
        return databases > 0
                && databases
                        < copiesNeeded(
                                config.members("oms-1").size(), all(config).size());
    }

    /**
     * How many ledgers a cluster should add to have a database for each replica if it has only one, and enough for a majority.
     * Where a replica may be lost, so may a database.
     *
     * @param said what running ledgers, by name, call their storage. Only that shows two spellings to be one server
     */
    public static int lacking(ClusterConfig config, Map<String, String> said) {
        int replicas = config.members("oms-1").size();
        int spare = replicas == 1 ? 0 : 1;
        long databases = databases(config, said);
        int count = databases == 1 ? replicas - 1 : 0;
        while (databases > 0
                && databases + count - spare
                        < copiesNeeded(replicas, all(config).size() + count)) {
            count++;
        }
        return count;
    }

    private static long databases(ClusterConfig config, Map<String, String> said) {
        Map<String, String> bySpelling = new HashMap<>();
        for (NodeConfig ledger : all(config)) {
            String spelling = storageOf(ledger);
            bySpelling.put(spelling, said.getOrDefault(ledger.name(), bySpelling.getOrDefault(spelling, spelling)));
        }
        return bySpelling.values().stream().distinct().count();
    }

    /** The trim counts the databases of one PostgreSQL server as one. */
    private static String storageOf(NodeConfig ledger) {
        if (!ledger.jdbcUrl().startsWith(PostgresDatabase.PREFIX)) {
            return ledger.name();
        }
        String server = ledger.jdbcUrl().split("\\?", -1)[0].replaceFirst("/[^/]*$", "");
        return server.matches(".*//(localhost|127\\..*|\\[::1])(:[0-9]+)?")
                ? ledger.address().host() + " " + server
                : server;
    }

    /** A majority of the stream's ledgers, and two at least, unless its own group has only one copy of its log. */
    static int copiesNeeded(ClusterConfig config, String stream) {
        return copiesNeeded(replicas(config, stream), posting(config, stream).size());
    }

    private static int copiesNeeded(int replicas, int ledgers) {
        return Math.max(replicas == 1 ? 1 : 2, ledgers / 2 + 1);
    }

    private static int replicas(ClusterConfig config, String stream) {
        return config.members("oms-" + Streams.source(stream)).size();
    }
}
